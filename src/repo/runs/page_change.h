// What a stretch of log did to one page, in all. A *list* has at most one for each page, in order of page.
//
//   change = edit (see pages/edit.h), position, the value record's length or 0 [, its end before the
//   position]
//
// Like an edit it only overwrites. So it also brings on a page from any moment within its stretch.
#pragma once

#include <functional>
#include <vector>

#include "pages/edit.h"

namespace tideline::repo {

struct RecordPlace {
  Lsn end;
  std::uint32_t bytes = 0;

  [[nodiscard]] Lsn start() const { return Lsn(end.offset() - bytes); }
};

struct PageChange {
  Edit edit;
  Lsn position;  // Of the last record.
  // The record that filled the page with a large value, which the edit's runs then overwrite.
  std::optional<RecordPlace> value;

  void encode(Bytes& list) const;
  static std::optional<PageChange> decode(Decoder& in);
};

// For a list that was checked when it was read.
template <class Visit>
void for_each_change(ByteView list, Visit visit) {
  for (Decoder in(list); const auto change = PageChange::decode(in);) visit(*change);
}

// A stretch of log has the records that end past `from` and by `to`. Neither need be a record's boundary.
struct Stretch {
  Lsn from;
  Lsn to;

  [[nodiscard]] std::uint64_t bytes() const { return to.bytes_since(from); }
  // Cut at each multiple of `step`.
  [[nodiscard]] std::vector<Stretch> split(std::uint64_t step) const;
  bool operator==(const Stretch&) const = default;
};

// Of those verified `records` that lie in the stretch. They begin at `start`.
[[nodiscard]] Result<Bytes> list_changes(ByteView records, Lsn start, Stretch stretch);
// For the lists of consecutive stretches, oldest first.
[[nodiscard]] Bytes merge_changes(std::vector<Bytes> lists);

}  // namespace tideline::repo
