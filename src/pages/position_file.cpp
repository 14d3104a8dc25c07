#include "pages/position_file.h"

#include <functional>
#include <mutex>

#include "base/checksum.h"
#include "runtime/bad_sectors.h"
#include "runtime/fault.h"
#include "runtime/file_advice.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::uint64_t kHoleBit = std::uint64_t{1} << 63;

Lsn position_in(Lsn stored) { return Lsn(stored.bytes_since(Lsn()) & ~kHoleBit); }

bool is_hole(Lsn stored) { return stored != position_in(stored); }

// A hole has no header that would say where it is, so at one position it counts for more.
Lsn later_of(Lsn one, Lsn other) {
  return std::pair(position_in(one), is_hole(one)) < std::pair(position_in(other), is_hole(other)) ? other
                                                                                                   : one;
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

// For part of one block of seals, whose loss only makes notes inexact. A bad sector must be written whole, or
// storing a part would read it again.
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
Result<std::unique_ptr<PositionFile>> PositionFile::open(const Path& data_dir) {
  File positions = TRY(File::open(data_dir / "positions.1", {.create = true}));
  File seals = TRY(File::open(data_dir / "position-seals.1", {.create = true}));
  File twins = TRY(File::open(data_dir / "position-twins.1", {.create = true}));
  std::vector<Change> changes;
  PositionJournal journal = TRY(PositionJournal::open(data_dir, changes));
  TRY(sync_directory(data_dir));
  // A process that crashed may have left them unsynced, and what is read is not stored again.
  for (const File* file : {&positions, &seals, &twins}) TRY(sync_and_forget(*file));
  auto opened = std::make_unique<PositionFile>(std::move(positions), std::move(seals), std::move(twins),
                                               std::move(journal));
  opened->page_count_ = TRY(opened->positions_.size()) / sizeof(Lsn);
  for (const Change& change : changes) {
    const std::uint64_t index = number_of(change.page) / kChunkNotes;
    opened->stripe_of(index).journaled[index].push_back(change);
  }
  return opened;
}

PositionFile::PositionFile(File positions, File seals, File twins, PositionJournal journal)
    : positions_(std::move(positions)),
      seals_(std::move(seals)),
      twins_(std::move(twins)),
      journal_(std::move(journal)),
      pass_began_at_(journal_.bytes()) {}

void PositionFile::Chunk::set(std::uint64_t at, Lsn note) {
  positions[at] = note;
  exact[at / kSectorNotes] |= std::uint64_t{1} << at % kSectorNotes;
  unstored[at / kBlockNotes] = true;
}

Result<PositionFile::Chunk*> PositionFile::load(std::uint64_t index) {
  auto& chunks = stripe_of(index).chunks;
  if (const auto found = chunks.find(index); found != chunks.end()) return found->second.get();
  auto chunk = std::make_unique<Chunk>();
  std::array<Seal, kChunkNotes / kSectorNotes> seals{};
  const auto twins = std::make_unique<std::array<Lsn, kChunkNotes>>();
  TRY(read_past_bad_blocks(positions_, index * sizeof(chunk->positions), room_of(chunk->positions), 0));
  TRY(read_past_bad_blocks(twins_, index * sizeof(*twins), room_of(*twins), 0));
  TRY(read_or_erase(seals_, index * sizeof(seals), room_of(seals)));
  for (std::size_t i = 0; i < seals.size(); ++i) {
    const auto sector = std::span(chunk->positions).subspan(i * kSectorNotes, kSectorNotes);
    const auto twin = std::span(*twins).subspan(i * kSectorNotes, kSectorNotes);
    const auto is_sealed = [&](std::span<const Lsn> notes) {
      return seals[i] == seal_of(index * seals.size() + i, notes, seals[i].exact);
    };
    if (!std::ranges::equal(sector, twin)) chunk->unstored[i * kSectorNotes / kBlockNotes] = true;
    if (!is_sealed(sector) && is_sealed(twin)) std::ranges::copy(twin, sector.begin());
    if (is_sealed(sector)) {
      chunk->exact[i] = seals[i].exact;
    } else {
      std::ranges::transform(sector, twin, sector.begin(), later_of);
    }
  }
  if (const auto changes = stripe_of(index).journaled.extract(index)) {
    for (const auto [page, note] : changes.mapped()) chunk->set(number_of(page) % kChunkNotes, note);
  }
  memory_ += sizeof(Chunk);
  return (chunks[index] = std::move(chunk)).get();
}

Result<> PositionFile::read(PageId first, std::span<Note> notes) {
  for (std::size_t done = 0; done < notes.size();) {
    const std::uint64_t page = number_of(first) + done;
    const std::lock_guard lock(stripe_of(page / kChunkNotes).mutex);
    const Chunk& chunk = *TRY(load(page / kChunkNotes));
    for (std::uint64_t at = page % kChunkNotes; at < kChunkNotes && done < notes.size(); ++at) {
      const Lsn stored = chunk.positions[at];
      notes[done++] = {position_in(stored), (chunk.exact[at / kSectorNotes] >> at % kSectorNotes & 1) != 0,
                       is_hole(stored)};
    }
  }
  return {};
}

Result<> PositionFile::note_hole(PageId page, Lsn position) { return set(page, position + kHoleBit, true); }

Result<> PositionFile::set(PageId page, Lsn position, bool overrule) {
  const std::uint64_t at = number_of(page) % kChunkNotes;
  const std::lock_guard lock(stripe_of(number_of(page) / kChunkNotes).mutex);
  Chunk& chunk = *TRY(load(number_of(page) / kChunkNotes));
  const std::uint64_t bit = std::uint64_t{1} << at % kSectorNotes;
  if (!overrule && (chunk.exact[at / kSectorNotes] & bit) != 0) return {};
  // A page has one body at one position, so a hole still stands for it.
  chunk.set(at, position_in(chunk.positions[at]) != position ? position : chunk.positions[at]);
  if (++unsynced_ * sizeof(Change) <= journal_room()) {
    stripe_of(number_of(page) / kChunkNotes).unjournaled.push_back({page, chunk.positions[at]});
  } else {
    unlisted_ = true;
  }
  return {};
}

Result<> PositionFile::grow(std::uint64_t page_count) {
  TRY(extend_to(twins_, page_count * sizeof(Lsn)));
  TRY(extend_to(positions_, page_count * sizeof(Lsn)));
  TRY(extend_to(seals_, (page_count + kSectorNotes - 1) / kSectorNotes * sizeof(Seal)));
  raise_to(page_count_, page_count);
  return {};
}

Result<> PositionFile::shrink(std::uint64_t page_count) {
  const auto is_cut = [&](const Change& change) { return number_of(change.page) >= page_count; };
  const std::uint64_t last = page_count / kChunkNotes;  // Its seals change.
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    std::erase_if(stripe.unjournaled, is_cut);
    // Storing would load these chunks while the files still have the notes that are cut.
    std::erase_if(stripe.journaled, [&](const auto& entry) { return entry.first > last; });
    if (stripe.journaled.contains(last)) TRY(load(last));
    for (auto& [index, chunk] : stripe.chunks) {
      for (std::uint64_t at = page_count - std::min(page_count, index * kChunkNotes); at < kChunkNotes;
           ++at) {
        chunk->positions[at] = Lsn();
        chunk->exact[at / kSectorNotes] &= ~(std::uint64_t{1} << at % kSectorNotes);
        chunk->unstored[at / kBlockNotes] = true;
      }
    }
  }
  TRY(journal_.page_limit() > page_count ? store_all() : store_chunks(last, last + 1));
  page_count_ = std::min(page_count_.load(), page_count);
  TRY(cut_to(twins_, page_count * sizeof(Lsn)));
  TRY(cut_to(positions_, page_count * sizeof(Lsn)));
  return cut_to(seals_, (page_count + kSectorNotes - 1) / kSectorNotes * sizeof(Seal));
}

Result<> PositionFile::store(std::uint64_t index, const Chunk& chunk) const {
  std::array<Seal, kChunkNotes / kSectorNotes> seals{};
  for (std::size_t i = 0; i < seals.size(); ++i) {
    seals[i] = seal_of(index * seals.size() + i,
                       std::span(chunk.positions).subspan(i * kSectorNotes, kSectorNotes), chunk.exact[i]);
  }
  const ByteView all(reinterpret_cast<const char*>(chunk.positions.data()), sizeof(chunk.positions));
  constexpr std::size_t kBlockBytes = kBlockNotes * sizeof(Lsn);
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

// In no order: a crash in between leaves sectors without their seals, which only makes their notes inexact.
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
    TRY(store(index, *copy));
    stored = true;
  }
  if (!stored) return {};
  constexpr std::uint64_t kBytes = sizeof(Chunk::positions);
  constexpr std::uint64_t kSealBytes = kChunkNotes / kSectorNotes * sizeof(Seal);
  TRY(twins_.sync_in_pieces(first * kBytes, end * kBytes));
  TRY(positions_.sync_in_pieces(first * kBytes, end * kBytes));
  return seals_.sync_in_pieces(first * kSealBytes, end * kSealBytes);
}

Result<> PositionFile::store_all() {
  TRY(store_chunks(0, chunk_count()));
  if (journal_.page_limit() == 0) return {};
  TRY(fault_point("pages.notes_stored"));
  TRY(journal_.clear());
  passed_chunks_ = pass_began_at_ = 0;
  return {};
}

// A pass then stores 128 bytes of notes for each change, and at 2 TB, where the cap keeps opening quick, 2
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
  TRY(fault_point("pages.notes_stored"));
  TRY(journal_.turn_over());
  passed_chunks_ = pass_began_at_ = 0;
  return {};
}

Result<> PositionFile::sync() {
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
    return number_of(change.page) / kSectorNotes != number_of(changes.front().page) / kSectorNotes;
  };
  if (unlisted) return store_all();
  if (changes.empty()) return {};
  if (journal_.page_limit() == 0 && std::ranges::none_of(changes, lies_apart)) return store_all();
  const Result<> appended = journal_.append(changes);
  if (appended) return continue_pass();
  return appended.error().code == ErrorCode::kDiskFull ? store_all() : appended;
}

}  // namespace tideline
