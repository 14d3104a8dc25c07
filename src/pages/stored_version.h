// The 8 bytes in which a PositionFile keeps a page's version. From the top:
//
//   0, falls (7), position (56)     the page is in its place
//   1, 0, falls (6), position (56)  it is a hole
//   1, 1, falls (6), position (56)  it is logged
#pragma once

#include <utility>

#include "base/ids.h"

namespace tideline::stored_version {

inline constexpr std::uint64_t kHoleMark = std::uint64_t{2} << 62;
inline constexpr std::uint64_t kLoggedMark = std::uint64_t{3} << 62;
inline constexpr std::uint64_t kOneFall = std::uint64_t{1} << 56;
inline constexpr std::uint64_t kMostFalls = 63;  // 0.4.0 counted to 127.

inline bool is_hole(Lsn stored) { return (stored.offset() & kLoggedMark) == kHoleMark; }
inline bool is_logged(Lsn stored) { return stored.offset() >= kLoggedMark; }

// It rises even where the position falls, but for one fall in 63.
inline Lsn rank_of(Lsn stored) {
  return Lsn(stored.offset() & ~(is_logged(stored) ? kLoggedMark : kHoleMark));
}

inline Lsn position_in(Lsn stored) { return Lsn(stored.offset() % kOneFall); }

inline std::uint64_t falls_of(Lsn stored) { return rank_of(stored).offset() / kOneFall; }

// A marked page has no header in its place that would say where it is, so at one position it counts for more.
inline Lsn later_of(Lsn one, Lsn other) {
  return std::pair(rank_of(one), one) < std::pair(rank_of(other), other) ? other : one;
}

// `recorded` has no falls.
inline Lsn succeed(Lsn stored, Lsn recorded) {
  // A page has one body at one position, so a hole or a record still stands for it.
  if (recorded == position_in(stored)) return stored;
  const std::uint64_t falls = falls_of(stored) + (position_in(recorded) < position_in(stored) ? 1 : 0);
  return falls == 0 ? recorded : recorded + ((falls - 1) % kMostFalls + 1) * kOneFall;
}

}  // namespace tideline::stored_version
