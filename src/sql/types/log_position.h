// pg_lsn. Its top bit is flipped, so that it sorts as other integers do.
#pragma once

#include "base/ids.h"
#include "sql/types/value.h"

namespace tideline::sql {

inline constexpr std::uint64_t kPositionBias = std::uint64_t{1} << 63;

[[nodiscard]] inline Value position_value(Lsn position) {
  return Value::integer(static_cast<std::int64_t>(position.offset() ^ kPositionBias));
}
[[nodiscard]] inline Lsn position_in(Value value) {
  return Lsn(static_cast<std::uint64_t>(value.as_integer()) ^ kPositionBias);
}

}  // namespace tideline::sql
