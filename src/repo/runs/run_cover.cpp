#include "repo/runs/run_cover.h"

#include "base/logging.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kOwnRunsAtOnce = 3;
constexpr std::size_t kChunksAtOnce = 8;
constexpr std::size_t kHeadsAtOnce = 32;

}  // namespace

RunCover::~RunCover() {
  if (scratch_) (void)remove_tree(scratch_folder_);
}

Result<> RunCover::open(const std::stop_token& stop) {
  lengths_ = TRY(run_lengths(archive_.repository(), stop));
  Runs found = TRY(cover(stretch_, lengths_, stop));
  const MutexLock lock(mutex_);
  runs_ = std::move(found);
  return {};
}

Runs RunCover::runs() const {
  const MutexLock lock(mutex_);
  return runs_;
}

Result<Bytes> RunCover::changes(std::span<const PageRange> pages, const std::stop_token& stop) {
  constexpr std::uint64_t kPortionBytes = 16 * kMiB;
  constexpr std::uint64_t kMostBytesUnderWay = 3 * kPortionBytes;
  constexpr std::uint64_t kUncountedBytes = 2 * kMiB;  // A statement's read does not wait for a fill.
  const Runs present = runs();
  if (bytes_across(present, pages) <= kUncountedBytes) return read_portion(pages, stop);
  Bytes all;
  for (const std::vector<PageRange>& portion : portions_of(present, pages, kPortionBytes)) {
    const std::uint64_t bytes = std::min(bytes_across(present, portion), kPortionBytes);
    MutexLock lock(mutex_);
    if (!portion_ended_.wait(
            lock, stop, [&]() REQUIRES(mutex_) { return bytes_under_way_ + bytes <= kMostBytesUnderWay; }))
      return fail(ErrorCode::kStopped, "the read was stopped");
    bytes_under_way_ += bytes;
    lock.unlock();
    const Result<Bytes> list = read_portion(portion, stop);
    lock.lock();
    bytes_under_way_ -= bytes;
    portion_ended_.notify_all();
    lock.unlock();
    if (!list) return fail(list.error());
    all += *list;
  }
  return all;
}

Result<Bytes> RunCover::read_portion(std::span<const PageRange> pages, const std::stop_token& stop) {
  while (true) {
    std::shared_ptr<const Run> spoiled;
    Result<Bytes> list = read_changes(runs(), pages, cache_, stop, &spoiled);
    if (!spoiled) return list;
    TRY(replace(spoiled, stop));
    // This disk may spoil every run that it is given.
    if (spoiled->repository != &archive_.repository()) return list;
  }
}

Result<> RunCover::replace(const std::shared_ptr<const Run>& spoiled, const std::stop_token& stop) {
  struct Replaced {
    static std::size_t memory_bytes() { return kKiB; }
  };
  const Stretch old = spoiled->name.stretch;
  const auto replace_once = [&]() -> Result<Replaced> {
    report_info("restore.run_unusable", "doing without {}, which has expired or is lost or damaged",
                spoiled->name.key());
    const auto shorter = std::ranges::upper_bound(lengths_, old.bytes(), std::greater());
    const Runs instead =
        TRY(cover({std::max(old.from, stretch_.from), old.to}, {shorter, lengths_.end()}, stop));
    const MutexLock lock(mutex_);
    if (const auto place = std::ranges::find(runs_, spoiled); place != runs_.end())
      runs_.insert(runs_.erase(place), instead.begin(), instead.end());
    return Replaced();
  };
  TRY(cache_.get<Replaced>(spoiled->name.key(), replace_once, stop));
  return {};
}

// NOLINTNEXTLINE(misc-no-recursion): each step has a length less.
Result<Runs> RunCover::cover(Stretch stretch, std::span<const std::uint64_t> lengths,
                             const std::stop_token& stop) {
  if (stretch.from >= stretch.to) return Runs();
  if (lengths.empty()) return make_own(stretch, stop);
  Repository& repository = archive_.repository();
  const std::vector<RunName> names =
      TRY(list_runs(repository, lengths.front(), archive_.history(), stretch, stop));
  Runs found(names.size());
  TRY(parallel_for("read-runs", kHeadsAtOnce, names.size(), [&](std::size_t i) -> Result<> {
    if (names[i].stretch.from < stretch.from && stretch.from != stretch_.from) return {};
    Result<Run> run = Run::load(repository, names[i], stop);
    if (run || !is_about_contents(run.error())) found[i] = std::make_shared<Run>(TRY(std::move(run)));
    return {};
  }));
  std::erase(found, nullptr);

  Runs all;
  for (std::size_t i = 0; i <= found.size(); ++i) {
    const Stretch gap{i == 0 ? stretch.from : found[i - 1]->name.stretch.to,
                      i == found.size() ? stretch.to : found[i]->name.stretch.from};
    for (const auto& run : TRY(cover(gap, lengths.subspan(1), stop))) all.push_back(run);
    if (i < found.size()) all.push_back(found[i]);
  }
  return all;
}

Result<Runs> RunCover::make_own(Stretch stretch, const std::stop_token& stop) {
  const std::vector<Stretch> parts = stretch.split(own_run_bytes_);
  Runs runs(parts.size());
  TRY(parallel_for("make-runs", kOwnRunsAtOnce, parts.size(), [&](std::size_t i) -> Result<> {
    const Bytes list = TRY(changes_in_archive(archive_, parts[i], kChunksAtOnce, stop));
    Run run = TRY(new_own(parts[i], list.size()));
    TRY(run.append(list, stop));
    runs[i] = std::make_shared<Run>(std::move(run));
    return {};
  }));
  // On this disk a few hundred are quick enough, so most covers are spared a merge.
  constexpr std::size_t kMostOwnRuns = 512;
  while (runs.size() > kMostOwnRuns) runs = TRY(merge_own(runs, stop));
  return runs;
}

Result<Runs> RunCover::merge_own(const Runs& runs, const std::stop_token& stop) {
  Runs fewer;
  for (std::span rest(runs); !rest.empty();) {
    const auto group = rest.first(std::min(rest.size(), ArchiveOptions().runs_merged));
    rest = rest.subspan(group.size());
    Run merged = TRY(new_own({group.front()->name.stretch.from, group.back()->name.stretch.to}, UINT64_MAX));
    TRY(merge_runs({group.begin(), group.end()}, merged, stop));
    std::vector<std::string> spent;
    for (const auto& run : group) {
      for (const Run::Part& part : run->parts) spent.push_back(run->name.part_key(part.first_page));
    }
    TRY(merged.repository->remove_all(spent, stop));
    fewer.push_back(std::make_shared<Run>(std::move(merged)));
  }
  return fewer;
}

Result<Run> RunCover::new_own(Stretch stretch, std::uint64_t bytes) {
  const RunName name{stretch, random_id()};  // Unlike that of any other run in the cache.
  const MutexLock lock(mutex_);
  if (bytes <= spare_bytes_) {
    spare_bytes_ -= bytes;
    return Run{nullptr, name};
  }
  if (!scratch_) {
    TRY(remove_tree(scratch_folder_));
    auto scratch = TRY(Repository::open(
        {.url = scratch_folder_, .shard_id = "scratch", .read_urgency = Urgency::kCatchingUp}));
    TRY(scratch->create({}));
    scratch_ = std::move(scratch);
  }
  return Run{scratch_.get(), name};
}

}  // namespace tideline::repo
