#include "node/parts/storage.h"

#include "base/checksum.h"
#include "log/data_folder.h"
#include "node/config/settings.h"

namespace tideline {
namespace {
constexpr Format kNeedFormat{"TLMBNEED", 1};
constexpr std::uint64_t kNeedStepBytes = 16 * kMiB;  // An older position only keeps more log.
}  // namespace

Storage::Storage(const Config& config, std::unique_ptr<Control> control)
    : config_(config), control_(std::move(control)) {
  const Bytes stored = read_file(control_->data_dir() / data_folder::kMembersNeed).value_or(Bytes());
  needed_by_members_ = stored_need_ = Decoder(kNeedFormat.open(stored).value_or(ByteView())).get<Lsn>();
  archive_marked_ = knows_of_archive();
}

void Storage::set_needs(LogNeeds needs) {
  const std::scoped_lock lock(mutex_);
  needs_ = std::move(needs);
}

void Storage::keep_for_shard(Lsn needed, Lsn held) {
  needed_by_members_ = needed;
  shard_hold_.move_to(held);
  leases_.expire(now());
}

void Storage::make_room(Lsn unneeded_before) {
  if (!log_ || log_->admit()) return;
  shard_hold_.move_to(std::max(shard_hold_.position(), unneeded_before));
  log_->retention().set_archived(unneeded_before);
}

bool Storage::leaves_to_archive(Lsn needed) const {
  return config_.standby_log_limit != 0 && !config_.repo.empty() &&
         log_->end().bytes_since(needed) > config_.standby_log_limit;
}

void Storage::store_members_need() {
  const Lsn needed = needed_by_members();
  if (needed >= stored_need_ && needed < stored_need_ + kNeedStepBytes) return;
  if (replace_file(control_->data_dir() / data_folder::kMembersNeed, kNeedFormat.seal(bytes_of(needed))))
    stored_need_ = needed;
}

Result<> Storage::open_log() {
  if (log_) return {};
  LogOptions options = log_options(config_);
  options.note_flush = std::bind_front(&BequestFile::note_flush, &bequest_);
  log_ = TRY(Log::open(*control_, options));
  shard_hold_ = log_->retention().hold_all("the other members");
  needed_by_members_ = std::min(needed_by_members(), log_->end());  // It may have been stored before a cut.
  log_lender_.offer(*log_);
  return {};
}

void Storage::close_log() {
  discarded_rows.await_listing();
  log_lender_.withdraw();
  leases_.expire(kNever);
  shard_hold_ = {};
  log_.reset();
}

Result<> Storage::await_flush(Duration patience) const {
  if (log_ && log_->flushed().wait(log_->end(), now() + patience)) return {};
  return fail(ErrorCode::kIo, "the log does not reach the disk");
}

Result<> Storage::reshaping(const std::function<Result<>()>& work) {
  std::unique_lock lock(mutex_);
  NodeReport before{.trusted = true};
  describe_locked(before);
  frozen_ = std::move(before);
  lock.unlock();
  const History history = control_->state().history;
  Result<> outcome = work();
  lock.lock();
  // What the members had past the fork was of another history.
  needed_by_members_ = std::min(needed_by_members(), history.fork_from(control_->state().history));
  frozen_.reset();
  return outcome;
}

void Storage::set_archived(Lsn archived, Lsn seen) {
  if (!archive_marked_ && !config_.repo.empty() && archived > Lsn()) {
    const Path mark = control_->data_dir() / data_folder::kArchiveBegun;
    const Result<> marked = examine(mark) ? Result<>() : replace_file(mark, {});
    if (!marked && marked.error().code != ErrorCode::kDiskFull) panic(marked.error().message);
    archive_marked_ = marked.has_value();
  }
  archived_ = std::max(archived_.load(), archived);
  const Lsn released = std::min(archived, seen);
  released_ = std::max(released_.load(), released);
  log_->retention().set_archived(config_.repo.empty() ? Lsn::max() : std::max(released, in_second()));
}

void Storage::note_in_second(const History& history, Lsn end) {
  const std::scoped_lock lock(mutex_);
  if (history == archived_under_) in_second_ = std::max(in_second(), end);
}

void Storage::enter_timeline() {
  History history = log_->history();
  const Lsn fork = archived_under_.fork_from(history);
  std::unique_lock lock(mutex_);
  archived_under_ = std::move(history);
  const Lsn was_in_second = in_second_.exchange(std::min(in_second(), fork));
  lock.unlock();
  if (std::max(archived(), was_in_second) <= fork) return;
  archived_ = std::min(archived(), fork);
  released_ = std::min(released(), fork);
  log_->retention().cut_archived(fork);
}

bool Storage::knows_of_archive() const {
  return archived() > Lsn() || path_exists(control_->data_dir() / data_folder::kArchiveBegun);
}

void Storage::describe(NodeReport& report) {
  const std::scoped_lock lock(mutex_);
  describe_locked(report);
}

void Storage::describe_locked(NodeReport& report) {
  report.archived = archived();
  report.knows_archive = archive_marked_;
  report.needs = needs_;
  const std::optional<Origin> origin = control_->state().origin;
  report.has_origin = origin.has_value();
  report.lacks_pages = origin && origin->page_count > 0;
  if (frozen_) {
    report.history = frozen_->history;
    report.end = frozen_->end;
    report.start = frozen_->start;
    report.owed = frozen_->owed;
    report.trusted = report.trusted && frozen_->trusted;
  } else if (const auto log = borrow_log()) {
    // The end comes first. A timeline that starts in between begins at or past it, and so does not count.
    report.end = log->flushed().get();
    report.history = log->history();
    const ControlState state = control_->state();
    report.ceiling = std::max({state.ceiling, state.redo, state.consistency_point});  // As in needs_rewind().
    report.owed = std::max(state.consistency_point, heard_saved_.load());
    if (log->once_flushed() > report.end) report.owed = std::max(report.owed, log->once_flushed());
    report.start = log->start();
    report.short_of_room = log->disk_room().for_writes <= report.end;
    report.replayed = state.redo;
    report.sound = state.condition == Condition::kSound && !state.gap_from;
    report.has_gap = state.condition == Condition::kSound && state.gap_from;
    report.copying = state.condition == Condition::kResyncing;
  } else {
    report.trusted = false;
  }
}

}  // namespace tideline
