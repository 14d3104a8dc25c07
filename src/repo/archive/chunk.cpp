#include "repo/archive/chunk.h"

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr std::string_view kEndPrefix = "end-";
constexpr std::uint64_t kHasCommit = 1;
constexpr std::uint64_t kHasRestorePoint = 2;
constexpr std::uint64_t kHasLargeCommit = 4;
constexpr std::uint64_t kIndexedTag = 0x1DE7ED;  // The top of a nonce.
constexpr unsigned kRandomBits = 40;

}  // namespace

std::uint64_t StreamName::new_nonce() {
  return kIndexedTag << kRandomBits | random_id() >> (64 - kRandomBits);
}
bool StreamName::indexed() const { return nonce >> kRandomBits == kIndexedTag; }

std::optional<StreamName> StreamName::parse(std::string_view name) {
  const auto numbers = numbers_in<4>(name);
  if (!numbers) return std::nullopt;
  const auto [number, id, first, nonce] = *numbers;
  return StreamName{{number, id}, Lsn(first), nonce};
}

std::string StreamName::folder() const {
  return fmt::format("{}/{}", kLogFolder,
                     numbered_name<4>({timeline.number, timeline.id, first.offset(), nonce}));
}

std::string StreamName::end_key(Lsn end) const {
  return fmt::format("{}/{}{}", folder(), kEndPrefix, numbered_name<1>({end.offset()}));
}

std::optional<Lsn> StreamName::parse_end(std::string_view name) {
  const auto end =
      name.starts_with(kEndPrefix) ? numbers_in<1>(name.substr(kEndPrefix.size())) : std::nullopt;
  return end ? std::optional(Lsn(end->front())) : std::nullopt;
}

std::string StreamName::batch_folder(Lsn batch_start) const {
  return folder() + '/' + numbered_name<1>({batch_start.offset()});
}

ChunkName ChunkName::describe(ByteView records, Lsn start, Lsn confirmed, const ArchiveOptions& options) {
  ChunkName name{start, start + records.size(), confirmed};
  for (RecordCursor cursor(records, start); const auto record = cursor.next();) {
    if (record->kind == RecordKind::kPages) continue;
    name.has_commit |= record->kind == RecordKind::kCommit;
    name.has_restore_point |= record->kind == RecordKind::kRestorePoint;
    name.latest = std::max(name.latest, logged_at(*record).value_or(WallTime()));
    if (record->kind != RecordKind::kCommit || name.has_large_commit || options.is_large == nullptr) continue;
    const auto note = CommitPayload::decode(record->payload);
    name.has_large_commit = note && options.is_large(note->summary);
  }
  return name;
}

std::optional<ChunkName> ChunkName::parse(std::string_view name) {
  const auto numbers = numbers_in<5>(name);
  if (!numbers) return std::nullopt;
  const auto [start, end, confirmed, latest, flags] = *numbers;
  if (confirmed > start || start >= end) return std::nullopt;
  return ChunkName{Lsn(start),
                   Lsn(end),
                   Lsn(confirmed),
                   time_of(latest),
                   (flags & kHasCommit) != 0,
                   (flags & kHasRestorePoint) != 0,
                   (flags & kHasLargeCommit) != 0};
}

std::string ChunkName::to_string() const {
  const std::uint64_t flags = (has_commit ? kHasCommit : 0) | (has_restore_point ? kHasRestorePoint : 0) |
                              (has_large_commit ? kHasLargeCommit : 0);
  return numbered_name<5>({start.offset(), end.offset(), confirmed.offset(), micros_of(latest), flags});
}

Result<std::vector<Chunk>> list_chunks(Repository& repository, const StreamName& stream, Lsn batch,
                                       const std::stop_token& stop) {
  const std::string folder = stream.batch_folder(batch);
  std::vector<Chunk> found;
  const Listing listing = TRY(repository.list(folder, stop));
  for (const auto& object : listing.objects) {
    if (const auto name = ChunkName::parse(object.name)) {
      found.push_back(
          {*name, folder + '/' + object.name, object.bytes, name->end, listing.cold.contains(object.name)});
    }
  }
  return found;
}

std::optional<WallTime> logged_at(const Record& record) {
  if (record.kind == RecordKind::kTimelineStart && record.payload.size() == sizeof(WallTime)) {
    return load<WallTime>(record.payload.data());
  }
  if (record.kind != RecordKind::kCommit) return std::nullopt;
  const auto note = CommitPayload::decode(record.payload);
  return note ? std::optional(note->time) : std::nullopt;
}

History history_before(const History& history, Lsn end) {
  History cut;
  for (const auto& [timeline, start] : history.entries()) {
    if (start < end) cut = cut.branch(timeline, start);
  }
  return cut;
}

Result<> read_chunk(LogSource& log, Lsn from, Lsn limit, const ArchiveOptions& options, Blob& records) {
  records.resize(std::max<std::size_t>(options.chunk_bytes, kMaxRecordBytes));
  std::size_t size = 0;
  while (from + size < limit && records.size() - size >= kMaxRecordBytes) {
    const std::size_t got = TRY(log.read(from + size, limit, records.span().subspan(size)));
    if (got == 0) return fail(ErrorCode::kCorrupt, "the log ends at {}, before saved", from + size);
    size += got;
  }
  records.resize(size);
  return {};
}

Result<> load_chunk(Repository& repository, const Chunk& chunk, const History& history, Blob& records,
                    Blob& scratch, const std::stop_token& stop) {
  TRY(repository.get(chunk.key, records, scratch, stop));
  const std::size_t usable = chunk.usable_end.bytes_since(chunk.start);
  if (records.size() != chunk.end.bytes_since(chunk.start) ||
      intact_prefix(records.view().substr(0, usable), chunk.start, history) != usable) {
    return fail(ErrorCode::kCorrupt, "{} is damaged: it does not hold the log that its name says", chunk.key);
  }
  records.resize(usable);
  return {};
}

}  // namespace tideline::repo
