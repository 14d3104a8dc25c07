#include "sql/exec/row_members.h"

#include "sql/types/composite.h"

namespace tideline::sql {
namespace {

// Any fields that differ decide an equality, but an order only if no NULL comes before them.
Value compare_fields(Value left, CompareOp op, Value right) {
  const bool is_equality = op == CompareOp::kEqual || op == CompareOp::kNotEqual;
  bool is_unknown = false;
  for (CompositeReader lefts(left), rights(right); !lefts.done() && (is_equality || !is_unknown);) {
    const FieldValue one = lefts.next();
    const Value other = rights.next().value;
    if (one.value.is_null() || other.is_null()) {
      is_unknown = true;
    } else if (const int order = compare(one.type, one.value, other); order != 0) {
      return Value::boolean(satisfies(op, order));
    }
  }
  return is_unknown ? Value() : Value::boolean(satisfies(op, 0));
}

}  // namespace

RowMembers::RowMembers(Execution& execution)
    : execution_(execution),
      all_(execution.runtime().services.workspace, execution.overseer()),
      with_nulls_(execution.runtime().services.workspace, execution.overseer()),
      keys_(execution.runtime().services.workspace, execution.overseer()) {}

void RowMembers::reset() noexcept {
  all_.reset();
  with_nulls_.reset();
  keys_.reset();
}

bool RowMembers::make_key(Value row) {
  key_.clear();
  execution_.make_room(key_, row);
  for (CompositeReader fields(row); !fields.done();) {
    const FieldValue field = fields.next();
    if (field.value.is_null()) return false;
    append_key(field.type, field.value, {}, key_);
  }
  return true;
}

void RowMembers::add(Value row) {
  all_.add(row.as_bytes());
  make_key(row) ? keys_.add(key_, {}) : with_nulls_.add(row.as_bytes());
}

Value RowMembers::compare(Value row, CompareOp op, bool any) {
  const bool seeks_equal = op == (any ? CompareOp::kEqual : CompareOp::kNotEqual);
  const bool has_key = seeks_equal && make_key(row);
  if (has_key) {
    keys_.find(key_);
    if (keys_.next_match()) return Value::boolean(any);
  }
  Value result = Value::boolean(!any);
  RowStore::Reader members(has_key ? with_nulls_ : all_);
  while (const std::optional<ByteView> member = members.next()) {
    execution_.tick();
    const Value outcome = compare_fields(row, op, Value::bytes(*member));
    if (outcome.is_null() ? seeks_equal : outcome.is_true() == any) return outcome;
    if (outcome.is_null()) result = outcome;
  }
  return result;
}

}  // namespace tideline::sql
