#pragma once

#include "changes/subscriber/assignment.h"

namespace tideline::changes {

// Copies and applies, and begins again after an error, until it is stopped or has disabled the subscription.
void follow_publisher(const Assignment& assignment, const std::stop_token& stop);

}  // namespace tideline::changes
