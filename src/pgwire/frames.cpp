#include "pgwire/frames.h"

namespace tideline::pgwire {
namespace {

std::string_view name_of_tie(sql::Tie tie) {
  switch (tie) {
    case sql::Tie::kTemporaryObjects:
      return "has used temporary tables";
    case sql::Tie::kAdvisoryLock:
      return "held an advisory lock";
    case sql::Tie::kListening:
      return "listened for notifications";
    case sql::Tie::kHeldCursor:
      return "had a cursor WITH HOLD";
    case sql::Tie::kTemporarySlot:
      return "has used a temporary replication slot";
    default:
      return "had state on its node";
  }
}

}  // namespace

sql::Diagnostic cannot_move(sql::Tie tie, bool is_settled) {
  return {.severity = "FATAL",
          .sqlstate = is_settled ? "57P01" : "08007",
          .message = fmt::format("terminating connection: the link to the primary was lost, and this session "
                                 "cannot move, because it {}",
                                 name_of_tie(tie)),
          .detail = is_settled ? "Every commit has been answered. A transaction that was open is rolled back."
                               : "What was committed has been saved, and nothing after it.",
          .hint = "Connect again."};
}

sql::Diagnostic cannot_resume(std::string_view reason) {
  return {
      .severity = "FATAL",
      .sqlstate = "08007",
      .message = fmt::format("the link to the primary was lost, and the session cannot resume: {}", reason),
      .hint =
          "Connect again. If a commit was under way, find out whether it took effect before you repeat it."};
}

}  // namespace tideline::pgwire
