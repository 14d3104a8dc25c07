// Of QueryScope: which column or relation a name means.
#include <algorithm>

#include "sql/catalog/namespaces.h"
#include "sql/expr/field_notation.h"
#include "sql/expr/function.h"
#include "sql/plan/scope.h"
#include "sql/plan/system_columns.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/view_text.h"

namespace tideline::sql {
namespace {

void refuse_system_column(std::string_view name, int location) {
  for (const std::string_view system_column : {"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}) {
    if (name == system_column) throw unsupported(fmt::format("system column {}", name), location);
  }
}

TypeId type_of_whole(const Relation& relation) {
  if (relation.is_scalar) return relation.columns[0].type.id;
  return relation.table != nullptr ? row_type_of(relation.table->oid) : relation.row_type;
}

// Tables that go by their own name can be told apart by their schemas.
bool names_clash(const Relation& one, const Relation& other) {
  return one.name == other.name && (one.schema == 0 || other.schema == 0 || one.schema == other.schema);
}

}  // namespace

void Names::add(Relation& relation) {
  relations.push_back(&relation);
  columns.reserve(columns.size() + relation.columns.size());
  for (std::size_t i = 0; i < relation.visible_columns(); ++i) columns.push_back({&relation, i, {}});
}

void Names::add(const Names& other) {
  for (Relation* relation : other.relations) {
    if (std::ranges::any_of(relations, [&](const Relation* each) { return names_clash(*each, *relation); })) {
      throw SqlError(sqlstate::kDuplicateAlias, "table name \"{}\" specified more than once", relation->name);
    }
    relations.push_back(relation);
  }
  columns.insert(columns.end(), other.columns.begin(), other.columns.end());
}

std::pair<std::vector<VisibleColumn>, std::uint16_t> QueryScope::expand_star(const PgQuery__ColumnRef& star) {
  const std::vector<std::string> qualifier = strings_of(NODES(star, fields).first(star.n_fields - 1));
  if (qualifier.empty()) {
    if (names.relations.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid")
          .at(star.location);
    }
    return {names.columns, 0};
  }
  const std::vector<std::string_view> parts(qualifier.begin(), qualifier.end());
  std::uint16_t levels_up = 0;
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    if (Relation* relation = scope->find_relation(parts)) {
      Names only;
      only.add(*relation);
      return {std::move(only.columns), levels_up};
    }
  }
  throw missing_relation(qualifier.back(), star.location);
}

ExprPtr QueryScope::reference(const VisibleColumn& column, int location) {
  return reference(column, 0, location);
}

ExprPtr QueryScope::reference(const VisibleColumn& column, std::uint16_t levels_up, int location) {
  if (const Object* stored = column.relation->partly_readable) [[unlikely]] {
    const std::int16_t number = column.description().column_number;  // Zero for a hidden one.
    planning.require(*stored, privilege::kSelect, number > 0 ? number - 1 : kWholeObject);
  }
  column.relation->used[column.column] = true;
  if (planning.view_recorder != nullptr) planning.view_recorder->record_use(column, levels_up, location);
  const auto slot = static_cast<Slot>(column.relation->first + column.column);
  QueryScope* inside = this;
  for (std::uint16_t level = 1; level < levels_up; ++level, inside = inside->parent_)
    inside->outer.further = true;
  if (levels_up > 0) inside->outer.slots.push_back(slot);
  QueryScope& owner = levels_up > 0 ? *inside->parent_ : *this;
  if (!column.merged && location >= 0 && planning.view == nullptr && owner.left_sides.contains(slot))
    owner.named_right_sides.insert(location);
  ExprPtr expr = make_column(column.description().type, slot, levels_up, location);
  return column.merged ? binder.coerce(expr, *column.merged) : expr;
}

const VisibleColumn* QueryScope::find_column(std::string_view name, int location) const {
  const VisibleColumn* found = nullptr;
  for (const VisibleColumn& column : names.columns) {
    if (column.description().name != name) continue;
    if (found != nullptr) {
      throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name).at(location);
    }
    found = &column;
  }
  return found;
}

Relation* QueryScope::find_relation(std::span<const std::string_view> qualifier) const {
  Relation* found = nullptr;
  for (Relation* relation : names.relations) {
    if (relation->name != qualifier.back() || qualifier.size() > 2) continue;
    if (qualifier.size() == 2 && qualifier[0] != schema_name(*planning.execution.catalog, relation->schema))
      continue;
    if (found != nullptr) throw SqlError("42P09", "table reference \"{}\" is ambiguous", relation->name);
    found = relation;
  }
  return found;
}

SqlError QueryScope::missing_relation(std::string_view name, int location) const {
  for (const QueryScope* scope = this; scope != nullptr && (name == "old" || name == "new");
       scope = scope->parent_) {
    if (scope->clause_.name == "RETURNING") return unsupported("OLD or NEW in RETURNING", location);
  }
  const bool hidden = std::ranges::any_of(relations, [&](const Relation& relation) {
    return relation.name == name || (relation.table != nullptr && relation.table->name == name);
  });
  return SqlError(sqlstate::kUndefinedTable, "{} FROM-clause entry for table \"{}\"",
                  hidden ? "invalid reference to" : "missing", name)
      .at(location);
}

ExprPtr QueryScope::column(std::span<const std::string_view> parts, int location) {
  const std::string_view name = parts.back();
  const auto qualifier = parts.first(parts.size() - 1);
  std::uint16_t levels_up = 0;
  const auto system_column_of = [&](Relation& relation) {
    return system_column(*this, relation, name, levels_up > 0, [&](std::size_t index) {
      return reference({&relation, index, {}}, levels_up, location);
    });
  };

  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    if (qualifier.empty()) {
      if (const VisibleColumn* found = scope->find_column(name, location))
        return reference(*found, levels_up, location);
    } else if (Relation* relation = scope->find_relation(qualifier)) {
      const auto matches = std::ranges::count(relation->columns, name, &OutputColumn::name);
      if (matches == 0) {
        if (ExprPtr hidden = system_column_of(*relation)) return hidden;
        if (relation->table != nullptr) refuse_system_column(name, location);
        if (relation->is_system_view) throw unsupported(fmt::format("the catalog column {}", name), location);
        refuse_function_as_field(name, type_of_whole(*relation), planning.execution.runtime(), location);
        throw SqlError(sqlstate::kUndefinedColumn, "column {}.{} does not exist", relation->name, name)
            .at(location);
      }
      if (matches > 1) {
        throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name).at(location);
      }
      if (planning.view_recorder != nullptr)
        planning.view_recorder->record_qualifier(location, qualifier.size(), *relation);
      const auto found = std::ranges::find(relation->columns, name, &OutputColumn::name);
      return reference({relation, static_cast<std::size_t>(found - relation->columns.begin()), {}}, levels_up,
                       location);
    }
  }
  if (!qualifier.empty()) throw missing_relation(qualifier.back(), location);
  if (name == "tableoid" && names.relations.size() == 1 && names.relations[0]->has_tableoid())
    return reference({names.relations[0], names.relations[0]->visible_columns(), {}}, location);
  levels_up = 0;
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    if (Relation* relation = scope->find_relation(parts)) {
      if (!relation->is_scalar) throw unsupported("a reference to a whole row", location);
      return reference({relation, 0, {}}, levels_up, location);
    }
    if (scope->names.relations.size() == 1) {
      if (ExprPtr hidden = system_column_of(*scope->names.relations[0])) return hidden;
    }
    if (!scope->relations.empty()) refuse_system_column(name, location);
  }
  if (!relations.empty() && std::ranges::all_of(relations, &Relation::is_system_view)) {
    throw unsupported(fmt::format("the catalog column {}", name), location);
  }
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name).at(location);
}

// An outer join fills the columns of a missing row with NULLs, so only one that has none of its own can tell.
ExprPtr QueryScope::row_exists(Relation& relation, std::uint16_t levels_up, int location) {
  if (!relation.nullable) return nullptr;
  for (std::size_t i = 0; relation.table != nullptr && i < relation.visible_columns(); ++i) {
    if (!relation.table->columns[i].not_null) continue;
    return finish({.kind = ExprKind::kIsNotNull,
                   .type = TypeId::kBool,
                   .args = {reference({&relation, i, {}}, levels_up, location)}});
  }
  throw unsupported(
      "the whole row of an outer join's optional side, unless it is a table with a NOT NULL column,",
      location);
}

std::optional<RowFields> QueryScope::whole_row(const PgQuery__ColumnRef& name) {
  const bool starred = NODE_IS(*NODES(name, fields).back(), A_STAR);
  const std::vector<std::string> written =
      strings_of(NODES(name, fields).first(name.n_fields - (starred ? 1 : 0)));
  if (written.empty() || (!starred && written.size() > 1)) return std::nullopt;
  for (const QueryScope* scope = this; scope != nullptr && !starred; scope = scope->parent_) {
    if (scope->find_column(written[0], name.location) != nullptr) return std::nullopt;
  }
  const std::vector<std::string_view> parts(written.begin(), written.end());
  std::uint16_t levels_up = 0;
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_, ++levels_up) {
    Relation* relation = scope->find_relation(parts);
    if (relation == nullptr) continue;
    if (relation->is_scalar) return std::nullopt;
    if (relation->is_system_view) throw unsupported("the whole row of a catalog", name.location);
    if (relation->renames_stored_columns)
      throw unsupported("the whole row of a table whose columns have aliases", name.location);
    // A view keeps the names that columns had when it was made, and a row would have to show the new ones.
    if (planning.view_recorder != nullptr && relation->location >= 0)
      throw unsupported("in a view, the whole row of a table or a view", name.location);
    RowFields row{.exists = row_exists(*relation, levels_up, name.location)};
    row.type = type_of_whole(*relation);
    for (std::size_t i = 0; i < relation->visible_columns(); ++i)
      row.fields.emplace_back(relation->columns[i].name,
                              reference({relation, i, {}}, levels_up, name.location));
    return row;
  }
  if (starred) throw missing_relation(written.back(), name.location);
  return std::nullopt;
}

bool QueryScope::has_column(const PgQuery__ColumnRef& name) const {
  const std::vector<std::string> written = names_before_star(name);
  const bool starred = written.size() < name.n_fields;
  const std::vector<std::string_view> qualifier(written.begin(),
                                                written.end() - (starred || written.size() == 1 ? 0 : 1));
  for (const QueryScope* scope = this; scope != nullptr; scope = scope->parent_) {
    if (name.n_fields == 1 && scope->find_column(written[0], name.location) != nullptr) return true;
    if (const Relation* relation = scope->find_relation(qualifier))
      return qualifier.size() == written.size() ||
             std::ranges::count(relation->columns, written.back(), &OutputColumn::name) > 0;
  }
  return false;
}

}  // namespace tideline::sql
