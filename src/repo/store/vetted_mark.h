// The object `vetted` says that what earlier releases left in the repository has been mended or marked. See
// upkeep/vetting.h.
#pragma once

#include "repo/store/repository.h"

namespace tideline::repo {

inline constexpr const char* kVettedKey = "vetted";

// A mark that is damaged, or that was written without the key, does not count.
[[nodiscard]] inline Result<bool> is_vetted(Repository& repository, const std::stop_token& stop) {
  const Result<Bytes> mark = repository.get(kVettedKey, stop);
  if (!mark && !is_about_contents(mark.error())) return fail(mark.error());
  return mark.has_value();
}

}  // namespace tideline::repo
