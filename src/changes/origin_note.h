#pragma once

#include <array>

#include "sql/catalog/publications.h"

namespace tideline::changes {

// The first note of a transaction that a subscription writes. To 0.5.0 it is a truncation of no table.
inline constexpr std::array<std::uint8_t, 2> kOriginNote{sql::action::kTruncate, 128};

}  // namespace tideline::changes
