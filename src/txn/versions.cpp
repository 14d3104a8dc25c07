#include "txn/versions.h"

#include <algorithm>

#include "tree/space.h"

namespace tideline::txn {

std::unexpected<Error> malformed_version() {
  return fail(ErrorCode::kCorrupt,
              "a row's earlier version is damaged; repair this node with `tideline resync`");
}

void RowRecord::set_previous(const RowHeader& header, ByteView old_value, ByteView new_value) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  previous = header;
  same_prefix = std::ranges::mismatch(old_value, new_value).in1 - old_value.begin();
  old_value.remove_prefix(same_prefix);
  new_value.remove_prefix(same_prefix);

  const std::size_t most = std::min(old_value.size(), new_value.size());
  const char* old_end = old_value.data() + old_value.size();
  const char* new_end = new_value.data() + new_value.size();
  std::size_t same = 0;
  while (same + kWord <= most && std::memcmp(old_end - same - kWord, new_end - same - kWord, kWord) == 0) {
    same += kWord;
  }
  while (same < most && *(old_end - same - 1) == *(new_end - same - 1)) ++same;
  same_suffix = same;
  previous_middle = old_value.substr(0, old_value.size() - same);
}

void RowRecord::encode(RecordType type, Bytes& out) const {
  out.clear();
  Encoder fields(out);
  fields.put(RecordHead{}).put(status).put_varint(write_number);
  fields.put_varint(serial_of(tree)).put_varint(root_of(tree)).put_sized(key);
  if (previous)
    fields.put(*previous).put_varint(same_prefix).put_varint(same_suffix).put_raw(previous_middle);
  store(out.data(), RecordHead{static_cast<std::uint16_t>(out.size()), type});
}

Result<RowRecord> RowRecord::decode(ByteView record) {
  Decoder in(record);
  const RecordType type = in.get<RecordHead>().type;
  RowRecord row{.status = in.get<VersionRef>(), .write_number = in.get_varint()};
  const auto serial = static_cast<std::uint32_t>(in.get_varint());
  row.tree = make_tree_id(serial, static_cast<PageNumber>(in.get_varint()));
  row.key = in.get_sized();
  if (!in.rest().empty()) {
    row.previous = in.get<RowHeader>();
    row.same_prefix = in.get_varint();
    row.same_suffix = in.get_varint();
    row.previous_middle = in.rest();
  }
  if (!in.ok() || (type != RecordType::kRow && type != RecordType::kRowWithTombstone))
    return malformed_version();
  return row;
}

Result<> RowRecord::undo(Bytes& stored) const {
  const std::size_t size = value_of(stored).size();
  if (!previous || same_prefix > size || same_suffix > size - same_prefix) return malformed_version();
  stored.replace(sizeof(RowHeader) + same_prefix, size - same_prefix - same_suffix, previous_middle);
  store(stored.data(), *previous);
  return {};
}

ByteView record_at(const char* body, std::size_t offset) {
  if (offset + sizeof(RecordHead) > kPageBodyBytes) return {};
  const std::size_t size = load<RecordHead>(body + offset).size;
  if (size < sizeof(RecordHead) || offset + size > kPageBodyBytes) return {};
  return {body + offset, size};
}

Result<Lsn> copy_record(PageCache& cache, VersionRef at, Bytes& record) {
  const PagePin pin = TRY(cache.pin(page_id(at.page)));
  const ReadLatch page(pin);
  record = kind_of(page.body()) == PageKind::kVersions ? record_at(page.body(), at.offset) : ByteView();
  return page.position();
}

Result<> RecordBatch::read(PageCache& cache, VersionRef from, VersionRef end) {
  image_.resize(kPageBodyBytes);
  if (from.page != end.page && !cache.try_pin(page_id(from.page))) {
    // Only a large transaction's pages leave the cache unread, and they mostly lie in a row.
    std::vector<PageId> ahead = {page_id(from.page)};
    for (PageNumber page = from.page + 1; page % Space::kExtentPages != 0; ++page)
      ahead.push_back(page_id(page));
    cache.prefetch(ahead);
  }
  const PagePin pin = TRY(cache.pin(page_id(from.page)));
  const ReadLatch page(pin);
  const bool last = from.page == end.page;
  at_ = from;
  end_offset_ = last ? end.offset : kPageBodyBytes;
  following_ = last ? end : VersionRef{load<PageNumber>(page.body() + kNextPageOffset), kFirstRecordOffset};
  if (kind_of(page.body()) != PageKind::kVersions || following_.page == 0) return malformed_version();
  std::copy(page.body() + from.offset, page.body() + end_offset_, image_.data() + from.offset);
  return {};
}

std::optional<RecordBatch::Entry> RecordBatch::next() {
  if (at_.offset >= end_offset_) return std::nullopt;
  const Entry entry{at_, record_at(image_.data(), at_.offset)};
  if (entry.record.empty()) return std::nullopt;
  at_.offset = static_cast<std::uint16_t>(at_.offset + entry.record.size());
  return entry;
}

}  // namespace tideline::txn
