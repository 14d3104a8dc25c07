#include "node/roles/sites/promoted_numbers.h"

#include "sql/catalog/given_numbers.h"

namespace tideline {
namespace {

constexpr Duration kLookGap = 200ms;

void forget_once_safe(Links& links, Log& log, const std::stop_token& stop) {
  const auto forget = [own = log.history().newest()](ShardRecord& record) -> Result<> {
    if (record.claimed != own) return fail(ErrorCode::kStopped, "a newer timeline was claimed");
    record.given_numbers.reset();
    return {};
  };
  if (!log.saved().wait(log.end(), kNever, stop)) return;
  while (sleep_for(kLookGap, stop)) {
    // A timeline that has let no client in may yet be abandoned.
    if (!links.records.known()->closed_at && links.records.update(forget, stop)) return;
  }
}

}  // namespace

Result<> pass_promoted_numbers(const ShardRecord& record, txn::Database& database) {
  if (!record.given_numbers || record.given_numbers->empty()) return {};
  return TRY(sql::GivenNumbers::decode(*record.given_numbers))
      .pass(database, sql::GivenNumbers::Drawn::kMaybeSince);
}

Task start_forgetting_promoted_numbers(Links& links, Log& log) {
  if (!links.records.known()->given_numbers) return {};
  return start_task("promoted-numbers", std::bind_front(forget_once_safe, std::ref(links), std::ref(log)));
}

}  // namespace tideline
