// The wait before a number leaves that lies beyond its sequence's leap: see catalog/leaps.h.
#pragma once

#include "sql/exec/runtime.h"

namespace tideline::sql {

// Zero waits for nothing.
void await_archive(Runtime& runtime, std::string_view sequence, Lsn position);

// Before a commit, for what the transaction drew from sequences that it has changed.
void secure_drawn_numbers(Runtime& runtime);

}  // namespace tideline::sql
