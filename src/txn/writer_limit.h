#pragma once

#include <string_view>

namespace tideline::txn {

// Begins the kTooLarge of a transaction that finds every lane taken. Unlike the others, that one passes.
inline constexpr std::string_view kTooManyWriters = "too many transactions are writing";

}  // namespace tideline::txn
