#include "sql/catalog/stored_expressions.h"

#include "sql/catalog/namespaces.h"
#include "sql/catalog/old_patterns.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/store.h"
#include "sql/catalog/triggers.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/expr/settings_read.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// Stored expressions mean the same in every session. Only release 0.2.1 stored objects by name.
class LoadingEnvironment : public Environment {
 public:
  explicit LoadingEnvironment(const Catalog& catalog) : catalog_(catalog) {}
  Casing casing() override { return catalog_.casing; }
  [[nodiscard]] const Catalog& catalog() override { return catalog_; }

  [[nodiscard]] std::vector<const Routine*> find_routines(std::string_view schema,
                                                          std::string_view name) const override {
    if (schema != kNumberedTypes) return {};
    return {&require_routine(catalog_, parse_object_name(TypeId::kOid, name, *this))};
  }
  // Only a composite type's fields never change.
  [[nodiscard]] std::vector<CompositeField> fields_of_type(TypeId type) const override {
    const UserType* composite = sql::find_user_type(catalog_, definer_of_row(type));
    if (composite == nullptr) throw unsupported("this row in a stored expression");
    return composite->attributes;
  }
  [[nodiscard]] std::optional<Oid> find_relation(std::string_view name) const override {
    const RelationName* found = catalog_.find_name(kPublicSchemaOid, split_name(name).back());
    return found == nullptr ? std::nullopt : std::optional(found->oid);
  }
  [[nodiscard]] std::optional<Oid> find_object(TypeId kind, std::string_view name) const override {
    if (kind == TypeId::kRegtype) return parse_type(name, *this);
    if (kind == TypeId::kRegnamespace) return find_schema(catalog_, split_name(name).back());
    const StoredRole* found = catalog_.find_role(split_name(name).back());
    return found == nullptr ? std::nullopt : std::optional(found->oid);
  }

 private:
  const Catalog& catalog_;
};

[[noreturn]] Value refuse_unbound(const Call& call) {
  throw SqlError(sqlstate::kFeatureNotSupported, "{}", call.text(1)).with_origin(SqlError::Origin::kRefusal);
}

ExprPtr make_unbound(const std::string& text, Type type, const std::string& reason) {
  static const Function unbound{.name = kUnboundExpression,
                                .parameters = {TypeId::kText, TypeId::kText},
                                .result = kAnyType,
                                .body = refuse_unbound,
                                .volatility = Volatility::kVolatile};
  return finish({.kind = ExprKind::kCall,
                 .type = type,
                 .args = {make_constant(TypeId::kText, Value::bytes(text)),
                          make_constant(TypeId::kText, Value::bytes(reason))},
                 .function = &unbound});
}

// Whoever may write an identity column draws from its sequence, but may not call nextval() on it.
ExprPtr as_identity(const ExprPtr& nextval) {
  static const Function draw{
      .name = "nextval",
      .parameters = {TypeId::kRegclass},
      .result = TypeId::kInt8,
      .body =
          [](const Call& call) {
            return Value::integer(call.environment().session().next_identity(call.oid(0)));
          },
      .volatility = Volatility::kVolatile,
      .has_effect = true};
  return rewrite(nextval, [](const ExprPtr& node) -> ExprPtr {
    if (function_name(*node) != draw.name) return nullptr;
    return finish({.kind = ExprKind::kCall, .type = node->type, .args = node->args, .function = &draw});
  });
}

}  // namespace

ExprPtr bind_stored(std::string_view text, Type type, const Catalog& catalog) {
  LoadingEnvironment environment(catalog);
  Scope no_names;
  ParameterTypes no_parameters;
  ExprBinder binder(no_names, no_parameters, environment);
  return binder.require_type(binder.bind(ParsedExpression(text).node()), type.id, "DEFAULT");
}

void bind_expressions(Table& table, const Catalog& catalog, IfUnbound if_unbound) {
  constexpr std::size_t kShownBytes = 200;
  LoadingEnvironment environment(catalog);
  TableScope scope(&table, "stored expressions");
  ParameterTypes no_parameters;
  ExprBinder binder(scope, no_parameters, environment);
  const auto bind = [&](StoredExpr& stored, Type type, const Trigger* trigger = nullptr) {
    if (!stored) return;
    try {
      const ParsedExpression parsed(stored.text);
      stored.bound = trigger != nullptr ? bind_trigger_condition(parsed.node(), *trigger, table, environment)
                                        : binder.assign(binder.bind(parsed.node()), type, table.name);
      if (has_malformed_pattern(*stored.bound)) {
        stored.bound = with_malformed_bounds_escaped(stored.bound);
        // DDL binds the text again.
        stored.text = deparse(*stored.bound, table.column_names(), false, nullptr,
                              trigger != nullptr ? RowNames::kOldAndNew : RowNames::kNone);
      }
    } catch (const SqlError& error) {
      if (if_unbound == IfUnbound::kThrow) throw;
      table.unbound_reason = fmt::format("the stored expression {} cannot be loaded: {}",
                                         clip_to_bytes(stored.text, kShownBytes), error.message);
      stored.bound = make_unbound(stored.text, type, table.unbound_reason);
    }
    table.calls_routines = table.calls_routines || any_node(*stored.bound, calls_routine);
    try {
      stored.folded = fold_literals(stored.bound);
    } catch (const SqlError&) {
      stored.folded = stored.bound;  // DEFAULT 70000::smallint must fail when it is used, not here.
    }
  };
  for (Column& column : table.columns) {
    bind(column.default_value, column.type);
    if (column.identity != Identity::kNone)
      column.default_value.folded = as_identity(column.default_value.folded);
  }
  for (KeyPart& part : table.partition_key.parts) {
    bind(part.expression, part.type);
    if (!part.expression || !has_misread_pattern(*part.expression.bound)) continue;
    // Its rows were routed by the old meaning, and no new key may have such a bound.
    part.expression.text = deparse(*with_misread_bounds_escaped(part.expression.bound), table.column_names(),
                                   false, nullptr, RowNames::kNone);
    bind(part.expression, part.type);
  }
  for (Check& check : table.checks) bind(check.condition, TypeId::kBool);
  for (Membership& membership : table.memberships) bind(membership.filter, TypeId::kBool);
  for (Trigger& trigger : table.triggers) {
    bind(trigger.condition, TypeId::kBool, &trigger);
    trigger.reads_whole_rows = trigger.condition && contains(*trigger.condition.bound, ExprKind::kParameter);
  }
  for (Index& index : table.indexes) {
    bind(index.predicate, TypeId::kBool);
    for (KeyPart& part : index.parts) bind(part.expression, part.type);
    index.reads_settings = index.any_expression(reads_settings);
  }
}

}  // namespace tideline::sql
