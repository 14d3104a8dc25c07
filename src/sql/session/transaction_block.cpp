#include "sql/session/transaction_block.h"
#include "sql/ddl/temporary.h"
#include "sql/exec/archive_wait.h"
#include "sql/exec/notifications.h"
#include "sql/exec/serial_reads.h"
#include "sql/exec/statement_runner.h"
#include "sql/moving.h"

namespace tideline::sql {

void TransactionBlock::begin() {
  const Settings::Effects& defaults = runtime_.settings.effects();
  runtime_.mode = {.isolation = defaults.default_isolation,
                   .read_only = defaults.default_read_only || runtime_.in_recovery()};
  runtime_.transaction.begin();
  if (runtime_.mode.repeatable()) runtime_.apply_isolation();
  runtime_.transaction_time = timestamp_of(wall_now());
  started_at_ = now();
  has_run_statement_ = false;
  gate_.transaction_began();
  state_ = State::kImplicit;
}

void TransactionBlock::commit() {
  untimed_([this] { run_deferred_work(); });
  commit_writes();
}

void TransactionBlock::commit_for_procedure() {
  if (state_ != State::kImplicit) return;
  run_deferred_work();
  commit_writes();
}

void TransactionBlock::run_deferred_work() {
  savepoints_.clear();
  state_ = State::kImplicit;  // A commit that fails ends the block too.
  runtime_.events.before_commit();
  portals_.hold_or_close();
  runtime_.events.before_commit();  // A held cursor's functions may have deferred more.
  runtime_.events.end_transaction();
}

void TransactionBlock::commit_writes() {
  if (runtime_.temporary_schema != 0 && runtime_.transaction.has_written()) apply_on_commit(runtime_);
  if (!runtime_.drawn_numbers.empty()) secure_drawn_numbers(runtime_);
  const bool notifies = runtime_.notifier && runtime_.notifier->prepare_commit();
  const bool wrote = runtime_.transaction.has_written();
  Relay* const relay = wrote ? runtime_.client.relay() : nullptr;
  if (relay != nullptr) {
    // A password is set by a change of the catalog, and its clear text must not reach the log.
    const bool may_be_secret = runtime_.transaction.changed_catalog();
    const Relay::Receipt receipt = must(relay->before_commit(last_tag, may_be_secret));
    if (receipt.page != 0) must(runtime_.transaction.commit_with_receipt(receipt.page, receipt.bytes));
  }
  if (wrote && killed_.stop_requested()) throw terminated();
  if (wrote) runtime_.sign_commits();
  notifies ? runtime_.notifier->commit() : void(must(runtime_.transaction.commit()));
  if (relay != nullptr) relay->committed();
  runtime_.drawn_numbers.log(runtime_.services.database, runtime_.transaction);
  if (runtime_.serial_reads) runtime_.serial_reads->end_transaction();
  portals_.committed();
  runtime_.settings.commit();
  gate_.transaction_ended(wrote);
  state_ = State::kNone;
}

void TransactionBlock::roll_back() noexcept {
  portals_.close_since(0);
  savepoints_.clear();
  runtime_.events.end_transaction();
  if (runtime_.notifier) runtime_.notifier->roll_back_to(0);
  runtime_.transaction.rollback();
  runtime_.drawn_numbers.log(runtime_.services.database, runtime_.transaction);
  if (runtime_.serial_reads) runtime_.serial_reads->end_transaction();
  runtime_.settings.roll_back_to({});
  gate_.transaction_ended(false);
  state_ = State::kNone;
}

TransactionBlock::Savepoint TransactionBlock::savepoint(std::string name) const {
  return {std::move(name),
          runtime_.transaction.savepoint(),
          runtime_.settings.mark(),
          portals_.next_serial(),
          runtime_.mode.read_only,
          {runtime_.memory, 2 * sizeof(Savepoint)},
          runtime_.events.mark(),
          runtime_.notifier ? runtime_.notifier->mark() : 0,
          runtime_.runner->statements_begun()};
}

void TransactionBlock::roll_back_to(const Savepoint& savepoint) {
  portals_.close_since(savepoint.portals);
  runtime_.runner->note_rollback(savepoint.nested_statements);
  if (runtime_.serial_reads) runtime_.serial_reads->before_partial_rollback();
  if (runtime_.transaction.changed_catalog()) runtime_.catalog_changed();
  runtime_.settings.roll_back_to(savepoint.settings);
  runtime_.mode.read_only = savepoint.read_only;
  runtime_.events.roll_back_to(savepoint.events);
  if (runtime_.notifier) runtime_.notifier->roll_back_to(savepoint.notifications);
  must(runtime_.transaction.rollback_to(savepoint.writes));
}

void TransactionBlock::release(const Savepoint& savepoint) {
  runtime_.mode.read_only = savepoint.read_only;  // Unlike a setting, it ends here.
  runtime_.settings.release(savepoint.settings);
  runtime_.events.release(savepoint.events);
}

void TransactionBlock::lose(bool has_failed) {
  state_ = State::kFailed;
  started_at_ = now();
  is_lost_ = true;
  hides_failure_ = !has_failed;
}

void TransactionBlock::fail() noexcept {
  hides_failure_ = false;
  if (state_ == State::kNone || state_ == State::kImplicit) return roll_back();
  try {
    if (savepoints_.empty()) {
      roll_back();
    } else if (!std::exchange(rolling_back_, false)) {
      roll_back_to(savepoints_.back());
    }
  } catch (const SqlError& error) {
    // ROLLBACK TO carries on with what is left to undo.
    if (error.state != sqlstate::kQueryCanceled && error.state != sqlstate::kDiskFull) roll_back();
  } catch (const std::exception&) {
    roll_back();
  }
  state_ = State::kFailed;
}

void TransactionBlock::require_exit(const Node* statement) const {
  if (statement == nullptr) return;
  if (NODE_IS(*statement, TRANSACTION_STMT)) {
    const PgQuery__TransactionStmtKind kind = statement->transaction_stmt->kind;
    if (kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT ||
        kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK ||
        (kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO && !is_lost_)) {
      return;
    }
  }
  throw is_lost_ ? rolled_back_by_move() : in_failed_transaction();
}

SqlError rolled_back_by_move() {
  return SqlError(sqlstate::kSerializationFailure,
                  "the transaction was rolled back, because the gateway lost its link to the primary")
      .with_hint("Nothing of it was committed. Run it again; this connection goes on.");
}

SqlError in_failed_transaction() {
  return {sqlstate::kInFailedTransaction,
          "current transaction is aborted, commands ignored until end of transaction block"};
}

void TransactionBlock::require_explicit(std::string_view statement) const {
  if (state_ == State::kExplicit || state_ == State::kFailed) return;
  throw SqlError(sqlstate::kNoActiveTransaction, "{} can only be used in transaction blocks", statement);
}

void TransactionBlock::set_mode(NodeList options, std::string_view prefix) {
  for (const Node* node : options) {
    runtime_.set(std::string(prefix) + node->def_elem->defname, option_text(*node->def_elem), false);
  }
}

std::size_t TransactionBlock::find_savepoint(std::string_view name) const {
  for (std::size_t i = savepoints_.size(); i > 0; --i) {
    if (savepoints_[i - 1].name == name) return i - 1;
  }
  throw SqlError(sqlstate::kInvalidSavepoint, "savepoint \"{}\" does not exist", name);
}

std::string_view TransactionBlock::end(bool commits) {
  if (state_ == State::kImplicit)
    runtime_.warn(sqlstate::kNoActiveTransaction, "there is no transaction in progress");
  if (commits && state_ != State::kFailed) {
    commit();
    return "COMMIT";
  }
  roll_back();
  hides_failure_ = false;
  // Drivers take the tag ROLLBACK for a success, unless they have seen an error.
  if (std::exchange(is_lost_, false) && commits) throw rolled_back_by_move();
  return "ROLLBACK";
}

std::string_view TransactionBlock::run(const PgQuery__TransactionStmt& statement) {
  if (statement.chain != 0) throw unsupported("AND CHAIN");
  switch (statement.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      if (state_ == State::kExplicit)
        runtime_.warn(sqlstate::kActiveTransaction, "there is already a transaction in progress");
      set_mode(NODES(statement, options));
      state_ = State::kExplicit;
      runtime_.mode.is_explicit = true;
      return statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN ? "BEGIN"
                                                                                 : "START TRANSACTION";
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      return end(true);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      return end(false);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
      require_explicit("SAVEPOINT");
      savepoints_.push_back(savepoint(statement.savepoint_name));
      runtime_.mode.in_savepoint = true;
      return "SAVEPOINT";
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE: {
      require_explicit("RELEASE SAVEPOINT");
      const std::size_t released = find_savepoint(statement.savepoint_name);
      release(savepoints_[released]);
      savepoints_.resize(released);
      runtime_.mode.in_savepoint = !savepoints_.empty();
      return "RELEASE";
    }
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      require_explicit("ROLLBACK TO SAVEPOINT");
      savepoints_.resize(find_savepoint(statement.savepoint_name) + 1);
      rolling_back_ = true;
      roll_back_to(savepoints_.back());
      rolling_back_ = false;
      state_ = State::kExplicit;
      return "ROLLBACK";
    default:
      throw unsupported("two-phase commit")
          .with_detail("A prepared transaction would hold the busiest account through two durable writes.")
          .with_hint("Pay between shards through an outbox. See docs/between-shards.md.");
  }
}

}  // namespace tideline::sql
