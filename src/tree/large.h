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
  // Gives the payload of the record that fills a page with so many of the value's bytes.
  using Annotator = std::function<ByteView(std::size_t bytes)>;

  LargeWriter(Space& space, Owner owner, Recorder record)
      : space_(space), owner_(owner), record_(std::move(record)) {}

  // For a value that will be read from the log. It shares no page, and its pages are logged in order.
  void log_whole(Annotator annotate) { annotate_ = std::move(annotate); }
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
  Annotator annotate_;
  std::vector<PageNumber> shared_;
};

// Every page that the value takes. Reads none of them unless it is over half a megabyte.
[[nodiscard]] Result<> list_large_value(PageCache& cache, ByteView reference, std::vector<PageNumber>& pages);

// Appends the `size` bytes of a value that a log record with these edits has put into a page.
[[nodiscard]] Result<> append_logged_page(ByteView edits, std::size_t size, Bytes& out);

}  // namespace tideline
