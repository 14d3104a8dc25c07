#include "pages/position_file.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/checksum.h"
#include "log/data_folder.h"
#include "log/kept_log.h"
#include "pages/stored_version.h"
#include "runtime/bad_sectors.h"
#include "runtime/fault.h"
#include "runtime/file_advice.h"
#include "runtime/task.h"

namespace tideline {
namespace {

using namespace stored_version;

struct Seal {
  std::uint64_t exact;
  std::uint64_t checksum;
  bool operator==(const Seal&) const = default;
};

Seal seal_of(std::uint64_t sector, std::span<const Lsn> positions, std::uint64_t exact) {
  const ByteView bytes(reinterpret_cast<const char*>(positions.data()), positions.size_bytes());
  return {exact, crc32c(bytes, crc32c(bytes_of(exact), crc32c(bytes_of(sector))))};
}

ByteSpan room_of(auto&& values) {
  return {reinterpret_cast<char*>(values.data()), std::span(values).size_bytes()};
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

Result<> cut_to(const File& file, std::uint64_t wanted) {
  if (TRY(file.size()) <= wanted) return {};
  TRY(file.truncate(wanted));
  return file.sync();
}

}  // namespace

// Apart from the pages, so that an older copy of their folder does not bring its own.
Result<std::unique_ptr<PositionFile>> PositionFile::open(const Path& data_dir, Control* control) {
  File positions = TRY(File::open(data_dir / data_folder::kPageVersions, {.create = true}));
  File seals = TRY(File::open(data_dir / data_folder::kPageVersionSeals, {.create = true}));
  File twins = TRY(File::open(data_dir / data_folder::kPageVersionTwins, {.create = true}));
  std::vector<Change> changes;
  PositionJournal journal = TRY(PositionJournal::open(data_dir, changes));
  TRY(sync_directory(data_dir));
  // A process that crashed may have left them unsynced, and what is read is not stored again.
  for (const File* file : {&positions, &seals, &twins}) TRY(sync_and_forget(*file));
  const std::uint64_t page_limit = journal.page_limit();
  auto opened = std::make_unique<PositionFile>(std::move(positions), std::move(seals), std::move(twins),
                                               std::move(journal), control);
  opened->page_count_ = TRY(opened->positions_.size()) / sizeof(Lsn);
  const std::uint64_t extent =
      std::max({opened->page_count_.load(), TRY(opened->twins_.size()) / sizeof(Lsn), page_limit});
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
      control_(control),
      digests_(control),
      summaries_(positions_.path().parent_path()),
      journal_(std::move(journal)),
      pass_began_at_(journal_.bytes()) {}

void PositionFile::StoredChunk::set(std::uint64_t at, Lsn version) {
  positions[at] = version;
  exact[at / kSectorVersions] |= std::uint64_t{1} << at % kSectorVersions;
  unstored[at / kBlockVersions] = true;
}

std::pair<Lsn, bool> PositionFile::Chunk::current(std::uint64_t at) const {
  if (!recent.empty()) {
    if (const auto found = recent.find(at); found != recent.end()) return {found->second, true};
  }
  return {positions[at], is_exact(at)};
}

PositionFile::Blocks PositionFile::blocks_of(std::uint64_t page, std::uint64_t count) {
  const std::uint64_t at = page % kChunkVersions;
  const std::uint64_t last = (std::min(at + count, kChunkVersions) - 1) / kBlockVersions;
  return {(std::uint64_t{2} << last) - (std::uint64_t{1} << at / kBlockVersions)};
}

Result<std::unique_ptr<PositionFile::Chunk>> PositionFile::read_chunk(std::uint64_t index, Copy copy,
                                                                      std::optional<std::size_t> only_block) {
  const std::uint64_t base = index * kChunkVersions;
  const std::uint64_t first = only_block.value_or(0) * kBlockVersions;
  const std::uint64_t count = only_block ? kBlockVersions : kChunkVersions;
  auto chunk = std::make_unique<Chunk>();
  const auto positions = std::span(chunk->positions).subspan(first, count);
  TRY(read_past_bad_blocks(positions_, (base + first) * sizeof(Lsn), room_of(positions), 0));
  std::vector<Lsn> twins(count);
  if (only_block) {
    std::ranges::copy(positions, twins.begin());
  } else {
    TRY(read_past_bad_blocks(twins_, base * sizeof(Lsn), room_of(twins), 0));
  }
  std::vector<Seal> seals(count / kSectorVersions);
  TRY(read_or_erase(seals_, (base + first) / kSectorVersions * sizeof(Seal), room_of(seals)));
  for (std::size_t i = 0; i < seals.size(); ++i) {
    const std::uint64_t at = first + i * kSectorVersions;
    const auto sector = positions.subspan(i * kSectorVersions, kSectorVersions);
    const auto twin = std::span(twins).subspan(i * kSectorVersions, kSectorVersions);
    const auto is_sealed = [&](std::span<const Lsn> versions) {
      return seals[i] == seal_of((base + at) / kSectorVersions, versions, seals[i].exact);
    };
    if (!std::ranges::equal(sector, twin)) chunk->unstored[at / kBlockVersions] = true;
    if (copy == Copy::kTwin || (copy == Copy::kBetter && !is_sealed(sector) && is_sealed(twin)))
      std::ranges::copy(twin, sector.begin());
    if (is_sealed(sector)) {
      chunk->exact[at / kSectorVersions] = seals[i].exact;
      continue;
    }
    if (seals[i] != Seal{}) chunk->broken_seal = true;
    if (copy == Copy::kBetter) std::ranges::transform(sector, twin, sector.begin(), later_of);
  }
  Stripe& stripe = stripe_of(index);
  if (chunk->unstored.any()) stripe.uneven.push_back(index);
  if (const auto changes = stripe.journaled.find(index); changes != stripe.journaled.end()) {
    for (const auto [page, version] : changes->second) chunk->set(number_of(page) - base, version);
  }
  for (std::uint64_t at = first; at < first + count; ++at)
    chunk->summary.replace(PageId{base + at}, Lsn(), chunk->positions[at]);
  return chunk;
}

Result<bool> PositionFile::read_family(std::uint64_t family, Copy copy, Chunks& read) {
  std::uint64_t digest = 0;
  PositionSum sum = 0;
  for (std::uint64_t index = family; index < chunks_at_open_; index += kFamilies) {
    const Chunk& chunk = *(read[index] = TRY(read_chunk(index, copy)));
    digest += chunk.summary.digest();
    for (const Lsn version : chunk.positions) sum += rank_of(version).offset();
  }
  return digests_.admit(family, digest, sum);
}

// Only a family's digest shows a loss. So unless its summaries add up to that, all of it is read.
Result<bool> PositionFile::check_family(std::uint64_t family) {
  static_assert(kFamilies % std::tuple_size_v<decltype(stripes_)> == 0);
  Stripe& stripe = stripe_of(family);
  if (const auto found = stripe.families.find(family); found != stripe.families.end()) return found->second;
  std::uint64_t summarized = 0;
  for (std::uint64_t index = family; index < chunks_at_open_; index += kFamilies)
    summarized += summaries_.find(index).digest();
  bool admitted = digests_.admit_unread(family, summarized);
  Chunks read;
  // One copy alone may be right, as when the other has gone back to before a cut.
  for (const Copy copy : {Copy::kBetter, Copy::kFirst, Copy::kTwin}) {
    if (!admitted) admitted = TRY(read_family(family, copy, read));
  }
  if (!admitted) lost_ = true;
  for (const auto& [index, chunk] : read) {
    chunk->lost = !admitted;
    chunk->newly_logged = chunk->summary.with_logged().any();
    stripe.journaled.erase(index);
    if (admitted) stripe.resummarized.insert(index);
  }
  memory_ += read.size() * sizeof(Chunk);
  stripe.chunks.merge(read);
  return stripe.families[family] = !admitted;
}

void PositionFile::take_blocks(std::uint64_t index, Chunk& chunk, const Chunk& read, Blocks offered) {
  constexpr std::size_t kSectors = kBlockVersions / kSectorVersions;
  offered &= chunk.unread;
  for (std::size_t block = 0; block < kChunkBlocks; ++block) {
    if (!offered[block] || read.summary.digests[block] != chunk.summary.digests[block]) continue;
    std::copy_n(&read.positions[block * kBlockVersions], kBlockVersions,
                &chunk.positions[block * kBlockVersions]);
    std::copy_n(&read.exact[block * kSectors], kSectors, &chunk.exact[block * kSectors]);
    chunk.unstored[block] = read.unstored[block];
    chunk.unread[block] = false;
  }
  auto& journaled = stripe_of(index).journaled;
  const auto changes = journaled.find(index);
  if (changes == journaled.end()) return;
  std::erase_if(changes->second, [&](const Change& change) {
    return (blocks_of(number_of(change.page)) & chunk.unread).none();
  });
  if (changes->second.empty()) journaled.erase(changes);
}

// Once most of a chunk is needed, all of it is read, in both copies. That is when an older second copy shows.
Result<> PositionFile::read_blocks(std::uint64_t index, Chunk& chunk, Blocks wanted) {
  const bool few = (wanted | ~chunk.unread).count() <= kChunkBlocks / 2;
  for (std::size_t block = 0; few && block < kChunkBlocks; ++block) {
    if (!wanted[block]) continue;
    const auto read = TRY(read_chunk(index, Copy::kFirst, block));
    if (!read->broken_seal) take_blocks(index, chunk, *read, Blocks().set(block));
  }
  for (const Copy copy : {Copy::kBetter, Copy::kFirst, Copy::kTwin}) {
    if ((wanted & chunk.unread).none()) break;
    const auto read = TRY(read_chunk(index, copy));
    chunk.unstored |= read->unstored & ~chunk.unread;
    take_blocks(index, chunk, *read, Blocks().set());
  }
  if ((wanted & chunk.unread).any()) lost_ = chunk.lost = true;
  return {};
}

Result<PositionFile::Chunk*> PositionFile::load(std::uint64_t index, Blocks wanted) {
  Chunks& chunks = stripe_of(index).chunks;
  auto found = chunks.find(index);
  if (found == chunks.end()) {
    const bool lost = TRY(check_family(index % kFamilies));
    found = chunks.try_emplace(index).first;
    if (!found->second) {
      Chunk& added = *(found->second = std::make_unique<Chunk>());
      memory_ += sizeof(Chunk);
      added.lost = lost;
      if (index < chunks_at_open_) {
        added.unread.set();
        added.summary = summaries_.find(index);
        added.newly_logged = added.summary.with_logged().any();
      }
    }
  }
  Chunk& chunk = *found->second;
  wanted &= chunk.unread;
  if (wanted.any() && !chunk.lost) TRY(read_blocks(index, chunk, wanted));
  return &chunk;
}

Result<const PositionFile::Chunk*> PositionFile::load_logged(std::uint64_t index) {
  if (TRY(check_family(index % kFamilies))) return fail(*loss());
  const Chunks& chunks = stripe_of(index).chunks;
  const auto found = chunks.find(index);
  const Blocks wanted =
      (found != chunks.end() ? found->second->summary : summaries_.find(index)).with_logged();
  if (found == chunks.end() && wanted.none()) return nullptr;
  const Chunk* const chunk = TRY(load(index, wanted));
  if (chunk->lost) return fail(*loss());
  return chunk;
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
    const Chunk& chunk = *TRY(load(page / kChunkVersions, blocks_of(page, versions.size() - done)));
    if (chunk.lost) return fail(*loss());
    for (std::uint64_t at = page % kChunkVersions; at < kChunkVersions && done < versions.size(); ++at) {
      const auto [stored, exact] = chunk.current(at);
      // As a mere lower bound, one that fell would pass the version that was taken back.
      versions[done++] = {position_in(stored), exact || falls_of(stored) > 0 || is_logged(stored),
                          is_hole(stored), is_logged(stored)};
    }
  }
  return {};
}

bool PositionFile::has_recorded_past(PageId page, Lsn position) {
  Stripe& stripe = stripe_of(number_of(page) / kChunkVersions);
  const std::lock_guard lock(stripe.mutex);
  const auto found = stripe.chunks.find(number_of(page) / kChunkVersions);
  return found != stripe.chunks.end() &&
         found->second->newest_recorded.at(number_of(page) % kChunkVersions / kBlockVersions) > position;
}

Result<> PositionFile::record_hole(PageId page, Lsn position) {
  return set(page, position + kHoleMark, true);
}

Result<> PositionFile::learn_hole(PageId page, Lsn position) { return learn(page, position + kHoleMark); }

Result<> PositionFile::record_written(PageId page, Lsn position) {
  return change(page, true, [position](Lsn stored) {
    return succeed(is_logged(stored) ? rank_of(stored) : stored, position);
  });
}

// Only its version shows that such a page has changed, so it needs the digests.
bool PositionFile::record_logged(PageId page, Lsn position) {
  if (control_ == nullptr || number_of(page) >= page_count_) return false;
  const std::lock_guard lock(stripe_of(number_of(page) / kChunkVersions).mutex);
  Chunk* const chunk = load(number_of(page) / kChunkVersions, blocks_of(number_of(page))).value_or(nullptr);
  if (chunk == nullptr || chunk->lost) return false;
  raise_to(newest_logged_, position);
  add_recent(page, *chunk,
             succeed(chunk->current(number_of(page) % kChunkVersions).first, position + kLoggedMark));
  return true;
}

// A version on its way to the journal may be neither of the two, but the redo pointer has not passed it.
Result<> PositionFile::list_logged(const std::function<void(std::span<const Lsn>)>& visit,
                                   const std::stop_token& stop) {
  std::vector<Lsn> found;
  const auto add = [&](Lsn stored) {
    if (is_logged(stored)) found.push_back(position_in(stored));
  };
  for (std::uint64_t index = 0; index < chunk_count(); ++index) {
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the page cache is closing");
    found.clear();
    {
      const std::lock_guard lock(stripe_of(index).mutex);
      const Chunk* const chunk = TRY(load_logged(index));
      if (chunk == nullptr) continue;
      std::ranges::for_each(chunk->positions, add);
      for (const auto& [at, version] : chunk->recent) {
        if (version != chunk->positions[at]) add(version);
      }
    }
    visit(found);
  }
  return {};
}

Result<std::vector<bool>> PositionFile::durably_logged(PageId first, std::uint64_t count) {
  std::vector<bool> logged;
  while (logged.size() < count) {
    const std::uint64_t page = number_of(first) + logged.size();
    const std::lock_guard lock(stripe_of(page / kChunkVersions).mutex);
    const Chunk* const chunk = TRY(load_logged(page / kChunkVersions));
    for (std::uint64_t at = page % kChunkVersions; at < kChunkVersions && logged.size() < count; ++at)
      logged.push_back(chunk != nullptr && is_logged(chunk->positions[at]) && !chunk->recent.contains(at));
  }
  return logged;
}

bool PositionFile::take_newly_logged(PageId first, std::uint64_t count) {
  bool any = false;
  for (std::uint64_t index = number_of(first) / kChunkVersions;
       index * kChunkVersions < number_of(first) + count; ++index) {
    Stripe& stripe = stripe_of(index);
    const std::lock_guard lock(stripe.mutex);
    const auto found = stripe.chunks.find(index);
    if (found != stripe.chunks.end() && std::exchange(found->second->newly_logged, false)) any = true;
  }
  return any;
}

Result<> PositionFile::record_rewound(PageId page) {
  return change(page, true, [](Lsn stored) { return falls_of(stored) > 0 ? stored : stored + kOneFall; });
}

Result<> PositionFile::set(PageId page, Lsn position, bool overrule) {
  return change(page, overrule, [position](Lsn stored) { return succeed(stored, position); });
}

void PositionFile::add_recent(PageId page, Chunk& chunk, Lsn version) {
  const std::uint64_t index = number_of(page) / kChunkVersions;
  Lsn& newest = chunk.newest_recorded.at(number_of(page) % kChunkVersions / kBlockVersions);
  newest = std::max(newest, position_in(version));
  if (chunk.recent.empty()) stripe_of(index).changed.insert(index);
  if (chunk.recent.insert_or_assign(number_of(page) % kChunkVersions, version).second) ++recent_count_;
}

Result<> PositionFile::change(PageId page, bool overrule, const std::function<Lsn(Lsn stored)>& next) {
  {
    const std::lock_guard lock(stripe_of(number_of(page) / kChunkVersions).mutex);
    Chunk& chunk = *TRY(load(number_of(page) / kChunkVersions, blocks_of(number_of(page))));
    const auto [before, exact] = chunk.current(number_of(page) % kChunkVersions);
    if (chunk.lost || (exact && !overrule)) return {};
    if (const Lsn after = next(before); !exact || after != before) add_recent(page, chunk, after);
  }
  if (recent_count_ <= kMostRecent || !sync_mutex_.try_lock()) return {};
  const Result<> stored = store_recent();
  sync_mutex_.unlock();
  return stored || stored.error().code == ErrorCode::kDiskFull ? Result<>() : stored;
}

void PositionFile::for_each_in_chunk(std::span<const Change> changes,
                                     const std::function<void(const Change&, Chunk&, std::uint64_t)>& visit) {
  while (!changes.empty()) {
    const std::uint64_t index = number_of(changes.front().page) / kChunkVersions;
    const std::lock_guard lock(stripe_of(index).mutex);
    Chunk& chunk = *stripe_of(index).chunks.at(index);
    for (; !changes.empty() && number_of(changes.front().page) / kChunkVersions == index;
         changes = changes.subspan(1))
      visit(changes.front(), chunk, number_of(changes.front().page) % kChunkVersions);
  }
}

Result<> PositionFile::grow(std::uint64_t page_count) {
  TRY(extend_to(twins_, page_count * sizeof(Lsn)));
  TRY(extend_to(positions_, page_count * sizeof(Lsn)));
  TRY(extend_to(seals_, (page_count + kSectorVersions - 1) / kSectorVersions * sizeof(Seal)));
  raise_to(page_count_, page_count);
  return {};
}

Result<> PositionFile::take_space(std::uint64_t page_count) {
  const MutexLock lock(sync_mutex_);
  // A crash may have taken back growth that the journal names.
  TRY(grow(std::max(page_count, journal_.page_limit())));
  return journal_.take_least_space();
}

// They become zeros like any other change first, so that cutting the files alters no digest.
Result<> PositionFile::shrink(std::uint64_t page_count) {
  const MutexLock syncing(sync_mutex_);
  const std::uint64_t last = page_count / kChunkVersions;
  const auto first_cut = [&](std::uint64_t index) { return index == last ? page_count % kChunkVersions : 0; };
  const std::uint64_t end = std::max(chunks_at_open_, (page_count_ + kChunkVersions - 1) / kChunkVersions);
  bool any_cut = journal_.page_limit() > page_count;
  for (std::uint64_t index = last; index < end; ++index) {
    std::unique_lock lock(stripe_of(index).mutex);
    Chunk& chunk = *TRY(load(index, Blocks().set()));
    if (chunk.lost) return fail(*loss());
    for (std::uint64_t at = first_cut(index); at < kChunkVersions; ++at) {
      const auto [version, exact] = chunk.current(at);
      any_cut = any_cut || exact || version != Lsn();
      if (version != Lsn()) add_recent(PageId{index * kChunkVersions + at}, chunk, Lsn());
    }
    lock.unlock();
    if (recent_count_ > kMostRecent) TRY(store_recent());
  }
  if (any_cut) {
    TRY(store_recent());
    for (std::uint64_t index = last; index < end; ++index) {
      const std::lock_guard lock(stripe_of(index).mutex);
      Chunk& chunk = *TRY(load(index, Blocks().set()));
      for (std::uint64_t at = first_cut(index); at < kChunkVersions; ++at) {
        if (!chunk.is_exact(at)) continue;
        chunk.exact[at / kSectorVersions] &= ~(std::uint64_t{1} << at % kSectorVersions);
        chunk.unstored[at / kBlockVersions] = true;
      }
    }
    TRY(store_all());
  }
  page_count_ = std::min(page_count_.load(), page_count);
  TRY(cut_to(twins_, page_count * sizeof(Lsn)));
  TRY(cut_to(positions_, page_count * sizeof(Lsn)));
  return cut_to(seals_, (page_count + kSectorVersions - 1) / kSectorVersions * sizeof(Seal));
}

Result<> PositionFile::store(std::uint64_t index, const StoredChunk& chunk) const {
  for (std::size_t first = 0, end = 0; first < kChunkBlocks; first = end) {
    end = first + 1;
    if (!chunk.unstored[first]) continue;
    // A transfer costs more than the blocks in between.
    for (std::size_t next = end; next < kChunkBlocks && !chunk.unread[next]; ++next) {
      if (chunk.unstored[next]) end = next + 1;
    }
    const ByteView bytes(reinterpret_cast<const char*>(&chunk.positions[first * kBlockVersions]),
                         (end - first) * kBlockVersions * sizeof(Lsn));
    for (const File* file : {&positions_, &twins_})
      TRY(write_within(*file, (index * kChunkVersions + first * kBlockVersions) * sizeof(Lsn), bytes));
  }
  std::vector<Seal> seals;
  for (std::uint64_t at = 0; at <= kChunkVersions; at += kSectorVersions) {
    const std::uint64_t sector = (index * kChunkVersions + at) / kSectorVersions;
    if (at < kChunkVersions && !chunk.unread[at / kBlockVersions]) {
      seals.push_back(seal_of(sector, std::span(chunk.positions).subspan(at, kSectorVersions),
                              chunk.exact[at / kSectorVersions]));
    } else if (!seals.empty()) {
      TRY(write_within(seals_, (sector - seals.size()) * sizeof(Seal), view_of(room_of(seals))));
      seals.clear();
    }
  }
  return {};
}

void PositionFile::store_summaries() {
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (const std::uint64_t index : std::exchange(stripe.resummarized, {}))
      summaries_.put(index, stripe.chunks.at(index)->summary);
  }
  (void)summaries_.store();  // Without them, the next open merely reads more.
}

// In no order: a crash in between leaves sectors without their seals, which only makes their versions
// inexact.
Result<> PositionFile::store_chunks(std::uint64_t first, std::uint64_t end) {
  const auto copy = std::make_unique<StoredChunk>();
  bool stored = false;
  for (std::uint64_t index = first; index < end; ++index) {
    Stripe& stripe = stripe_of(index);
    std::unique_lock lock(stripe.mutex);
    if (!stripe.chunks.contains(index) && !stripe.journaled.contains(index)) continue;
    Blocks journaled;
    if (const auto changes = stripe.journaled.find(index); changes != stripe.journaled.end()) {
      for (const Change& change : changes->second) journaled |= blocks_of(number_of(change.page));
    }
    Chunk& chunk = *TRY(load(index, journaled));
    if (chunk.lost || chunk.unstored.none()) continue;
    *copy = static_cast<const StoredChunk&>(chunk);
    chunk.unstored = {};
    lock.unlock();
    if (Result<> written = store(index, *copy); !written) {
      lock.lock();
      chunk.unstored |= copy->unstored;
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

// A pass then stores 32 bytes of versions for each change, and at 2 TB, where the cap keeps opening quick, 2
// KiB.
std::uint64_t PositionFile::journal_room() const {
  constexpr std::uint64_t kFewPages = 1 << 16;  // A whole pass over these is cheap.
  const std::uint64_t pages = page_count_;
  return std::clamp(pages + 3 * (pages - std::min(pages, kFewPages)), 8 * kKiB, 16 * kMiB);
}

// The pass keeps step with the newer generation, so it has made the older one needless when that is full.
Result<> PositionFile::continue_pass(bool to_its_end) {
  const std::uint64_t room = journal_room();
  const bool full = to_its_end || journal_.bytes() >= room;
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

// Chunk by chunk, so that a batch of them touches few.
std::vector<PositionFile::Change> PositionFile::recent_changes() {
  std::vector<Change> changes;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    std::erase_if(stripe.changed, [&](std::uint64_t index) {
      auto& recent = stripe.chunks.at(index)->recent;
      for (const auto& [at, version] : recent)
        changes.push_back({PageId{index * kChunkVersions + at}, version});
      return recent.empty();
    });
  }
  std::ranges::sort(changes, {}, &Change::page);
  return changes;
}

void PositionFile::settle(std::span<const Change> changes) {
  std::uint64_t unneeded = 0;
  const Chunk* last = nullptr;
  for_each_in_chunk(changes, [&](const Change& change, Chunk& chunk, std::uint64_t at) {
    if (is_logged(chunk.positions[at]) && chunk.positions[at] != change.version) ++unneeded;
    if (!is_logged(chunk.positions[at]) && is_logged(change.version)) chunk.newly_logged = true;
    chunk.summary.replace(change.page, chunk.positions[at], change.version);
    if (const std::uint64_t index = number_of(change.page) / kChunkVersions;
        std::exchange(last, &chunk) != &chunk)
      stripe_of(index).resummarized.insert(index);
    chunk.set(at, change.version);
    if (chunk.recent.at(at) != change.version) return;
    chunk.recent.erase(at);
    --recent_count_;
    if (chunk.recent.empty()) chunk.recent.rehash(0);  // That frees its memory.
  });
  if (unneeded > 0 && control_ != nullptr) control_->kept().note_unneeded(unneeded);
}

// A logged page reaches the disk with its version (I3).
Result<> PositionFile::raise_ceiling() {
  const Lsn newest = newest_logged_;
  if (newest == Lsn() || newest <= control_->state().ceiling) return {};
  return control_->update([&](ControlState& state) { state.ceiling = std::max(state.ceiling, newest); });
}

// A digest counts only what both copies hold, or the loss of one would pass for that of both.
Result<> PositionFile::even_out_copies() {
  digests_.adopt_admitted();
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    std::ranges::copy(std::exchange(stripe.uneven, {}), std::back_inserter(uneven_));
  }
  if (!uneven_.empty()) TRY(store_chunks(std::ranges::min(uneven_), std::ranges::max(uneven_) + 1));
  uneven_.clear();
  return {};
}

Result<> PositionFile::journal_batch() {
  VersionDigests::Steps steps;
  for_each_in_chunk(batch_, [&](const Change& change, Chunk& chunk, std::uint64_t at) {
    steps[number_of(change.page) / kChunkVersions % kFamilies] +=
        VersionDigests::share_of(change.page, change.version) -
        VersionDigests::share_of(change.page, chunk.positions[at]);
  });
  TRY(digests_.announce(steps));
  TRY(journal_.append(batch_));
  digests_.advance(steps);
  settle(batch_);
  batch_ = std::vector<Change>();
  return continue_pass(false);
}

Result<> PositionFile::store_recent() {
  if (!batch_.empty()) TRY(journal_batch());
  const std::vector<Change> changes = recent_changes();
  TRY(raise_ceiling());
  TRY(even_out_copies());
  // Where one sector takes all that the journal would hold, a later open is spared that.
  const auto sector_of = [](const Change& change) { return number_of(change.page) / kSectorVersions; };
  const bool is_one_sector = !changes.empty() && journal_.page_limit() == 0 &&
                             sector_of(changes.front()) == sector_of(changes.back());
  // Each batch costs four syncs, so a small database too may fill the space that its journal has anyway.
  const std::uint64_t batch_bytes = std::max(journal_room(), PositionJournal::kLeastFileBytes);
  for (std::span<const Change> left = changes; !left.empty();) {
    const std::size_t wanted = std::min<std::size_t>(left.size(), batch_bytes / sizeof(Change));
    std::size_t count = TRY(journal_.take_space(wanted));
    if (count == 0) {
      TRY(continue_pass(true));
      count = TRY(journal_.take_space(wanted));
    }
    if (count == 0) return fail(ErrorCode::kDiskFull, "the journal of page versions has no space");
    batch_.assign(left.begin(), left.begin() + static_cast<std::ptrdiff_t>(count));
    left = left.subspan(count);
    TRY(journal_batch());
  }
  return is_one_sector ? store_all() : Result<>();
}

Result<> PositionFile::confirm() {
  const MutexLock lock(sync_mutex_);
  if (control_ != nullptr) store_summaries();
  // A writer may have begun another sync since, and found no room. What it announced must stay.
  return batch_.empty() && uneven_.empty() ? digests_.record() : Result<>();
}

Result<> PositionFile::sync() {
  const MutexLock lock(sync_mutex_);
  return store_recent();
}

}  // namespace tideline
