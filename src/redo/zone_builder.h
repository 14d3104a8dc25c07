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

// Where a zone stands.
struct Zone {
  PageRange range;
  bool in_files = false;   // Until then, its pages are only in the base.
  std::vector<bool> torn;  // Pages that came out unlike the log says. Empty while none has.
};

// Brings one zone after another forward in memory, and writes its pages in order. For one thread.
class ZoneBuilder {
 public:
  ZoneBuilder(PageFiles& files, BaseReader base, std::uint64_t zone_pages);

  // `lists` are the zone's next edits, in log order (see sorted_log.h).
  [[nodiscard]] Result<> advance(Zone& zone, std::span<const ByteView> lists);

 private:
  // What the edits at hand mean for one page.
  struct Work {
    Lsn first;  // Edits before this are in the page already, or overwritten by one that clears it.
    Lsn last;   // Of its edits; zero if it has none.
    bool cleared = false;
    bool in_memory = false;
    bool to_write = false;
  };

  Result<> load_base(const Zone& zone);
  Result<> load_edited(const Zone& zone);
  void apply(Zone& zone, std::span<const ByteView> lists);
  [[nodiscard]] char* page_at(std::size_t index) const { return pages_.data() + index * kPageBytes; }

  PageFiles& files_;
  BaseReader base_;
  AlignedBuffer pages_;
  std::vector<Work> work_;
};

}  // namespace tideline
