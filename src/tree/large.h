// Values too large for a leaf. One is written once, to pages of its own, and is known by a short
// reference: its size and its pages. A list of pages that is too long for that is itself stored
// as a large value.
#pragma once

#include <functional>
#include <vector>

#include "tree/large_value.h"
#include "tree/space.h"

namespace tideline {

class LargeWriter {
 public:
  // Must log each claim, together with whatever lets a crash give the page back.
  using Recorder = std::function<Result<>(Space::Claim&)>;

  LargeWriter(Space& space, Owner owner, Recorder record)
      : space_(space), owner_(owner), record_(std::move(record)) {}

  // Shares the pages of `earlier`, if given, that would not differ. So changing a small column
  // beside a large one writes little.
  [[nodiscard]] Result<> write(ByteView value, const LargeValue* earlier, Bytes& reference);
  [[nodiscard]] std::vector<PageNumber> take_shared_pages();  // Sorted.

 private:
  Result<> write_pages(ByteView bytes, const LargeValue* earlier, Bytes& list);
  Result<PageNumber> write_page(ByteView payload);

  Space& space_;
  Owner owner_;
  Recorder record_;
  std::vector<PageNumber> shared_;
};

// Every page that the value takes. Reads none of them unless it is over half a megabyte.
[[nodiscard]] Result<> list_large_value(PageCache& cache, ByteView reference, std::vector<PageNumber>& pages);

}  // namespace tideline
