#include "log/kept/collector.h"

#include <algorithm>
#include <bit>
#include <bitset>

#include "base/logging.h"
#include "log/kept/pack.h"
#include "runtime/device.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Duration kTick = 200ms;
constexpr Duration kOpenTime = 10s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kSparedTime = 60s;
// A census costs by the size of the database. So one is taken when this share of it may have become garbage,
constexpr std::uint64_t kUncountedShare = 32;
// or for less once that takes no more than this share of a processor.
constexpr int kLeisurelyShare = 1000;
constexpr int kShareWhenShort = 20;
constexpr Duration kLeisurelyPause = 5s;
constexpr Duration kShortestRound = 1s;
constexpr std::size_t kMostMeasuredFiles = 1024;  // In one round.

Duration census_time_for(std::uint64_t records) { return static_cast<std::int64_t>(records) * 20ns + 5ms; }

// Finds a position among many stretches with a short search, since a census does so for every record.
class StretchFinder {
 public:
  explicit StretchFinder(std::span<const Segments::Extent> stretches) : stretches_(stretches) {
    if (stretches.empty()) return;
    base_ = stretches.front().start;
    shift_ = std::bit_width(stretches.back().end.bytes_since(base_) / (8 * stretches.size()));
    for (std::uint32_t index = 0; index < stretches.size(); ++index)
      before_.resize((stretches[index].start.bytes_since(base_) >> shift_) + 1, index);
    before_.push_back(stretches.size());
  }

  // How many of them start before `position`.
  [[nodiscard]] std::size_t count_before(Lsn position) const {
    if (stretches_.empty()) return 0;
    const std::size_t bucket = std::min(position.bytes_since(base_) >> shift_, before_.size() - 2);
    const auto near = stretches_.first(before_[bucket + 1]).subspan(before_[bucket]);
    return before_[bucket] +
           (std::ranges::lower_bound(near, position, {}, &Segments::Extent::start) - near.begin());
  }

 private:
  std::span<const Segments::Extent> stretches_;
  Lsn base_;
  int shift_ = 0;
  std::vector<std::uint32_t> before_;
};

}  // namespace

Collector::Collector(KeptLog& kept, Bin& bin, const LogOptions& options, Load load)
    : kept_(kept),
      files_(kept.files()),
      bin_(bin),
      options_(options),
      load_(std::move(load)),
      census_time_(census_time_for(files_.bytes() / kMostValueRecordBytes)),
      thread_(start_task("log-collector", [this](const std::stop_token& stop) { run(stop); })) {}

Result<ReservedDisk> Collector::disk() const {
  ReservedDisk found = with_reserve(TRY(disk_space(files_.folder())), options_.reserve_bytes);
  if (!fault_point("log.kept.disk_space")) found.free_bytes = 0;
  return found;
}

// Others may fill the disk too.
bool Collector::is_near_reserve() const {
  const Result<ReservedDisk> found = disk();
  return found && found->free_bytes < 4 * found->reserve_bytes;
}

bool Collector::is_due(Duration since_last) const {
  const std::uint64_t uncounted = files_.uncounted_bytes();
  if (uncounted > files_.bytes() / kUncountedShare) return true;
  const bool is_short = is_near_reserve();
  if (uncounted > 0 && is_short) return since_last >= kShareWhenShort * census_time_;
  return (uncounted > 0 || is_short) &&
         since_last >= std::max(kLeisurelyShare * census_time_, kLeisurelyPause);
}

std::vector<SharedRecordFile> Collector::find_lost_files() const {
  std::vector<SharedRecordFile> files = files_.list_kept();
  std::erase_if(files, [&](const SharedRecordFile& file) { return !files_.is_lost(*file); });
  return files;
}

void Collector::run(const std::stop_token& stop) {
  std::string last_trouble;
  ++files_.uncounted_bytes();  // What an earlier run left.
  Instant closed = now();
  for (Instant last = now(); sleep_for(kTick, stop);) {
    bool losses_changed = false;
    if (now() >= closed + kOpenTime) {
      files_.close_all();
      closed = now();
      const std::vector<SharedRecordFile> lost = find_lost_files();
      losses_changed = std::exchange(lost_files_, lost) != lost;
    }
    if (!losses_changed && !is_due(now() - last)) continue;
    const std::uint64_t uncounted = files_.uncounted_bytes().exchange(0);
    const Result<> done = collect(stop);
    last = now();
    const std::string trouble = done || done.error().code == ErrorCode::kStopped ? "" : done.error().message;
    if (!trouble.empty() && trouble != last_trouble) report_warning("log.collection_failed", "{}", trouble);
    last_trouble = trouble;
    if (done) continue;
    files_.uncounted_bytes() += uncounted;
    sleep_for(kRetryPause, stop);
  }
}

template <class Visit>
Result<Collector::Count> Collector::census(std::span<const Extent> stretches, const std::stop_token& stop,
                                           Visit visit) {
  const StretchFinder finder(stretches);
  const std::vector<Extent> gaps = files_.gaps_before_log(Lsn::max());
  const StretchFinder gap_finder(gaps);
  Count all;
  const auto sort_in = [&](std::span<const Lsn> ends) {
    all.records += ends.size();
    for (const Lsn end : ends) {
      // A first segment may have been made since the gaps were listed.
      if (const std::size_t count = gap_finder.count_before(end);
          count > 0 && end <= gaps[count - 1].end && !files_.ending_at(end))
        ++all.without_file;
      for (std::size_t count = finder.count_before(end);
           count > 0 && end < stretches[count - 1].end + kMostValueRecordBytes; --count)
        visit(count - 1, end);
    }
  };
  const Instant began = now();
  TRY(kept_.owner().list_needed(sort_in, stop));
  // The first one reads from the disk, and any may have lost its processor.
  census_time_ = std::min<Duration>(now() - began, census_time_for(all.records));
  return all;
}

Result<> Collector::collect(const std::stop_token& stop) {
  const std::unique_lock packing(files_.packing_mutex(), std::try_to_lock);
  if (!packing) return fail(ErrorCode::kStopped, "a resync is fetching records");
  const Lsn began_at = load_.flushed();
  // Listed first: a census is final only for files that had left the log when it began.
  const std::vector<SharedRecordFile> listed = files_.list_kept();
  std::vector<Extent> stretches;
  stretches.reserve(listed.size());
  for (const SharedRecordFile& file : listed) stretches.push_back({file->start, file->end});
  std::vector<RecordSample> samples(listed.size());
  // Those that are still in the log count too, since they would otherwise take a page each.
  const Count counted =
      TRY(census(stretches, stop, [&](std::size_t index, Lsn end) { samples[index].add(end); }));
  std::uint64_t lost = counted.without_file;
  for (std::size_t index = 0; !lost_files_.empty() && index < listed.size(); ++index) {
    if (files_.is_lost(*listed[index])) lost += samples[index].count();
  }
  files_.note_count(counted.records, lost);
  if (lost > 0) ++files_.uncounted_bytes();  // To notice when they are back.
  if (listed.empty()) return {};
  FileUse all{.records = counted.records};
  TRY(fault_point("log.kept.counted"));

  std::vector<SharedRecordFile> needed;
  std::vector<FileHeat::Count> counts;
  for (std::size_t index = 0; index < listed.size(); ++index) {
    if (samples[index].count() == 0) {
      TRY(files_.give_up(listed[index], bin_));
      sizes_.forget(*listed[index]);
      continue;
    }
    samples[needed.size()] = samples[index];
    needed.push_back(listed[index]);
    counts.emplace_back(listed[index]->start, listed[index]->pack, samples[index].count());
    all.bytes += listed[index]->bytes;
  }
  heat_.observe(counts);

  ReservedDisk room = TRY(disk());
  const std::uint64_t freed = bin_.bytes();
  room.free_bytes += freed;
  const auto [budget, ceiling, hurried] =
      pace_.judge(all, room, kept_.owner().is_catching_up(), load_.bytes_per_second(), freed);
  due_at_offset_ = ceiling > budget ? (began_at + ceiling).bytes_since(Lsn(all.bytes)) : 0;
  // What the load is granted must go when it ends, though no record may die then.
  if (const std::uint64_t calm = kept_budget(all, room, false); budget > calm && all.bytes > calm)
    ++files_.uncounted_bytes();
  if (all.bytes <= budget) return {};
  is_short_ = is_short_of_room(all, room);
  const std::vector<FileUse> uses = TRY(weigh(needed, samples));
  // The packs that are under way must leave some of the disk to the log.
  const std::uint64_t most_bytes = room.free_bytes / (KeptFiles::kUnfinishedPacks.size() + 1);
  // With its index and parity, a pack should fit into the file of a segment. Those are what collection frees.
  const std::uint64_t usual_bytes = std::min({load_.segment_bytes(), room.reserve_bytes / 8, most_bytes});
  const std::uint64_t overhead =
      PackWriter::bytes_for(usual_bytes / kept_.usual_record_bytes() + 1, usual_bytes) - usual_bytes;
  const std::vector<FileRun> runs =
      choose_runs(uses, all.bytes - budget,
                  {.usual = (usual_bytes - std::min(usual_bytes, overhead)) / kMostValueRecordBytes,
                   .most = most_bytes / kMostValueRecordBytes,
                   .may_be_loose = !is_short_});
  if (runs.empty()) return {};

  std::vector<Chosen> chosen;
  for (const FileRun& run : runs) {
    chosen.push_back({{needed[run.first]->start, needed[run.end - 1]->end}, 0});
    for (std::size_t index = run.first; index < run.end; ++index) chosen.back().bytes += needed[index]->bytes;
  }
  TRY(pack_each(chosen, hurried, stop));
  files_.uncounted_bytes() += files_.bytes() - std::min(files_.bytes(), budget);  // A round is bounded.
  return {};
}

// With room to spare, each record counts at the usual size. That may hide most garbage among small ones.
Result<std::vector<FileUse>> Collector::weigh(std::span<const SharedRecordFile> files,
                                              std::span<const RecordSample> samples) {
  std::vector<FileUse> uses;
  std::size_t measured = 0;
  const std::uint64_t usual = kept_.usual_record_bytes();
  for (std::size_t index = 0; index < files.size(); ++index) {
    const RecordFile& file = *files[index];
    // With more records than a pack holds, a file is in no run.
    const std::uint64_t records = is_spared(file) ? PackWriter::kMostRecords + 1 : samples[index].count();
    uses.push_back(
        {file.bytes, records, records * (is_short_ ? kMostValueRecordBytes : usual), heat_.of(file.start)});
    if (!is_short_) continue;
    if (const std::optional<std::uint64_t> known = sizes_.known(file, samples[index].count())) {
      uses.back().record_bytes = *known;
    } else if (++measured <= kMostMeasuredFiles) {
      uses.back().record_bytes = TRY(sizes_.measure(kept_, file, samples[index]));
    } else {
      files_.uncounted_bytes() += file.bytes;  // For the next round.
    }
  }
  return uses;
}

Result<> Collector::pack_each(std::span<const Chosen> chosen, bool hurried, const std::stop_token& stop) {
  std::vector<Extent> ordered(chosen.size());
  std::ranges::transform(chosen, ordered.begin(), &Chosen::stretch);
  std::ranges::sort(ordered, {}, &Extent::start);
  std::vector<std::vector<Lsn>> survivors(ordered.size());
  TRY(census(ordered, stop, [&](std::size_t index, Lsn end) { survivors[index].push_back(end); }));
  const std::size_t threads = hurried ? KeptFiles::kUnfinishedPacks.size() : 1;
  std::atomic<std::size_t> next = 0;
  // Going on would copy records that have died since the census.
  const auto is_outdated = [&, fresh_until = now() + kShortestRound] {
    return files_.uncounted_bytes() > 2 * files_.bytes() / kUncountedShare && now() > fresh_until;
  };
  return parallel_for("log-collector", threads, threads, [&](std::size_t thread) -> Result<> {
    set_disk_urgency(hurried ? Urgency::kCatchingUp : Urgency::kBulk);
    set_firm_share(!hurried);
    const Path unfinished = files_.folder() / KeptFiles::kUnfinishedPacks.at(thread);
    for (std::size_t index = next++; index < chosen.size(); index = next++) {
      if (index >= threads && is_outdated()) break;
      const auto place = std::ranges::lower_bound(ordered, chosen[index].stretch.start, {}, &Extent::start);
      TRY(pack(chosen[index], std::move(survivors[place - ordered.begin()]), unfinished, stop));
    }
    return {};
  });
}

Result<> Collector::pack(Chosen chosen, std::vector<Lsn> ends, const Path& unfinished,
                         const std::stop_token& stop) {
  std::ranges::sort(ends);
  ends.erase(std::ranges::unique(ends).begin(), ends.end());
  RecordFile pack{chosen.stretch.start, chosen.stretch.end, files_.next_pack_number()};
  const auto written = write_pack(pack, chosen.bytes, ends, unfinished, stop);
  if (written && written->unreadable) {
    spare(*written->unreadable, chosen.stretch);
    return bin_.discard(unfinished);
  }
  pack.bytes = written ? written->bytes : 0;
  const Result<> installed = written ? files_.install(pack, unfinished, bin_) : fail(written.error());
  if (installed) sizes_.note(pack, ends.size(), written->used_bytes);
  if (!installed) (void)bin_.discard(unfinished);
  return installed;
}

// Its file may yet be put back whole, and a pack in its place would then have it deleted. Where no file is
// listed, only sparing the whole run keeps a pack from spanning the gap.
void Collector::spare(Lsn unreadable, Extent run) {
  const Extent record{Lsn(unreadable.bytes_since(Lsn(kMostValueRecordBytes))), unreadable};
  report_warning(
      "log.collection_failed",
      "the file of {} with the large value at {} is missing, cut short or damaged; put it back and "
      "restart this node, or resync it",
      files_.folder().string(), unreadable);
  const Extent stretch = files_.ending_at(unreadable) ? record : run;
  const MutexLock lock(mutex_);
  spared_.emplace_back(stretch, now() + kSparedTime);
}

bool Collector::is_spared(const RecordFile& file) {
  const MutexLock lock(mutex_);
  std::erase_if(spared_, [time = now()](const Spared& spared) { return spared.until < time; });
  return std::ranges::any_of(spared_, [&](const Spared& spared) {
    return file.start < spared.stretch.end && spared.stretch.start < file.end;
  });
}

Result<Collector::Written> Collector::write_pack(const RecordFile& pack, std::uint64_t replaced_bytes,
                                                 std::span<const Lsn> ends, const Path& unfinished,
                                                 const std::stop_token& stop) {
  constexpr std::size_t kBatchRecords = 128;
  const std::uint64_t expected = PackWriter::bytes_for(ends.size(), ends.size() * kept_.usual_record_bytes());
  // Freeing and taking blocks holds up commits, so a large pack rather leaves a part of its file empty.
  const bool may_be_loose = !is_short_ && expected >= PackWriter::kLeastBytesWithParity;
  const std::uint64_t most_bytes = may_be_loose ? expected / 3 * 4 : expected;
  if (const std::optional<Path> spare = bin_.take_near(expected, most_bytes)) {
    if (!rename_file(*spare, unfinished)) TRY(bin_.discard(*spare));
  }
  File file = TRY(File::open(unfinished, {.create = true, .direct = true}));
  Device& device = file.device();
  PackWriter writer(std::move(file), pack.pack, ends.size());
  const std::uint64_t gain = replaced_bytes - std::min(replaced_bytes, most_bytes);
  // A full disk stops the log, which then never gets that far.
  const auto may_wait = [&] {
    return load_.flushed() < Lsn(due_at_offset_) && !stop.stop_requested() && !is_near_reserve();
  };
  std::array<Bytes, kBatchRecords> records;
  for (std::size_t first = 0; first < ends.size(); first += kBatchRecords) {
    const Device::SpareTime spare_time(device, may_wait);
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the collection was stopped");
    const auto batch = ends.subspan(first, std::min(kBatchRecords, ends.size() - first));
    if (due_at_offset_ != 0) due_at_offset_ += gain * batch.size() / ends.size();
    std::bitset<kBatchRecords> found;
    TRY(kept_.read(batch, Urgency::kBulk, [&](std::size_t index, const Record& record) {
      found.set(index);
      if (record.start < pack.end) records.at(index) = stored_bytes(record);
    }));
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (!found[index]) return Written{.unreadable = batch[index]};
      if (!records.at(index).empty()) TRY(writer.add(batch[index], records.at(index)));
      records.at(index).clear();
    }
  }
  const std::uint64_t bytes = TRY(writer.finish(may_be_loose ? most_bytes : 0));
  return Written{.bytes = bytes, .used_bytes = writer.used_bytes()};
}

}  // namespace tideline
