#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/memory.h"
#include "pages/files.h"
#include "pages/source.h"
#include "redo/slice_progress.h"

namespace tideline {

// Hands `take` the intact pages of `range` that replay starts from, each at most once. A page that never
// comes is zeros. Thread-safe.
using BaseReader =
    std::function<Result<>(PageRange range, const std::function<void(const PageBuffer&)>& take)>;

// Where a section stands. Its pages move from the base to memory, and from there to the files and back.
struct Section {
  // Edits touch only these and the bytes that they change, since a page's header is seldom in the
  // processor's cache.
  struct Page {
    enum class State : std::uint8_t { kAway, kAsInFiles, kFromBase, kEdited };

    Lsn position;  // It needs no edit up to here.
    std::uint32_t body_crc = 0;
    State state = State::kAway;
    bool was_torn = false;  // Until an edit's body check shows that it is mended.
  };

  PageRange range;
  AlignedBuffer home;       // Memory of its own, where its pages stay until they are written.
  std::vector<Page> pages;  // Empty unless it is in memory.
  bool in_files = false;
  std::vector<bool> torn;  // Pages that came out unlike the log says. Empty while none has.
};

// Brings one section after another forward in memory, and writes its pages in order. For one thread.
class SectionBuilder {
 public:
  // What a section is before its first write.
  struct Origin {
    const SliceProgress& kept;
    const BaseReader& base;    // For the other slices.
    Lsn base_position;         // It has every change up to here.
    std::uint64_t used_pages;  // Below this the files need not be blank.
  };

  SectionBuilder(PageFiles& files, const Origin& origin, std::uint64_t section_pages);

  // `lists` are the section's next edits, in log order (see edit_lists.h). A section without a home must be
  // written before the next one is advanced.
  [[nodiscard]] Result<> advance(Section& section, std::span<const ByteView> lists);
  [[nodiscard]] Result<> write(Section& section);

 private:
  Result<> load_base(Section& section);
  Result<> load_edited(Section& section, std::span<const ByteView> lists);
  void apply(Section& section, std::span<const ByteView> lists);
  [[nodiscard]] char* page_at(const Section& section, std::size_t index) const {
    return (section.home.size() != 0 ? section.home : pages_).data() + index * kPageBytes;
  }

  PageFiles& files_;
  const Origin origin_;
  AlignedBuffer pages_;
};

}  // namespace tideline
