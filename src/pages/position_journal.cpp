#include "pages/position_journal.h"

#include "base/checksum.h"
#include "log/data_folder.h"
#include "runtime/fault.h"
#include "runtime/file_advice.h"

namespace tideline {
namespace {

using Change = PositionJournal::Change;

constexpr Format kFormat{"TIDENOTE", 1};
constexpr std::uint64_t kSectorBytes = 512;

std::uint64_t round_up_to_sector(std::uint64_t bytes) {
  return (bytes + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
}

// What one file holds, up to the first batch that is torn or left from an earlier generation.
struct Copy {
  std::uint64_t generation = 0;
  Bytes bytes;
  std::vector<Change> changes;

  [[nodiscard]] auto progress() const { return std::pair(generation, bytes.size()); }
};

Result<Copy> read_copy(const File& file) {
  static const std::size_t overhead = kFormat.seal({}).size();
  TRY(sync_and_forget(file));  // A process that crashed may have left it unsynced.
  Copy copy{.bytes = Bytes(TRY(file.size()), '\0')};
  copy.bytes.resize(TRY(file.read_at(0, copy.bytes)));
  std::uint64_t end = 0;
  while (end < copy.bytes.size()) {
    const Result<ByteView> batch = kFormat.open(ByteView(copy.bytes).substr(end));
    if (!batch && batch.error().code == ErrorCode::kUnsupported)
      return fail(batch.error().context(file.path().string()));
    if (!batch) break;
    Decoder in(*batch);
    const auto generation = in.get<std::uint64_t>();
    if (in.get<std::uint64_t>() != end || (end > 0 && generation != copy.generation)) break;
    copy.generation = generation;
    while (!in.rest().empty() && in.ok()) copy.changes.push_back(in.get<Change>());
    end += round_up_to_sector(overhead + batch->size());
  }
  copy.bytes.resize(end);
  return copy;
}

// Brings the copy that is behind up to the other, which it gives.
Result<Copy> read_generation(const std::array<File, 2>& files) {
  std::array read{read_copy(files[0]), read_copy(files[1])};
  for (const std::size_t one : {0, 1}) {
    if (read[one] || read[one].error().code != ErrorCode::kIo || !read[1 - one]) continue;
    // Its twin can be read, so the disk is there, and this one has a bad sector if it fails again.
    if (!read_copy(files[one])) TRY(files[one].truncate(0));
    read[one] = read_copy(files[one]);
  }
  std::array copies{TRY(std::move(read[0])), TRY(std::move(read[1]))};
  const std::size_t best = copies[1].progress() > copies[0].progress() ? 1 : 0;
  if (copies[0].progress() != copies[1].progress()) {
    // The first sector goes first, or a crash might leave just the start of an earlier generation.
    for (const std::size_t size : {kSectorBytes, copies[best].bytes.size()}) {
      const Result<> written = files[1 - best].write_at(0, ByteView(copies[best].bytes).substr(0, size));
      if (!written && written.error().code != ErrorCode::kDiskFull) return fail(written.error());
      TRY(files[1 - best].sync());
    }
  }
  return std::move(copies[best]);
}

}  // namespace

Result<> extend_to(const File& file, std::uint64_t wanted) {
  const std::uint64_t size = TRY(file.size());
  return size < wanted ? file.allocate(size, wanted - size) : Result<>();
}

Result<PositionJournal> PositionJournal::open(const Path& data_dir, std::vector<Change>& changes) {
  PositionJournal journal;
  std::array<Copy, 2> found;
  for (std::size_t parity = 0; parity < 2; ++parity) {
    for (std::size_t twin = 0; twin < 2; ++twin) {
      journal.files_[parity][twin] =
          TRY(File::open(data_dir / data_folder::kPageVersionJournals[parity][twin], {.create = true}));
    }
    found[parity] = TRY(read_generation(journal.files_[parity]));
  }
  std::ranges::sort(found, {}, &Copy::generation);
  journal.generation_ = found[1].generation;
  journal.end_ = found[1].bytes.size();
  for (const Copy& copy : found) {
    if (copy.generation + 1 < journal.generation_) continue;
    changes.insert(changes.end(), copy.changes.begin(), copy.changes.end());
    for (const Change& change : copy.changes)
      journal.page_limit_ = std::max(journal.page_limit_, number_of(change.page) + 1);
  }
  return journal;
}

Result<> PositionJournal::take_least_space() {
  for (const auto& twins : files_) {
    TRY(fault_point("pages.journal_least_space"));
    for (const File& file : twins) TRY(extend_to(file, kLeastFileBytes));
  }
  return {};
}

Result<std::size_t> PositionJournal::take_space(std::size_t changes) {
  while (generation_ < 2) TRY(turn_over());  // Then every file has the space that clear() needs.
  const std::uint64_t head = kFormat.seal({}).size() + sizeof(generation_) + sizeof(end_);
  std::uint64_t end = round_up_to_sector(end_ + head + changes * sizeof(Change));
  for (const File& file : files_[generation_ % 2]) {
    const std::uint64_t had = TRY(file.size());
    if (had >= end) continue;
    Result<> taken = fault_point("pages.journal_grow");
    if (taken) taken = extend_to(file, end);
    if (!taken && taken.error().code != ErrorCode::kDiskFull) return fail(taken.error());
    if (!taken) end = had / kSectorBytes * kSectorBytes;
  }
  return std::min<std::size_t>(changes, (end - std::min(end, end_ + head)) / sizeof(Change));
}

Result<> PositionJournal::append(std::span<const Change> changes) {
  for (const Change& change : changes) page_limit_ = std::max(page_limit_, number_of(change.page) + 1);
  return write(generation_, end_, changes);
}

// A generation that is not the last but one counts for nothing.
Result<> PositionJournal::clear() {
  if (page_limit_ > 0) TRY(begin(generation_ + 3));
  page_limit_ = 0;
  return {};
}

// One sector alone, so that the generation that it replaces goes whole or not at all.
Result<> PositionJournal::begin(std::uint64_t generation) { return write(generation, 0, {}); }

Result<> PositionJournal::write(std::uint64_t generation, std::uint64_t offset,
                                std::span<const Change> changes) {
  Bytes payload;
  Encoder(payload).put(generation).put(offset);
  payload.append(reinterpret_cast<const char*>(changes.data()), changes.size_bytes());
  Bytes batch = kFormat.seal(payload);
  batch.resize(round_up_to_sector(batch.size()));
  for (const File& file : files_[generation % 2]) {
    TRY(file.write_at(offset, batch));
    TRY(fault_point(offset == 0 ? "pages.journal_begun" : "pages.journal_appended"));
  }
  for (const File& file : files_[generation % 2]) TRY(file.sync());
  generation_ = generation;
  end_ = offset + batch.size();
  return {};
}

}  // namespace tideline
