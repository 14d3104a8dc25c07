// A Connection's side of a move to another primary. moving_members.txt says what becomes of each member.
#include "pages/pages.h"
#include "sql/exec/notifications.h"
#include "sql/session/connection.h"

namespace tideline::sql {
namespace {

constexpr ByteView kSettingsKey = "s";
constexpr ByteView kSequenceValuesKey = "q";
constexpr Duration kPatienceForReplay = 5s;

}  // namespace

void before_lasting_effect(Client& client, Tie gained) {
  if (Relay* relay = client.relay()) must(relay->before_lasting_effect(gained));
}

Diagnostic lost_in_move() { return rolled_back_by_move().to_diagnostic("ERROR"); }

void Connection::put_changes(bool committed, Bytes& changes) {
  const Settings& settings = runtime_.settings;
  if (settings.version() != sent_settings_ || (committed && settings.changed_since({}))) {
    Bytes saved;
    settings.save(committed ? Settings::After::kCommit : Settings::After::kRollback, saved);
    put_change(changes, kSettingsKey, saved);
  }
  sequence_values_.clear();
  runtime_.save_sequence_values(sequence_values_);
  if (sequence_values_ != sent_sequence_values_) put_change(changes, kSequenceValuesKey, sequence_values_);
  commands_.put_changes(changes);
}

void Connection::forget_changes() {
  sent_settings_ = runtime_.settings.version();
  sent_sequence_values_ = sequence_values_;
  commands_.forget_changes();
}

Tie Connection::tie() const {
  if (runtime_.transaction.holds_session_locks()) return Tie::kAdvisoryLock;
  if (runtime_.notifier && runtime_.notifier->may_listen()) return Tie::kListening;
  if (runtime_.temporary_schema != 0) return Tie::kTemporaryObjects;
  return portals_.has_held_cursor() ? Tie::kHeldCursor : Tie::kNone;
}

OpenWork Connection::open_work() const {
  if (block_.state() != TransactionBlock::State::kImplicit) {
    const TransactionStatus shown = status();
    if (shown == TransactionStatus::kIdle) return OpenWork::kNone;
    return shown == TransactionStatus::kOpen ? OpenWork::kBlock : OpenWork::kFailedBlock;
  }
  // Parse and Describe begin a transaction too, but leave nothing in it.
  return block_.has_run_statement() || portals_.has_any() ? OpenWork::kPipeline : OpenWork::kNone;
}

Outcome<> Connection::await_replay(Lsn position) try {
  const PageCache& cache = runtime_.services.database.cache();
  if (cache.applied() >= position) return {};
  if (std::exchange(paused_, false)) cancelled_ = false;
  const Instant began = now();
  set_limits(began);
  for (Duration pause = 50us; cache.applied() < position && runtime_.in_recovery();
       pause = std::min<Duration>(2 * pause, 1ms)) {
    if (now() - began > kPatienceForReplay) {
      throw SqlError(sqlstate::kSerializationFailure,
                     "this standby lacks writes that its gateway has answered")
          .with_hint("Try again, or connect again to get another standby.");
    }
    runtime_.sleep(pause);
  }
  return {};
} catch (const SqlError& error) {
  return std::unexpected(handle_failure(error));
}

Outcome<> Connection::restore(const SessionState& state, OpenWork lost) try {
  for (const auto& [key, value] : state) {
    if (key == kSettingsKey) {
      runtime_.settings.restore(value);
    } else if (key == kSequenceValuesKey) {
      runtime_.restore_sequence_values(value);
    } else if (!commands_.restore(key, value)) {
      throw SqlError(sqlstate::kFeatureNotSupported, "the session has state of a later release");
    }
  }
  shown_.set_application(runtime_.setting("application_name").value_or(""));
  if (lost == OpenWork::kBlock || lost == OpenWork::kFailedBlock) block_.lose(lost == OpenWork::kFailedBlock);
  shown_.rest(status(), statement_ended_);
  return {};
} catch (const SqlError& error) {
  return std::unexpected(error.to_diagnostic("FATAL"));
}

}  // namespace tideline::sql
