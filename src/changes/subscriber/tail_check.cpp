#include "changes/subscriber/tail_check.h"

namespace tideline::changes {
namespace {

sql::SqlError other_log(std::string_view difference, Lsn position) {
  return sql::SqlError(kPublisherWentBack, "the publisher's log is not the one that was followed: {} at {}",
                       difference, position)
      .with_hint(std::string(kCopyAnew));
}

}  // namespace

bool TailCheck::is_repeated(const incoming::Begin& begin) {
  pass(begin.commit);
  if (begin.commit >= end_) return false;
  if (!std::exchange(awaits_commit_, false) || begin.commit != tail_.start || begin.time != tail_.commit_time)
    throw other_log("it has another commit", begin.commit);
  return true;
}

void TailCheck::pass(Lsn position) {
  if (awaits_commit_ && position > tail_.start) throw other_log("it lacks the commit", tail_.start);
  checked_ = std::max(checked_, position);
}

}  // namespace tideline::changes
