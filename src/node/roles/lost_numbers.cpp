#include "node/roles/lost_numbers.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "log/data_folder.h"
#include "log/each_record.h"
#include "node/common/waiting.h"
#include "node/roles/leader.h"
#include "shard/sync_set.h"
#include "sql/catalog/given_numbers.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLLOSNUM", 1};  // The numbers of each loss, sized.
constexpr Duration kWaitForSaving = 30s;
constexpr Duration kWaitForAnswer = 2 * kWaitForSaving;
// Nothing records how often a loss has leapt. But none leaps more than this for each timeline between its log
// and itself: once for itself, once for an unfinished leap, and once for a forgotten loss.
constexpr std::uint64_t kMostLeapsPerTimeline = 3;

Result<Bytes> read_kept(const Path& path) {
  const Result<Bytes> sealed = read_file(path);
  if (!sealed) return sealed.error().code == ErrorCode::kNotFound ? Bytes() : sealed;
  return Bytes(TRY(kFormat.open(*sealed)));
}

void warn_of_repeats(const Error& why) {
  report_warning("sequences.not_moved", "sequences may give the numbers of this node's lost log again: {}",
                 why.message);
}

Result<> pass_each(txn::Database& database, ByteView numbers) {
  for (Decoder in(numbers); in.ok() && !in.finished();)
    TRY(TRY(sql::GivenNumbers::decode(in.get_sized())).pass(database, sql::GivenNumbers::Drawn::kMaybeSince));
  return {};
}

void forget(const Path& path) {
  if (remove_file(path)) (void)sync_directory(path.parent_path());
}

// The number of the log's last timeline, of those up to `last`.
std::uint64_t reached_by(const History& history, std::uint64_t last) {
  std::uint64_t reached = 0;
  for (const History::Entry& entry : history.entries()) {
    if (entry.timeline.number <= last) reached = entry.timeline.number;
  }
  return reached;
}

// The log may end among the first records of its last timeline, which are those of a leap.
std::uint64_t count_unfinished_leap(const Breaks& breaks, std::uint64_t reached) {
  return breaks.count_losses(std::max<std::uint64_t>(reached, 1) - 1, reached);
}

// The record may lack losses. Any timeline between the log's and the `loss` may have begun with
// another loss, and one more may have had the very number that this one now has.
std::uint64_t count_forgotten_leaps(const History& history, const Breaks& breaks, std::uint64_t loss) {
  const std::uint64_t reached = reached_by(history, loss - 1);
  return count_unfinished_leap(breaks, reached) +
         kMostLeapsPerTimeline * timelines_between(reached, loss - 1) + 1;
}

// So it is if the repository said so, or if `recover-etcd` may have recorded the loss. That starts no
// timeline of its own. A promotion, which knows nothing of the other site's losses, passes for one too.
bool may_follow_forgotten(const History& history, const ShardRecord& claim, std::uint64_t loss) {
  const auto is_unleapt = [&](const Break& each) {
    return each.follows_forgotten && each.timeline.number >= reached_by(history, loss - 1);
  };
  if (std::ranges::any_of(claim.breaks.entries(), is_unleapt)) return true;
  if (loss <= claim.timeline.number) return reached_by(history, loss) != loss;
  const Incarnation led = claim.seat(claim.primary).incarnation;
  return led == Incarnation::kNone || led == kAbsent;
}

}  // namespace

std::uint64_t count_lost_leaps(const History& history, const Breaks& breaks, std::uint64_t last_served) {
  const std::uint64_t reached = reached_by(history, last_served);
  const bool lacks_a_loss = breaks.count_losses(reached, last_served) > 0;
  return count_unfinished_leap(breaks, reached) +
         (lacks_a_loss ? kMostLeapsPerTimeline * timelines_between(reached, last_served) : 0);
}

Result<> keep_lost_numbers(Storage& storage, const ShardRecord& record, Lsn fork) {
  if (!storage.has_log()) return {};
  Log& log = storage.log();
  const Lsn end = log.flushed().get();
  const History history = log.history();
  if (fork >= end || !record.breaks.left_unread(history.timeline_until(fork), history.timeline_until(end)))
    return {};

  const Retention::Hold hold = log.retention().hold_all("the numbers of lost log");
  sql::GivenNumbers numbers;
  const Result<> read = for_each_record(log, std::max(fork, hold.position()), end,
                                        [&](const Record& each) { return numbers.add(each); });
  if (!read && read.error().code != ErrorCode::kCorrupt) return read;
  if (!read) warn_of_repeats(read.error());

  const Path path = storage.control().data_dir() / data_folder::kLostNumbers;
  Bytes kept = read_kept(path).value_or(Bytes());
  const Bytes found = numbers.encode();
  if (kept.ends_with(found)) return {};
  Encoder(kept).put_sized(found);
  const Result<> stored = replace_file(path, kFormat.seal(kept));
  if (stored || stored.error().code != ErrorCode::kDiskFull) return stored;
  warn_of_repeats(stored.error());  // A node that cannot rejoin cannot free its disk either.
  return {};
}

bool hand_over_lost_numbers(Links& links, const Member& primary, const std::stop_token& stop) {
  const Path path = links.config.data_dir / data_folder::kLostNumbers;
  const Result<Bytes> kept = read_kept(path);
  if (kept && kept->empty()) return true;
  const Result<Bytes> passed =
      kept ? links.peers->call(primary, Request::kPassLostNumbers, *kept, now() + kWaitForAnswer, stop)
           : kept;
  if (passed) {
    report_info("sequences.moved", "sequences are past the numbers of this node's lost log");
  } else if (passed.error().code == ErrorCode::kCorrupt || passed.error().code == ErrorCode::kUnsupported) {
    warn_of_repeats(passed.error());
  } else {
    return false;
  }
  forget(path);
  return true;
}

Result<> pass_lost_numbers(Service& service, ByteView numbers, const std::stop_token& stop) {
  const auto leader = service.leader.borrow();  // Its instance lasts as long.
  if (!leader) return fail(ErrorCode::kUnavailable, "the shard has no primary");
  // One that hands over or stops must log nothing more.
  const Error closed{ErrorCode::kUnavailable, "the primary takes no writes"};
  if (leader->has_stopped_writes() || (service.serving.borrow() && !service.clients->stats().open))
    return fail(closed);
  txn::Database& database = service.instance()->database();
  TRY(pass_each(database, numbers));
  Log& log = database.cache().log();
  if (log.saved().wait(log.end(), now() + kWaitForSaving, EitherStop(stop, leader.recalled()).token()))
    return leader->has_stopped_writes() ? fail(closed) : Result<>();  // A rollback may not read that far.
  return fail(ErrorCode::kTimeout, "no standby has saved the move of sequences yet");
}

Result<> leave_lost_numbers_behind(Storage& storage, txn::Database& database, const ShardRecord& claim) {
  const Log& log = storage.log();
  // A rollback leaves its own count of leaps: see carried_numbers.h.
  const Break last = claim.breaks.last_loss();
  // 0.4.0 recorded a rollback as a loss and a restore, and no release since has leapt for that.
  const bool is_old_rollback = last.timeline.id == 0 && last.timeline.number == claim.last_restore();
  const bool is_unread = last.kind == Break::Kind::kLoss || last.kind == Break::Kind::kPromotion;
  const std::uint64_t loss = is_unread && !is_old_rollback ? last.timeline.number : 0;
  const std::uint64_t recorded = claim.timeline.number;
  std::uint64_t lost_leaps = 0;
  if (const History history = log.history(); loss != 0) {
    // No client was in between the loss and a leap that this log has yet to make.
    lost_leaps = may_follow_forgotten(history, claim, loss)
                     ? count_forgotten_leaps(history, claim.breaks, loss)
                     : count_lost_leaps(history, claim.breaks, std::min(recorded, loss - 1));
  }
  TRY(sql::leap_past_lost_numbers(database, loss, loss > recorded, lost_leaps));

  const Path path = storage.control().data_dir() / data_folder::kLostNumbers;
  const Result<Bytes> kept = read_kept(path);
  if (!kept) warn_of_repeats(kept.error());
  return kept ? pass_each(database, *kept) : Result<>();
}

void forget_lost_numbers_once_saved(Storage& storage, const std::stop_token& stop) {
  const Path path = storage.control().data_dir() / data_folder::kLostNumbers;
  Log& log = storage.log();
  if (!read_kept(path).value_or(Bytes()).empty() && log.saved().wait(log.end(), kNever, stop)) forget(path);
}

}  // namespace tideline
