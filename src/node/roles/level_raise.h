#pragma once

#include "node/parts/links.h"

namespace tideline {

// For the primary of `timeline`. Waits until every member runs a release that supports this one's feature
// level, and then records that level. Returns once the record has it, or at a stop.
void raise_feature_level(Links& links, Timeline timeline, const std::stop_token& stop);

}  // namespace tideline
