#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "log/history.h"

namespace tideline {

struct PageRange {
  PageId first;
  std::uint64_t count;
  bool operator==(const PageRange&) const = default;
};

// What a copy starts from. Every page read afterwards holds all changes up to `replay_start`, which
// is saved, and no page at or past `page_count` had been written by then.
struct CopyStart {
  Lsn replay_start;
  std::uint64_t page_count;
  History history;
};

// Pages whose contents mean nothing: the next edit of each clears it.
struct FreePages {
  std::vector<bool> by_number;
  Lsn position;  // Each was free at some moment by here.
};

// A node's pages as a backup, rewind, resync or comparison reads them, locally or over the network.
// Only whole, sealed, saved pages come out (I8). Thread-safe; parallel calls run in parallel.
class PageSource {
 public:
  virtual ~PageSource() = default;

  // Waits until the source has saved and applied `at_least`. Call it on each source before reading.
  [[nodiscard]] virtual Result<CopyStart> begin(Lsn at_least) = 0;

  // Sorted ranges that cover every page changed after `since`, and maybe more.
  [[nodiscard]] virtual Result<std::vector<PageRange>> changed_since(Lsn since) = 0;

  // Fills `into` (direct-I/O aligned, kPageBytes each) and gives a saved position that no page is past.
  [[nodiscard]] virtual Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) = 0;

  // For each page, the end of the kept record that stands for it with all its changes, or else zero.
  [[nodiscard]] virtual Result<std::vector<Lsn>> logged_at(std::span<const PageId> pages) {
    return std::vector<Lsn>(pages.size());
  }
  // Those records as they are stored, which callers verify. One that has gone is empty. The others lie in
  // `into`, in any order and without gaps. It has room for the largest of each.
  [[nodiscard]] virtual Result<std::vector<ByteView>> read_records(std::span<const Lsn> ends,
                                                                   ByteSpan /*into*/) {
    return std::vector<ByteView>(ends.size());
  }

  struct Digest {
    Lsn position;
    std::uint64_t hash;  // Of the body.
    static Digest of(const char* page);
    bool operator==(const Digest&) const = default;
  };
  [[nodiscard]] virtual Result<std::vector<Digest>> digest(PageRange range) = 0;
};

}  // namespace tideline
