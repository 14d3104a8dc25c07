// Names of objects that carry numbers, so that a listing alone says much.
#pragma once

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string>

#include "runtime/clock.h"

namespace tideline::repo {

// Fixed-width hexadecimal, joined by dashes: names sort as their numbers do.
template <std::size_t kCount>
std::string numbered_name(const std::array<std::uint64_t, kCount>& numbers) {
  return fmt::format("{:016x}", fmt::join(numbers, "-"));
}

// Nothing, for a name that is not Tideline's.
template <std::size_t kCount>
std::optional<std::array<std::uint64_t, kCount>> numbers_in(std::string_view name) {
  constexpr std::size_t kDigits = 16;
  std::array<std::uint64_t, kCount> numbers{};
  if (name.size() != kCount * (kDigits + 1) - 1) return std::nullopt;
  for (std::size_t i = 0; i < kCount; ++i) {
    const char* digits = name.data() + i * (kDigits + 1);
    std::from_chars(digits, digits + kDigits, numbers[i], 16);
  }
  if (numbered_name(numbers) != name) return std::nullopt;
  return numbers;
}

inline std::uint64_t micros_of(WallTime time) { return time.time_since_epoch().count(); }
inline WallTime time_of(std::uint64_t number) { return WallTime(WallTime::duration(number)); }

// "20270105T020000Z"
inline std::string time_name(WallTime time) {
  std::string name = format_time(time);
  name.resize(name.find('.'));
  std::erase_if(name, [](char c) { return c == '-' || c == ':'; });
  return name + 'Z';
}

}  // namespace tideline::repo
