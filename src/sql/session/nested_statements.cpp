#include "sql/session/nested_statements.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/exec/statement_totals.h"

namespace tideline::sql {
namespace {

// These would end, or read on in, what the calling statement is in the middle of; or they talk to the client.
void require_nestable(const Node& statement) {
  if (NODE_IS(statement, TRANSACTION_STMT) || NODE_IS(statement, COPY_STMT) ||
      NODE_IS(statement, DECLARE_CURSOR_STMT) || NODE_IS(statement, FETCH_STMT) ||
      NODE_IS(statement, CLOSE_PORTAL_STMT) || NODE_IS(statement, EXECUTE_STMT)) {
    throw unsupported(node_name(statement) + " inside another statement");
  }
}

SqlError not_stable() {
  return {sqlstate::kFeatureNotSupported, "only a plain query is allowed in a non-volatile function"};
}

}  // namespace

class NestedStatements::Running final : public NestedStatement {
 public:
  explicit Running(NestedStatements& owner)
      : owner_(owner),
        runtime_(owner.runtime_),
        memory_(runtime_.memory, sizeof(Running)),
        frame_(runtime_.services.workspace, runtime_.account),
        portal_(runtime_) {
    owner.open_.push_back(this);
  }
  Running(const Running&) = delete;
  Running& operator=(const Running&) = delete;
  ~Running() override { std::erase(owner_.open_, this); }

  void start(const NestedRequest& request) {
    const Runtime::InFrame entered(runtime_, frame_);
    resume_timing();
    runtime_.check_interrupts();
    runtime_.heed_lock_timeout();
    std::optional<Runtime::AsOf> as_caller;
    if (request.is_stable && frame_.callers_snapshot != nullptr)
      as_caller.emplace(runtime_, runtime_.transaction.share(runtime_.transaction, *frame_.callers_snapshot));
    while (!bind(request)) portal_.clear();
    if (request.is_stable && !portal_.plan().execution.write_action.empty()) throw not_stable();
    if (!portal_.prepared->plannable || portal_.plan().may_write()) {
      if (frame_.bars_writes)
        throw unsupported("a write by a function that a schema change or a foreign key's action has called");
      runtime_.require_not_for_index();
    } else if (const Execution& query = portal_.plan().execution;
               !query.is_immutable || query.is_volatile || !query.tables.empty()) {
      runtime_.require_not_for_index();
    }
    const std::optional<std::string> tag =
        owner_.commands_.start(portal_, !request.may_commit || !NODE_IS(*portal_.prepared->node, DO_STMT));
    if (tag && tag->starts_with("SELECT "))
      rows_ = std::stoull(tag->substr(tag->find(' ')));  // CREATE TABLE AS.
    if (tag) portal_.finish();
    pause_timing();
    if (tag) count_call();
  }

  void note_rollback(std::uint64_t kept) { has_lost_locks_ = has_lost_locks_ || number_ > kept; }

  // Before its transaction ends.
  void hold() {
    looped_over_.clear();
    if (!is_running() || portal_.is_held()) return;
    const Runtime::InFrame entered(runtime_, frame_);
    portal_.hold();
  }

  [[nodiscard]] bool is_reading(Oid table, txn::LockMode least) const {
    const auto is_it = [&](const RelationLock& lock) { return lock.relation == table && lock.mode >= least; };
    return portal_.is_reading(table, least) || std::ranges::any_of(looped_over_, is_it);
  }
  [[nodiscard]] bool changes_rows() const {
    return writes() ||
           (NODE_IS(*portal_.prepared->node, SELECT_STMT) && has_writes_in_with(*portal_.prepared->node));
  }
  [[nodiscard]] bool returns_rows() const override { return portal_.prepared->columns.has_value(); }
  [[nodiscard]] bool is_plain_query() const override {
    return NODE_IS(*portal_.prepared->node, SELECT_STMT) && !changes_rows();
  }
  [[nodiscard]] bool has_effects() override {
    return is_running() &&
           (portal_.plan().execution.is_volatile || !portal_.plan().execution.write_action.empty());
  }
  [[nodiscard]] bool writes() const override {
    const Node& node = *portal_.prepared->node;
    return NODE_IS(node, INSERT_STMT) || NODE_IS(node, UPDATE_STMT) || NODE_IS(node, DELETE_STMT);
  }

  [[nodiscard]] std::span<const OutputColumn> columns() const override {
    const auto& columns = portal_.prepared->columns;
    return columns ? *columns : std::span<const OutputColumn>();
  }

  void expect_steps() override {
    if (!is_running() || !portal_.plan().statement.returns_rows) return;
    const Runtime::InFrame entered(runtime_, frame_);
    resume_timing();
    portal_.expect_steps();
    pause_timing();
    if (!portal_.plan().may_write()) looped_over_ = portal_.plan().locks;
  }

  const Value* next() override {
    if (!is_running()) return nullptr;
    const Runtime::InFrame entered(runtime_, frame_);
    if (has_lost_locks_ && !portal_.is_held()) [[unlikely]]
      lock_again();
    const PlannedStatement& planned = portal_.plan().statement;
    resume_timing();
    while (const Value* row = portal_.next()) {
      ++rows_;
      if (!planned.returns_rows) continue;
      pause_timing();
      return row;
    }
    if (planned.counts_writes && !planned.returns_rows) rows_ = portal_.plan().execution.rows_written;
    portal_.finish();
    pause_timing();
    count_call();
    return nullptr;
  }

  std::uint64_t finish() override {
    if (is_running() && portal_.plan().may_write()) {
      while (next() != nullptr) {
      }
    }
    portal_.finish();
    count_call();
    return rows_;
  }

 private:
  [[nodiscard]] bool is_running() const { return portal_.state() == Portal::State::kRunning; }

  // What its caller does between its rows is not its time.
  void resume_timing() {
    if (is_to_be_counted_) [[unlikely]]
      resumed_at_ = now();
  }
  void pause_timing() {
    if (is_to_be_counted_) [[unlikely]]
      took_ += now() - resumed_at_;
  }
  void count_call() {
    if (!std::exchange(is_to_be_counted_, false)) return;
    runtime_.services.nested_totals->add({portal_.prepared->id(), runtime_.user_oid()},
                                         portal_.prepared->text, took_, rows_);
  }

  // Its tables may have gone with the rollback, or been changed since.
  void lock_again() {
    const Plan& plan = portal_.plan();
    const Catalog& seen = *plan.execution.catalog;
    take_locks(plan.locks, runtime_);
    for (const RelationLock& lock : plan.locks) {
      if (const Table* top = seen.find_table(lock.relation)) {
        for (const Table* table : tree_of(seen, *top)) runtime_.require_unchanged(seen, *table);
      }
    }
    number_ = ++owner_.begun_;
    has_lost_locks_ = false;
  }

  // False if it waited for DDL that changed its columns. Nobody has been told those.
  bool bind(const NestedRequest& request) try {
    portal_.prepared = owner_.prepare(request);
    portal_.parameters.reserve(request.values.size());
    for (const Value value : request.values) portal_.parameters.push_back(value.copy_to(portal_.arena));
    if (portal_.prepared->plannable) portal_.bind(Portal::Start::kAtOnce);
    return true;
  } catch (const ResultChanged&) {
    return false;
  }

  NestedStatements& owner_;
  Runtime& runtime_;
  MemoryCharge memory_;
  StatementFrame frame_;
  Portal portal_;
  std::uint64_t number_ = ++owner_.begun_;
  bool has_lost_locks_ = false;
  bool is_to_be_counted_ = runtime_.settings.effects().counts_nested_statements;
  Instant resumed_at_;
  Duration took_{};
  std::uint64_t rows_ = 0;
  std::vector<RelationLock> looped_over_;  // They stay in use after the last row has been read.
};

std::unique_ptr<NestedStatement> NestedStatements::start(const NestedRequest& request) {
  CHECK(request.types.size() == request.values.size());
  runtime_.require_nestable();
  auto running = std::make_unique<Running>(*this);
  running->start(request);
  return running;
}

std::vector<OutputColumn> NestedStatements::describe(const NestedRequest& request) {
  NestedRequest any = request;
  any.is_stable = false;
  return prepare(any)->columns.value_or(std::vector<OutputColumn>());
}

std::optional<SqlError> NestedStatements::attempt(const std::function<void()>& body,
                                                  const std::function<bool(const SqlError&)>& catches) {
  const TransactionBlock::Savepoint start = block_.savepoint();
  const Override inside(runtime_.mode.in_savepoint, true);
  std::optional<SqlError> caught;
  try {
    body();
  } catch (const SqlError& error) {
    if (!catches(error)) throw;
    caught = error;
  }
  if (caught) block_.roll_back_to(start);
  block_.release(start);
  return caught;
}

void NestedStatements::end_transaction(bool commits) {
  if (std::ranges::any_of(open_, &Running::changes_rows))
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "cannot end a transaction inside a loop that is not read-only");
  // Each may begin and end later ones, those of its functions.
  for (std::size_t held = 0; held < open_.size();) open_[held++]->hold();
  runtime_.check_interrupts();
  const bool commits_write = commits && runtime_.transaction.has_written();
  commits ? block_.commit_for_procedure() : block_.fail();
  block_.admit(nullptr);
  on_new_transaction_(commits_write);
}

void NestedStatements::note_rollback(std::uint64_t kept) {
  for (Running* statement : open_) statement->note_rollback(kept);
}

bool NestedStatements::is_using(Oid table, txn::LockMode least) const {
  return std::ranges::any_of(open_,
                             [&](const Running* statement) { return statement->is_reading(table, least); });
}

std::shared_ptr<Prepared> NestedStatements::prepare(const NestedRequest& request) {
  Bytes key = std::move(spare_key_);  // Describing may run other statements.
  SharedStatements::key_of_parse(runtime_, request.text, request.types, key);
  if (const std::span uses = request.variables.uses; !uses.empty() && !key.empty()) {
    key.append(1, '\0').append(bytes_of(request.variables.conflict));  // No text has a zero byte.
    key.append(reinterpret_cast<const char*>(uses.data()), uses.size_bytes());
    for (const VariableLimits& limits : request.variables.limits) key.append(bytes_of(limits));
    key[0] = 'V';
  }
  std::shared_ptr<Prepared> prepared = shared_.find(key);
  // Otherwise the snapshot has the frame's catalog, or the portal finds out that it has not.
  if (prepared && (request.is_stable || runtime_.mode.repeatable() || !runtime_.has_newest_catalog()))
    (void)runtime_.take_snapshot();
  if (!prepared || !prepared->was_described_as_for(runtime_)) {
    const auto script = std::make_shared<Script>(request.text, runtime_.memory);
    if (script->statements().size() != 1)
      throw SqlError(sqlstate::kSyntaxError, "the text of a nested statement must hold exactly one");
    prepared = std::make_shared<Prepared>(script, script->statements()[0]);
    require_nestable(*prepared->node);
    commands_.declare_parameters(*prepared, request.types);
    prepared->parameters.name_variables(*prepared->node, request.variables);
    commands_.describe(*prepared);
    if (prepared->plannable) shared_.offer(key, prepared, *script, false);
  }
  spare_key_ = std::move(key);
  if (request.is_stable && !(prepared->plannable && NODE_IS(*prepared->node, SELECT_STMT)))
    throw not_stable();
  if (const std::size_t used = prepared->parameters.types.size(); used > request.values.size())
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}", used);
  return prepared;
}

}  // namespace tideline::sql
