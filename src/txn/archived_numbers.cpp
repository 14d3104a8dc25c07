#include "txn/archived_numbers.h"

namespace tideline::txn {

void ArchivedNumbers::catch_up(Lsn archived) {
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

Lsn ArchivedNumbers::must_archive(const LeapGuard& guard, std::int64_t number, Lsn archived) {
  catch_up(archived);
  if (least_) safe_until_ = guard.reach(*least_, number);
  return !awaited_ || !newest_ || is_known_safe(*guard.rules, number) ? Lsn() : newest_->position;
}

}  // namespace tideline::txn
