// The indexes and unique keys of TableEditor.
#include <algorithm>

#include "sql/ddl/table_editor.h"
#include "sql/ddl/views.h"
#include "sql/expr/function.h"
#include "sql/expr/settings_read.h"

namespace tideline::sql {
namespace {

bool same_columns(const Index& left, const Index& right) {
  return std::ranges::equal(left.parts, right.parts, {}, &KeyPart::column, &KeyPart::column) &&
         left.included == right.included && left.nulls_not_distinct == right.nulls_not_distinct;
}

SqlError wrong_type_for_class(std::string_view name, TypeId type) {
  return {sqlstate::kDatatypeMismatch, "operator class \"{}\" does not accept data type {}", name,
          type_name(type)};
}

void check_operator_class(std::string_view name, TypeId type) {
  if ((name == "array_ops" && is_array(type)) || (name == "inet_ops" && is_network(type))) return;
  std::string_view stem = name;
  const bool for_patterns = stem.ends_with("_pattern_ops");
  stem = stem.substr(0, stem.rfind(for_patterns ? "_pattern_ops" : "_ops"));
  const std::optional<TypeId> takes = stem != name ? find_type(stem) : std::nullopt;
  const auto is_text = [](TypeId id) { return id == TypeId::kText || id == TypeId::kVarchar; };
  if (!takes || (for_patterns && !is_text(*takes) && *takes != TypeId::kBpchar))
    throw SqlError(sqlstate::kUndefinedObject,
                   "operator class \"{}\" does not exist for access method \"btree\"", name);
  if (*takes == type || (is_text(*takes) && is_text(type))) return;
  throw wrong_type_for_class(name, type);
}

void check_inverted_class(std::string_view name, TypeId type) {
  if (name == "gin_trgm_ops") throw unsupported("an operator class of an extension");
  if (name != "array_ops" && name != "jsonb_ops" && name != kPathsOnly)
    throw SqlError(sqlstate::kUndefinedObject,
                   R"(operator class "{}" does not exist for access method "gin")", name);
  if (name == "array_ops" ? !is_array(type) : type != TypeId::kJsonb) throw wrong_type_for_class(name, type);
}

void set_operator_class(const Index& index, KeyPart& part, const std::vector<std::string>& names) {
  if (names.empty()) return;
  if (names.size() > 1 && names[0] != "pg_catalog") throw unsupported("an operator class of an extension");
  (index.inverted ? check_inverted_class : check_operator_class)(names.back(), part.type);
  // PostgreSQL shows only one that is not the type's default.
  if (names.back().ends_with("_pattern_ops") || names.back() == "varchar_ops" || names.back() == kPathsOnly)
    part.operator_class = names.back();
}

// "a_b", where a heading that repeats gets a number.
std::string join_headings(const std::vector<std::string>& headings) {
  std::string joined;
  std::set<std::string> used;
  for (const std::string& plain : headings) {
    std::string heading = plain;
    for (int number = 1; !used.insert(heading).second; ++number) heading = plain + std::to_string(number);
    joined.append(joined.empty() ? "" : "_").append(heading);
  }
  return joined;
}

void require_room(const Index& index) {
  if (index.parts.size() + index.included.size() < kMaxIndexColumns) return;
  throw SqlError(sqlstate::kTooManyColumns, "cannot use more than {} columns in an index", kMaxIndexColumns);
}

}  // namespace

void check_index_method(const PgQuery__IndexStmt& statement) {
  const std::string_view method = statement.access_method;
  if (method == "btree") return check_storage_options(NODES(statement, options));
  if (method != "gin") throw unsupported(fmt::format("index method {}", method));
  const auto has_order = [](const Node* item) {
    return item->index_elem->ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
           item->index_elem->nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT;
  };
  if (statement.unique != 0 || statement.n_index_including_params > 0 ||
      std::ranges::any_of(NODES(statement, index_params), has_order))
    throw unsupported("UNIQUE, INCLUDE or an order in a gin index");
  for (const Node* node : NODES(statement, options)) {
    const std::string_view name = node->def_elem->defname;
    if (name != "fastupdate" && name != "gin_pending_list_limit")
      throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"", name);
  }
}

void check_key_part(const Index& index, const KeyPart& part) {
  if (!part.operator_class.empty())
    (index.inverted ? check_inverted_class : check_operator_class)(part.operator_class, part.type);
  if (!is_comparable(part.type) || (index.inverted && part.type != TypeId::kJsonb && !is_array(part.type))) {
    throw SqlError(sqlstate::kUndefinedObject,
                   "data type {} has no default operator class for access method \"{}\"",
                   type_name(part.type), index.inverted ? "gin" : "btree");
  }
  if (!is_storable(part.type))
    throw unsupported(fmt::format("an index on a value of type {}", type_name(part.type)));
}

void require_immutable(const StoredExpr& expr) {
  if (!expr || expr.bound->volatility == Volatility::kImmutable) return;
  if (any_node(*expr.bound, [](const Expr& node) { return function_name(node) == kDomainCheck; }))
    throw unsupported("a cast to a domain in an index");
  throw SqlError(sqlstate::kInvalidObjectDefinition,
                 "functions in an index's expression or predicate must be marked IMMUTABLE");
}

KeyPart TableEditor::column_part(const std::string& name) const {
  const auto column = table_.find_column(name);
  if (!column) throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name);
  return {.column = *column, .type = table_.columns[*column].type.id};
}

KeyPart TableEditor::expression_part(const Node& expression) {
  StoredExpr stored =
      bind(expression, &table_, "index expressions",
           [](ExprBinder& binder, const ExprPtr& bound) { return binder.resolve_unknown(bound); });
  if (stored.bound->kind == ExprKind::kColumn) return column_part(table_.columns[stored.bound->index].name);
  require_immutable(stored);
  const TypeId type = stored.bound->type.id;
  return {.column = kNoColumn, .type = type, .expression = std::move(stored)};
}

void TableEditor::add_part(Index& index, KeyPart part) {
  check_key_part(index, part);
  if (holds_composites(part.type) && find_user_type(change_.catalog(), definer_of_row(part.type)) == nullptr)
    throw unsupported("an index on the row of a table or a view");

  require_room(index);
  if (index.constraint_oid != 0 && std::ranges::count(index.parts, part.column, &KeyPart::column) > 0)
    throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" appears twice in a key",
                   table_.columns[part.column].name);
  index.parts.push_back(std::move(part));
}

void TableEditor::include(Index& index, const std::string& column) {
  require_room(index);
  index.included.push_back(column_part(column).column);
}

Index& TableEditor::name_and_add(Index index, std::vector<std::string> headings, std::string_view suffix) {
  if (table_.indexes.size() == kMaxIndexes) {
    throw SqlError(sqlstate::kLimitExceeded, "a table may have {} indexes at most", kMaxIndexes);
  }
  for (const std::uint16_t column : index.included) headings.push_back(table_.columns[column].name);
  if (index.name.empty()) {
    index.name = change_.choose_name(table_, index.primary ? "" : join_headings(headings), suffix,
                                     index.constraint_oid != 0 ? NameOf::kKey : NameOf::kRelation);
  }
  index.oid = change_.claim(table_.schema, index.name);
  if (index.constraint_oid != 0) require_new_constraint(index.name);
  const auto position = index.primary ? table_.indexes.begin() : table_.indexes.end();
  return *table_.indexes.insert(position, std::move(index));
}

void TableEditor::make_primary(Index& index) {
  if (table_.primary_key() != nullptr) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "multiple primary keys for table \"{}\" are not allowed", table_.name);
  }
  for (const KeyPart& part : index.parts) set_not_null(part.column, true);
  index.primary = rewrites_ = true;
}

void TableEditor::add_key(const PgQuery__Constraint& constraint, const std::vector<std::string>& columns) {
  refuse_other_fields(constraint.base,
                      {"contype", "conname", "keys", "including", "nulls_not_distinct", "options"});
  check_storage_options(NODES(constraint, options));
  (void)change_.may_create_in(table_.schema, {}, false);
  Index index{.constraint_oid = change_.new_oid(),
              .name = constraint.conname,
              .unique = true,
              .nulls_not_distinct = constraint.nulls_not_distinct != 0};
  for (const std::string& column : columns) add_part(index, column_part(column));
  for (const std::string& column : strings_of(NODES(constraint, including))) include(index, column);
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) make_primary(index);
  // CREATE TABLE makes one index of keys on the same columns.
  const auto twin =
      std::ranges::find_if(table_.indexes, [&](const Index& other) { return same_columns(index, other); });
  if (is_new() && twin != table_.indexes.end()) {
    const bool twin_is_named = named_keys_.contains(twin->name);
    if (!index.primary && (twin_is_named || index.name.empty())) return;
    if (twin_is_named && index.name.empty()) index.name = twin->name;
    index.primary = index.primary || twin->primary;
    drop_index(std::string(twin->name), false);
  }
  if (!index.name.empty()) named_keys_.insert(index.name);
  const std::string_view suffix = index.primary ? "pkey" : "key";
  name_and_add(std::move(index), columns, suffix);
}

// ADD CONSTRAINT ... USING INDEX.
void TableEditor::adopt_index(const PgQuery__Constraint& constraint) {
  refuse_other_fields(constraint.base, {"contype", "conname", "indexname"});
  const std::string name = constraint.indexname;
  if (is_new()) throw unsupported("an existing index in CREATE TABLE");
  const auto index = std::ranges::find(table_.indexes, name, &Index::name);
  if (index == table_.indexes.end() && change_.catalog().find_name(table_.schema, name) == nullptr)
    throw SqlError(sqlstate::kUndefinedObject, "index \"{}\" does not exist", name);
  if (index == table_.indexes.end() || index->constraint_oid != 0 || !index->is_valid()) {
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "index \"{}\" must belong to table \"{}\", be valid, and have no constraint yet", name,
                   table_.name);
  }
  const auto is_plain = [](const KeyPart& part) {
    return !part.expression && part.order == KeyOrder() && part.operator_class.empty();
  };
  if (!index->unique || index->predicate || !std::ranges::all_of(index->parts, is_plain))
    throw SqlError(sqlstate::kWrongObjectType,
                   "index \"{}\" is not a unique index on plain columns and all rows", name);
  if (*constraint.conname != '\0' && constraint.conname != name) {
    change_.runtime.notice(
        kSuccess, fmt::format("ALTER TABLE / ADD CONSTRAINT USING INDEX will rename index \"{}\" to \"{}\"",
                              name, constraint.conname));
    change_.rename(table_.schema, index->name, constraint.conname);
  }
  require_new_constraint(index->name);
  index->constraint_oid = change_.new_oid();
  if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) return;
  if (index->nulls_not_distinct)
    throw SqlError(sqlstate::kInvalidTableDefinition, "primary keys cannot use NULLS NOT DISTINCT indexes");
  Index adopted = *index;
  make_primary(adopted);
  change_.drop_tree(adopted.tree);
  table_.indexes.erase(index);
  table_.indexes.insert(table_.indexes.begin(), std::move(adopted));
}

Index& TableEditor::add_index(const PgQuery__IndexStmt& statement) {
  Index index{.name = statement.idxname,
              .unique = statement.unique != 0,
              .nulls_not_distinct = statement.nulls_not_distinct != 0,
              .inverted = std::string_view(statement.access_method) == "gin"};
  std::vector<std::string> headings;
  for (const Node* node : NODES(statement, index_params)) {
    const PgQuery__IndexElem& item = *node->index_elem;
    refuse_other_fields(item.base, {"name", "expr", "collation", "opclass", "ordering", "nulls_ordering"});
    KeyPart part = item.expr != nullptr ? expression_part(*item.expr) : column_part(item.name);
    part.order = key_order(item.ordering, item.nulls_ordering);
    if (item.n_collation > 0) named_collation(part.type, strings_of(NODES(item, collation)).back());
    set_operator_class(index, part, strings_of(NODES(item, opclass)));
    add_part(index, std::move(part));
    headings.push_back(item.expr != nullptr ? column_heading(*item.expr) : item.name);
    if (headings.back() == "?column?") headings.back() = "expr";
  }
  for (const Node* node : NODES(statement, index_including_params)) {
    refuse_other_fields(node->index_elem->base, {"name"});
    include(index, node->index_elem->name);
  }
  if (statement.where_clause != nullptr)
    index.predicate = bind_condition(*statement.where_clause, "index predicates");
  require_immutable(index.predicate);
  if (index.any_expression([&](const Expr& expr) { return abbreviates_own_zone(expr, change_.runtime); })) {
    throw unsupported("an abbreviation of the session's time zone in an index")
        .with_hint("Name the zone in full, as in 'Asia/Kolkata'.");
  }
  return name_and_add(std::move(index), std::move(headings), "idx");
}

void TableEditor::rebuild_index(Index& index) {
  if (index.tree != TreeId{}) change_.drop_tree(std::exchange(index.tree, {}));
  if (!table_.is_partitioned()) index.state = IndexState::kValid;  // That depends on its partitions.
}

void TableEditor::drop_index(const std::string& name, bool cascade) {
  const auto index = std::ranges::find(table_.indexes, name, &Index::name);
  cascades_ = cascades_ || cascade;
  drop_keys_to(*index, cascade);
  if (index->primary) {
    release_views(change_, index->constraint_oid, "constraint " + name, cascade);
    rewrites_ = true;
  } else if (index->tree != TreeId{}) {
    change_.drop_tree(index->tree);
  }
  change_.release(table_.schema, name);
  table_.indexes.erase(index);
}

}  // namespace tideline::sql
