// The columns of TableEditor.
#include <algorithm>
#include <array>

#include "sql/catalog/publications.h"
#include "sql/catalog/table_history.h"
#include "sql/catalog/triggers.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/views.h"
#include "sql/exec/table_writer.h"
#include "sql/parser/parser.h"
#include "sql/plan/planner.h"

namespace tideline::sql {
namespace {

std::optional<TypeId> serial_type(const PgQuery__TypeName& type) {
  constexpr auto kSerials =
      std::to_array<std::pair<std::string_view, TypeId>>({{"smallserial", TypeId::kInt2},
                                                          {"serial2", TypeId::kInt2},
                                                          {"serial", TypeId::kInt4},
                                                          {"serial4", TypeId::kInt4},
                                                          {"bigserial", TypeId::kInt8},
                                                          {"serial8", TypeId::kInt8}});
  if (type.n_names != 1 || type.n_array_bounds > 0 || type.n_typmods > 0) return std::nullopt;
  for (const auto& [name, id] : kSerials) {
    if (name == type.names[0]->string->sval) return id;
  }
  return std::nullopt;
}

bool is_text(TypeId type) { return type == TypeId::kText || type == TypeId::kVarchar; }
bool is_timestamp(TypeId type) { return type == TypeId::kTimestamp || type == TypeId::kTimestampTz; }

// Whether every value of one type is, as it is stored, the same value of the other.
bool stores_alike(Type from, Type to, bool only_in_key, bool in_utc) {
  if (from == to) return true;
  if (is_integer(from.id) && is_integer(to.id))
    return only_in_key && info_of(from.id).length <= info_of(to.id).length;
  const bool related = from.id == to.id || (is_text(from.id) && is_text(to.id)) ||
                       (in_utc && is_timestamp(from.id) && is_timestamp(to.id));
  if (!related || to.modifier < 0) return related;
  constexpr int kFinestTimestamp = 6;
  if (is_timestamp(to.id)) return to.modifier >= (from.modifier < 0 ? kFinestTimestamp : from.modifier);
  // A numeric's scale is in the lower half of its modifier, and its precision in the upper.
  const bool same_scale = to.id == TypeId::kNumeric && ((to.modifier - from.modifier) & 0xFFFF) == 0;
  return from.modifier >= 0 && to.modifier >= from.modifier && (is_text(to.id) || same_scale);
}

bool keeps_value(const Expr& conversion, const Expr& source, bool only_in_key, bool in_utc) {
  if (conversion.kind != ExprKind::kCast) return same_expr(conversion, source);
  return stores_alike(conversion.args[0]->type, conversion.type, only_in_key, in_utc) &&
         keeps_value(*conversion.args[0], source, only_in_key, in_utc);
}

bool reads(const StoredExpr& expr, const Table& table, std::uint16_t column) {
  std::vector<bool> read(table.columns.size());
  mark_columns(expr, read);
  return read[column];
}

void require_outside_partition_key(const Table& table, std::uint16_t column, std::string_view verb) {
  std::vector<bool> in_key(table.columns.size());
  mark_indexed_columns(table.partition_key, in_key);
  if (!in_key[column]) return;
  throw SqlError(sqlstate::kInvalidTableDefinition,
                 R"(cannot {} column "{}" because it is part of the partition key of relation "{}")", verb,
                 table.columns[column].name, table.name);
}

void give_collation(Column& column, const PgQuery__ColumnDef& definition, Casing casing) {
  const PgQuery__CollateClause* clause = definition.coll_clause;
  if (clause == nullptr) return;
  const Collation named =
      named_collation(column.type.id, strings_of(NODES(*clause, collname)).back(), clause->location);
  // Where it changes nothing it is not stored, so that older releases can read the table.
  if (casing != Casing::kAscii) column.type.collation = implicit(named);
}

SqlError not_identity(const Table& table, const Column& column) {
  return {sqlstate::kNotInPrerequisiteState, "column \"{}\" of relation \"{}\" is not an identity column",
          column.name, table.name};
}

void require_identity_type(const Column& column) {
  if (is_integer(column.type.id) && column.domain == 0) return;
  throw SqlError(sqlstate::kInvalidParameterValue,
                 "identity column type must be smallint, integer, or bigint");
}

}  // namespace

void check_column_name(std::string_view name) {
  constexpr auto kReserved =
      std::to_array<std::string_view>({"tableoid", "cmax", "xmax", "cmin", "xmin", "ctid"});
  if (std::ranges::count(kReserved, name) == 0) return;
  throw SqlError(sqlstate::kDuplicateColumn, "column name \"{}\" conflicts with a system column name", name);
}

void TableEditor::give_type(Column& column, const PgQuery__TypeName& name) {
  const NamedType named = change_.use_type(name);
  column.type = named.type;
  if (std::exchange(column.domain, named.domain) == named.domain || named.domain == 0) return;
  if (!column.default_value)
    column.default_value.folded = change_.catalog().types.at(named.domain)->default_value.folded;
  add_domain_constraints(change_.catalog(), named.domain, column.name, unverified_);
}

void TableEditor::add_column(const PgQuery__ColumnDef& definition) {
  refuse_other_fields(definition.base, {"colname", "type_name", "is_local", "constraints", "coll_clause"});
  if (table_.find_column(definition.colname)) {
    if (is_new())
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once",
                     definition.colname);
    throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists",
                   definition.colname, table_.name);
  }
  check_column_name(definition.colname);
  if (table_.columns.size() + table_.dropped_columns.size() == kMaxColumns) {
    throw SqlError(sqlstate::kTooManyColumns, "tables can have at most {} columns", kMaxColumns);
  }
  const std::optional<TypeId> serial = serial_type(*definition.type_name);
  Column& column = table_.columns.emplace_back(
      Column{.name = definition.colname, .type = serial.value_or(TypeId::kUnknown)});
  if (!serial) give_type(column, *definition.type_name);
  give_collation(column, definition, change_.catalog().casing);
  apply_column_options(static_cast<std::uint16_t>(table_.columns.size() - 1), definition, serial.has_value());
  if (!is_new()) fill_existing_rows(column);
}

void TableEditor::override_column(const PgQuery__ColumnDef& definition) {
  refuse_other_fields(definition.base, {"colname", "is_local", "constraints"});
  for (const Node* node : NODES(definition, constraints)) {
    const auto type = node->constraint->contype;
    if (type == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY || type == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED)
      throw unsupported("GENERATED on a column of a partition", node->constraint->location);
  }
  apply_column_options(require_column(table_, definition.colname), definition, false);
}

void TableEditor::apply_column_options(std::uint16_t column, const PgQuery__ColumnDef& definition,
                                       bool serial) {
  const auto conflict = [&](std::string_view what) {
    return SqlError(sqlstate::kSyntaxError, "{} for column \"{}\" of table \"{}\"", what, definition.colname,
                    table_.name);
  };
  if (serial) draw_from_sequence(column, {}, false);
  bool nullable = false;
  bool has_default = serial;
  for (const Node* node : NODES(definition, constraints)) {
    const PgQuery__Constraint& constraint = *node->constraint;
    const bool is_default = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT;
    const bool is_identity = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY;
    const bool is_generated = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED;
    if ((is_default || is_identity || is_generated) && std::exchange(has_default, true))
      throw conflict("multiple default values specified");
    if (is_generated) table_.columns[column].generated = true;
    if (is_default) set_default(column, constraint.raw_expr);
    if (is_identity) set_not_null(column, true);
    if (is_identity) add_identity(column, constraint);
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      declare_not_null(column);
      if (*constraint.conname != '\0') name_not_null(table_.columns[column], constraint.conname);
    }
    nullable = nullable || constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NULL;
  }
  if (nullable && table_.columns[column].not_null) throw conflict("conflicting NULL/NOT NULL declarations");
}

void TableEditor::name_not_null(Column& column, const std::string& name) {
  if (column.not_null_name == name) return;
  if (!column.not_null_name.empty()) {
    throw SqlError(sqlstate::kSyntaxError, "conflicting not-null constraint names \"{}\" and \"{}\"",
                   column.not_null_name, name);
  }
  require_new_constraint(name);
  column.not_null_name = name;
}

void TableEditor::fill_existing_rows(Column& column) {
  ExprPtr& value = sources_.emplace_back(default_of(column));
  if (value->volatility == Volatility::kVolatile) {
    rewrites_ = true;
    return;
  }
  Arena arena;
  EvalContext context{&change_.runtime, &arena};
  const txn::Snapshot snapshot = must(change_.runtime.transaction.snapshot());
  const Override seen(change_.runtime.frame().callers_snapshot, &snapshot);
  column.missing.set(value->evaluate(context));
  value = make_constant(column.type, column.missing.get());
  if (!column.missing.get().is_null()) unverified_.not_null.erase(column.name);
}

void TableEditor::draw_from_sequence(std::uint16_t column, NodeList options, bool for_identity) {
  const Oid sequence = create_column_sequence(change_, table_, column, options, for_identity);
  set_default(column, &ParsedExpression(fmt::format("nextval('{}'::regclass)", sequence)).node());
  set_not_null(column, true);
}

void TableEditor::add_identity(std::uint16_t index, const PgQuery__Constraint& constraint) {
  Column& column = table_.columns[index];
  require_identity_type(column);
  if (!column.not_null || column.default_value) {
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "column \"{}\" of relation \"{}\" must be NOT NULL, and have no default or identity yet",
                   column.name, table_.name);
  }
  draw_from_sequence(index, NODES(constraint, options), true);
  column.identity = static_cast<Identity>(*constraint.generated_when);
}

void TableEditor::set_default(std::uint16_t index, const Node* expression) {
  Column& column = table_.columns[index];
  if (column.identity != Identity::kNone) {
    throw SqlError(sqlstate::kSyntaxError, "column \"{}\" of relation \"{}\" is an identity column",
                   column.name, table_.name);
  }
  if (column.generated)
    throw SqlError(sqlstate::kSyntaxError, R"(column "{}" of relation "{}" is a generated column)",
                   column.name, table_.name);
  column.default_value = expression != nullptr ? bind_default(column, *expression) : StoredExpr();
  drop_if_null(column.default_value, column.domain);
}

StoredExpr TableEditor::bind_default(const Column& column, const Node& expression) {
  return bind(expression, nullptr, "DEFAULT expressions", [&](ExprBinder& binder, const ExprPtr& value) {
    return binder.assign(value, column.type, column.name);
  });
}

void TableEditor::set_not_null(std::uint16_t index, bool required) {
  Column& column = table_.columns[index];
  if (required && !column.not_null) {
    unverified_.not_null.insert(column.name);
    column.not_null_name.clear();
  }
  const Index* primary = table_.primary_key();
  if (!required && primary != nullptr && std::ranges::count(primary->parts, index, &KeyPart::column) > 0) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "column \"{}\" is in a primary key", column.name);
  }
  if (!required && table_.replica_identity == ReplicaIdentity::kIndex &&
      std::ranges::count(identity_columns(table_), index) > 0) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "column \"{}\" is in index used as replica identity",
                   column.name);
  }
  if (!required && column.identity != Identity::kNone) {
    throw SqlError(sqlstate::kSyntaxError, "column \"{}\" of relation \"{}\" is an identity column",
                   column.name, table_.name);
  }
  column.not_null = required;
  if (required) return;
  column.owns_not_null = false;
  column.not_null_name = column.not_null_comment = "";
  unverified_.not_null.erase(column.name);
}

void TableEditor::declare_not_null(std::uint16_t column) {
  set_not_null(column, true);
  table_.columns[column].owns_not_null = table_.partition_of != 0;
}

Sequence TableEditor::identity_sequence(std::uint16_t column) {
  for (Sequence& sequence : change_.lock_owned_sequences(table_.oid)) {
    if (sequence.for_identity && sequence.owning_column == column) return std::move(sequence);
  }
  throw not_identity(table_, table_.columns[column]);
}

void TableEditor::drop_identity(std::uint16_t index, bool missing_ok) {
  Column& column = table_.columns[index];
  if (column.identity == Identity::kNone && missing_ok)
    return change_.runtime.notice(kSuccess, not_identity(table_, column).message + ", skipping");
  drop_owned_sequence(change_, identity_sequence(index), table_.oid, false);
  column.identity = Identity::kNone;
  column.default_value = {};
}

void TableEditor::alter_identity(std::uint16_t column, NodeList options) {
  Sequence sequence = identity_sequence(column);
  std::vector<Node*> of_sequence;
  for (Node* node : options) {
    if (std::string_view(node->def_elem->defname) == "generated") {
      table_.columns[column].identity = static_cast<Identity>(option_integer(*node->def_elem));
    } else {
      of_sequence.push_back(node);
    }
  }
  // A renewed sequence goes back with a rollback, and would give its values again.
  if (!of_sequence.empty()) apply_sequence_options(change_, sequence, of_sequence);
}

void TableEditor::drop_what_reads(std::uint16_t column, bool cascade) {
  const auto needs_it = [&](const auto& each) { return names_column(each, table_, column); };
  if (std::erase_if(table_.memberships, needs_it) + std::erase_if(table_.triggers, needs_it) > 0 && !cascade)
    throw has_dependents(fmt::format("column {} of table {}", table_.columns[column].name, table_.name));
  drop_foreign_keys([&](const ForeignKey& key) { return std::ranges::count(key.columns, column) > 0; });
  std::erase_if(table_.checks, [&](const Check& check) { return reads(check.condition, table_, column); });
  for (const Index& index : std::vector(table_.indexes)) {
    std::vector<bool> read(table_.columns.size());
    mark_indexed_columns(index, read);
    if (read[column]) drop_index(index.name, cascade);
  }
}

void TableEditor::renumber_after(std::uint16_t dropped) {
  const auto renumber = [dropped](std::uint16_t& column) {
    if (column > dropped && column != kNoColumn) --column;
  };
  for (Index& index : table_.indexes) {
    for (KeyPart& part : index.parts) renumber(part.column);
    std::ranges::for_each(index.included, renumber);
  }
  for (KeyPart& part : table_.partition_key.parts) renumber(part.column);
  for (Membership& membership : table_.memberships) std::ranges::for_each(membership.columns, renumber);
  for (Trigger& trigger : table_.triggers) std::ranges::for_each(trigger.columns, renumber);
  for (ForeignKey& key : table_.foreign_keys) {
    std::ranges::for_each(key.columns, renumber);
    std::ranges::for_each(key.cleared_on_delete, renumber);
  }
  for (Sequence& sequence : change_.lock_owned_sequences(table_.oid)) {
    if (sequence.owning_column < dropped) continue;
    renumber(sequence.owning_column);
    change_.save(sequence);
  }
  bind_again();
}

// ColumnEraser takes its values out of the rows later.
void TableEditor::drop_column(std::uint16_t column, bool cascade) {
  while (const std::optional<std::uint16_t> generated = generated_from(column)) {
    if (!cascade)
      throw has_dependents(fmt::format("column {} of table {}", table_.columns[column].name, table_.name));
    drop_column(*generated, true);
    if (*generated < column) --column;
  }
  require_outside_partition_key(table_, column, "drop");
  const DroppedColumn dropped{table_.number_of(column), table_.columns[column].type.id,
                              !table_.in_key(column)};
  release_views_of_column(change_, table_, column, cascade);
  drop_what_reads(column, cascade);
  for (const Sequence& sequence : change_.lock_owned_sequences(table_.oid)) {
    if (sequence.owning_column != column) continue;
    table_.columns[column].default_value = {};
    if (uses_relation(table_, sequence.oid) && !cascade)
      throw has_dependents("column " + table_.columns[column].name);
    forget_relation(table_, sequence.oid);
    drop_owned_sequence(change_, sequence, table_.oid, cascade);
  }
  std::vector<DroppedColumn>& all = table_.dropped_columns;
  all.insert(std::ranges::upper_bound(all, dropped.number, {}, &DroppedColumn::number), dropped);
  table_.column_grants.erase(dropped.number);
  table_.columns.erase(table_.columns.begin() + column);
  sources_.erase(sources_.begin() + column);
  renumber_after(column);
}

// USING reads the row as it was before the statement.
ExprPtr TableEditor::bind_conversion(std::uint16_t column, const Column& retyped, const Node* using_clause) {
  TableScope scope(&before_, "transform expressions");
  ParameterTypes no_parameters;
  ExprBinder binder(scope, no_parameters, change_.runtime);
  const ExprPtr value = using_clause != nullptr ? binder.bind(*using_clause) : sources_[column];
  if (const auto converted = binder.try_coerce(value, retyped.type, Coercion::kAssignment)) return *converted;
  throw SqlError(sqlstate::kDatatypeMismatch, "{}column \"{}\" cannot be cast automatically to type {}",
                 using_clause != nullptr ? "result of USING clause for " : "", retyped.name,
                 type_name(retyped.type.id, &change_.runtime))
      .with_hint(fmt::format("You might need to specify \"USING {}::{}\".", retyped.name,
                             type_name(retyped.type, &change_.runtime)));
}

void TableEditor::change_type(std::uint16_t index, const PgQuery__ColumnDef& definition) {
  refuse_other_fields(definition.base, {"type_name", "raw_default", "coll_clause"});
  Column& column = table_.columns[index];
  if (!retyped_.insert(column.name).second) throw unsupported("altering the type of a column twice");
  require_outside_partition_key(table_, index, "alter");
  require_no_views_of_column(change_, table_, index);
  for (const Membership& membership : table_.memberships) {
    if (names_column(membership, table_, index))
      throw unsupported("altering the type of a column that a publication names");
  }
  for (const Trigger& trigger : table_.triggers) {
    if (names_column(trigger, table_, index))
      throw unsupported(fmt::format("altering the type of a column that trigger {} names", trigger.name));
  }
  if (generated_from(index)) throw unsupported("altering the type of a column that a generated column reads");
  if (column.generated && definition.raw_default != nullptr)
    throw SqlError("42611", "cannot specify USING when altering type of generated column");
  const Type old_type = column.type;
  const bool only_in_key = table_.in_key(index);
  give_type(column, *definition.type_name);
  give_collation(column, definition, change_.catalog().casing);
  const ExprPtr conversion = bind_conversion(index, column, definition.raw_default);
  const std::string zone = change_.runtime.setting("TimeZone").value_or("");
  const bool keeps_values =
      keeps_value(*conversion, *sources_[index], only_in_key, zone == "UTC" || zone == "Etc/UTC");
  sources_[index] = keeps_values ? conversion : fold_constants(conversion, change_.runtime);
  rewrites_ = rewrites_ || !keeps_values;
  if (!keeps_values) note_conversion(change_.runtime.transaction, table_, table_.number_of(index));
  if (column.not_null && !keeps_values) unverified_.not_null.insert(column.name);
  if (!keeps_values && !unverified_.of_domains.contains(column.name))
    add_domain_constraints(change_.catalog(), column.domain, column.name, unverified_);
  if (column.identity != Identity::kNone && table_.partition_of == 0) {
    require_identity_type(column);
    Sequence sequence = identity_sequence(index);
    retype_sequence(change_, sequence, column.type.id);
  }
  if (column.generated) {
    set_generation(column, ParsedExpression(column.default_value.text).node());
  } else if (column.default_value) {
    column.default_value = bind_default(column, ParsedExpression(column.default_value.text).node());
  }
  retype_dependents(index, old_type, keeps_values);
}

void TableEditor::retype_dependents(std::uint16_t column, Type old_type, bool keeps_values) {
  const TypeId type = table_.columns[column].type.id;
  // An expression may give something else for the same bytes under another type.
  const bool means_the_same = keeps_values && (type == old_type.id || is_text(type)) &&
                              table_.columns[column].type.collation == old_type.collation;
  for (const Check& check : table_.checks) {
    if (!means_the_same && !check.not_valid && reads(check.condition, table_, column))
      unverified_.checks.insert(check.oid);
  }
  for (Index& index : table_.indexes) {
    bool computes = reads(index.predicate, table_, column);
    for (KeyPart& part : index.parts) {
      computes = computes || reads(part.expression, table_, column);
      if (part.column != column) continue;
      part.type = type;
      check_key_part(index, part);
    }
    if (computes && !means_the_same) rebuild_index(index);
  }
  retype_foreign_keys(column, keeps_values);
}

}  // namespace tideline::sql
