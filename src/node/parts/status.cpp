#include "node/parts/status.h"

namespace tideline {

std::string_view name_of(NodeState state) {
  switch (state) {
    case NodeState::kCatchingUp:
      return "catching_up";
    case NodeState::kPrimary:
      return "primary";
    case NodeState::kStandby:
      return "standby";
    case NodeState::kRewinding:
      return "rewinding";
    case NodeState::kResyncing:
      return "resyncing";
    case NodeState::kUnusable:
      return "unusable";
  }
  panic("unknown node state");
}

std::string_view name_of(RejoinMethod method) {
  switch (method) {
    case RejoinMethod::kReplay:
      return "replay";
    case RejoinMethod::kRewind:
      return "rewind";
    case RejoinMethod::kResync:
      return "resync";
  }
  panic("unknown rejoin method");
}

}  // namespace tideline
