#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/memory.h"
#include "pages/files.h"
#include "pages/source.h"

namespace tideline {

// Hands `take` the intact pages of `range` that replay starts from. Of two copies the later counts, and a
// page that never comes is zeros.
using BaseReader =
    std::function<Result<>(PageRange range, const std::function<void(const PageBuffer&)>& take)>;

// Where a zone stands. Its pages move from the base to memory, and from there to the files and back.
struct Zone {
  enum class Page : std::uint8_t { kAbsent, kLoaded, kEdited };

  PageRange range;
  char* home = nullptr;     // Memory of its own, where its pages stay until they are written.
  std::vector<Page> pages;  // Empty unless it is in memory.
  bool in_files = false;
  std::vector<bool> torn;  // Pages that came out unlike the log says. Empty while none has.
};

// Brings one zone after another forward in memory, and writes its pages in order. For one thread.
class ZoneBuilder {
 public:
  ZoneBuilder(PageFiles& files, BaseReader base, std::uint64_t zone_pages);

  // `lists` are the zone's next edits, in log order (see sorted_log.h). A zone without a home must be
  // written before the next one is advanced.
  [[nodiscard]] Result<> advance(Zone& zone, std::span<const ByteView> lists);
  [[nodiscard]] Result<> write(Zone& zone);

 private:
  // What the edits at hand mean for one page.
  struct Work {
    Lsn first;  // Edits before this are in the page already, or overwritten by one that clears it.
    Lsn last;   // Of its edits; zero if it has none.
    bool cleared = false;

    [[nodiscard]] bool needs_contents() const { return last != Lsn() && !cleared; }
  };

  Result<> load_base(Zone& zone);
  Result<> load_edited(Zone& zone);
  void apply(Zone& zone, std::span<const ByteView> lists);
  [[nodiscard]] char* page_at(const Zone& zone, std::size_t index) const {
    return (zone.home != nullptr ? zone.home : pages_.data()) + index * kPageBytes;
  }

  PageFiles& files_;
  BaseReader base_;
  AlignedBuffer pages_;
  std::vector<Work> work_;
};

}  // namespace tideline
