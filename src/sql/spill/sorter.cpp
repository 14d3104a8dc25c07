#include "sql/spill/sorter.h"

#include <algorithm>
#include <array>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "runtime/spare_task.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kBlockBytes = 32 * kKiB;
constexpr std::size_t kMaxFanIn = 512;
constexpr std::size_t kMinMergeBytes = 512 * kKiB;
constexpr std::size_t kKeptEntries = 1024;
constexpr std::size_t kEntriesWorthAHelper = 32768;
constexpr std::size_t kMaxHelpers = 3;

// The first 16 bytes, padded with zeros, as numbers that order as they do.
inline std::pair<std::uint64_t, std::uint64_t> prefix_of(ByteView key) {
  const auto word_at = [&](std::size_t at) { return std::byteswap(load<std::uint64_t>(key.data() + at)); };
  if (key.size() >= 16) return {word_at(0), word_at(8)};
  if (key.size() > 8) return {word_at(0), word_at(key.size() - 8) << 8 * (16 - key.size())};
  std::uint64_t high = 0;
  for (std::size_t i = 0; i < key.size(); ++i)
    high |= std::uint64_t{static_cast<std::uint8_t>(key[i])} << (56 - 8 * i);
  return {high, 0};
}

}  // namespace

// Merges runs through a binary heap.
class Sorter::Merger {
 public:
  Merger(const RunFile& file, std::span<const Run> runs) {
    readers_.reserve(runs.size());
    for (const Run& run : runs) {
      RunReader& reader = readers_.emplace_back(file, run);
      if (reader.next()) heap_.push_back(head_of(reader));
    }
    std::ranges::sort(heap_, before);
  }

  const SpillRecord* next() {
    if (std::exchange(started_, true) && !heap_.empty()) advance();
    return heap_.empty() ? nullptr : &heap_[0].reader->record();
  }

 private:
  struct Head {
    std::pair<std::uint64_t, std::uint64_t> prefix;
    RunReader* reader;
  };

  static Head head_of(RunReader& reader) { return {prefix_of(reader.record().key), &reader}; }
  static bool before(const Head& left, const Head& right) {
    return left.prefix != right.prefix ? left.prefix < right.prefix
                                       : left.reader->record().key < right.reader->record().key;
  }

  void advance() {
    Head moved = heap_.back();
    if (heap_[0].reader->next()) {
      moved = head_of(*heap_[0].reader);
    } else {
      heap_.pop_back();
      if (heap_.empty()) return;
    }
    std::size_t at = 0;
    for (std::size_t child = 1; child < heap_.size(); child = 2 * at + 1) {
      if (child + 1 < heap_.size() && before(heap_[child + 1], heap_[child])) ++child;
      if (!before(heap_[child], moved)) break;
      heap_[at] = heap_[child];
      at = child;
    }
    heap_[at] = moved;
  }

  std::vector<RunReader> readers_;
  std::vector<Head> heap_;
  bool started_ = false;
};

Sorter::Sorter(Workspace& workspace, Overseer& session)
    : workspace_(workspace), session_(session), grant_(workspace, session), buffers_(session.memory) {}

Sorter::~Sorter() = default;

void Sorter::reset() {
  merger_.reset();
  file_.reset();
  runs_.clear();
  entries_.clear();
  if (entries_.capacity() > kKeptEntries) entries_.shrink_to_fit();
  arena_.reset();
  grant_.release();
  buffers_.release();
  cutoff_.reset();
  held_bytes_ = largest_record_ = next_entry_ = 0;
  wanted_ = std::numeric_limits<std::uint64_t>::max();
}

void Sorter::add(ByteView key, ByteView payload) {
  append({key, payload});
  if (entries_.size() / 2 > wanted_ && entries_.size() > kKeptEntries) drop_unwanted();
  if (!grant_.allows(held_bytes_)) spill();
}

void Sorter::append(const SpillRecord& record) {
  char* stored = arena_.allocate(record.size());
  record.write(stored);
  const auto [high, low] = prefix_of(record.key);
  entries_.push_back({high, low, stored});
  // A growing vector has up to twice the room that it uses.
  held_bytes_ += record.size() + 2 * sizeof(Entry);
  largest_record_ = std::max(largest_record_, record.size());
}

void Sorter::sort_part(std::span<Entry> entries, std::size_t helpers) const {
  std::uint16_t comparisons = 0;
  const auto before = [&](const Entry& left, const Entry& right) {
    if (++comparisons == 0) [[unlikely]]
      session_.check_interrupts();
    if (left.high == right.high && left.low == right.low) [[unlikely]] {
      return SpillRecord::read(left.record).key < SpillRecord::read(right.record).key;
    }
    __extension__ using Wide = unsigned __int128;
    return (Wide{left.high} << 64 | left.low) < (Wide{right.high} << 64 | right.low);
  };
  if (helpers == 0 || entries.size() < kEntriesWorthAHelper) {
    return boost::sort::pdqsort_branchless(entries.begin(), entries.end(), before);
  }
  std::array<Entry, 101> sample{};
  for (std::size_t i = 0; i < sample.size(); ++i) sample[i] = entries[i * entries.size() / sample.size()];
  std::ranges::sort(sample, before);
  const Entry median = sample[sample.size() / 2];
  const auto split = std::partition(entries.begin(), entries.end(),
                                    [&](const Entry& entry) { return before(entry, median); });
  std::exception_ptr failure;
  std::optional<Task> helper = start_spare_task("sql-helper", [&](const std::stop_token&) {
    try {
      sort_part({entries.begin(), split}, (helpers - 1) / 2);
    } catch (...) {
      failure = std::current_exception();
    }
  });
  sort_part({split, entries.end()}, helpers / 2);
  helper ? helper->join() : sort_part({entries.begin(), split}, 0);
  if (failure) std::rethrow_exception(failure);
}

void Sorter::sort_entries() {
  session_.check_interrupts();
  if (entries_.size() < kEntriesWorthAHelper) return sort_part(entries_, 0);
  const HelperTokens helpers(workspace_, kMaxHelpers);
  sort_part(entries_, helpers.count());
}

void Sorter::drop_unwanted() {
  sort_entries();
  cutoff_ = at(wanted_).key;
  const Arena old_arena = std::exchange(arena_, {});
  const std::vector<Entry> old_entries = std::exchange(entries_, {});
  held_bytes_ = 0;
  for (const Entry& entry : std::span(old_entries).first(wanted_)) append(SpillRecord::read(entry.record));
}

void Sorter::spill() {
  buffers_.resize(RunFile::kWriteBytes + 2 * largest_record_);
  if (!file_) file_ = std::make_unique<RunFile>(workspace_, kBlockBytes);
  sort_entries();
  for (next_entry_ = 0; next();) {
    if (file_->at_block_start()) session_.check_interrupts();
    file_->add(record_);
  }
  runs_.push_back(file_->finish_run());
  entries_.clear();
  arena_.reset();
  held_bytes_ = 0;
}

void Sorter::finish() {
  if (!file_) return sort_entries();
  if (!entries_.empty()) spill();
  entries_.shrink_to_fit();
  const std::size_t memory = std::max<std::size_t>(grant_.granted(), kMinMergeBytes);
  const std::size_t fan_in = std::clamp<std::size_t>(memory / (kBlockBytes + largest_record_), 2, kMaxFanIn);
  grant_.give_back_memory();
  buffers_.add(std::min(fan_in, runs_.size()) * (kBlockBytes + largest_record_));
  while (runs_.size() > fan_in) merge_pass(fan_in);
  merger_ = std::make_unique<Merger>(*file_, runs_);
}

void Sorter::merge_pass(std::size_t fan_in) {
  auto merged = std::make_unique<RunFile>(workspace_, kBlockBytes);
  std::vector<Run> longer_runs;
  for (std::size_t first = 0; first < runs_.size(); first += fan_in) {
    Merger merger(*file_, std::span(runs_).subspan(first, std::min(fan_in, runs_.size() - first)));
    while (const SpillRecord* record = merger.next()) {
      if (merged->at_block_start()) session_.check_interrupts();
      merged->add(*record);
    }
    longer_runs.push_back(merged->finish_run());
  }
  file_ = std::move(merged);
  runs_ = std::move(longer_runs);
}

void Sorter::rewind() {
  if (merger_) merger_ = std::make_unique<Merger>(*file_, runs_);
  next_entry_ = 0;
}

bool Sorter::next() {
  if (merger_) {
    const SpillRecord* record = merger_->next();
    if (record != nullptr) record_ = *record;
    return record != nullptr;
  }
  if (next_entry_ == entries_.size()) return false;
  // In bursts, so that the waits for page tables overlap too. Even a short record often spans two lines.
  constexpr std::size_t kBurst = 32;
  constexpr std::size_t kUsualRecordBytes = 48;
  if (next_entry_ % kBurst == 0) {
    const std::size_t end = std::min(next_entry_ + 2 * kBurst, entries_.size());
    for (std::size_t ahead = next_entry_ + kBurst; ahead < end; ++ahead) {
      __builtin_prefetch(entries_[ahead].record);
      __builtin_prefetch(entries_[ahead].record + kUsualRecordBytes);
    }
  }
  record_ = at(next_entry_++);
  return true;
}

}  // namespace tideline::sql
