#include "txn/archived_numbers.h"

#include <algorithm>

namespace tideline::txn {

std::optional<std::int64_t> nearer_bound(const SequenceRules& rules, std::optional<std::int64_t> one,
                                         std::optional<std::int64_t> other) {
  if (!one || !other) return std::nullopt;
  return rules.is_past(*one, *other) ? other : one;
}

ArchivedNumbers::ArchivedNumbers(const Limits& inherited, std::int64_t last, Lsn position)
    : least_(inherited.least), newest_(Logged{last, position}), awaited_(newest_) {
  if (inherited.is_changed) change_ = Change{inherited.bound, position};
}

ArchivedNumbers::Limits ArchivedNumbers::limits(const SequenceRules& rules, std::int64_t last, Lsn archived) {
  catch_up(archived);
  return {rules.is_past(least_, last) ? last : least_, change_.has_value(),
          change_ ? change_->bound : std::nullopt};
}

void ArchivedNumbers::note_leap(const std::function<std::optional<std::int64_t>(std::int64_t)>& end_from,
                                Lsn archived) {
  catch_up(archived);
  least_ = end_from(least_).value_or(least_);
  // Or the news that an earlier record is archived would take the leap back.
  for (std::optional<Logged>* record : {&awaited_, &newest_}) {
    if (*record) (*record)->last = end_from((*record)->last).value_or((*record)->last);
  }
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
  if (rules.is_past(least_, last)) {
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
  const std::optional<std::int64_t> end = guard.reach(least_, wanted);
  return change_ ? nearer_bound(*guard.rules, end, change_->bound) : end;
}

Lsn ArchivedNumbers::must_archive(const LeapGuard& guard, std::int64_t number, Lsn archived) {
  if (!is_known_safe(*guard.rules, number)) safe_until_ = reach(guard, number, archived);
  if (is_known_safe(*guard.rules, number)) return {};
  return std::max(awaited_ && newest_ ? newest_->position : Lsn(), change_ ? change_->commit : Lsn());
}

}  // namespace tideline::txn
