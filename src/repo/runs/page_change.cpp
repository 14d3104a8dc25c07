#include "repo/runs/page_change.h"

#include <queue>

#include "log/record.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kLeastValueBytes = 512;  // A smaller one is not worth a request of its own.

bool fills_with_value(const Edit& edit) {
  Decoder first_run(edit.runs);
  return edit.clears && edit.runs.size() >= kLeastValueBytes && first_run.get<std::uint16_t>() == 0 &&
         first_run.get_sized().starts_with(kLargeValueMark);
}

// Sorts by page, and then by the index in its low half.
std::uint64_t order_of(PageId page, std::size_t index) { return number_of(page) << 32 | index; }

// Takes changes in order of page and then of position, and makes one of each page's.
class ListBuilder {
 public:
  explicit ListBuilder(std::size_t expected_bytes) { list_.reserve(expected_bytes); }

  void add(const PageChange& change) {
    if (!edits_.empty() && change.edit.page != net_.edit.page) end_page();
    if (change.edit.clears || edits_.empty()) {
      net_ = change;
      edits_.clear();
    }
    net_.position = change.position;
    net_.edit.body_crc = change.edit.body_crc;
    edits_.push_back(change.edit);
  }

  Bytes finish() {
    if (!edits_.empty()) end_page();
    return std::move(list_);
  }

 private:
  void end_page() {
    if (edits_.size() > 1) net_.edit.runs = overlay();
    net_.encode(list_);
    edits_.clear();
  }

  ByteView overlay() {
    written_.clear();
    for (const Edit& edit : edits_) {
      // A malformed one shows in the page's checksum.
      for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
        if (bytes.empty()) return;
        store_raw(body_.data() + offset, bytes);
        written_.push_back(offset << 16 | (offset + bytes.size()));
      });
    }
    std::ranges::sort(written_);
    runs_.clear();
    for (auto next = written_.begin(); next != written_.end();) {
      const std::uint32_t from = *next >> 16;
      std::uint32_t to = from;
      for (; next != written_.end() && *next >> 16 <= to; ++next) to = std::max(to, *next & 0xFFFF);
      append_run(runs_, from, {body_.data() + from, to - from});
    }
    return runs_;
  }

  Bytes list_;
  PageChange net_{};
  std::vector<Edit> edits_;
  std::array<char, kPageBodyBytes> body_{};
  std::vector<std::uint32_t> written_;  // Each has a run's start in its upper half, and its end in the lower.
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
  std::vector<PageChange> changes;
  std::vector<std::uint64_t> order;
  std::size_t bytes = 0;
  for (RecordCursor cursor(records, start); const auto record = cursor.next();) {
    if (record->end <= stretch.from) continue;
    if (record->end > stretch.to) break;
    const RecordPlace place{record->end, static_cast<std::uint32_t>(record->end.bytes_since(record->start))};
    TRY(for_each_edit(record->edits, [&](const Edit& edit) {
      order.push_back(order_of(edit.page, changes.size()));
      PageChange& change = changes.emplace_back(edit, place.end);
      if (fills_with_value(edit)) {
        change.edit.runs = {};
        change.value = place;
      }
      bytes += change.edit.runs.size();
    }));
  }
  std::ranges::sort(order);
  ListBuilder list(bytes);
  for (const std::uint64_t next : order) list.add(changes[static_cast<std::uint32_t>(next)]);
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
