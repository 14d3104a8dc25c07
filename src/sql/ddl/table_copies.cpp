// The part of TableEditor that gives a new table the columns of another relation.
#include "sql/catalog/view.h"
#include "sql/ddl/table_editor.h"
#include "sql/parser/parser.h"
#include "sql/plan/planner.h"
#include "sql/plan/view_text.h"

namespace tideline::sql {
namespace {

// The parser's bits for INCLUDING.
enum class Including : std::uint8_t {
  kComments = 1,
  kConstraints = 4,
  kDefaults = 8,
  kGenerated = 16,
  kIdentity = 32,
  kIndexes = 64
};

bool includes(const PgQuery__TableLikeClause& like, Including what) {
  return (like.options & std::to_underlying(what)) != 0;
}

Bytes record_of(const Catalog& catalog, Oid model) {
  if (const View* view = find_view(catalog, model)) return encode_record(*view);
  if (const UserType* type = find_user_type(catalog, model)) return type->record;
  return catalog.tables.contains(model) ? catalog.table_records.at(model) : Bytes();
}

// A view or a composite type gives a table with just its columns.
Table lock_model(SchemaChange& change, const PgQuery__RangeVar& name) {
  Runtime& runtime = change.runtime;
  for (Oid locked = 0;; change.acquire(locked, txn::LockMode::kRead)) {
    (void)runtime.take_snapshot();
    const Catalog& catalog = runtime.catalog();
    const RelationName* found = runtime.resolve(catalog, name.schemaname, name.relname);
    Table model;
    if (const View* view = found != nullptr ? find_view(catalog, found->oid) : nullptr) {
      runtime.require(catalog, *view, privilege::kSelect);
      model.oid = view->oid;
      for (const ViewColumn& column : view->columns)
        model.columns.push_back({.name = column.name,
                                 .type = column.type,
                                 .comment = column.comment,
                                 .domain = domain_of_view_column(runtime, view->oid, model.columns.size())});
    } else if (const UserType* type = runtime.resolve_type(catalog, name.schemaname, name.relname);
               found == nullptr && type != nullptr && type->is_composite()) {
      model.oid = type->oid;
      for (const CompositeField& field : type->attributes)
        model.columns.push_back({.name = field.name, .type = field.type, .domain = field.domain});
    } else {
      model = find_stored_rows(runtime, catalog, name);
      runtime.require(catalog, model, privilege::kSelect);
    }
    if (std::exchange(locked, model.oid) != model.oid) continue;
    if (runtime.mode.repeatable() && record_of(catalog, locked) != record_of(change.catalog(), locked))
      throw definition_conflict();
    return model;
  }
}

// As a column's definition would say it.
Script identity_like(const Catalog& catalog, const Table& model, const Column& column) {
  std::string options;
  for (const auto& [oid, sequence] : catalog.sequences) {
    if (!sequence->for_identity || sequence->owning_table != model.oid ||
        sequence->owning_column != model.find_column(column.name))
      continue;
    const txn::SequenceRules& rules = sequence->rules;
    options = fmt::format("(START {} INCREMENT {} MINVALUE {} MAXVALUE {} {})", rules.start, rules.increment,
                          rules.min, rules.max, rules.cycle ? "CYCLE" : "");
  }
  return Script(fmt::format("ALTER TABLE t ALTER c ADD GENERATED {} AS IDENTITY {}",
                            column.identity == Identity::kAlways ? "ALWAYS" : "BY DEFAULT", options));
}

}  // namespace

void TableEditor::add_plain_column(const std::string& name, NamedType type) {
  if (table_.find_column(name))
    throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
  check_column_name(name);
  change_.use_type(type);
  type.type.collation =
      change_.catalog().casing != Casing::kAscii ? implicit(type.type.collation) : Collation();
  inherit_column({.name = name, .type = type.type, .domain = type.domain});
}

void TableEditor::add_columns_like(const PgQuery__TableLikeClause& like) {
  const Table model = lock_model(change_, *like.relation);
  for (const Column& theirs : model.columns) {
    const auto number = static_cast<std::uint16_t>(table_.columns.size());
    add_plain_column(theirs.name, {theirs.type, theirs.domain});
    Column& own = table_.columns.back();
    set_not_null(number, theirs.not_null);
    if (!table_.has_constraint(theirs.not_null_name)) own.not_null_name = theirs.not_null_name;
    if (includes(like, Including::kComments))
      std::tie(own.comment, own.not_null_comment) = std::tie(theirs.comment, theirs.not_null_comment);
    if (theirs.identity != Identity::kNone) {
      if (!includes(like, Including::kIdentity)) continue;
      const Script written = identity_like(change_.runtime.catalog(), model, theirs);
      add_identity(number,
                   *written.statements()[0]->alter_table_stmt->cmds[0]->alter_table_cmd->def->constraint);
    } else if (theirs.default_value &&
               includes(like, theirs.generated ? Including::kGenerated : Including::kDefaults)) {
      std::tie(own.generated, own.default_value) = std::tie(theirs.generated, theirs.default_value);
    }
  }
}

void TableEditor::add_constraints_like(const PgQuery__TableLikeClause& like) {
  const Table model = lock_model(change_, *like.relation);
  const auto comment_of = [&](const auto& source) {
    return includes(like, Including::kComments) ? source.comment : "";
  };
  const auto renumber = [&](std::uint16_t& column) {
    if (column != kNoColumn) column = require_column(table_, model.columns[column].name);
  };
  for (const Check& check : model.checks) {
    if (!includes(like, Including::kConstraints)) break;
    require_new_constraint(check.name);
    table_.checks.push_back({change_.new_oid(), check.name, check.condition, comment_of(check)});
  }
  std::ranges::sort(table_.checks, {}, &Check::name);
  for (Index index : model.indexes) {
    if (!includes(like, Including::kIndexes)) break;
    for (KeyPart& part : index.parts) renumber(part.column);
    std::ranges::for_each(index.included, renumber);
    add_index_like(index).comment = comment_of(index);
  }
  bind_again();
}

}  // namespace tideline::sql
