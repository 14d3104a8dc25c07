#include "sql/session/connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/cache_lines.h"
#include "sql/exec/login.h"
#include "sql/exec/notifications.h"
#include "sql/exec/statement_totals.h"
#include "sql/replication_slots.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::uint32_t kChecksOfLongRun = 8;  // About two thousand rows.

void set_tag(std::string_view command, std::uint64_t rows, std::string& tag) {
  tag = command;
  if (command == "SHOW" || command == "CALL" || command == "EXPLAIN") return;
  const fmt::format_int count(rows);
  tag.append(1, ' ').append(count.data(), count.size());
}

// Clients repeat a statement at these errors, which would also repeat what a procedure has committed.
void forbid_blind_retry(Diagnostic& failure) {
  constexpr std::array kRetried{"25006", "25P04", "40", "53", "55P03", "57"};
  if (std::ranges::none_of(kRetried, [&](const char* start) { return failure.sqlstate.starts_with(start); }))
    return;
  if (!failure.detail.empty()) failure.detail += '\n';
  failure.detail +=
      fmt::format("The statement had already committed a write when it failed with {}.", failure.sqlstate);
  failure.hint = "Find out how far it came before you repeat it.";
  failure.sqlstate = failure.severity == "FATAL" ? "08007" : "40003";
}

}  // namespace

Connection::Connection(Services& services, SharedStatements& statements, SlowLog& slow_log,
                       const EngineOptions& options, std::uint32_t id, const Login& login, Client& client,
                       std::function<void()> on_close)
    : id_(id),
      on_close_(std::move(on_close)),
      runtime_(services, client, id, login.database.empty() ? login.user : login.database,
               killed_.get_token()),
      gate_(runtime_, options, killed_.get_token()),
      portals_(runtime_),
      block_(runtime_, portals_, gate_, killed_.get_token(), [this](const auto& work) { run_untimed(work); }),
      commands_(runtime_, portals_, block_),
      shared_(statements),
      nested_(runtime_, block_, commands_, shared_,
              [this](bool committed_write) { transaction_renewed(committed_write); }),
      slow_log_(slow_log),
      shown_(id, login) {}

Connection::~Connection() {
  portals_.leave(true);
  portals_.close_all();  // They may hold queries of `nested_`.
  on_close_();
  if (ReplicationSlots* slots = runtime_.services.engine.slots()) slots->end_session(id_);
  if (runtime_.temporary_schema != 0) runtime_.services.abandoned_schemas.add(runtime_.temporary_schema);
}

Diagnostic Connection::handle_failure(const SqlError& error, std::string_view routine) {
  Diagnostic diagnostic = error.to_diagnostic("ERROR");
  diagnostic.routine = routine;
  if (error.location >= 0 && std::cmp_less_equal(error.location, error_text_.size()) &&
      !error_text_.empty()) {
    diagnostic.position = static_cast<int>(count_characters(error_text_.substr(0, error.location))) + 1;
  }
  if (error.state == sqlstate::kQueryCanceled && now() >= timeouts_.transaction_deadline()) {
    diagnostic = timeouts_.last_words(running_);
  }
  // The node is stopping, or the client is gone.
  if (error.origin != SqlError::Origin::kRaised &&
      (error.state == sqlstate::kAdminShutdown || error.state == sqlstate::kCannotConnectNow))
    diagnostic.severity = "FATAL";
  if (killed_.stop_requested()) diagnostic = terminated().to_diagnostic("FATAL");
  if (committed_inside_ && (running_ || block_.state() == TransactionBlock::State::kImplicit))
    forbid_blind_retry(diagnostic);
  if (running_) end_statement(diagnostic.sqlstate);
  abort_transaction();
  return diagnostic;
}

void Connection::abort_transaction() {
  committed_inside_ = false;
  portals_.leave(true);
  runtime_.transaction.set_limits({});
  // That forgot the cancel of a kill, which must stop a long rollback to a savepoint.
  if (killed_.stop_requested()) runtime_.transaction.cancel();
  // The error may have to wait until what it shows is saved, and that wait must time out too.
  const Instant deadline = timeouts_.statement_deadline(now());
  block_.fail();
  runtime_.transaction.set_limits({.deadline = deadline});
  become_idle();
}

Outcome<> Connection::log_in(const Login& login) {
  Outcome<> outcome = guarded([&] {
    Settings& settings = runtime_.settings;
    begin_statement(nullptr);
    const StoredRole* role = runtime_.latest_catalog()->find_role(login.user);
    if (role == nullptr || !role->can_login) {
      throw SqlError(sqlstate::kInvalidAuthorization, "role \"{}\" is not permitted to log in", login.user);
    }
    runtime_.login_oid = role->oid;
    runtime_.client_address = login.client_address;
    shown_.set_user(role->oid);
    settings.force("session_authorization", role->name);
    settings.force("is_superuser", role->superuser ? "on" : "off");
    if (!login.resumes) apply_settings_of(*role, runtime_);
    for (const auto& [name, value] : login.settings) {
      check_utf8(name);
      check_utf8(value);
      settings.set(name, value, false);
    }
    replicates_ = login.replicates;
    if (replicates_) require_replication_right(runtime_);
    if (ReplicationSlots* slots = runtime_.services.engine.slots(); replicates_ && slots != nullptr)
      slots->admit(runtime_);
    settings.keep_as_defaults();
    block_.end_implicit();
    become_idle();
    gate_.logged_in();
  });
  if (!outcome) outcome.error().severity = "FATAL";
  return outcome;
}

void Connection::heed_interrupts() const {
  if (killed_.stop_requested()) throw terminated();
  if (cancelled_) throw SqlError(sqlstate::kQueryCanceled, "canceling statement due to user request");
  if (const Instant deadline = timeouts_.transaction_deadline(); deadline != kNever && now() >= deadline)
    throw SqlError(sqlstate::kQueryCanceled, "canceling statement due to transaction timeout");
}

void Connection::transaction_renewed(bool committed_write) {
  committed_inside_ = committed_inside_ || committed_write;
  set_statement_deadline(statement_deadline_);
}

// What is left of the time still limits the wait for a standby.
void Connection::run_untimed(const std::function<void()>& work) {
  if (statement_deadline_ == kNever) return work();
  const Duration left = statement_deadline_ - now();
  set_statement_deadline(kNever);
  work();
  set_statement_deadline(now() + left);
}

void Connection::set_statement_deadline(Instant deadline) {
  statement_deadline_ = deadline;
  runtime_.transaction.set_limits({runtime_.settings.effects().lock_timeout,
                                   std::min(statement_deadline_, timeouts_.transaction_deadline())});
  if (cancelled_) runtime_.transaction.cancel();  // It has just forgotten that.
}

void Connection::set_limits(Instant start) {
  statement_deadline_ = timeouts_.statement_deadline(start);
  runtime_.transaction.set_limits(timeouts_.limits_from(start));
  heed_interrupts();  // Only now, as the transaction has just forgotten any cancel.
}

void Connection::begin_statement(const Node* statement) {
  const bool first = block_.state() == TransactionBlock::State::kNone;
  block_.admit(statement);
  follow_role();
  committed_inside_ = false;
  runtime_.statement_started =
      first ? block_.started_at() : std::max(block_.started_at(), now() - spent_preparing_);
  runtime_.statement_time = runtime_.transaction_time + std::chrono::duration_cast<std::chrono::microseconds>(
                                                            runtime_.statement_started - block_.started_at())
                                                            .count();
  set_limits(runtime_.statement_started);
}

void Connection::begin_preparing(const Prepared& prepared) {
  begin_statement(prepared.node);
  shown_.run(prepared.script, {}, block_.started_at(), runtime_.statement_started);
}

void Connection::follow_role() {
  if (runtime_.in_recovery() == was_in_recovery_) [[likely]]
    return;
  was_in_recovery_ = !was_in_recovery_;
  runtime_.settings.force("in_hot_standby", was_in_recovery_ ? "on" : "off");
}

void Connection::become_idle() {
  paused_ = true;
  has_executed_ = block_.state() == TransactionBlock::State::kImplicit;
  forget_new_statement();
  spent_preparing_ = {};
  Settings& settings = runtime_.settings;
  follow_role();
  if (settings.report(runtime_.client))
    shown_.set_application(runtime_.setting("application_name").value_or(""));
  results_.release_large_buffer();
  (void)runtime_.take_plan_memory();  // Of a statement that failed, or that has no plan.
  shown_.rest(status(), statement_ended_);
}

std::shared_ptr<Script> Connection::parse_text(std::string_view text) {
  if (text.size() > kMaxStatementBytes) {
    throw SqlError(sqlstate::kLimitExceeded, "query text is longer than {} MiB", kMaxStatementBytes / kMiB);
  }
  check_utf8(text);
  error_text_ = text;
  return std::make_shared<Script>(text, runtime_.memory);
}

Outcome<PortalState> Connection::execute(std::string_view portal, std::uint32_t row_limit) {
  return guarded([&] {
    Portal& found = find_portal(portal);
    if (found.prepared->needs_describe) throw ResultChanged();
    return run(found, row_limit, Protocol::kExtended);
  });
}

Outcome<> Connection::sync() {
  return guarded([&] {
    // An error would tell the client that what a procedure has committed was rolled back.
    if (block_.state() == TransactionBlock::State::kImplicit && !ended_with_own_commit()) set_limits(now());
    const Override ends_request(block_.last_tag, std::optional<std::string_view>(""));
    block_.end_implicit();
    become_idle();
  });
}

PortalState Connection::run(Portal& portal, std::uint32_t row_limit, Protocol protocol,
                            std::string_view text) {
  begin_statement(portal.prepared->node);
  // As in PostgreSQL, a Query of one statement joins a pipeline that awaits its Sync, and leaves it open.
  const bool ends_block = protocol == Protocol::kLastOfSeveral ||
                          (protocol == Protocol::kOnlyStatement && !block_.has_run_statement());
  spent_preparing_ = {};
  error_text_ = text.empty() ? std::string_view(portal.prepared->script->text()) : std::string_view();
  shown_.run(portal.prepared->script, text, block_.started_at(), runtime_.statement_started);
  running_ = has_executed_ = true;
  forget_new_statement();
  portals_.enter(portal);
  const bool is_call = portal.state() != Portal::State::kFinished && portal.prepared->node != nullptr;
  if (portal.state() == Portal::State::kReady) {
    start(portal, row_limit, protocol);
  } else if (portal.state() == Portal::State::kFinished) {
    if (portal.finished_tag.empty())
      throw SqlError(sqlstate::kNotInPrerequisiteState, "portal cannot be run again");
    set_tag(portal.finished_tag, 0, tag_);
  } else {
    portal.resume();
  }
  if (portal.state() == Portal::State::kRunning) {
    const bool sends_rows = portal.plan().statement.returns_rows;
    std::uint64_t rows = 0;
    while (const Value* row = portal.next()) {
      if (sends_rows)
        must(runtime_.client.data_row(
            results_.encode(portal.plan().statement.query->columns, portal.formats, row)));
      if (++rows != row_limit || !sends_rows) continue;
      end_statement("suspended");
      portal.rows_counted += rows;
      portal.time_counted += statement_ended_ - runtime_.statement_started;
      block_.statement_completed();
      portals_.leave(false);
      return PortalState::kSuspended;
    }
    finish(portal, rows);
  }
  end_statement(tag_);
  if (is_call) count_call(portal);
  if (portal.prepared->node != nullptr) block_.statement_completed();
  portals_.leave(false);
  // Before the tag, which must not report success if the commit fails.
  if (ends_block) {
    if (runtime_.transaction.has_written()) heed_interrupts();
    const Override ends_request(block_.last_tag, std::optional<std::string_view>(tag_));
    block_.end_implicit();
  }
  must(tag_.empty() ? runtime_.client.empty_query() : runtime_.client.command_complete(tag_));
  return PortalState::kComplete;
}

void Connection::end_statement(std::string_view outcome) {
  running_ = false;
  statement_ended_ = now();
  const Duration took = statement_ended_ - runtime_.statement_started;
  if (slow_log_.is_slow(took)) [[unlikely]]
    shown_.report_slow(slow_log_, took, outcome);
}

void Connection::count_call(Portal& portal) {
  const Duration took =
      std::exchange(portal.time_counted, {}) + statement_ended_ - runtime_.statement_started;
  runtime_.services.totals->add({portal.prepared->id(), runtime_.user_oid()}, portal.prepared->text, took,
                                std::exchange(portal.rows_counted, 0));
}

void Connection::start(Portal& portal, std::uint32_t row_limit, Protocol protocol) {
  const Node* node = portal.prepared->node;
  if (node == nullptr || NODE_IS(*node, TRANSACTION_STMT)) {
    const Override ends_request(block_.last_tag, protocol != Protocol::kOneOfSeveral
                                                     ? std::optional<std::string_view>("COMMIT")
                                                     : std::nullopt);
    tag_ = node == nullptr ? "" : block_.run(*node->transaction_stmt);
    portal.finish();
    return;
  }
  const bool among_others = protocol == Protocol::kOneOfSeveral || protocol == Protocol::kLastOfSeveral;
  const bool selects = NODE_IS(*node, SELECT_STMT);
  const bool is_step = gate_.stepwise() && portal.prepared->plannable;
  if (is_step || (selects && node->select_stmt->n_locking_clause == 0)) gate_.ask_early();
  if (std::optional<std::string> tag = commands_.start(portal, among_others)) {
    tag_ = *std::move(tag);
    portal.finish();
    return;
  }
  const PlannedStatement& planned = portal.plan().statement;
  if (!planned.returns_rows) return;
  // A write returns no row before it has passed all its checks.
  if (row_limit != 0 || portal.plan().may_write()) portal.expect_steps();
  if (protocol != Protocol::kExtended)
    must(runtime_.client.row_description(results_.describe(planned.query->columns)));
}

void Connection::finish(Portal& portal, std::uint64_t rows) {
  const PlannedStatement& planned = portal.plan().statement;
  const Execution& execution = portal.plan().execution;
  if (planned.counts_writes && !planned.returns_rows) rows = execution.rows_written;
  portal.rows_counted += rows;
  ran_long_ = execution.checks > kChecksOfLongRun;
  set_tag(planned.tag, rows, tag_);
  if (planned.returns_rows) portal.finished_tag = planned.tag;
  portal.finish();
}

Outcome<> Connection::release_output() {
  told_.reset();  // The client may now be silent for long, and a snapshot holds clean-up back.
  // A stream of changes is at work outside any transaction.
  if (paused_ && block_.state() == TransactionBlock::State::kNone && !replicates_)
    runtime_.let_go_of_catalogs();
  Outcome<> released = gate_.release();
  // The client is about to hear what is in doubt. A statement that is running must not add to that.
  if (!released) {
    killed_.request_stop();
    cancel();
  }
  return released;
}

Mailbox* Connection::mailbox() {
  return runtime_.notifier && runtime_.notifier->has_listened() ? runtime_.notifier.get() : nullptr;
}

void Connection::take_notifications(const Mailbox::Deliver& deliver) {
  Notifier& notifier = Notifier::of(runtime_);
  notifier.take(runtime_.transaction.dependency(), deliver);
  notifier.take_saved(deliver);
}

TransactionStatus Connection::status() const {
  if (block_.state() == TransactionBlock::State::kFailed && !block_.hides_failure())
    return TransactionStatus::kFailed;
  return block_.state() == TransactionBlock::State::kNone ? TransactionStatus::kIdle
                                                          : TransactionStatus::kOpen;
}

void Connection::client_paused() {
  // Other sessions have pushed this one out of the processor's cache, and the misses had better overlap.
  warm_lines({reinterpret_cast<const char*>(this), sizeof *this});
  runtime_.transaction.warm();
  paused_ = true;
  // The last statement's time ran out with it, but its answer may have yet to wait.
  runtime_.transaction.set_limits(timeouts_.limits_from(now()));
}

void Connection::cancel() {
  cancelled_ = true;
  runtime_.transaction.cancel();
}

void Connection::kill() {
  runtime_.client.disconnect();  // First, or a gateway's session would take the error for a reason to move.
  killed_.request_stop();
  cancel();
}

}  // namespace tideline::sql
