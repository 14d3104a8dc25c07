#include "sql/exec/archive_wait.h"

#include "base/logging.h"
#include "runtime/fault.h"
#include "txn/sequences.h"

namespace tideline::sql {
namespace {

constexpr Duration kArchiveLookGap = 5ms;
constexpr Duration kUsualWaitForArchive = 10s;

}  // namespace

void await_archive(Runtime& runtime, std::string_view sequence, Lsn position) {
  if (position == Lsn()) return;
  txn::Database& database = runtime.services.database;
  bool has_hurried = false;
  for (Instant warn_at = now() + kUsualWaitForArchive; database.options().archived() < position;) {
    // Only saved log is archived.
    if (database.cache().log().saved().get() >= position && !std::exchange(has_hurried, true))
      database.options().hurry_archive();
    runtime.sleep(kArchiveLookGap);
    if (now() < warn_at) continue;
    warn_at = kNever;
    report_warning("sequences.waiting", "sequence {} gives no more numbers until its log is archived",
                   sequence);
  }
}

void secure_drawn_numbers(Runtime& runtime) {
  txn::Database& database = runtime.services.database;
  if (const Lsn reserved = must(txn::reserve_drawn_numbers(database, runtime.transaction));
      reserved != Lsn()) {
    await_archive(runtime, "(one that is being altered)", reserved);
    must(fault_point("sequences.reserved"));
  }
  runtime.drawn_numbers.prepare_commit(database, runtime.latest_catalog());
}

}  // namespace tideline::sql
