#include "txn/archived_numbers.h"

#include <algorithm>

namespace tideline::txn {

std::optional<std::int64_t> nearer_bound(const SequenceRules& rules, std::optional<std::int64_t> one,
                                         std::optional<std::int64_t> other) {
  if (!one || !other) return std::nullopt;
  return rules.is_past(*one, *other) ? other : one;
}

void ArchivedNumbers::catch_up(Lsn archived) {
  if (change_ && change_->commit <= archived) change_.reset();
  if (!awaited_ || !newest_ || awaited_->position > archived) return;
  const bool has_all = newest_->position <= archived;
  least_ = has_all ? newest_->last : awaited_->last;
  awaited_ = has_all ? std::nullopt : newest_;
}

void ArchivedNumbers::note_logged(const SequenceRules& rules, std::int64_t last, Lsn position, Lsn archived) {
  catch_up(archived);
  newest_ = Logged{last, position};
  if (!awaited_) awaited_ = newest_;
  // The archive may come to end just after a setval() that went back.
  if (rules.is_past(awaited_->last, last)) awaited_->last = last;
  if (least_ && rules.is_past(*least_, last)) {
    least_ = last;
    forget_leap();
  }
}

void ArchivedNumbers::note_change(const SequenceRules& rules, std::optional<std::int64_t> bound, Lsn commit,
                                  Lsn archived) {
  catch_up(archived);
  change_ = Change{change_ ? nearer_bound(rules, bound, change_->bound) : bound, commit};
  forget_leap();
}

std::optional<std::int64_t> ArchivedNumbers::reach(const LeapGuard& guard, std::int64_t wanted,
                                                   Lsn archived) {
  catch_up(archived);
  const std::optional<std::int64_t> end = least_ ? guard.reach(*least_, wanted) : std::nullopt;
  return change_ ? nearer_bound(*guard.rules, end, change_->bound) : end;
}

bool ArchivedNumbers::is_within_leap(const LeapGuard& guard, std::int64_t number, Lsn archived) {
  if (!is_known_safe(*guard.rules, number)) safe_until_ = reach(guard, number, archived);
  return is_known_safe(*guard.rules, number);
}

bool ArchivedNumbers::may_be_inherited(const LeapGuard& guard, std::int64_t last, Lsn archived) {
  catch_up(archived);
  return !change_ && is_within_leap(guard, last, archived);  // The next would not know of the earlier leap.
}

Lsn ArchivedNumbers::must_archive(const LeapGuard& guard, std::int64_t number, Lsn archived) {
  if (is_within_leap(guard, number, archived)) return {};
  return std::max(awaited_ && newest_ ? newest_->position : Lsn(), change_ ? change_->commit : Lsn());
}

}  // namespace tideline::txn
