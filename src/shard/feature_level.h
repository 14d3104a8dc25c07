// One number says which formats and messages all members of a shard understand.
#pragma once

#include <cstdint>
#include <string_view>

namespace tideline {

// Named after the first release that supports it. The primary raises the record's level once every member has
// reported a higher one, and older programs then refuse that record.
//
// Write something new only at its level, but always read it: an etcd that goes back in time takes the level
// back too, while the log and the repository keep what was written.
enum class FeatureLevel : std::uint8_t { kRelease6, kRelease7 };

inline constexpr FeatureLevel kOwnLevel = FeatureLevel::kRelease7;

[[nodiscard]] constexpr std::string_view name_of(FeatureLevel level) {
  return level == FeatureLevel::kRelease6 ? "0.6" : "0.7";
}

}  // namespace tideline
