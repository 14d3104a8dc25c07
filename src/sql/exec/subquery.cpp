#include "sql/exec/subquery.h"

#include "sql/types/array.h"
#include "sql/types/composite.h"

namespace tideline::sql {
namespace {

// `= ANY` and `<> ALL`.
bool tests_membership(const Expr& expr) {
  return expr.op == (expr.subquery == SubqueryKind::kAny ? CompareOp::kEqual : CompareOp::kNotEqual);
}

SqlError second_row() {
  return {sqlstate::kCardinalityViolation, "more than one row returned by a subquery used as an expression"};
}

}  // namespace

Subquery::Subquery(QueryPtr query, OuterReferences references)
    : query_(std::move(query)),
      references_(std::move(references)),
      members_(query_->slots.execution.runtime().services.workspace, query_->slots.execution.overseer()) {}

class Subquery::RowReader final : public Operator {
 public:
  RowReader(Slots& slots, Subquery& source, ExprPtr test)
      : Operator(slots), source_(source), test_(std::move(test)) {}

  void open() override {
    source_.run(*test_, slots().context());
    rows_.emplace(source_.rows_->rows());
  }
  bool next() override {
    const std::optional<ByteView> row = rows_ ? rows_->next() : std::nullopt;
    if (!row) return false;
    tick();
    CompositeReader fields(Value::bytes(*row));
    for (Slot slot = 0; !fields.done(); ++slot) slots()[slot] = fields.next().value;
    return true;
  }
  void close() noexcept override { rows_.reset(); }

 private:
  Subquery& source_;
  ExprPtr test_;
  std::optional<RowStore::Reader> rows_;
};

OperatorPtr Subquery::make_reader(Slots& slots, ExprPtr test) {
  return std::make_unique<RowReader>(slots, *this, std::move(test));
}

void Subquery::probe_first(QueryPtr probe, std::uint64_t tests) {
  probe_ = std::move(probe);
  most_probes_ = tests;
}

Value Subquery::evaluate(const Expr& expr, EvalContext& context) {
  if (!has_run_ && probes_ < most_probes_) {
    ++probes_;
    const Value sought = expr.args[0]->evaluate(context);
    const EvalContext above{context.environment, context.arena, &sought, context.parameters};
    probe_->open(&above);
    return Value::boolean(probe_->root->next());
  }
  run(expr, context);
  if (expr.subquery == SubqueryKind::kAny || expr.subquery == SubqueryKind::kAll) {
    return compare_with_members(expr, expr.args[0]->evaluate(context));
  }
  if (expr.subquery == SubqueryKind::kOnlyRow && empty_) return {};
  if (rows_)
    return rows_->compare(expr.args[0]->evaluate(context), expr.op, expr.subquery != SubqueryKind::kAllRows);
  return references_.any() ? result_.get().copy_to(*context.arena) : result_.get();
}

KeyedStore& Subquery::keys(const Expr& expr, const EvalContext& context) {
  run(expr, context);
  return members_;
}

void Subquery::run(const Expr& expr, const EvalContext& context) {
  if (has_run_ && !references_.any()) return;
  query_->open(&context);
  switch (expr.subquery) {
    case SubqueryKind::kExists:
      result_.set(Value::boolean(query_->root->next()));
      break;
    case SubqueryKind::kScalar:
      result_.set({});
      if (!query_->next()) break;
      result_.set(query_->row()[0]);
      if (query_->next()) throw second_row();
      break;
    case SubqueryKind::kArray: {
      std::vector<Value> elements;
      arena_.reset();
      while (query_->next()) {
        elements.push_back(query_->row()[0].copy_to(arena_));
        query_->slots.execution.charge_buffer(charged_, elements.capacity() * sizeof(Value));
        check_value_size(elements.size() + arena_.reserved_bytes() / 2);
      }
      result_.set(make_array(elements, arena_));
      break;
    }
    case SubqueryKind::kAnyRow:
    case SubqueryKind::kAllRows:
    case SubqueryKind::kOnlyRow:
      collect_rows(expr, context);
      break;
    case SubqueryKind::kAny:
    case SubqueryKind::kAll:
      collect_members(expr, context);
  }
  query_->slots.execution.charge_buffer(
      charged_, result_.capacity() + least_.capacity() + greatest_.capacity() + key_.capacity());
  has_run_ = true;
}

void Subquery::collect_members(const Expr& expr, const EvalContext& context) {
  const TypeId type = expr.args[1]->type.id;
  const Comparator order = comparator_for(type);
  members_.reset();
  least_.set({});
  greatest_.set({});
  empty_ = true;
  has_null_ = false;
  EvalContext inner{context.environment, &arena_, query_->row().data(), context.parameters, &context};
  while (query_->next()) {
    arena_.reset();
    const Value member = expr.args[1]->evaluate(inner);
    empty_ = false;
    if (member.is_null()) {
      has_null_ = true;
    } else if (tests_membership(expr)) {
      key_.clear();
      append_key(type, member, {}, key_);
      members_.add(key_, {});
    } else {
      if (least_.get().is_null() || order(member, least_.get()) < 0) least_.set(member);
      if (greatest_.get().is_null() || order(member, greatest_.get()) > 0) greatest_.set(member);
    }
  }
  members_.finish();
}

void Subquery::collect_rows(const Expr& expr, const EvalContext& context) {
  if (!rows_) rows_ = std::make_unique<RowMembers>(query_->slots.execution);
  rows_->reset();
  EvalContext inner{context.environment, &arena_, query_->row().data(), context.parameters, &context};
  for (empty_ = true; query_->next(); empty_ = false) {
    if (!empty_ && expr.subquery == SubqueryKind::kOnlyRow) throw second_row();
    arena_.reset();
    rows_->add(expr.args[1]->evaluate(inner));
  }
  rows_->finish();
}

Value Subquery::compare_with_members(const Expr& expr, Value operand) {
  // One member that compares true decides ANY, and one that compares false decides ALL.
  const bool deciding = expr.subquery == SubqueryKind::kAny;
  if (empty_) return Value::boolean(!deciding);
  if (operand.is_null()) return {};
  const TypeId type = expr.args[0]->type.id;
  bool decided = false;
  if (tests_membership(expr)) {
    key_.clear();
    append_key(type, operand, {}, key_);
    members_.find(key_);
    decided = members_.next_match().has_value();
  } else {
    for (const Value member : {least_.get(), greatest_.get()}) {
      decided =
          decided || (!member.is_null() && satisfies(expr.op, compare(type, operand, member)) == deciding);
    }
  }
  if (decided) return Value::boolean(deciding);
  return has_null_ ? Value() : Value::boolean(!deciding);
}

void Subquery::close() noexcept {
  query_->close();
  if (probe_) probe_->close();
  probes_ = 0;
  if (rows_) rows_->reset();
  members_.reset();
  arena_.reset();
  has_run_ = false;
}

}  // namespace tideline::sql
