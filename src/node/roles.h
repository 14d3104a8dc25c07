// The role thread.
//
//              newer promise, lost leader
//          +-------------------------------+
//          v                               |
//   join -> seek --leader answers--> follow (repair, catch up, serve)
//          ^  |
//          |  +--a claim would succeed--> campaign --> lead
//          +------------- lost, or deposed --------------+
#pragma once

#include "node/context.h"

namespace tideline {

// Returns once Standing::close() has been called and the node has stopped serving.
void run_roles(Context& node);

}  // namespace tideline
