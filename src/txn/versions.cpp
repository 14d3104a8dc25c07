#include "txn/versions.h"

#include <algorithm>

#include "tree/space.h"

namespace tideline::txn {
namespace {

// Appends one record. Every write makes one, and an Encoder's check for room at each field is much of its
// cost.
class RecordWriter {
 public:
  // `variable_bytes` is the size of its key and value together.
  RecordWriter(Bytes& out, std::size_t variable_bytes) : out_(out), start_(out.size()) {
    const std::size_t size = start_ + kMostFixedBytes + variable_bytes;
    out.resize_and_overwrite(size, [size](char*, std::size_t) { return size; });
    next_ = out.data() + start_ + sizeof(RecordHead);
  }

  template <Plain T>
  void put(const T& value) {
    store(next_, value);
    next_ += sizeof value;
  }
  void put_varint(std::uint64_t value) {
    encode_varint(value, [this](char byte) { put(byte); });
  }
  void put_raw(ByteView bytes) { next_ = store_raw(next_, bytes); }
  void put_version(const EarlierVersion& version) {
    put(version.header);
    put_varint(version.same_prefix);
    put_varint(version.same_suffix);
    put_raw(version.middle);
  }
  void finish(RecordType type) {
    const std::size_t end = next_ - out_.data();
    store(out_.data() + start_, RecordHead{static_cast<std::uint16_t>(end - start_), type});
    out_.erase(end);
  }

 private:
  static constexpr std::size_t kMostVarintBytes = 10;
  static constexpr std::size_t kMostFixedBytes =
      sizeof(RecordHead) + sizeof(VersionRef) + sizeof(RowHeader) + 6 * kMostVarintBytes;

  Bytes& out_;
  std::size_t start_;
  char* next_;
};

}  // namespace

std::unexpected<Error> malformed_version() {
  return fail(ErrorCode::kCorrupt,
              "a row's earlier version is damaged; repair this node with `tideline resync`");
}

EarlierVersion EarlierVersion::between(ByteView earlier_stored, ByteView later_value) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  ByteView value = value_of(earlier_stored);
  const std::size_t same_prefix = std::ranges::mismatch(value, later_value).in1 - value.begin();
  value.remove_prefix(same_prefix);
  later_value.remove_prefix(same_prefix);

  const std::size_t most = std::min(value.size(), later_value.size());
  const char* end = value.data() + value.size();
  const char* later_end = later_value.data() + later_value.size();
  std::size_t same = 0;
  while (same + kWord <= most && std::memcmp(end - same - kWord, later_end - same - kWord, kWord) == 0) {
    same += kWord;
  }
  while (same < most && *(end - same - 1) == *(later_end - same - 1)) ++same;
  return {header_of(earlier_stored), same_prefix, same, value.substr(0, value.size() - same)};
}

EarlierVersion EarlierVersion::decode(Decoder& in) {
  return {in.get<RowHeader>(), in.get_varint(), in.get_varint(), in.rest()};
}

Result<> EarlierVersion::restore(Bytes& stored) const {
  const std::size_t size = value_of(stored).size();
  if (same_prefix > size || same_suffix > size - same_prefix) return malformed_version();
  stored.replace(sizeof(RowHeader) + same_prefix, size - same_prefix - same_suffix, middle);
  store(stored.data(), header);
  return {};
}

void RowRecord::encode(RecordType type, Bytes& out) const {
  out.clear();
  RecordWriter fields(out, key.size() + (previous ? previous->middle.size() : 0));
  fields.put(status);
  fields.put_varint(write_number);
  fields.put_varint(serial_of(tree));
  fields.put_varint(root_of(tree));
  fields.put_varint(key.size());
  fields.put_raw(key);
  if (previous) fields.put_version(*previous);
  fields.finish(type);
}

Result<RowRecord> RowRecord::decode(ByteView records) {
  Decoder in(records.substr(0, Decoder(records).get<RecordHead>().size));
  const RecordType type = in.get<RecordHead>().type;
  RowRecord row{.status = in.get<VersionRef>(), .write_number = in.get_varint()};
  const auto serial = static_cast<std::uint32_t>(in.get_varint());
  row.tree = make_tree_id(serial, static_cast<PageNumber>(in.get_varint()));
  row.key = in.get_sized();
  if (!in.rest().empty()) row.previous = EarlierVersion::decode(in);
  if (!in.ok() || (type != RecordType::kRow && type != RecordType::kRowToTidy)) return malformed_version();
  return row;
}

void Shortcut::append_to(Bytes& records) const {
  RecordWriter fields(records, version.middle.size());
  fields.put(position);
  fields.put_version(version);
  fields.finish(RecordType::kShortcut);
}

std::optional<Shortcut> Shortcut::after(ByteView records) {
  Decoder in(records.substr(load<RecordHead>(records.data()).size));
  if (in.get<RecordHead>().type != RecordType::kShortcut) return std::nullopt;
  const Shortcut shortcut{in.get<Lsn>(), EarlierVersion::decode(in)};
  return in.ok() ? std::optional(shortcut) : std::nullopt;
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
  const ByteView next = record.empty() ? ByteView() : record_at(page.body(), at.offset + record.size());
  if (!next.empty() && type_of(next) == RecordType::kShortcut) record += next;
  return page.position();
}

Result<> RecordBatch::read(PageCache& cache, VersionRef from, VersionRef end) {
  image_.resize(kPageBodyBytes);
  const PagePin pin = TRY(cache.pin(page_id(from.page)));
  ReadLatch page(pin);
  const bool last = from.page == end.page;
  at_ = from;
  end_offset_ = last ? end.offset : kPageBodyBytes;
  following_ = last ? end : VersionRef{load<PageNumber>(page.body() + kNextPageOffset), kFirstRecordOffset};
  if (kind_of(page.body()) != PageKind::kVersions || following_.page == 0) return malformed_version();
  std::copy(page.body() + from.offset, page.body() + end_offset_, image_.data() + from.offset);
  page.release();
  if (following_.page == from.page + 1 && following_.page != end.page &&
      !cache.holds(page_id(following_.page))) {
    // A large transaction's pages mostly lie in a row.
    std::vector<PageId> ahead = {page_id(following_.page)};
    for (PageNumber next = following_.page + 1; next % Space::kExtentPages != 0; ++next)
      ahead.push_back(page_id(next));
    cache.prefetch(ahead);
  }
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
