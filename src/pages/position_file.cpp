#include "pages/position_file.h"

#include <mutex>
#include <utility>

#include "base/checksum.h"
#include "runtime/bad_sectors.h"
#include "runtime/fault.h"
#include "runtime/file_advice.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::uint64_t kHoleBit = std::uint64_t{1} << 63;
constexpr std::uint64_t kOneFall = std::uint64_t{1} << 56;
constexpr std::uint64_t kMostFalls = kHoleBit / kOneFall - 1;

// What floors add up. It rises even where the position falls.
Lsn rank_of(Lsn stored) { return Lsn(stored.offset() & ~kHoleBit); }

Lsn position_in(Lsn stored) { return Lsn(stored.offset() % kOneFall); }

std::uint64_t falls_of(Lsn stored) { return rank_of(stored).offset() / kOneFall; }

bool is_hole(Lsn stored) { return stored != rank_of(stored); }

// A hole has no header that would say where it is, so at one position it counts for more.
Lsn later_of(Lsn one, Lsn other) {
  return std::pair(rank_of(one), is_hole(one)) < std::pair(rank_of(other), is_hole(other)) ? other : one;
}

// `recorded` has no falls.
Lsn succeed(Lsn stored, Lsn recorded) {
  // A page has one body at one position, so a hole still stands for it.
  if (recorded == position_in(stored)) return stored;
  const std::uint64_t falls = falls_of(stored);
  return recorded + (position_in(recorded) < position_in(stored) ? falls % kMostFalls + 1 : falls) * kOneFall;
}

struct Seal {
  std::uint64_t exact;
  std::uint64_t checksum;
  bool operator==(const Seal&) const = default;
};

Seal seal_of(std::uint64_t sector, std::span<const Lsn> positions, std::uint64_t exact) {
  const ByteView bytes(reinterpret_cast<const char*>(positions.data()), positions.size_bytes());
  return {exact, crc32c(bytes, crc32c(bytes_of(exact), crc32c(bytes_of(sector))))};
}

template <class T, std::size_t N>
ByteSpan room_of(std::array<T, N>& values) {
  return {reinterpret_cast<char*>(values.data()), sizeof(values)};
}

Result<> write_within(const File& file, std::uint64_t offset, ByteView bytes) {
  const std::uint64_t size = TRY(file.size());
  return offset < size ? file.write_at(offset, bytes.substr(0, size - offset)) : Result<>();
}

// For part of one block of seals, whose loss only makes versions inexact. A bad sector must be written whole,
// or storing a part would read it again.
Result<> read_or_erase(const File& file, std::uint64_t offset, ByteSpan into) {
  if (file.read_at(offset, into) || file.read_at(offset, into)) return {};
  TRY(file.write_at(offset / kDirectAlignment * kDirectAlignment, Bytes(kDirectAlignment, '\0')));
  TRY(file.read_at(offset, into));
  return {};
}

Result<> extend_to(const File& file, std::uint64_t wanted) {
  const std::uint64_t size = TRY(file.size());
  return size < wanted ? file.allocate(size, wanted - size) : Result<>();
}

Result<> cut_to(const File& file, std::uint64_t wanted) {
  if (TRY(file.size()) <= wanted) return {};
  TRY(file.truncate(wanted));
  return file.sync();
}

}  // namespace

// Apart from the pages, so that an older copy of their folder does not bring its own.
Result<std::unique_ptr<PositionFile>> PositionFile::open(const Path& data_dir, Control* control) {
  File positions = TRY(File::open(data_dir / "positions.1", {.create = true}));
  File seals = TRY(File::open(data_dir / "position-seals.1", {.create = true}));
  File twins = TRY(File::open(data_dir / "position-twins.1", {.create = true}));
  std::vector<Change> changes;
  PositionJournal journal = TRY(PositionJournal::open(data_dir, changes));
  TRY(sync_directory(data_dir));
  // A process that crashed may have left them unsynced, and what is read is not stored again.
  for (const File* file : {&positions, &seals, &twins}) TRY(sync_and_forget(*file));
  auto opened = std::make_unique<PositionFile>(std::move(positions), std::move(seals), std::move(twins),
                                               std::move(journal), control);
  opened->page_count_ = TRY(opened->positions_.size()) / sizeof(Lsn);
  const std::uint64_t extent = std::max(
      {opened->page_count_.load(), TRY(opened->twins_.size()) / sizeof(Lsn), opened->journal_.page_limit()});
  opened->chunks_at_open_ = (extent + kChunkVersions - 1) / kChunkVersions;
  for (const Change& change : changes) {
    const std::uint64_t index = number_of(change.page) / kChunkVersions;
    opened->stripe_of(index).journaled[index].push_back(change);
  }
  return opened;
}

PositionFile::PositionFile(File positions, File seals, File twins, PositionJournal journal, Control* control)
    : positions_(std::move(positions)),
      seals_(std::move(seals)),
      twins_(std::move(twins)),
      floors_(control),
      journal_(std::move(journal)),
      pass_began_at_(journal_.bytes()) {}

void PositionFile::Chunk::set(std::uint64_t at, Lsn version) {
  positions[at] = version;
  exact[at / kSectorVersions] |= std::uint64_t{1} << at % kSectorVersions;
  unstored[at / kBlockVersions] = true;
}

Result<std::unique_ptr<PositionFile::Chunk>> PositionFile::read_chunk(std::uint64_t index) const {
  auto chunk = std::make_unique<Chunk>();
  std::array<Seal, kChunkVersions / kSectorVersions> seals{};
  const auto twins = std::make_unique<std::array<Lsn, kChunkVersions>>();
  TRY(read_past_bad_blocks(positions_, index * sizeof(chunk->positions), room_of(chunk->positions), 0));
  TRY(read_past_bad_blocks(twins_, index * sizeof(*twins), room_of(*twins), 0));
  TRY(read_or_erase(seals_, index * sizeof(seals), room_of(seals)));
  for (std::size_t i = 0; i < seals.size(); ++i) {
    const auto sector = std::span(chunk->positions).subspan(i * kSectorVersions, kSectorVersions);
    const auto twin = std::span(*twins).subspan(i * kSectorVersions, kSectorVersions);
    const auto is_sealed = [&](std::span<const Lsn> versions) {
      return seals[i] == seal_of(index * seals.size() + i, versions, seals[i].exact);
    };
    if (!std::ranges::equal(sector, twin)) chunk->unstored[i * kSectorVersions / kBlockVersions] = true;
    if (!is_sealed(sector) && is_sealed(twin)) std::ranges::copy(twin, sector.begin());
    if (is_sealed(sector)) {
      chunk->exact[i] = seals[i].exact;
    } else {
      std::ranges::transform(sector, twin, sector.begin(), later_of);
    }
  }
  return chunk;
}

// The first chunk of a group brings the others with it, since only their sum shows a loss.
Result<PositionFile::Chunk*> PositionFile::load(std::uint64_t index) {
  static_assert(kGroups % std::tuple_size_v<decltype(stripes_)> == 0);
  Stripe& stripe = stripe_of(index);
  if (const auto found = stripe.chunks.find(index); found != stripe.chunks.end()) return found->second.get();
  const std::uint64_t group = index % kGroups;
  const bool is_first = !stripe.groups.contains(group);
  std::map<std::uint64_t, std::unique_ptr<Chunk>> read;
  for (std::uint64_t each = group; is_first && each < chunks_at_open_; each += kGroups)
    read[each] = TRY(read_chunk(each));
  if (!read.contains(index)) read[index] = std::make_unique<Chunk>();
  PositionSum sum = 0;
  for (const auto& [each, chunk] : read) {
    if (std::ranges::count(chunk->unstored, true) > 0) stripe.uneven.push_back(each);
    if (const auto changes = stripe.journaled.extract(each)) {
      for (const auto [page, version] : changes.mapped())
        chunk->set(number_of(page) % kChunkVersions, version);
    }
    for (const Lsn version : chunk->positions) sum += rank_of(version).offset();
  }
  bool& lost = stripe.groups[group];
  if (is_first) lost = !floors_.admit(group, sum);
  if (lost) lost_ = true;
  for (const auto& [each, chunk] : read) chunk->lost = lost;
  memory_ += read.size() * sizeof(Chunk);
  stripe.chunks.merge(read);
  return stripe.chunks.at(index).get();
}

std::optional<Error> PositionFile::loss() const {
  if (!lost_) return std::nullopt;
  return Error{ErrorCode::kCorrupt,
               fmt::format("{} and its copies have lost page versions, so pages may be out of date unnoticed",
                           positions_.path().string())};
}

Result<> PositionFile::read(PageId first, std::span<PageVersion> versions) {
  for (std::size_t done = 0; done < versions.size();) {
    const std::uint64_t page = number_of(first) + done;
    const std::lock_guard lock(stripe_of(page / kChunkVersions).mutex);
    const Chunk& chunk = *TRY(load(page / kChunkVersions));
    if (chunk.lost) return fail(*loss());
    for (std::uint64_t at = page % kChunkVersions; at < kChunkVersions && done < versions.size(); ++at) {
      const Lsn stored = chunk.positions[at];
      // As a mere lower bound, one that fell would pass the version that was taken back.
      const bool exact =
          (chunk.exact[at / kSectorVersions] >> at % kSectorVersions & 1) != 0 || falls_of(stored) > 0;
      versions[done++] = {position_in(stored), exact, is_hole(stored)};
    }
  }
  return {};
}

Result<> PositionFile::record_hole(PageId page, Lsn position) { return set(page, position + kHoleBit, true); }

Result<> PositionFile::record_rewound(PageId page) {
  return change(page, true, [](Lsn stored) { return falls_of(stored) > 0 ? stored : stored + kOneFall; });
}

Result<> PositionFile::set(PageId page, Lsn position, bool overrule) {
  return change(page, overrule, [position](Lsn stored) { return succeed(stored, position); });
}

Result<> PositionFile::change(PageId page, bool overrule, const std::function<Lsn(Lsn stored)>& next) {
  const std::uint64_t at = number_of(page) % kChunkVersions;
  const std::lock_guard lock(stripe_of(number_of(page) / kChunkVersions).mutex);
  Chunk& chunk = *TRY(load(number_of(page) / kChunkVersions));
  const std::uint64_t bit = std::uint64_t{1} << at % kSectorVersions;
  if (chunk.lost || (!overrule && (chunk.exact[at / kSectorVersions] & bit) != 0)) return {};
  const Lsn before = chunk.positions[at];
  chunk.set(at, next(before));
  if (++unsynced_ * sizeof(Change) <= journal_room()) {
    stripe_of(number_of(page) / kChunkVersions).unjournaled.push_back({page, chunk.positions[at]});
  } else {
    unlisted_ = true;
  }
  // Last, so that a sync whose sums count this change also stores it.
  floors_.change(number_of(page) / kChunkVersions % kGroups, rank_of(before), rank_of(chunk.positions[at]));
  return {};
}

Result<> PositionFile::grow(std::uint64_t page_count) {
  TRY(extend_to(twins_, page_count * sizeof(Lsn)));
  TRY(extend_to(positions_, page_count * sizeof(Lsn)));
  TRY(extend_to(seals_, (page_count + kSectorVersions - 1) / kSectorVersions * sizeof(Seal)));
  raise_to(page_count_, page_count);
  return {};
}

Result<> PositionFile::shrink(std::uint64_t page_count) {
  const auto is_cut = [&](const Change& change) { return number_of(change.page) >= page_count; };
  const std::uint64_t last = page_count / kChunkVersions;  // Its seals change.
  bool any_cut = false;
  for (std::uint64_t index = last; index < chunks_at_open_; ++index) {
    const std::lock_guard lock(stripe_of(index).mutex);
    if (TRY(load(index))->lost) return fail(*loss());
  }
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    std::erase_if(stripe.unjournaled, is_cut);
    for (auto& [index, chunk] : stripe.chunks) {
      for (std::uint64_t at = page_count - std::min(page_count, index * kChunkVersions); at < kChunkVersions;
           ++at) {
        const std::uint64_t bit = std::uint64_t{1} << at % kSectorVersions;
        if (chunk->positions[at] == Lsn() && (chunk->exact[at / kSectorVersions] & bit) == 0) continue;
        floors_.change(index % kGroups, rank_of(std::exchange(chunk->positions[at], Lsn())), Lsn());
        chunk->exact[at / kSectorVersions] &= ~bit;
        any_cut = true;
        chunk->unstored[at / kBlockVersions] = true;
      }
    }
  }
  TRY(floors_.give_way());
  if (journal_.page_limit() > page_count) TRY(store_all());
  if (any_cut) TRY(store_chunks(last, last + 1));
  page_count_ = std::min(page_count_.load(), page_count);
  TRY(cut_to(twins_, page_count * sizeof(Lsn)));
  TRY(cut_to(positions_, page_count * sizeof(Lsn)));
  return cut_to(seals_, (page_count + kSectorVersions - 1) / kSectorVersions * sizeof(Seal));
}

Result<> PositionFile::store(std::uint64_t index, const Chunk& chunk) const {
  std::array<Seal, kChunkVersions / kSectorVersions> seals{};
  for (std::size_t i = 0; i < seals.size(); ++i) {
    seals[i] =
        seal_of(index * seals.size() + i,
                std::span(chunk.positions).subspan(i * kSectorVersions, kSectorVersions), chunk.exact[i]);
  }
  const ByteView all(reinterpret_cast<const char*>(chunk.positions.data()), sizeof(chunk.positions));
  constexpr std::size_t kBlockBytes = kBlockVersions * sizeof(Lsn);
  // A transfer costs more than the blocks in between.
  const std::size_t first = std::ranges::find(chunk.unstored, true) - chunk.unstored.begin();
  const std::size_t end =
      chunk.unstored.rend() - std::find(chunk.unstored.rbegin(), chunk.unstored.rend(), true);
  for (const File* file : {&positions_, &twins_}) {
    TRY(write_within(*file, index * all.size() + first * kBlockBytes,
                     all.substr(first * kBlockBytes, (end - first) * kBlockBytes)));
  }
  return write_within(seals_, index * sizeof(seals), view_of(room_of(seals)));
}

// In no order: a crash in between leaves sectors without their seals, which only makes their versions
// inexact.
Result<> PositionFile::store_chunks(std::uint64_t first, std::uint64_t end) {
  const auto copy = std::make_unique<Chunk>();
  bool stored = false;
  for (std::uint64_t index = first; index < end; ++index) {
    Stripe& stripe = stripe_of(index);
    std::unique_lock lock(stripe.mutex);
    if (!stripe.chunks.contains(index) && !stripe.journaled.contains(index)) continue;
    Chunk& chunk = *TRY(load(index));
    if (std::ranges::count(chunk.unstored, true) == 0) continue;
    *copy = chunk;
    chunk.unstored = {};
    lock.unlock();
    TRY(floors_.give_way());
    if (Result<> written = store(index, *copy); !written) {
      lock.lock();
      std::ranges::transform(chunk.unstored, copy->unstored, chunk.unstored.begin(), std::logical_or());
      return written;
    }
    stored = true;
  }
  if (!stored) return {};
  constexpr std::uint64_t kBytes = sizeof(Chunk::positions);
  constexpr std::uint64_t kSealBytes = kChunkVersions / kSectorVersions * sizeof(Seal);
  TRY(twins_.sync_in_pieces(first * kBytes, end * kBytes));
  TRY(positions_.sync_in_pieces(first * kBytes, end * kBytes));
  return seals_.sync_in_pieces(first * kSealBytes, end * kSealBytes);
}

Result<> PositionFile::store_all() {
  TRY(store_chunks(0, chunk_count()));
  if (journal_.page_limit() == 0) return {};
  TRY(fault_point("pages.versions_stored"));
  TRY(journal_.clear());
  passed_chunks_ = pass_began_at_ = 0;
  return {};
}

// A pass then stores 128 bytes of versions for each change, and at 2 TB, where the cap keeps opening quick, 2
// KiB.
std::uint64_t PositionFile::journal_room() const {
  return std::clamp<std::uint64_t>(page_count_, 8 * kKiB, 16 * kMiB);
}

// The pass keeps step with the newer generation, so it has made the older one needless when that is full.
Result<> PositionFile::continue_pass() {
  const std::uint64_t room = journal_room();
  const bool full = journal_.bytes() >= room;
  const std::uint64_t goal =
      full ? chunk_count() : chunk_count() * (journal_.bytes() - pass_began_at_) / (room - pass_began_at_);
  TRY(store_chunks(passed_chunks_, goal));
  passed_chunks_ = std::max(passed_chunks_, goal);
  if (!full) return {};
  TRY(fault_point("pages.versions_stored"));
  TRY(journal_.turn_over());
  passed_chunks_ = pass_began_at_ = 0;
  return {};
}

Result<> PositionFile::store_changes() {
  // First, or a listed change might stay behind, and later overrule an unlisted one that followed it.
  const bool unlisted = unlisted_.exchange(false);
  unsynced_ = 0;
  std::vector<Change> changes;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    changes.insert(changes.end(), stripe.unjournaled.begin(), stripe.unjournaled.end());
    stripe.unjournaled.clear();
  }
  const auto lies_apart = [&](const Change& change) {
    return number_of(change.page) / kSectorVersions != number_of(changes.front().page) / kSectorVersions;
  };
  if (unlisted) return store_all();
  if (changes.empty()) return {};
  if (journal_.page_limit() == 0 && std::ranges::none_of(changes, lies_apart)) return store_all();
  TRY(floors_.give_way());
  const Result<> appended = journal_.append(changes);
  if (appended) return continue_pass();
  return appended.error().code == ErrorCode::kDiskFull ? store_all() : appended;
}

// A floor counts only what both copies hold, or the loss of one would pass for that of both.
Result<> PositionFile::sync() {
  floors_.take_sums();
  std::vector<std::uint64_t> uneven;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    std::ranges::copy(std::exchange(stripe.uneven, {}), std::back_inserter(uneven));
  }
  Result<> stored = store_changes();
  if (stored && !uneven.empty())
    stored = store_chunks(std::ranges::min(uneven), std::ranges::max(uneven) + 1);
  if (!stored) unlisted_ = true;  // The next stores all that this one took.
  return stored;
}

}  // namespace tideline
