#include "repo/restore/restore.h"

#include <algorithm>

#include "log/data_folder.h"
#include "log/log.h"
#include "log/pages_vetted.h"
#include "log/unfinished_work.h"
#include "redo/bulk_replay.h"
#include "repo/archive/archive_stretches.h"
#include "repo/backup/backup_pages.h"
#include "repo/restore/reader_lease.h"
#include "repo/restore/restore_folder.h"
#include "repo/restore/resume_point.h"
#include "repo/restore/used_folder.h"
#include "runtime/fault.h"
#include "runtime/holes.h"
#include "runtime/ownership.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kMaxThreads = 16;
constexpr std::uint64_t kProgramBytes = 32 * kMiB;
constexpr std::uint64_t kLoadingBytes = 18 * kMiB;  // For each thread: an object as stored, and its contents.
// With its two zones and what it is sorting, a thread then takes half of the memory.
constexpr std::uint64_t kMemoryForThread = 96 * kMiB;

bool is_ours(const ControlState& state) { return is_unfinished_restore(state) || state == ControlState(); }

std::unexpected<Error> not_empty(const Path& data_dir, std::string_view or_else = "") {
  return fail(ErrorCode::kExists, "{} is not empty; restore into a new or empty folder{}", data_dir.string(),
              or_else);
}

Result<> check_state(const ControlState& state, const Path& data_dir, const RestoreOptions& options) {
  if (is_ours(state) || options.reuse) return {};
  return not_empty(data_dir, ", or add --reuse to replace the state that it holds");
}

// The folder itself may be another disk.
Result<> remove_contents(const Path& folder) {
  if (!path_exists(folder)) return {};
  for (const std::string& name : TRY(list_directory(folder))) {
    if (!data_folder::belongs_to_disk(name)) TRY(remove_tree(folder / name));
  }
  return sync_directory(folder);
}

// An empty disk may be mounted for the log or the pages.
bool is_empty_part(const Path& folder) {
  if (std::ranges::count(data_folder::kVolumes, folder.filename().string()) == 0) return false;
  const auto names = list_directory(folder);
  return names && std::ranges::all_of(*names, data_folder::belongs_to_disk);
}

Result<std::uint64_t> bytes_of_kept_holes(Control& control, std::uint64_t page_bytes,
                                          const SliceProgress& kept) {
  const auto files = TRY(PageFiles::open(control, 0));
  std::uint64_t bytes = 0;
  for (PageId page{}; number_of(page) < page_bytes / kPageBytes; page = page + 1) {
    if (kept.of(page) && TRY(files->version_of(page)).hole) bytes += kPageBytes;
  }
  return bytes;
}

// The free space, and what the folder's own files take.
Result<std::uint64_t> room_in_place_of(const Path& data_dir) {
  const Path pages = data_dir / data_folder::kPages;
  const File disk = TRY(File::open(pages));
  std::uint64_t room = TRY(disk_space(pages)).free_bytes;
  for (const char* part : {data_folder::kPages, data_folder::kLog, data_folder::kPatches}) {
    if (!path_exists(data_dir / part)) continue;
    for (const std::string& name : TRY(list_directory(data_dir / part))) {
      const Result<File> file = File::open(data_dir / part / name);
      if (file && &file->device() == &disk.device()) room += occupied_bytes(*file);
    }
  }
  return room;
}

// What a folder holds is given up before the first page comes, so the pages must fit in its place.
Result<> require_room_in_place_of(Control& control, std::uint64_t page_bytes, const SliceProgress& kept) {
  const Path& data_dir = control.data_dir();
  if (!path_exists(data_dir / data_folder::kPages)) return {};
  const std::uint64_t room = TRY(room_in_place_of(data_dir));
  if (room < page_bytes) page_bytes -= bytes_of_kept_holes(control, page_bytes, kept).value_or(0);
  if (room >= page_bytes) return {};
  return fail(
      ErrorCode::kDiskFull,
      "the backup's pages take {} MiB, and the disk of {} has room for {} MiB, so that folder was left "
      "as it is; enlarge the disk, or restore onto another",
      page_bytes / kMiB + 1, data_dir.string(), room / kMiB);
}

class Restore {
 public:
  Restore(const std::shared_ptr<Repository>& from, const RestorePlan& plan, Path data_dir,
          const RestoreOptions& options, Progress& progress, std::stop_token stop, Control* member = nullptr)
      : repository_(from->patient()),
        plan_(plan),
        data_dir_(std::move(data_dir)),
        options_(options),
        progress_(progress),
        stop_(std::move(stop)),
        control_(member) {}

  Result<> run() {
    TRY(hold(plan_.needs_from()));
    if (control_ == nullptr) {
      own_control_ = TRY(open_restore_folder(data_dir_, options_));
      control_ = own_control_.get();
    }
    if (own_control_ ? control_->state() == ControlState() : !is_unfinished_restore(control_->state()))
      TRY(mark_unfinished());
    for (const BackupInfo& backup : plan_.backups) TRY(pages_.add(backup.id));
    ArchiveIndex archive = TRY(ArchiveIndex::open(*repository_, plan_.archive_history, stop_));

    SliceProgress kept = is_ours(control_->state()) ? left_by_earlier_run() : TRY(survey());
    TRY(drop_what_is_too_old(kept, archive));
    if (!is_ours(control_->state())) {
      // The last refusal comes before the first write, so a refused folder is as it was.
      TRY(require_room_in_place_of(*control_, plan_.page_bytes, kept));
      TRY(used_folder().write_large_values(kept, stop_));
    }
    TRY(claim_folder(kept));
    TRY(fault_point("restore.begun"));
    const Result<> replayed = replay(kept, archive);
    if (!replayed && replayed.error().code == ErrorCode::kDiskFull) {
      return fail(ErrorCode::kDiskFull, "the disk of {} is full; free space and restore again",
                  data_dir_.string());
    }
    TRY(replayed);
    return finish();
  }

 private:
  Result<> mark_unfinished() {
    return mark_restore_unfinished(*control_, plan_.target, std::nullopt,
                                   own_control_ ? "" : control_->state().shard_id);
  }

  Result<> hold(Lsn from) {
    lease_ = TRY(ReaderLease::take(repository_, from, stop_));
    if (!lease_) progress_.unprotected = true;
    for (const BackupInfo& backup : plan_.backups)
      TRY(BackupFolder(*repository_, backup.id, stop_).require_unexpired(backup.damaged));
    return {};
  }

  // Its pages serve any target that lies at or past its own. The control file names that target too, since
  // the resume point of a run before it would not know how far the pages have gone.
  SliceProgress left_by_earlier_run() const {
    std::optional<ResumePoint> resumed = ResumePoint::read(data_dir_);
    const ControlState state = control_->state();
    const bool fits = resumed && is_unfinished_restore(state) &&
                      resumed->target.position == state.consistency_point &&
                      resumed->target.position <= plan_.target && resumed->target.lies_on(plan_.history) &&
                      resumed->progress.slice_pages == pages_.slice_pages() &&
                      PageFiles::open(*control_, resumed->page_count).has_value();
    return fits ? std::move(resumed->progress) : SliceProgress();
  }

  Result<SliceProgress> survey() const {
    // A survey reads the whole folder, so none begins if the pages would not fit with every slice kept.
    TRY(require_room_in_place_of(*control_, plan_.page_bytes, {.beyond = plan_.target}));
    return used_folder().survey(stop_);
  }

  UsedFolder used_folder() const {
    return {*control_, *repository_, plan_, pages_.slice_pages(), threads_, options_};
  }

  // A slice from before the backup is worth keeping if the log in between is there, and smaller than all that
  // it saves fetching.
  Result<> drop_what_is_too_old(SliceProgress& kept, ArchiveIndex& archive) {
    std::vector<Lsn> older;
    for (const std::optional<Lsn>& slice : kept.slices) {
      if (slice && *slice < plan_.replay_start) older.push_back(*slice);
    }
    std::ranges::sort(older, std::greater());
    Lsn horizon = plan_.replay_start;
    for (std::size_t i = 0; i < older.size(); ++i) {
      if (plan_.replay_start.bytes_since(older[i]) < (i + 1) * kept.slice_pages * kPageBytes)
        horizon = older[i];
    }
    if (horizon < plan_.needs_from()) TRY(hold(horizon));
    if (const Result<> present = archive.require(horizon, plan_.replay_start); !present) {
      if (!is_about_contents(present.error())) return present;
      horizon = plan_.replay_start;
    }
    for (std::optional<Lsn>& slice : kept.slices) {
      if (slice < horizon) slice.reset();
    }
    if (kept.beyond < horizon) kept.beyond.reset();
    return {};
  }

  // In this order, so that wherever it stops, the folder is as it was or has no resume point that misleads.
  Result<> claim_folder(SliceProgress& kept) {
    const auto slices = std::ranges::count_if(kept.slices, &std::optional<Lsn>::has_value);
    if (slices == 0) kept = {};
    progress_.kept = std::min(slices * kept.slice_pages * kPageBytes, plan_.page_bytes);
    if (slices == 0 || !is_ours(control_->state())) TRY(ResumePoint::remove(data_dir_));
    TRY(mark_unfinished());
    if (slices == 0) TRY(remove_contents(data_dir_ / data_folder::kPages));
    files_ = TRY(PageFiles::open(*control_, 0));
    if (slices != 0) TRY(store_progress(kept));
    if (own_control_) return remove_all_but_pages(data_dir_);
    for (const char* name :
         {data_folder::kDamagedPages, data_folder::kRewindList, data_folder::kRestoreScratch})
      TRY(remove_tree(data_dir_ / name));
    TRY(remove_contents(data_dir_ / data_folder::kPatches));
    return remove_contents(data_dir_ / data_folder::kLog);
  }

  Result<> store_progress(const SliceProgress& standing) const {
    const std::uint64_t page_count = TRY(files_->sync());
    TRY(fault_point("restore.before_note"));
    return ResumePoint{Mark::on(plan_.history, plan_.target), page_count, standing}.write(data_dir_);
  }

  Result<> replay(const SliceProgress& kept, ArchiveIndex& archive) {
    progress_.done = 0;
    progress_.total = plan_.page_bytes + plan_.target.bytes_since(kept.earliest(plan_.replay_start));
    // Sorted edits wait on the same disk. They must not take the room of the pages that are yet to come.
    const std::uint64_t room = TRY(room_in_place_of(data_dir_));
    const std::uint64_t spare_bytes = room - std::min(room, plan_.page_bytes);
    return BulkReplay{
        .base = pages_.base(plan_.replay_start),
        .find_stretch =
            [&](Lsn from) { return find_stretch(*repository_, archive, from, plan_.target, stop_); },
        .to = plan_.target,
        .files = *files_,
        .kept = kept,
        .store_progress = std::bind_front(&Restore::store_progress, this),
        .noting_bytes = options_.noting_bytes,
        .scratch = data_dir_ / data_folder::kRestoreScratch,
        .memory_bytes = memory_bytes_ - std::min(memory_bytes_ / 2, kProgramBytes + threads_ * kLoadingBytes),
        .threads = threads_,
        .bytes_done = progress_.done,
        .urgency = options_.urgency,
        .max_scratch_bytes = spare_bytes / 2}
        .run(stop_);
  }

  Result<> finish() {
    TRY(fault_point("restore.after_pages"));
    const std::uint64_t page_count = TRY(files_->sync());
    TRY(files_->positions().confirm());
    TRY(fault_point("restore.after_replay"));
    TRY(Log::restart_closed(*control_, plan_.target, plan_.history));
    TRY(fault_point("restore.before_finish"));
    progress_.done = progress_.total.load();
    // First, so that a finished folder never looks as if it could be carried on. A crash just here starts
    // over.
    TRY(ResumePoint::remove(data_dir_));
    return mark_restore_finished(*control_, page_count);
  }

  const std::shared_ptr<Repository> repository_;
  const RestorePlan& plan_;
  const Path data_dir_;
  const RestoreOptions& options_;
  Progress& progress_;
  const std::stop_token stop_;
  const std::uint64_t memory_bytes_ = options_.cache_bytes;
  // They wait for the disk and the repository half of the time.
  const std::size_t threads_ =
      options_.threads != 0
          ? options_.threads
          : std::clamp<std::size_t>(std::min(2 * cpu_count(), memory_bytes_ / kMemoryForThread), 5,
                                    kMaxThreads);
  BackupPages pages_{*repository_, stop_};
  std::unique_ptr<ReaderLease> lease_;
  std::unique_ptr<Control> own_control_;  // Unless a node has the folder.
  Control* control_;
  std::unique_ptr<PageFiles> files_;
};

}  // namespace

bool is_unfinished_restore(const ControlState& state) {
  return unfinished_work(state) == UnfinishedWork::kRestore;
}

// A data folder is known by its control state, and any other contents are left alone.
Result<> check_restore_folder(const Path& data_dir, const RestoreOptions& options) {
  if (const auto state = Control::peek(data_dir); state) {
    TRY(check_state(*state, data_dir, options));
  } else if (path_exists(data_dir)) {
    for (const std::string& name : TRY(list_directory(data_dir))) {
      if (!data_folder::belongs_to_disk(name) && name != data_folder::kLock &&
          name != data_folder::kNewControl && !is_empty_part(data_dir / name))
        return not_empty(data_dir);
    }
  }
  Path nearest = data_dir;
  while (!nearest.empty() && !path_exists(nearest)) nearest = nearest.parent_path();
  return check_read_and_write(nearest.empty() ? "." : nearest);
}

Result<std::unique_ptr<Control>> open_restore_folder(const Path& data_dir, const RestoreOptions& options) {
  TRY(check_restore_folder(data_dir, options));
  auto control = TRY(Control::open(data_dir));
  TRY(check_state(control->state(), data_dir, options));
  return control;
}

Result<> mark_restore_unfinished(Control& control, Lsn target, const std::optional<Origin>& origin,
                                 const std::string& shard_id) {
  return control.update([&](ControlState& state) {
    state = {.shard_id = shard_id,
             .condition = Condition::kUnusable,
             .consistency_point = target,
             .origin = origin};
    mark_unfinished(state, UnfinishedWork::kRestore);
  });
}

Result<> remove_all_but_pages(const Path& data_dir) {
  TRY(remove_contents(data_dir / data_folder::kLog));
  for (const char* name : data_folder::kRemovedByRestore) TRY(remove_tree(data_dir / name));
  return sync_directory(data_dir);
}

Result<> mark_restore_finished(Control& control, std::uint64_t page_count) {
  (void)note_pages_vetted(control.data_dir());  // Without that note, its node only compares them once.
  return control.update([&](ControlState& state) {
    state.page_count = page_count;
    state.condition = Condition::kSound;
    state.unusable_because.clear();
  });
}

Result<> restore(const std::shared_ptr<Repository>& from, const RestorePlan& plan, const Path& data_dir,
                 const RestoreOptions& options, Progress& progress, const std::stop_token& stop) {
  return Restore(from, plan, data_dir, options, progress, stop).run();
}

Result<> restore_member(const std::shared_ptr<Repository>& from, const RestorePlan& plan, Control& control,
                        const RestoreOptions& options, Progress& progress, const std::stop_token& stop) {
  return Restore(from, plan, control.data_dir(), options, progress, stop, &control).run();
}

}  // namespace tideline::repo
