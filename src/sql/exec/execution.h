// A planned statement is a tree of operators that is opened again for each execution, so that a
// prepared statement allocates nothing once it is warm. Each execution may be another session's, so no part
// of a plan keeps anything of a session past close(): it asks its Execution.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "sql/exec/runtime.h"

namespace tideline::sql {

struct BoundView;
class ChangedRows;
class Query;
class Subquery;
class TableScan;

// A statement that has written so many rows one by one writes the rest in batches.
inline constexpr std::uint64_t kRowsBeforeBatches = 8;

// A query of a statement that is not among the operators of another: a subquery, or one of a WITH.
class StatementPart {
 public:
  virtual ~StatementPart() = default;
  [[nodiscard]] virtual const Query& query() const = 0;
  virtual void close() noexcept = 0;

  std::string title;  // For EXPLAIN.
};

// What a plan has taken for granted about the data and the parameters.
class Assumptions {
 public:
  virtual ~Assumptions() = default;
  [[nodiscard]] virtual bool still_hold() = 0;
};

// What all parts of one statement share.
struct Execution {
 private:
  struct Borrower final : Overseer {
    Borrower(Runtime& session, MemoryAccount* account) : runtime(&session) { memory = account; }
    void check_interrupts() override { runtime->check_interrupts(); }

    Runtime* runtime;
  };

  // First, as all else may be charged to it.
  MemoryAccount account_;
  Borrower session_;
  txn::Transaction* transaction_;

 public:
  struct TableUse {
    const Object* table;  // Or a view.
    txn::LockMode mode;
  };

  // A row that parameters alone name by a unique key, or the place of a new one in any index.
  struct KnownRow {
    // Whether it takes little work, and nothing but the parameters.
    [[nodiscard]] static bool can_hold(const Expr& value);

    const Table* table;
    const Index* key;
    std::vector<ExprPtr> values;  // For the first parts of the key.
  };

  explicit Execution(Runtime& session);
  // For a helper thread, which reads through a transaction of its own.
  Execution(const Execution& original, txn::Transaction& reader);
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;
  ~Execution();

  // Before an execution. Until then, an idle plan belongs to no session.
  void lend_to(Runtime& session);

  [[nodiscard]] Runtime& runtime() const { return *session_.runtime; }
  [[nodiscard]] txn::Transaction& transaction() const { return *transaction_; }
  // These two last as long as the plan, and stand for whichever session has it.
  [[nodiscard]] MemoryAccount* memory() const { return session_.memory; }
  [[nodiscard]] Overseer& overseer() { return session_; }
  // Call for each row.
  void tick() {
    if (--ticks_left_ == 0) [[unlikely]]
      check_interrupts();
  }
  // The stack's use is counted from here, or from where the client's statement began if this runs inside it.
  void mark_stack(const char* outer_start = nullptr) {
    stack_start_ =
        outer_start != nullptr ? outer_start : static_cast<const char*>(__builtin_frame_address(0));
  }
  [[nodiscard]] const char* stack_start() const { return stack_start_; }
  void check_stack() const {
    if (stack_start_ - static_cast<const char*>(__builtin_frame_address(0)) > kMostStackBytes) [[unlikely]]
      refuse_depth();
  }
  [[nodiscard]] bool may_write_in_batches() const {
    return rows_written >= kRowsBeforeBatches && !runs_statements;
  }
  // Once it is planned. The larger the plan, the longer a row may take, so the fewer pass between checks.
  void keep_plan(MemoryCharge memory);

  // Operators keep their buffers for as long as the plan lives. These two charge for those that grow large.
  void charge_buffer(std::size_t& charged, std::size_t bytes) {
    if (bytes > charged + kUnchargedBytes) [[unlikely]] {
      buffers_.add(bytes - charged);
      charged = bytes;
    }
  }
  void make_room(Bytes& buffer, Value for_value) {
    if (for_value.is_large()) [[unlikely]]
      grow(buffer, for_value.as_bytes().size());
  }
  void pack(Value value, Bytes& out) {
    make_room(out, value);
    pack_value(value, out);
  }
  // Then it is better to plan again than to keep the plan.
  [[nodiscard]] bool has_large_buffers() const { return buffers_.bytes() > kMiB; }

  // Set by planning.
  CatalogPtr catalog;
  std::vector<TableUse> tables;
  std::vector<TreeId> written_indexes;
  std::vector<KnownRow> known_rows;
  std::vector<std::shared_ptr<const BoundView>> views;
  std::vector<std::unique_ptr<StatementPart>> parts;  // Each after those inside it.
  std::vector<Subquery*> subqueries;                  // Some of those.
  std::unique_ptr<Assumptions> assumptions;           // Null if there are none.
  std::string_view write_action;  // Such as "INSERT". Empty if it may run in a read-only transaction.
  bool is_volatile = false;
  bool is_immutable = true;  // It calls nothing that is not.
  // Its expressions may use a StatementRunner. It then writes row by row, and has no helpers.
  bool runs_statements = false;
  bool has_inner_writes = false;  // In a WITH.
  bool is_explained = false;
  bool is_cursor = false;     // Its reader may stop early.
  std::uint64_t effects = 0;  // Rises with each volatile expression and row lock that is bound.
  std::size_t relations = 0;

  // Set for each execution.
  txn::Snapshot snapshot;
  const Value* parameters = nullptr;
  std::uint64_t rows_written = 0;
  std::shared_ptr<ChangedRows> changed_rows;  // Only if it runs statements, and may meet a row twice.
  std::uint32_t checks = 0;  // For interrupts: a measure of its work that no waiting adds to.

 private:
  static constexpr std::uint32_t kTicksPerCheck = 256;
  static constexpr std::size_t kUnchargedBytes = 4 * kKiB;

  [[noreturn]] static void refuse_depth();
  void check_interrupts();
  void grow(Bytes& buffer, std::size_t more);

  const char* stack_start_ = nullptr;
  MemoryCharge plan_memory_;
  MemoryCharge buffers_{memory()};
  std::uint32_t ticks_per_check_ = kTicksPerCheck;
  std::uint32_t ticks_left_ = kTicksPerCheck;
};

// For its lifetime, names and privileges are those of another role. Zero changes nothing.
class ActingRole {
 public:
  ActingRole(Runtime& runtime, Oid role) : runtime_(runtime), own_(runtime.lent_role) {
    if (role != 0) runtime.lent_role = role;
  }
  ActingRole(const ActingRole&) = delete;
  ActingRole& operator=(const ActingRole&) = delete;
  ~ActingRole() { runtime_.lent_role = own_; }

 private:
  Runtime& runtime_;
  Oid own_;
};

using Slot = std::uint32_t;
using SlotList = std::vector<Slot>;

// The current row of one query level: a slot for each column of its FROM list, and for each value
// that an operator computes. A kColumn's index is a slot.
class Slots {
 public:
  explicit Slots(Execution& of) : execution(of) {}

  // While planning. Gives the first of the new slots.
  Slot add(std::size_t count = 1) {
    values_.resize(values_.size() + count);
    return static_cast<Slot>(values_.size() - count);
  }
  void start(const EvalContext* outer) {
    context_ = {&execution.runtime(), nullptr, values_.data(), execution.parameters, outer};
  }

  Value& operator[](Slot slot) { return values_[slot]; }
  [[nodiscard]] Value* from(Slot slot) { return values_.data() + slot; }
  [[nodiscard]] std::size_t size() const { return values_.size(); }
  [[nodiscard]] const EvalContext& context() const { return context_; }

  Value evaluate(const Expr& expr, Arena& arena) {
    if (expr.kind == ExprKind::kColumn && expr.levels_up == 0) return values_[expr.index];
    context_.arena = &arena;
    return expr.evaluate(context_);
  }
  // Valid until the next call of this or of passes().
  Value evaluate(const Expr& expr) {
    scratch_.reset();
    return evaluate(expr, scratch_);
  }
  // Unlike AND as a value, it stops at a term that is NULL, so those after it have no effect on that row.
  bool passes(const ExprPtr& condition) {
    if (!condition) return true;
    if (condition->kind != ExprKind::kAnd) return evaluate(*condition).is_true();
    return std::ranges::all_of(condition->args, [this](const ExprPtr& term) { return passes(term); });
  }

  void save(const SlotList& slots, Bytes& out) const {
    for (const Slot slot : slots) execution.pack(values_[slot], out);
  }
  void restore(const SlotList& slots, ByteView saved) {
    Decoder in(saved);
    for (const Slot slot : slots) values_[slot] = unpack_value(in);
  }

  Execution& execution;

 private:
  std::vector<Value> values_;
  EvalContext context_;
  Arena scratch_{execution.memory()};
};

// The making of a helper thread's copy of some operators: see gather.h.
struct Copying {
  Slots& slots;
  const TableScan* driver;
  TableScan* driver_copy = nullptr;
};

// Gives rows by filling slots, which stay valid until its next call.
class Operator {
 public:
  explicit Operator(Slots& slots, std::unique_ptr<Operator> input = nullptr)
      : slots_(slots), input_(std::move(input)) {}
  Operator(const Operator&) = delete;
  Operator& operator=(const Operator&) = delete;
  virtual ~Operator() = default;

  // Starts from the first row. May be called again at any time, for another outer row.
  virtual void open() { input_->open(); }
  // Must not be called again once it has returned false.
  virtual bool next() = 0;
  // Ends the execution, whether or not it was opened or has failed, and frees what it holds.
  virtual void close() noexcept {
    if (input_) input_->close();
  }
  // Before open(): no more than this many rows will be read.
  virtual void expect_at_most(std::uint64_t /*rows*/) {}
  // Null if another thread could not do its work.
  [[nodiscard]] virtual std::unique_ptr<Operator> copy(Copying& /*copying*/) const { return nullptr; }
  using Visitor = std::function<void(const Operator&)>;
  virtual void visit_inputs(const Visitor& visit) const {
    if (input_) visit(*input_);
  }

  [[nodiscard]] Slots& slots() const { return slots_; }
  [[nodiscard]] Execution& execution() const { return slots_.execution; }

 protected:
  // A subquery has state of its own. Null is allowed.
  static bool is_shareable(const ExprPtr& expr) { return !expr || !contains(*expr, ExprKind::kSubquery); }
  void tick() const { execution().tick(); }
  [[nodiscard]] Operator& input() const { return *input_; }
  [[nodiscard]] Runtime& runtime() const { return slots_.execution.runtime(); }
  [[nodiscard]] Workspace& workspace() const { return runtime().services.workspace; }
  [[nodiscard]] MemoryAccount* memory() const { return execution().memory(); }
  [[nodiscard]] Overseer& overseer() const { return execution().overseer(); }

 private:
  Slots& slots_;
  std::unique_ptr<Operator> input_;
};
using OperatorPtr = std::unique_ptr<Operator>;

struct OutputColumn {
  std::string name;
  Type type;
  Oid table = 0;  // Where a plain column comes from.
  std::int16_t column_number = 0;
  Oid domain = 0;          // Whose base `type` is.
  Oid element_domain = 0;  // Of the values from which a query made this array.
};

// One level of a statement: operators, and the expressions that make its output.
class Query {
 public:
  explicit Query(Execution& execution) : slots(execution) {}

  void open(const EvalContext* outer) {
    slots.execution.check_stack();
    slots.start(outer);
    row_.resize(outputs.size());
    root->open();
  }
  bool next() {
    slots.execution.check_stack();
    if (!root->next()) return false;
    arena_.reset();
    for (std::size_t i = 0; i < row_.size(); ++i) row_[i] = slots.evaluate(*outputs[i], arena_);
    return true;
  }
  [[nodiscard]] std::span<const Value> row() const { return row_; }
  void close() noexcept {
    root->close();
    arena_.reset();
  }

  Slots slots;
  OperatorPtr root;
  std::vector<ExprPtr> outputs;
  std::vector<OutputColumn> columns;

 private:
  std::vector<Value> row_;
  Arena arena_{slots.execution.memory()};
};
using QueryPtr = std::unique_ptr<Query>;

}  // namespace tideline::sql
