#include "repo/restore.h"

#include <algorithm>

#include "base/fault.h"
#include "base/thread.h"
#include "pages/files.h"
#include "redo/replayer.h"
#include "repo/archive_reader.h"
#include "repo/manifest.h"

namespace tideline::repo {
namespace {

constexpr std::string_view kUnfinished = "a restore into this folder did not finish; run it again";
constexpr std::size_t kMaxThreads = 16;

// An unfinished restore is known by its control state, and any other contents are left alone.
Result<std::unique_ptr<Control>> claim_folder(const Path& data_dir) {
  const auto is_ours = [](const ControlState& state) {
    return state.unusable_because == kUnfinished || state == ControlState();
  };
  const auto refusal = [&] {
    return fail(ErrorCode::kExists, "{} is not empty; restore into a new or empty folder", data_dir.string());
  };
  if (const auto state = Control::peek(data_dir); state) {
    if (!is_ours(*state)) return refusal();
  } else if (path_exists(data_dir)) {
    for (const std::string& name : TRY(list_directory(data_dir))) {
      if (name != "lost+found" && name != "lock" && name != "control.new") return refusal();
    }
  }
  auto control = TRY(Control::open(data_dir));
  if (!is_ours(control->state())) return refusal();
  TRY(control->update([](ControlState& state) {
    state = {.condition = Condition::kUnusable, .unusable_because = std::string(kUnfinished)};
  }));
  TRY(remove_tree(data_dir / "pages"));
  TRY(remove_tree(data_dir / "log"));
  return control;
}

// Writes the pieces of a full backup and its incrementals into the page files.
class PageRestorer {
 public:
  // Pages below `held_pages` go into the cache instead.
  PageRestorer(Repository& repository, PageFiles& files, PageCache& cache, std::uint64_t held_pages,
               Progress& progress, std::stop_token stop)
      : repository_(repository),
        files_(files),
        cache_(cache),
        held_pages_(held_pages),
        progress_(progress),
        stop_(std::move(stop)) {}

  Result<> run(const RestorePlan& plan, std::size_t threads) {
    for (const BackupInfo& backup : plan.backups) TRY(add(BackupFolder(repository_, backup.id, stop_)));
    std::atomic<std::size_t> next = 0;
    return parallel_for("restore", threads, threads, [&](std::size_t) -> Result<> {
      Blob contents;
      Blob scratch;
      for (std::size_t slice = next++; slice < keys_by_slice_.size(); slice = next++) {
        // In order, so that the newest copy of each page stays.
        for (const std::string& key : keys_by_slice_[slice]) {
          auto written = write_piece(key, slice, contents, scratch);
          if (!written) next = keys_by_slice_.size();
          TRY(std::move(written));
        }
        progress_.done += std::min(slice_pages_, page_count_ - slice * slice_pages_) * kPageBytes;
      }
      return {};
    });
  }

 private:
  Result<> add(const BackupFolder& folder) {
    const Outcome manifest = TRY(folder.manifest());
    if (slice_pages_ != 0 && manifest.plan.slice_pages != slice_pages_) {
      return fail(ErrorCode::kCorrupt, "{} does not fit the backup that it builds on", folder.path());
    }
    slice_pages_ = manifest.plan.slice_pages;
    page_count_ = std::max(page_count_, manifest.plan.page_count);
    keys_by_slice_.resize(std::max<std::size_t>(keys_by_slice_.size(), manifest.plan.slice_count()));
    for (const Piece& piece : TRY(folder.listed_pieces(manifest))) {
      keys_by_slice_[piece.slice].push_back(folder.key(piece));
    }
    return {};
  }

  Result<> write_piece(const std::string& key, std::uint64_t slice, Blob& contents, Blob& scratch) {
    TRY(fault_point("restore.piece"));
    TRY(repository_.get(key, contents, scratch, stop_));
    const std::size_t count = contents.size() / Piece::kBytesPerPage;
    Decoder places(contents.view().substr(count * kPageBytes));
    std::vector<PageBuffer> pages;
    for (std::size_t i = 0; i < count; ++i) {
      const auto place = places.get<Piece::PagePlace>();
      const PageBuffer page{PageId{slice * slice_pages_ + place}, contents.data() + i * kPageBytes};
      if (place < slice_pages_ && page_is_intact(page.id, page.page)) pages.push_back(page);
    }
    if (pages.size() != count || !places.finished()) {
      return fail(ErrorCode::kCorrupt, "{} is damaged: it holds a bad page", key);
    }
    if ((slice + 1) * slice_pages_ > held_pages_) return files_.write(pages);
    for (const PageBuffer& page : pages) TRY(cache_.install(page.id, page.page));
    return {};
  }

  Repository& repository_;
  PageFiles& files_;
  PageCache& cache_;
  const std::uint64_t held_pages_;
  Progress& progress_;
  const std::stop_token stop_;
  std::uint64_t slice_pages_ = 0;
  std::uint64_t page_count_ = 0;
  std::vector<std::vector<std::string>> keys_by_slice_;
};

// A replayer waits for a source that ends early. Here that is a failure.
class WholeLog final : public LogSource {
 public:
  explicit WholeLog(std::unique_ptr<LogSource> source) : source_(std::move(source)) {}

  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    const std::size_t size = TRY(source_->read(from, limit, into));
    if (size == 0 && from < limit) {
      return fail(ErrorCode::kCorrupt, "the archive ends at {}, short of the target {}", from, limit);
    }
    return size;
  }

 private:
  std::unique_ptr<LogSource> source_;
};

// A page that replay is going to change is best kept in the cache: it is then written once and never read.
// With little log, few are, and writing each piece as it comes is faster.
std::uint64_t pages_to_hold(const RestorePlan& plan, std::uint64_t cache_bytes) {
  constexpr std::uint64_t kPageBytesPerLogByte = 200;
  if (plan.target.bytes_since(plan.replay_start) * kPageBytesPerLogByte < plan.page_bytes) return 0;
  return cache_bytes / kPageBytes / 8 * 7;
}

Result<> replay(PageCache& cache, LogSource& archive, const RestorePlan& plan, const Path& data_dir,
                std::size_t threads, Progress& progress, const std::stop_token& stop) {
  const Watermark limit(plan.target);
  const auto replayer = Replayer::start(cache, archive, limit, threads);
  const auto replayed = [&]() -> Result<> {
    while (!replayer->replayed().wait(plan.target, now() + 100ms, stop)) {
      if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
      if (auto failure = replayer->failure()) return fail(*std::move(failure));
      progress.done = plan.page_bytes + replayer->replayed().get().bytes_since(plan.replay_start);
      // Replay would wait for space that nothing here is going to free.
      if (TRY(disk_space(data_dir)).free_bytes < kMiB) {
        return fail(ErrorCode::kDiskFull, "the disk of {} is full; free space and restore again",
                    data_dir.string());
      }
    }
    TRY(fault_point("restore.after_replay"));
    TRY(cache.checkpoint_in_parallel(threads, stop));
    if (auto failure = replayer->failure()) return fail(*std::move(failure));
    return {};
  }();
  cache.interrupt();
  return replayed;
}

}  // namespace

Result<> restore(const std::shared_ptr<Repository>& repository, const RestorePlan& plan, const Path& data_dir,
                 const RestoreOptions& options, Progress& progress, const std::stop_token& stop) {
  const std::size_t threads =
      options.threads != 0 ? options.threads : std::clamp<std::size_t>(cpu_count(), 2, kMaxThreads);
  progress.done = 0;
  progress.total = plan.page_bytes + plan.target.bytes_since(plan.replay_start);
  const std::unique_ptr<Control> control = TRY(claim_folder(data_dir));
  TRY(fault_point("restore.begun"));

  const auto files = TRY(PageFiles::open(data_dir, 0));
  TRY(files->grow(plan.page_bytes / kPageBytes));
  TRY(Log::restart_closed(*control, plan.replay_start, plan.history));
  // Once, so that no page write waits for the control file.
  TRY(control->update([&](ControlState& state) { state.consistency_point = plan.target; }));
  {
    const auto log = TRY(Log::open(*control, {.buffer_bytes = 16 * kMiB}));
    // A restore that fails starts over, so checkpoints along the way would be wasted writes.
    const PageOptions without_checkpoints{
        .cache_bytes = options.cache_bytes, .redo_bytes = std::uint64_t{1} << 50, .redo_time = 2400h};
    const auto cache = TRY(PageCache::open(*control, *log, without_checkpoints));
    TRY(PageRestorer(*repository, *files, *cache, pages_to_hold(plan, options.cache_bytes), progress, stop)
            .run(plan, threads));
    TRY(files->sync());
    TRY(fault_point("restore.after_pages"));
    WholeLog archive(read_archive(repository, plan.archive_history, stop, threads));
    TRY(replay(*cache, archive, plan, data_dir, threads, progress, stop));
  }
  TRY(Log::restart_closed(*control, plan.target, plan.history));

  TRY(fault_point("restore.before_finish"));
  progress.done = progress.total.load();
  return control->update([](ControlState& state) {
    state.condition = Condition::kSound;
    state.unusable_because.clear();
  });
}

}  // namespace tideline::repo
