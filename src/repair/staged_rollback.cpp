#include "repair/staged_rollback.h"

#include "base/checksum.h"
#include "base/memory.h"
#include "log/data_folder.h"
#include "log/unfinished_work.h"
#include "pages/edit.h"
#include "repair/diverged_log.h"
#include "repair/page_copier.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Format kPlanFormat{"TLROLLBK", 1};
constexpr std::size_t kClearsInARecord = 16;

Path folder_in(const Path& data_dir) { return data_dir / data_folder::kRollback; }
Path pages_in(const Path& data_dir) { return folder_in(data_dir) / "pages"; }
Path plan_in(const Path& data_dir) { return folder_in(data_dir) / "plan"; }

Result<> give_up_room(const Path& data_dir) {
  const Path room = data_dir / data_folder::kRollbackRoom;
  if (!path_exists(room)) return {};
  TRY(remove_file(room));
  return sync_directory(room.parent_path());
}

// As much of a source as PageCopier::take_back() uses.
class StagedPages final : public PagesOfOneMoment {
 public:
  StagedPages(const StagedRollback& staged, File file) : staged_(staged), file_(std::move(file)) {}

  Result<CopyStart> begin(Lsn at_least) override { return CopyStart{at_least, 0, staged_.history}; }
  // For neighbours in the plan's list.
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override {
    const auto index = std::ranges::lower_bound(staged_.pages, pages.front()) - staged_.pages.begin();
    std::ranges::fill(into.subspan(TRY(file_.read_at(index * kPageBytes, into))), 0);
    for (std::size_t i = 0; i < pages.size(); ++i) {
      const char* page = &into[i * kPageBytes];
      const bool is_blank = page_position(page) == Lsn();
      if (page_is_intact(pages[i], page) && is_blank == std::ranges::binary_search(staged_.blank, pages[i]))
        continue;
      damaged = true;
      return fail(ErrorCode::kCorrupt, "{} is damaged", file_.path().string());
    }
    return staged_.history.entries().back().start;
  }

  std::atomic<bool> damaged = false;

 private:
  const StagedRollback& staged_;
  const File file_;
};

Result<> put_pages_back(const StagedRollback& staged, Control& control, CopyProgress& progress,
                        const std::stop_token& stop) {
  auto file = File::open(pages_in(control.data_dir()), {.urgency = Urgency::kCatchingUp, .direct = true});
  if (!file && file.error().code == ErrorCode::kNotFound)
    return fail(ErrorCode::kCorrupt, "{}", file.error().message);
  StagedPages source(staged, TRY(std::move(file)));
  const auto files = TRY(PageFiles::open(control, control.state().page_count, Urgency::kCatchingUp));
  PageCopier copier(*files, source, progress, stop);
  Result<> copied = copier.take_back(staged.pages);
  if (!copied && source.damaged) copied.error().code = ErrorCode::kCorrupt;
  TRY(copied);
  const std::uint64_t page_count = TRY(copier.finish()).page_count;
  return control.update([&](ControlState& state) { state.page_count = page_count; });
}

// The log before the target stays if it can, for members that are behind.
Result<> begin_timeline(const History& history, DataFolder& folder) {
  const auto [timeline, target] = history.entries().back();
  if (folder.log().history() == history && folder.log().end() > target) return {};
  // Only a history that branches cuts a log, and start_timeline() takes no timeline that the log has.
  const History cut = history.branch({timeline.number, ~timeline.id}, target);
  Log& log = folder.log();
  if (target < log.start() || target > std::min(log.end(), log.history().fork_from(cut)))
    TRY(folder.restart_log(target, cut));
  TRY(folder.log().adopt(cut, [&](ControlState& state) {
    state.promised = timeline;
    state.redo = state.ceiling = state.consistency_point = target;
    state.patches.clear();
  }));
  folder.close_log();  // Its holds and its saved mark are of the old history.
  TRY(folder.open_log());
  TRY(fault_point("rollback.log_cut"));
  TRY(folder.log().start_timeline(timeline));
  return {};
}

// Each node then ends with the same page (I1), whether it takes that one back or never changed it.
Result<> log_clearing(std::span<const PageId> pages, Log& log) {
  for (std::size_t first = 0; first < pages.size(); first += kClearsInARecord) {
    Bytes edits;
    for (const PageId page : pages.subspan(first, std::min(kClearsInARecord, pages.size() - first)))
      Edit{.page = page, .body_crc = 0, .clears = true}.encode(edits);
    log.fill(log.reserve(0, edits.size()), RecordKind::kPages, {}, edits);
  }
  if (log.flushed().wait(log.end())) return {};
  return fail(ErrorCode::kStopped, "the log is closing");
}

void put_pages(Encoder& out, std::span<const PageId> pages) {
  out.put_varint(pages.size());
  for (const PageId page : pages) out.put(page);
}

std::vector<PageId> get_pages(Decoder& in) {
  std::vector<PageId> pages;
  for (std::uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) pages.push_back(in.get<PageId>());
  return pages;
}

}  // namespace

Result<> StagedRollback::store_pages(const Path& data_dir, const ReadPages& read, std::uint64_t memory_bytes,
                                     CopyProgress& progress) {
  TRY(make_directories(folder_in(data_dir)));
  const File file = TRY(File::open(pages_in(data_dir), {.create = true, .direct = true}));
  if (pages.empty()) return {};
  progress.bytes_total = pages.size() * kPageBytes;
  TRY(file.allocate(0, progress.bytes_total));
  const std::size_t batch_pages = std::clamp<std::size_t>(memory_bytes / kPageBytes, 1, pages.size());
  const AlignedBuffer buffer(batch_pages * kPageBytes);
  for (std::size_t first = 0; first < pages.size(); first += batch_pages) {
    progress.bytes_done = first * kPageBytes;
    const auto batch = std::span(pages).subspan(first, std::min(batch_pages, pages.size() - first));
    const ByteSpan contents = buffer.span().first(batch.size() * kPageBytes);
    TRY(read(batch, contents));
    for (std::size_t i = 0; i < batch.size(); ++i) {
      if (page_position(&contents[i * kPageBytes]) == Lsn()) blank.push_back(batch[i]);
    }
    TRY(file.write_at(first * kPageBytes, view_of(contents)));
  }
  return file.sync();
}

Result<> StagedRollback::require_room_for(const Path& data_dir, PagesToPlace pages) {
  const Path places = data_dir / data_folder::kPages;
  const bool one_disk = &TRY(File::open(data_dir)).device() == &TRY(File::open(places)).device();
  TRY(require_room(data_dir, pages.count * kPageBytes + (one_disk ? pages.new_bytes : 0)));
  return require_room(places, pages.new_bytes);
}

Result<> StagedRollback::take_room(Control& control) const {
  const auto files = TRY(PageFiles::open(control, control.state().page_count, Urgency::kCatchingUp));
  const std::uint64_t bytes = TRY(bytes_to_place(*files, pages));
  TRY(require_room_for(control.data_dir(), {pages.size(), bytes}));
  if (bytes == 0) return {};
  return TRY(File::open(control.data_dir() / data_folder::kRollbackRoom, {.create = true}))
      .allocate(0, bytes);
}

Result<> StagedRollback::store_plan(const Path& data_dir, const Discarded& discarded) const {
  TRY(write_discarded(folder_in(data_dir), discarded));
  Bytes payload;
  Encoder out(payload);
  out.put_sized(history.encode());
  put_pages(out, pages);
  put_pages(out, blank);
  out.put(backed_up_pages);
  return replace_file(plan_in(data_dir), kPlanFormat.seal(payload));
}

Result<std::optional<StagedRollback>> StagedRollback::find(const Path& data_dir) {
  const Result<Bytes> sealed = read_file(plan_in(data_dir));
  if (!sealed && sealed.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!sealed) return fail(sealed.error());
  Decoder in(TRY(kPlanFormat.open(*sealed)));
  StagedRollback staged{TRY(History::decode(in.get_sized())), get_pages(in), get_pages(in),
                        in.get<std::uint64_t>()};
  if (in.finished() && !staged.history.entries().empty()) return staged;
  return fail(ErrorCode::kCorrupt, "{} is malformed", plan_in(data_dir).string());
}

Result<> StagedRollback::remove(const Path& data_dir) {
  TRY(give_up_room(data_dir));
  if (!path_exists(folder_in(data_dir))) return {};
  TRY(remove_file(plan_in(data_dir)));
  TRY(sync_directory(folder_in(data_dir)));
  return remove_tree(folder_in(data_dir));
}

bool StagedRollback::has_begun(const ControlState& state) const {
  return is_half_applied(state) || state.history == history;
}

bool StagedRollback::is_half_applied(const ControlState& state) {
  return unfinished_work(state) == UnfinishedWork::kRollback;
}

Result<> StagedRollback::apply(DataFolder& folder, CopyProgress& progress,
                               const std::stop_token& stop) const {
  Control& control = folder.control();
  if (const Result<Discarded> discarded = read_discarded(folder_in(control.data_dir())))
    TRY(write_discarded(control.data_dir(), *discarded));
  TRY(control.update([](ControlState& state) {
    state.condition = Condition::kUnusable;
    mark_unfinished(state, UnfinishedWork::kRollback);
  }));
  TRY(fault_point("rollback.marked"));
  TRY(give_up_room(control.data_dir()));
  TRY(put_pages_back(*this, control, progress, stop));
  TRY(fault_point("rollback.pages_back"));
  TRY(folder.reshaping([&] { return begin_timeline(history, folder); }));
  TRY(log_clearing({blank.begin(), std::ranges::lower_bound(blank, PageId{backed_up_pages})}, folder.log()));
  TRY(fault_point("rollback.before_finish"));
  return control.update([](ControlState& state) {
    state.condition = Condition::kSound;
    state.unusable_because.clear();
  });
}

}  // namespace tideline
