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

// Where a zone stands. Its pages move from the base to memory, and from there to the files and back.
struct Zone {
  // Edits touch only these and the bytes that they change, since a page's header is seldom in the
  // processor's cache.
  struct Page {
    enum class State : std::uint8_t { kAway, kAsInFiles, kFromBase, kEdited };

    Lsn position;  // It needs no edit up to here.
    std::uint32_t body_crc = 0;
    State state = State::kAway;
  };

  PageRange range;
  AlignedBuffer home;       // Memory of its own, where its pages stay until they are written.
  std::vector<Page> pages;  // Empty unless it is in memory.
  bool in_files = false;
  std::vector<bool> torn;  // Pages that came out unlike the log says. Empty while none has.
};

// Brings one zone after another forward in memory, and writes its pages in order. For one thread.
class ZoneBuilder {
 public:
  // What a zone is before its first write.
  struct Origin {
    const SliceProgress& kept;
    const BaseReader& base;    // For the other slices.
    Lsn base_position;         // It has every change up to here.
    std::uint64_t used_pages;  // Below this the files need not be blank.
  };

  ZoneBuilder(PageFiles& files, const Origin& origin, std::uint64_t zone_pages);

  // `lists` are the zone's next edits, in log order (see edit_lists.h). A zone without a home must be
  // written before the next one is advanced.
  [[nodiscard]] Result<> advance(Zone& zone, std::span<const ByteView> lists);
  [[nodiscard]] Result<> write(Zone& zone);

 private:
  Result<> load_base(Zone& zone);
  Result<> load_edited(Zone& zone, std::span<const ByteView> lists);
  void apply(Zone& zone, std::span<const ByteView> lists);
  [[nodiscard]] char* page_at(const Zone& zone, std::size_t index) const {
    return (zone.home.size() != 0 ? zone.home : pages_).data() + index * kPageBytes;
  }

  PageFiles& files_;
  const Origin origin_;
  AlignedBuffer pages_;
};

}  // namespace tideline
