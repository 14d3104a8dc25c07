#include "repo/restore.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/fault.h"
#include "base/thread.h"
#include "log/log.h"
#include "redo/bulk_replay.h"
#include "repo/archive_reader.h"
#include "repo/manifest.h"

namespace tideline::repo {
namespace {

constexpr std::string_view kUnfinished = "a restore into this folder did not finish; run it again";
constexpr const char* kScratchFolder = "replay";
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
  for (const char* folder : {"pages", "log", kScratchFolder}) TRY(remove_tree(data_dir / folder));
  return control;
}

// A restore cannot resume, so it waits out a repository that is briefly away.
template <class Read>
std::invoke_result_t<Read> patiently(Duration patience, const std::stop_token& stop, Read read) {
  auto outcome = read();
  const Instant deadline = now() + patience;
  for (Backoff pause(10ms, 5s);
       !outcome && outcome.error().code == ErrorCode::kUnavailable && now() < deadline;) {
    if (!sleep_for(pause.next(), stop)) return fail(ErrorCode::kStopped, "stopped");
    outcome = read();
  }
  return outcome;
}

class PatientLog final : public LogSource {
 public:
  PatientLog(std::unique_ptr<LogSource> source, Duration patience, std::stop_token stop)
      : source_(std::move(source)), patience_(patience), stop_(std::move(stop)) {}

  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    return patiently(patience_, stop_, [&] { return source_->read(from, limit, into); });
  }

 private:
  const std::unique_ptr<LogSource> source_;
  const Duration patience_;
  const std::stop_token stop_;
};

// The pages of a full backup and its incrementals.
class BackupPages {
 public:
  BackupPages(Repository& repository, Duration patience, std::stop_token stop)
      : repository_(repository), patience_(patience), stop_(std::move(stop)) {}

  // Oldest first.
  Result<> add(const std::string& id) {
    const BackupFolder folder(repository_, id, stop_);
    const Outcome manifest = TRY(folder.manifest());
    if (!links_.empty() && manifest.plan.slice_pages != slice_pages_) {
      return fail(ErrorCode::kCorrupt, "{} does not fit the backup that it builds on", folder.path());
    }
    slice_pages_ = manifest.plan.slice_pages;
    page_count_ = std::max(page_count_, manifest.plan.page_count);
    links_.push_back({folder, TRY(folder.listed_pieces(manifest))});
    return {};
  }

  BulkReplay::Base base() const {
    return {page_count_, slice_pages_, [this]() -> BaseReader {
              return [this, contents = Blob(), scratch = Blob()](PageRange range, const Take& take) mutable {
                return read(range, take, contents, scratch);
              };
            }};
  }

 private:
  using Take = std::function<void(const PageBuffer&)>;
  struct Link {
    BackupFolder folder;
    std::vector<Piece> pieces;
  };

  Result<> read(PageRange range, const Take& take, Blob& contents, Blob& scratch) const {
    const std::uint64_t first = number_of(range.first) / slice_pages_;
    for (const auto& [folder, pieces] : links_) {
      for (auto piece = std::ranges::lower_bound(pieces, first, {}, &Piece::slice);
           piece != pieces.end() && piece->slice < first + range.count / slice_pages_; ++piece) {
        TRY(fault_point("restore.piece"));
        const std::string key = folder.key(*piece);
        TRY(patiently(patience_, stop_, [&] { return repository_.get(key, contents, scratch, stop_); }));
        if (!unpack(contents, *piece, take)) {
          return fail(ErrorCode::kCorrupt, "{} is damaged: it holds a bad page", key);
        }
      }
    }
    return {};
  }

  bool unpack(const Blob& contents, const Piece& piece, const Take& take) const {
    const std::size_t count = contents.size() / Piece::kBytesPerPage;
    Decoder places(contents.view().substr(count * kPageBytes));
    for (std::size_t i = 0; i < count; ++i) {
      const auto place = places.get<Piece::PagePlace>();
      const PageBuffer page{PageId{piece.slice * slice_pages_ + place}, contents.data() + i * kPageBytes};
      if (place >= slice_pages_ || !page_is_intact(page.id, page.page)) return false;
      take(page);
    }
    return places.finished();
  }

  Repository& repository_;
  const Duration patience_;
  const std::stop_token stop_;
  std::uint64_t slice_pages_ = 1;
  std::uint64_t page_count_ = 0;
  std::vector<Link> links_;
};

// Threads wait for the disk half of the time, and each has about 64 MiB of buffers.
std::size_t threads_for(const RestoreOptions& options) {
  if (options.threads != 0) return options.threads;
  return std::clamp<std::size_t>(std::min(2 * cpu_count(), options.cache_bytes / (32 * kMiB)), 4,
                                 kMaxThreads);
}

}  // namespace

Result<> restore(const std::shared_ptr<Repository>& repository, const RestorePlan& plan, const Path& data_dir,
                 const RestoreOptions& options, Progress& progress, const std::stop_token& stop) {
  const std::size_t threads = threads_for(options);
  progress.done = 0;
  progress.total = plan.page_bytes + plan.target.bytes_since(plan.replay_start);
  const std::unique_ptr<Control> control = TRY(claim_folder(data_dir));
  TRY(fault_point("restore.begun"));

  BackupPages pages(*repository, options.patience, stop);
  for (const BackupInfo& backup : plan.backups) TRY(pages.add(backup.id));
  PatientLog archive(read_archive(repository, plan.archive_history, stop, threads), options.patience, stop);
  const auto files = TRY(PageFiles::open(data_dir, 0));
  Result<> replayed = BulkReplay{.base = pages.base(),
                                 .log = archive,
                                 .from = plan.replay_start,
                                 .to = plan.target,
                                 .files = *files,
                                 .scratch = data_dir / kScratchFolder,
                                 .memory_bytes = options.cache_bytes,
                                 .threads = threads,
                                 .bytes_done = progress.done}
                          .run(stop);
  if (!replayed && replayed.error().code == ErrorCode::kDiskFull) {
    return fail(ErrorCode::kDiskFull, "the disk of {} is full; free space and restore again",
                data_dir.string());
  }
  TRY(std::move(replayed));
  TRY(fault_point("restore.after_pages"));
  const std::uint64_t page_count = TRY(files->sync());
  TRY(fault_point("restore.after_replay"));
  TRY(Log::restart_closed(*control, plan.target, plan.history));

  TRY(fault_point("restore.before_finish"));
  progress.done = progress.total.load();
  return control->update([&](ControlState& state) {
    state.consistency_point = plan.target;
    state.page_count = page_count;
    state.condition = Condition::kSound;
    state.unusable_because.clear();
  });
}

}  // namespace tideline::repo
