// One run of a program: its variables, and where it stands.
#pragma once

#include <forward_list>

#include <boost/container/small_vector.hpp>

#include "sql/exec/statement_runner.h"
#include "sql/routine/program.h"
#include "sql/spill/row_store.h"

namespace tideline::sql::routine {

class Activation {
 public:
  // The routine's own frame must have been entered. A set goes into `rows`.
  Activation(Runtime& runtime, const Program& program, RowStore* rows, bool may_commit);

  // The arguments must outlive this object, and the result does not.
  Value run(std::span<const Value> arguments);
  // The same for a set in SQL, but a last statement that is a plain query is only begun.
  void begin(std::span<const Value> arguments);
  [[nodiscard]] bool is_paused() const { return paused_query_ != nullptr; }
  // Its next row, which lasts until the next call. Nothing at the end.
  std::optional<Value> resume();
  void run_to_end();  // The rest goes into `rows`.
  // Plans the statements of a function in SQL, and runs none.
  void check_statements();

 private:
  template <class T>
  using Few = boost::container::small_vector<T, 12>;
  using Fields = Few<FieldValue>;
  using Shape = std::vector<CompositeField>;
  enum class Flow : std::uint8_t { kOn, kExit, kContinue, kReturn };

  struct Cell {
    Value value;
    Bytes bytes;              // Unless it is an argument that has not been assigned to.
    CatalogPtr stored_under;  // For a row whose table this call could alter.
  };

  // activation.cpp: variables, expressions and statements. What they give lasts until the next step begins.
  [[nodiscard]] FieldValue read(const Place& place);
  [[nodiscard]] VariableLimits limits_of(const Place& place, const FieldValue& held) const;
  void note_catalog(VariableId variable);
  // A row has the columns that its table has now.
  [[nodiscard]] Value value_of(VariableId variable);
  void store(VariableId variable, Value value);
  void charge(std::size_t more_bytes);
  void assign(const Place& target, const FieldValue& given);
  void assign_row(std::span<const Place> targets, const Fields& row);
  [[nodiscard]] TypeId type_wanted_by(const Place& target);
  // A table may be altered during a call, so its row type has several shapes. Both give null for `record`.
  const Shape* shape_in(const CatalogPtr& catalog, TypeId type, const Shape& compiled);
  // The one that `row` was read with, lest its values land in other fields. If none, the present one.
  const Shape* shape_for(const Fields& row, TypeId type, const Shape& compiled);
  void store_row(VariableId variable, const Fields& row);
  // With no `shape`, the fields stay as they are. Otherwise those that are missing are NULL.
  Value make_row(const Shape* shape, const Fields& given);
  [[nodiscard]] static Fields fields_in(Value row);
  // Each with its modifier and domain, for a record to keep.
  [[nodiscard]] Fields fields_in(const FieldValue& row) const;
  // Without values, all are NULL.
  [[nodiscard]] static Fields fields_in(std::span<const OutputColumn> columns, const Value* values);

  void gather(const Fragment& fragment);
  [[nodiscard]] NestedRequest request_for(const Fragment& gathered) const;
  // Null if it needs a statement. Gathers its parameters.
  const Formula* formula_of(const Fragment& fragment, TypeId wanted);
  const Formula& bind(const Fragment& gathered, TypeId wanted);
  FieldValue compute(const Formula& gathered);
  // `wanted` is only advice.
  FieldValue evaluate(const Fragment& expression, TypeId wanted = TypeId::kUnknown);
  Value evaluate_as(const Fragment& expression, TypeId type);
  bool holds(const Fragment* condition) {
    return condition == nullptr || evaluate_as(*condition, TypeId::kBool).is_true();
  }
  // Of a text with several statements, the last. Null if it has none.
  std::unique_ptr<NestedStatement> start(const Source& source);
  std::unique_ptr<NestedStatement> start_query(const Source& source);
  // Gives all the queries of a routine that is not volatile one snapshot, if its caller has none.
  void settle_snapshot();
  // After anything that may have changed the catalog or the settings.
  void catch_up();
  const CatalogPtr& present_catalog();
  [[nodiscard]] bool is_volatile() const { return program_.routine.volatility == Volatility::kVolatile; }
  void set_found(bool found) { cells_[program_.found].value = Value::boolean(found); }

  // steps.cpp
  void begin_step();
  Flow run(const Steps& steps);
  // Runs the body while `advance` gives true. FOUND then tells whether it ever did, if `sets_found`.
  template <class Advance>
  Flow repeat(const Repeated& loop, bool sets_found, Advance advance);
  Flow perform(const Block& block);
  Flow perform(const Assign& step);
  Flow perform(const Choice& choice);
  Flow perform(const While& loop);
  Flow perform(const ForRange& loop);
  Flow perform(const ForRows& loop);
  Flow perform(const ForElements& loop);
  Flow perform(const Jump& jump);
  Flow perform(const RunSql& step);
  Flow perform(const CallProcedure& step);
  Flow perform(const EndTransaction& step);
  void assign_element(const Assign& step);
  void select_into(const RunSql& step, NestedStatement& statement);

  // results.cpp
  Flow perform(const Return& step);
  Flow perform(const ReturnRows& step);
  const Shape* result_shape(const Fields& row);
  // Whether the one column is the whole result, and not its first field.
  [[nodiscard]] bool is_whole_result(const Fields& columns) const;
  void require_result_types(const Fields& columns);
  Value result_of(const FieldValue& given);
  Value result_of(const Fields& row);
  Value outputs();
  void add_to_set(Value value);

  // errors.cpp
  Flow run_with_handlers(const Block& block);
  Flow perform(const Raise& step);
  Flow perform(const Assert& step);
  Flow perform(const GetDiagnostics& step);
  [[nodiscard]] SqlError error_of(const Raise& step);
  void add_context(SqlError& error) const;

  Runtime& runtime_;
  const Program& program_;
  RowStore* rows_;
  bool may_commit_;
  const bool is_atomic_ = !may_commit_;  // As a whole, whatever block it is in.
  MemoryCharge memory_;
  std::size_t held_bytes_ = 0;
  Few<Cell> cells_;
  Arena arena_;
  EvalContext context_{&runtime_, &arena_};
  // The parameters of the fragment that was gathered last.
  Few<Oid> types_;
  Few<VariableLimits> limits_;
  Few<Value> values_;
  // Set once the program's own meaning no longer holds. Its shared formulas are then of no use.
  std::optional<Meaning> own_meaning_;
  std::map<const Fragment*, std::unique_ptr<Formula>> own_formulas_;
  bool must_catch_up_;
  std::optional<Runtime::SeenByCallees> own_snapshot_;
  std::forward_list<std::pair<TypeId, Shape>> later_shapes_;
  bool may_pause_ = false;
  std::unique_ptr<NestedStatement> paused_query_;

  int line_ = 0;
  LabelId jump_to_ = 0;
  Value result_;
  std::uint64_t row_count_ = 0;
  const SqlError* handled_ = nullptr;
  Bytes packed_;
};

}  // namespace tideline::sql::routine
