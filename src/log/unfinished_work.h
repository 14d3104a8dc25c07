// The work that was cut short in a data folder, and that the next start carries on.
#pragma once

#include "log/control.h"

namespace tideline {

enum class UnfinishedWork : std::uint8_t { kNone, kRewindBesideLog, kRollback, kRestore };

[[nodiscard]] UnfinishedWork unfinished_work(const ControlState& state);
void mark_unfinished(ControlState& state, UnfinishedWork work);

}  // namespace tideline
