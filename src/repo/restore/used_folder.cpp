#include "repo/restore/used_folder.h"

#include <algorithm>
#include <mutex>

#include "log/data_folder.h"
#include "log/kept/files.h"
#include "log/log.h"
#include "pages/edit.h"
#include "pages/files.h"
#include "pages/patches.h"
#include "repo/archive/archive_stretches.h"
#include "runtime/task.h"
#include "runtime/task_local.h"

namespace tideline::repo {
namespace {

struct Version {
  Lsn position;
  PageId page{};
  std::uint32_t body_crc = 0;
  auto operator<=>(const Version&) const = default;
};

// Clean-up may log a little more after a stopping primary has archived its last commit.
bool only_upkeep_from(Log& log, Lsn from) {
  const AlignedBuffer records(kMaxRecordBytes);
  while (from < log.end()) {
    const std::size_t size = log.read(from, log.end(), records.span()).value_or(0);
    if (size == 0) return false;
    for (RecordCursor cursor({records.data(), size}, from); const auto record = cursor.next();) {
      if (record->kind != RecordKind::kPages) return false;
    }
    from = from + size;
  }
  return true;
}

// The slice's pages that only the folder's log holds, in this task's buffer. Nothing if one is damaged.
Result<std::optional<std::vector<PageBuffer>>> read_large_values(PageFiles& files, std::uint64_t slice,
                                                                 std::uint64_t slice_pages,
                                                                 const std::stop_token& stop) {
  if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
  Blob& memory = task_local<ObjectBuffers>().contents;
  memory.resize(slice_pages * kPageBytes);
  std::vector<PageBuffer> pages;
  for (std::size_t i = 0; i < slice_pages; ++i) {
    const PageId id{slice * slice_pages + i};
    if (TRY(files.version_of(id)).logged) pages.push_back({id, memory.data() + i * kPageBytes});
  }
  TRY(files.read(pages));
  const auto is_intact = [](const PageBuffer& each) { return page_is_intact(each.id, each.page); };
  if (!std::ranges::all_of(pages, is_intact)) return std::nullopt;
  return pages;
}

// The control file says up to where the pages are complete and on the target's history. The pages, the notes
// of their positions and the archive must all bear that out.
class Survey {
 public:
  Survey(const UsedFolder& folder, std::stop_token stop) : folder_(folder), stop_(std::move(stop)) {}

  Result<SliceProgress> run() {
    const Result<> read = read_pages();
    if (!read && read.error().code != ErrorCode::kCorrupt) return fail(read.error());
    if (!folder_.options.accept_data_loss) TRY(require_archived());
    if (folder_.plan.doubts_used_folder) return SliceProgress();
    if (!read || state_.condition != Condition::kSound || newest_shared_.position == Lsn())
      return SliceProgress();
    ArchiveIndex archive = TRY(ArchiveIndex::open(folder_.repository, folder_.plan.archive_history, stop_));
    const Result<bool> agrees = archive_agrees(archive);
    if (!agrees && !is_about_contents(agrees.error()) && agrees.error().code != ErrorCode::kInvalid)
      return fail(agrees.error());
    if (!agrees.value_or(false)) return SliceProgress();
    // The restore must note its progress before the log goes.
    room_for_values_ = TRY(disk_space(folder_.control.data_dir() / data_folder::kPages)).free_bytes / 4 * 3;
    TRY(parallel_for("restore-survey", folder_.threads, kept_.slices.size(),
                     [&](std::size_t slice) { return drop_unless_values_fit(slice); }));
    return std::move(kept_);
  }

 private:
  Result<> read_pages() {
    if (state_.lacks_pages() || state_.gap_from) return fail(ErrorCode::kCorrupt, "pages are absent");
    files_ = TRY(PageFiles::open(folder_.control, 0));
    const Result<> patches = add_patched_pages(folder_.control, patched_);
    kept_.slices.resize((files_->page_count() + kept_.slice_pages - 1) / kept_.slice_pages);
    TRY(parallel_for("restore-survey", folder_.threads, kept_.slices.size(),
                     [&](std::size_t slice) { return read_slice(slice); }));
    TRY(patches);
    if (files_->page_count() < state_.page_count) return fail(ErrorCode::kCorrupt, "pages are missing");
    if (patched_.empty() || number_of(patched_.back()) < files_->page_count()) kept_.beyond = shared_until_;
    return {};
  }

  bool is_patched(PageId page) const { return std::ranges::binary_search(patched_, page); }

  Result<> read_slice(std::uint64_t slice) {
    if (stop_.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    const PageId first{slice * kept_.slice_pages};
    std::vector<PageVersion> notes(std::min(kept_.slice_pages, files_->page_count() - number_of(first)));
    Blob& memory = task_local<ObjectBuffers>().contents;
    memory.resize(notes.size() * kPageBytes);
    std::vector<PageBuffer> pages;
    for (std::size_t i = 0; i < notes.size(); ++i)
      pages.push_back({first + i, memory.data() + i * kPageBytes});
    TRY(files_->read_as_stored(pages));
    TRY(files_->positions().read(first, notes));

    // Only the last slice can have a page with patches that lies past the end of the files.
    const auto past_end = std::ranges::lower_bound(patched_, first + pages.size());
    bool usable = past_end == patched_.end() || *past_end >= first + kept_.slice_pages;
    bool has_blank = false;
    Lsn complete_until = shared_until_;
    Version newest_shared;
    for (std::size_t i = 0; i < pages.size(); ++i) {
      const auto [id, page] = pages[i];
      const bool intact = page_is_intact(id, page);
      const Version version{intact ? page_position(page) : Lsn(), id, stated_body_crc(page)};
      raise_to(newest_, version.position);
      usable = usable && intact && version.position == notes[i].position && version.position <= shared_until_;
      has_blank = has_blank || version.position == Lsn();
      if (version.position <= shared_until_) newest_shared = std::max(newest_shared, version);
      if (is_patched(id)) complete_until = std::min(complete_until, version.position);
    }
    // A backup leaves out what was free in its time, and earlier that may have been in use.
    if (has_blank && (goes_further_ || complete_until < shared_until_)) usable = false;
    const std::lock_guard lock(mutex_);
    newest_shared_ = std::max(newest_shared_, newest_shared);
    if (usable) kept_.slices[slice] = complete_until;
    return {};
  }

  Result<> drop_unless_values_fit(std::uint64_t slice) {
    if (!kept_.slices[slice]) return {};
    const auto values = TRY(read_large_values(*files_, slice, kept_.slice_pages, stop_));
    if (!values || !take_room(values->size() * kPageBytes)) kept_.slices[slice].reset();
    return {};
  }

  bool take_room(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    if (bytes > room_for_values_) return false;
    room_for_values_ -= bytes;
    return true;
  }

  Result<> require_archived() const {
    const std::string advice =
        "Start that node so that its shard archives them, restore into another folder, or add "
        "--accept-data-loss to give them up";
    const auto log = Log::open(folder_.control, {.buffer_bytes = 4 * kMiB});
    if (!log && log.error().code != ErrorCode::kCorrupt) return fail(log.error());
    if (!log || state_.history.entries().empty()) {
      return fail(ErrorCode::kConflict, "{} is damaged, and may hold commits that the archive lacks. {}",
                  folder_.control.data_dir().string(), advice);
    }
    const Lsn held = std::max({(*log)->end(), state_.log_reached, newest_.load()});
    ArchiveIndex archive = TRY(ArchiveIndex::open(folder_.repository, state_.history, stop_));
    // What the target lacks must be restorable afterwards, so the archive counts only up to a gap in that.
    const Lsn given_up_from = std::min(state_.history.fork_from(folder_.plan.history), folder_.plan.target);
    Lsn archived = TRY(archive.end());
    if (given_up_from < archived)
      archived = TRY(readable_until(archive, given_up_from, std::min(archived, held)));
    const auto& [timeline, start] = state_.history.entries().back();
    if (timeline == folder_.options.stopped_timeline &&
        std::max(folder_.options.stopped_at, start) <= archived)
      return {};
    if (held <= archived || (held == (*log)->end() && only_upkeep_from(**log, archived))) return {};
    return fail(ErrorCode::kConflict,
                "{} holds commits up to {}, and the archive has its history only up to {}. {}",
                folder_.control.data_dir().string(), held, archived, advice);
  }

  // As ArchiveIndex::reach(), but it reads each chunk: the folder may have the last sound copy of that log.
  Result<Lsn> readable_until(ArchiveIndex& archive, Lsn from, Lsn until) const {
    until = std::min(until, TRY(archive.reach(from, until)));
    ObjectBuffers& buffers = task_local<ObjectBuffers>();
    std::set<std::string> damaged;
    while (from < until) {
      const std::optional<Chunk> chunk = TRY(archive.covering(from));
      if (!chunk) break;
      const Result<> loaded =
          load_chunk(folder_.repository, *chunk, archive.history(), buffers.contents, buffers.scratch, stop_);
      if (loaded) {
        from = chunk->usable_end;
        continue;
      }
      if (!is_about_contents(loaded.error())) return fail(loaded.error());
      damaged.insert(chunk->key);
      archive.distrust(damaged);  // Another stream may have it too.
    }
    return from;
  }

  // Calls `visit` with the edits of the chunk that leads up to `end`.
  Result<> visit_edits_before(ArchiveIndex& archive, Lsn end,
                              const std::function<void(const Version&)>& visit) const {
    const std::optional<Chunk> chunk = TRY(archive.covering(Lsn(end.offset() - 1)));
    if (!chunk) return fail(ErrorCode::kNotFound, "the archive lacks the log before {}", end);
    const ByteView records =
        TRY(TRY(find_stretch(folder_.repository, archive, chunk->start, end, stop_)).load());
    for (RecordCursor cursor(records, chunk->start); const auto record = cursor.next();)
      TRY(for_each_edit(record->edits,
                        [&](const Edit& edit) { visit({record->end, edit.page, edit.body_crc}); }));
    return {};
  }

  // Pages of another history fail the first check, and those of an earlier time the second.
  Result<bool> archive_agrees(ArchiveIndex& archive) {
    bool logged = false;
    TRY(visit_edits_before(archive, newest_shared_.position,
                           [&](const Version& version) { logged = logged || version == newest_shared_; }));
    std::vector<Version> last;
    for (Lsn end = shared_until_; last.empty() && logged;
         end = TRY(archive.covering(Lsn(end.offset() - 1)))->start)
      TRY(visit_edits_before(archive, end, [&](const Version& version) { last.push_back(version); }));
    for (const Version& version : last) {
      if (!kept_.of(version.page) || is_patched(version.page)) continue;
      PageVersion note;
      if (number_of(version.page) < files_->page_count())
        TRY(files_->positions().read(version.page, {&note, 1}));
      if (note.position < version.position) return false;
    }
    return logged;
  }

  const UsedFolder& folder_;
  const std::stop_token stop_;
  const ControlState state_ = folder_.control.state();
  const Lsn shared_until_ =
      std::min({state_.redo, state_.history.fork_from(folder_.plan.history), folder_.plan.target});
  const bool goes_further_ =
      std::max({state_.redo, state_.ceiling, state_.consistency_point}) > shared_until_;
  std::unique_ptr<PageFiles> files_;
  std::vector<PageId> patched_;
  std::atomic<Lsn> newest_ = Lsn();
  Mutex mutex_;  // Guards the rest.
  Version newest_shared_;
  std::uint64_t room_for_values_ = 0;
  SliceProgress kept_{.slice_pages = folder_.slice_pages};
};

}  // namespace

Result<SliceProgress> UsedFolder::survey(const std::stop_token& stop) const {
  Result<SliceProgress> kept = Survey(*this, stop).run();
  control.kept().files().close_all();  // Or their removal would free no room.
  return kept;
}

Result<> UsedFolder::write_large_values(SliceProgress& kept, const std::stop_token& stop) const {
  if (std::ranges::none_of(kept.slices, &std::optional<Lsn>::has_value)) return {};
  const auto files = TRY(PageFiles::open(control, 0));
  TRY(parallel_for("restore-values", threads, kept.slices.size(), [&](std::size_t slice) -> Result<> {
    if (!kept.slices[slice]) return {};
    const auto values = TRY(read_large_values(*files, slice, slice_pages, stop));
    if (!values || !files->write(*values)) kept.slices[slice].reset();
    return {};
  }));
  TRY(files->sync());
  control.kept().files().close_all();
  return {};
}

}  // namespace tideline::repo
