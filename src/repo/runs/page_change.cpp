#include "repo/runs/page_change.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <queue>

#include "base/cache_lines.h"
#include "log/record.h"
#include "pages/changed_blocks.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kLeastValueBytes = 512;  // A smaller one is not worth a request of its own.
constexpr std::size_t kUsualLogBytesAnEdit = 128;
constexpr std::size_t kWarmedAhead = 12;

bool fills_with_value(const Edit& edit) {
  Decoder first_run(edit.runs);
  return edit.clears && edit.runs.size() >= kLeastValueBytes && first_run.get<std::uint16_t>() == 0 &&
         first_run.get_sized().starts_with(kLargeValueMark);
}

// Sorts by page, and then by the index in its low half.
std::uint64_t order_of(PageId page, std::size_t index) { return number_of(page) << 32 | index; }

// Where an edit lies among some records. It is small, since there is one for every few hundred bytes of log.
struct EditPlace {
  std::uint64_t order;  // Its offset is the index.
  std::uint32_t record_end;
  std::uint32_t record_bytes;

  [[nodiscard]] std::uint32_t offset() const { return static_cast<std::uint32_t>(order); }
};

// Takes changes in order of page and then of position, and makes one of each page's.
class ListBuilder {
 public:
  explicit ListBuilder(std::size_t expected_bytes) { list_.reserve(expected_bytes); }

  void add(const PageChange& change) {
    if (count_ != 0 && change.edit.page != net_.edit.page) end_page();
    if (change.edit.clears || count_ == 0) {
      net_ = change;
      count_ = 1;
      return;
    }
    if (count_++ == 1) {
      written_.clear();
      overlay(net_.edit);
    }
    overlay(change.edit);
    net_.position = change.position;
    net_.edit.body_crc = change.edit.body_crc;
  }

  Bytes finish() {
    if (count_ != 0) end_page();
    return std::move(list_);
  }

 private:
  void end_page() {
    if (std::exchange(count_, 0) > 1) {
      runs_.clear();
      written_.encode_runs(body_.data(), runs_);
      net_.edit.runs = runs_;
    }
    net_.encode(list_);
  }

  // A malformed one shows in the page's checksum.
  void overlay(const Edit& edit) {
    for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
      if (bytes.empty()) return;
      store_raw(body_.data() + offset, bytes);
      written_.add(offset, offset + bytes.size());
    });
  }

  Bytes list_;
  PageChange net_{};
  std::size_t count_ = 0;  // Of the changes in it. A single one keeps its own runs.
  std::array<char, kPageBodyBytes> body_{};
  ChangedBlocksOf<1> written_;
  Bytes runs_;
};

}  // namespace

void PageChange::encode(Bytes& list) const {
  edit.encode(list);
  Encoder out(list);
  out.put_varint(position.offset()).put_varint(value ? value->bytes : 0);
  if (value) out.put_varint(position.bytes_since(value->end));
}

std::optional<PageChange> PageChange::decode(Decoder& in) {
  const std::optional<Edit> edit = Edit::decode(in);
  const std::uint64_t position = in.get_varint();
  const std::uint64_t value_bytes = in.get_varint();
  if (!edit || !in.ok()) return std::nullopt;
  if (value_bytes == 0) return PageChange{*edit, Lsn(position)};
  const std::uint64_t before = in.get_varint();
  if (!in.ok() || !edit->clears || value_bytes > kMaxRecordBytes || before > position ||
      value_bytes > position - before)
    return std::nullopt;
  return PageChange{*edit, Lsn(position),
                    RecordPlace{Lsn(position - before), static_cast<std::uint32_t>(value_bytes)}};
}

std::vector<Stretch> Stretch::split(std::uint64_t step) const {
  std::vector<Stretch> parts;
  for (Lsn next = from; next < to; next = parts.back().to)
    parts.push_back({next, std::min(to, Lsn((next.offset() / step + 1) * step))});
  return parts;
}

Result<Bytes> list_changes(ByteView records, Lsn start, Stretch stretch) {
  CHECK(records.size() <= UINT32_MAX);
  std::vector<EditPlace> places;
  places.reserve(records.size() / kUsualLogBytesAnEdit);
  std::size_t bytes = 0;
  for (RecordCursor cursor(records, start); const auto record = cursor.next();) {
    if (record->end <= stretch.from) continue;
    if (record->end > stretch.to) break;
    const auto end = static_cast<std::uint32_t>(record->end.bytes_since(start));
    const auto size = static_cast<std::uint32_t>(record->end.bytes_since(record->start));
    const char* at = record->edits.data();
    TRY(for_each_edit(record->edits, [&](const Edit& edit) {
      places.push_back({order_of(edit.page, at - records.data()), end, size});
      at = edit.runs.data() + edit.runs.size();
      if (!fills_with_value(edit)) bytes += edit.runs.size();
    }));
  }
  boost::sort::pdqsort_branchless(places.begin(), places.end(),
                                  [](const EditPlace& a, const EditPlace& b) { return a.order < b.order; });
  ListBuilder list(bytes);
  for (std::size_t i = 0; i < places.size(); ++i) {
    if (i + kWarmedAhead < places.size())
      warm_lines(records.substr(places[i + kWarmedAhead].offset(), kCacheLineBytes));
    Decoder in(records.substr(places[i].offset()));
    PageChange change{Edit::decode(in).value_or(Edit()), start + places[i].record_end};
    if (fills_with_value(change.edit)) {
      change.edit.runs = {};
      change.value = {change.position, places[i].record_bytes};
    }
    list.add(change);
  }
  return list.finish();
}

Bytes merge_changes(std::vector<Bytes> lists) {
  std::erase(lists, Bytes());
  if (lists.size() == 1) return std::move(lists.front());
  std::vector<Decoder> rests(lists.begin(), lists.end());
  std::vector<PageChange> heads(lists.size());
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> order;
  const auto advance = [&](std::size_t index) {
    const std::optional<PageChange> change = PageChange::decode(rests[index]);
    if (!change) return;
    heads[index] = *change;
    order.push(order_of(change->edit.page, index));
  };
  std::size_t bytes = 0;
  for (std::size_t index = 0; index < lists.size(); ++index) {
    bytes += lists[index].size();
    advance(index);
  }
  ListBuilder merged(bytes);
  while (!order.empty()) {
    const auto index = static_cast<std::uint32_t>(order.top());
    order.pop();
    merged.add(heads[index]);
    advance(index);
  }
  return merged.finish();
}

}  // namespace tideline::repo
