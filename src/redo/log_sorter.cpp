#include "redo/log_sorter.h"

#include <algorithm>

#include "log/record.h"

namespace tideline {
namespace {

// Enough for the longest edit.
constexpr std::uint32_t kMostListBytes = ListMemory::kBlockBytes / 4;

}  // namespace

// A counting sort, which keeps each section's edits in order.
Result<SortedLog> LogSorter::sort(ByteView records, Lsn start) {
  SortedLog sorted{.end = start + records.size()};
  found_.clear();
  places_.clear();
  const auto offset_of = [&](const char* byte) { return static_cast<std::uint32_t>(byte - records.data()); };
  for (RecordCursor cursor(records, start); const std::optional<Record> record = cursor.next();) {
    std::uint32_t begin = offset_of(record->edits.data());
    const auto record_end = static_cast<std::uint32_t>(record->end.bytes_since(start));
    TRY(for_each_edit(record->edits, [&](const Edit& edit) {
      const std::uint32_t section = static_cast<std::uint32_t>(number_of(edit.page)) / section_pages_;
      if (number_of(edit.page) >= sorted.page_count) {
        sorted.page_count = number_of(edit.page) + 1;
        places_.resize(section + 1);
      }
      const std::uint32_t end = offset_of(edit.runs.data() + edit.runs.size());
      found_.push_back({section, begin, end - begin, record_end});
      places_[section].unplaced += sizeof(Lsn) + end - std::exchange(begin, end);
    }));
  }
  for (Place& place : places_) place.dense = place.unplaced >= records.size() / 8;

  for (const auto [section, offset, size, record_end] : found_) {
    Place& place = places_[section];
    if (place.room < sizeof(Lsn) + size) begin_list(section, sorted);
    store(place.next, start + record_end);
    place.next = store_raw(place.next + sizeof(Lsn), {records.data() + offset, size});
    place.room -= sizeof(Lsn) + size;
  }
  return sorted;
}

void LogSorter::begin_list(std::uint32_t section, SortedLog& sorted) {
  Place& place = places_[section];
  if (place.next != nullptr) sorted.shares[place.share].list.size -= place.room;
  place.unplaced += place.room;
  place.room = std::min(place.unplaced, kMostListBytes);
  place.unplaced -= place.room;

  Cut& cut = cuts_.at(place.dense ? 1 : 0);
  if (cut.used + place.room > ListMemory::kBlockBytes) {
    if (cut.block != nullptr) memory_.release(cut.block);
    cut = {memory_.take(), 0};
  }
  ++cut.block->holders;
  place.next = cut.block->bytes + cut.used;
  place.share = sorted.shares.size();
  sorted.shares.push_back({section, {cut.block, cut.used, place.room}});
  cut.used += place.room;
}

}  // namespace tideline
