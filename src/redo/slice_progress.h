#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"

namespace tideline {

// How far a bulk replay has brought the page files. Each page of a slice that has a position holds every
// change up to there, though a crash may have left it with any mixture of later ones, up to the target. What
// the other slices hold means nothing.
struct SliceProgress {
  std::uint64_t slice_pages = 1;
  std::vector<std::optional<Lsn>> slices;
  std::optional<Lsn> beyond;  // Of all later slices.

  [[nodiscard]] std::optional<Lsn> of(PageId page) const {
    const std::uint64_t slice = number_of(page) / slice_pages;
    return slice < slices.size() ? slices[slice] : beyond;
  }
  // Where replay must begin, if the slices without a position need it from `base` on.
  [[nodiscard]] Lsn earliest(Lsn base) const {
    Lsn found = beyond.value_or(base);
    for (const std::optional<Lsn>& slice : slices) found = std::min(found, slice.value_or(base));
    return found;
  }
};

}  // namespace tideline
