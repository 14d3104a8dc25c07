#pragma once

#include <array>
#include <vector>

#include "redo/edit_lists.h"

namespace tideline {

// The edits of a stretch of log, grouped by the section that their page lies in.
struct SortedLog {
  struct Share {
    std::uint64_t section;
    EditList list;
  };

  Lsn end;
  std::uint64_t page_count = 0;  // One more than the highest page that is edited.
  std::vector<Share> shares;     // Those of one section are in log order.
};

// For one thread.
class LogSorter {
 public:
  // A section is a fixed number of neighbouring pages.
  LogSorter(ListMemory& memory, std::uint64_t section_pages)
      : memory_(memory), section_pages_(section_pages) {}

  [[nodiscard]] Result<SortedLog> sort(ByteView records, Lsn start);

 private:
  // An edit's place in the records.
  struct Found {
    std::uint32_t section;
    std::uint32_t offset;
    std::uint32_t size;
    std::uint32_t record_end;
  };
  // Where a section's next edit goes.
  struct Place {
    char* next = nullptr;
    std::uint32_t room = 0;
    std::uint32_t unplaced = 0;  // Bytes of its edits that have no room yet.
    std::uint32_t share = 0;
    bool dense = false;
  };
  // The block that is being cut up.
  struct Cut {
    ListMemory::Block* block = nullptr;
    std::uint32_t used = ListMemory::kBlockBytes;
  };

  void begin_list(std::uint32_t section, SortedLog& sorted);

  ListMemory& memory_;
  const std::uint32_t section_pages_;
  std::vector<Found> found_;
  std::vector<Place> places_;
  std::array<Cut, 2>
      cuts_;  // Sections with many edits get them soon, so theirs share no block with the rest.
};

}  // namespace tideline
