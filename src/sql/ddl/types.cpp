// Enums and composite types, and what they have in common with domains.
#include <algorithm>

#include "sql/ddl/routines.h"
#include "sql/ddl/views.h"
#include "sql/plan/view_text.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// A label that goes between two others halves their distance, so there is room for 44 in any one place.
constexpr std::int64_t kRankStep = std::int64_t{1} << 44;
constexpr std::size_t kMaxLabels = 100'000;

void claim_name(SchemaChange& change, const UserType& type) try {
  (void)change.claim(type.schema, type.name);
} catch (const SqlError& error) {
  if (error.state != sqlstate::kDuplicateTable) throw;
  throw SqlError(sqlstate::kDuplicateObject, "type \"{}\" already exists", type.name);
}

void check_label(std::string_view text) {
  if (text.empty()) throw unsupported("an empty label");
  if (text.size() > kMaxNameBytes) {
    throw SqlError(sqlstate::kInvalidName, "invalid enum label \"{}\"", text)
        .with_detail(fmt::format("Labels must be {} bytes or less.", kMaxNameBytes));
  }
}

void require_room(const UserType& type) {
  if (type.labels.size() == kMaxLabels)
    throw SqlError(sqlstate::kLimitExceeded, "an enum may have {} labels at most", kMaxLabels);
}

void create_enum(SchemaChange& change, const Node& node) {
  UserType type = new_type(change, NODES(*node.create_enum_stmt, type_name));
  std::set<std::string> given;
  for (const std::string& text : strings_of(NODES(*node.create_enum_stmt, vals))) {
    check_label(text);
    require_room(type);
    if (!given.insert(text).second)
      throw SqlError(sqlstate::kUniqueViolation, "enum label \"{}\" used more than once", text);
    type.labels.push_back({change.new_oid(), std::ssize(type.labels) * kRankStep, text});
  }
  change.save(type);
}

void create_composite(SchemaChange& change, const Node& node) {
  const NodeList columns = NODES(*node.composite_type_stmt, coldeflist);
  if (columns.empty()) throw unsupported("a composite type without attributes");
  if (columns.size() > kMaxColumns)
    throw SqlError(sqlstate::kTooManyColumns, "types can have at most {} attributes", kMaxColumns);
  UserType type = new_type(change, {change.runtime, *node.composite_type_stmt->typevar});
  if (type.oid < kDefinerLimit - kFirstShownDefiner) type.oid += kFirstShownDefiner;
  for (const Node* item : columns) {
    const PgQuery__ColumnDef& column = *item->column_def;
    refuse_other_fields(column.base, {"colname", "type_name", "is_local"});
    if (std::ranges::count(type.attributes, column.colname, &CompositeField::name) > 0)
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", column.colname);
    const auto [base, domain] = bind_type(*column.type_name, change.runtime);
    if (base.id == TypeId::kRecord || base.id == kRecordArray || base.id == TypeId::kUnknown ||
        info_of(base.id).category == 'P')
      throw SqlError(sqlstate::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", column.colname,
                     type_name(base));
    type.attributes.push_back({column.colname, base, domain});
  }
  change.save(type);
}

std::size_t place_of(const UserType& type, std::string_view text) {
  const auto found = type.label_places.find(text);
  if (found != type.label_places.end()) return found->second;
  throw SqlError(sqlstate::kInvalidParameterValue, "\"{}\" is not an existing enum label", text);
}

std::int64_t rank_at(const std::vector<EnumLabel>& labels, std::size_t place) {
  if (labels.empty()) return 0;
  if (place == 0) return labels.front().rank - kRankStep;
  if (place == labels.size()) return labels.back().rank + kRankStep;
  const std::int64_t room = labels[place].rank - labels[place - 1].rank;
  if (room > 1) return labels[place - 1].rank + room / 2;
  throw SqlError(sqlstate::kLimitExceeded, R"(there is no room for another label between "{}" and "{}")",
                 labels[place - 1].text, labels[place].text);
}

void alter_enum(SchemaChange& change, const Node& node) {
  const PgQuery__AlterEnumStmt& statement = *node.alter_enum_stmt;
  UserType type = lock_type(change, NODES(statement, type_name), txn::LockMode::kRead);
  if (type.is_domain() || type.is_composite())
    throw SqlError(sqlstate::kWrongObjectType, "{} is not an enum", type.name);
  check_label(statement.new_val);
  const bool renames = *statement.old_val != '\0';
  if (renames) (void)place_of(type, statement.old_val);
  if (type.find_label(statement.new_val) != nullptr) {
    const std::string exists = fmt::format("enum label \"{}\" already exists", statement.new_val);
    if (statement.skip_if_new_val_exists == 0) throw SqlError(sqlstate::kDuplicateObject, "{}", exists);
    return change.runtime.notice(sqlstate::kDuplicateObject, exists + ", skipping");
  }
  if (renames) {
    type.labels[place_of(type, statement.old_val)].text = statement.new_val;
  } else {
    require_room(type);
    const bool after = statement.new_val_is_after != 0;
    const std::size_t place = after && *statement.new_val_neighbor == '\0'
                                  ? type.labels.size()
                                  : place_of(type, statement.new_val_neighbor) + (after ? 1 : 0);
    const EnumLabel label{change.new_oid(), rank_at(type.labels, place), statement.new_val};
    type.labels.insert(type.labels.begin() + static_cast<std::ptrdiff_t>(place), label);
  }
  change.save(type);
}

NodeList name_in(const Node& object) {
  return NODE_IS(object, TYPE_NAME) ? NODES(*object.type_name, names) : NODES(*object.list, items);
}

UserType lock_subject(SchemaChange& change, const Node& statement, const Node& object, txn::LockMode mode) {
  if (NODE_IS(object, TYPE_NAME) && object.type_name->n_array_bounds > 0)
    throw unsupported("changing an array type");
  UserType type = lock_type(change, name_in(object), mode);
  if (subject_of(statement) == PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN && !type.is_domain())
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a domain", type.name);
  return type;
}

void drop(SchemaChange& change, const Node& node) {
  const PgQuery__DropStmt& statement = *node.drop_stmt;
  std::vector<UserType> doomed;
  for (const Node* object : NODES(statement, objects)) {
    const QualifiedName name(strings_of(name_in(*object)));
    if (statement.missing_ok != 0 &&
        change.runtime.resolve_type(change.catalog(), name.schema, name.name) == nullptr) {
      change.runtime.notice(kSuccess, fmt::format("type \"{}\" does not exist, skipping", name.name));
    } else {
      doomed.push_back(lock_subject(change, node, *object, txn::LockMode::kExclusive));
    }
  }
  drop_types(change, doomed, statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
}

void comment(SchemaChange& change, const Node& node) {
  UserType type = lock_subject(change, node, *node.comment_stmt->object, txn::LockMode::kRead);
  type.comment = node.comment_stmt->comment;
  change.save(type);
}

void set_owner(SchemaChange& change, const Node& node) {
  UserType type = lock_subject(change, node, *node.alter_owner_stmt->object, txn::LockMode::kRead);
  change_owner(change, type, *node.alter_owner_stmt->newowner);
  change.save(type);
}

void require_no_view_takes_its_name(SchemaChange& change, const UserType& type) {
  Runtime& runtime = change.runtime;
  (void)runtime.take_snapshot();
  const CatalogPtr seen = runtime.shared_catalog();
  const UserType* as_seen = find_user_type(*seen, type.oid);
  for (const auto& [oid, view] : change.catalog().views) {
    const View* old = find_view(*seen, oid);
    if (as_seen == nullptr || old == nullptr || !takes_a_name_from(*as_seen, *old, runtime)) continue;
    throw unsupported(fmt::format("renaming a type after which view {} names a column", view->name))
        .with_hint("First define the view again with CREATE OR REPLACE VIEW.");
  }
}

void rename_or_move(SchemaChange& change, const Node& node) {
  const bool renames = NODE_IS(node, RENAME_STMT);
  UserType type =
      lock_subject(change, node, renames ? *node.rename_stmt->object : *node.alter_object_schema_stmt->object,
                   txn::LockMode::kRead);
  change.release(type.schema, type.name);
  if (renames) {
    require_no_view_takes_its_name(change, type);
    type.name = node.rename_stmt->newname;
  } else {
    type.schema = change.schema_to_create_in(node.alter_object_schema_stmt->newschema);
  }
  claim_name(change, type);
  change.save(type);
}

}  // namespace

UserType new_type(SchemaChange& change, NodeList name) {
  return new_type(change, QualifiedName(strings_of(name)));
}

UserType new_type(SchemaChange& change, const QualifiedName& written) {
  UserType type;
  type.schema = change.schema_to_create_in(written.schema);
  type.name = written.name;
  type.owner = change.user().oid;
  claim_name(change, type);
  // See is_user_type().
  for (Oid next = change.new_oid(); !is_enum(TypeId{type.oid}) || next != type.oid + 1;)
    type.oid = std::exchange(next, change.new_oid());
  return type;
}

UserType lock_type(SchemaChange& change, NodeList name, txn::LockMode mode) {
  const QualifiedName written(strings_of(name));
  // While it waits, the name may come to mean another type.
  for (Oid locked = 0;; change.lock(locked, mode)) {
    const UserType* type = change.runtime.resolve_type(change.catalog(), written.schema, written.name);
    if (type == nullptr && find_type(written.name)) throw unsupported("changing a built-in type");
    if (type == nullptr && !written.schema.empty()) (void)change.require_schema(written.schema);
    if (type == nullptr) throw_unknown_type(written.name);
    change.require_owner(*type, "type");
    if (std::exchange(locked, type->oid) == type->oid) return *type;
  }
}

void drop_types(SchemaChange& change, const std::vector<UserType>& types, bool cascade) {
  std::map<Oid, std::string> dropped;
  for (const UserType& type : types) dropped[type.oid] = type.name;
  const auto require_unused_by = [&](const auto& objects, std::string_view kind) {
    for (const auto& [oid, object] : objects) {
      for (const Oid used : dropped.contains(oid) ? std::set<Oid>() : types_used_by(*object)) {
        if (!dropped.contains(used)) continue;
        if (cascade)
          throw unsupported(fmt::format("CASCADE from type {} to {} {}", dropped[used], kind, object->name));
        throw SqlError(sqlstate::kDependentObjectsExist,
                       "cannot drop type {} because other objects depend on it", dropped[used])
            .with_detail(fmt::format("The {} {} uses it.", kind, object->name));
      }
    }
  };
  for (const auto& [oid, view] : change.catalog().views) {
    if (cascade &&
        std::ranges::any_of(types_used_by(*view), [&](Oid used) { return dropped.contains(used); }))
      drop_view(change, oid);
  }
  for (const UserType& type : types) release_routines(change, type.oid, "type " + type.name, cascade);
  require_unused_by(change.catalog().views, "view");
  require_unused_by(change.catalog().tables, "table");
  require_unused_by(change.catalog().types, "type");
  for (const UserType& type : types) {
    change.release(type.schema, type.name);
    change.erase(type);
  }
}

std::optional<Definition> type_statement(const Node& statement) {
  if (NODE_IS(statement, CREATE_ENUM_STMT)) return {{"CREATE TYPE", create_enum}};
  if (NODE_IS(statement, COMPOSITE_TYPE_STMT)) return {{"CREATE TYPE", create_composite}};
  if (NODE_IS(statement, ALTER_ENUM_STMT)) return {{"ALTER TYPE", alter_enum}};
  if (NODE_IS(statement, CREATE_DOMAIN_STMT)) return {{"CREATE DOMAIN", create_domain}};
  if (NODE_IS(statement, ALTER_DOMAIN_STMT)) return {{"ALTER DOMAIN", alter_domain}};
  const PgQuery__ObjectType subject = subject_of(statement);
  if (subject != PG_QUERY__OBJECT_TYPE__OBJECT_TYPE && subject != PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN)
    return std::nullopt;
  const std::string word = enum_name(pg_query__object_type__descriptor, subject);
  if (NODE_IS(statement, DROP_STMT)) return {{"DROP " + word, drop}};
  if (NODE_IS(statement, COMMENT_STMT)) return {{"COMMENT", comment}};
  return {{"ALTER " + word, NODE_IS(statement, ALTER_OWNER_STMT) ? set_owner : rename_or_move}};
}

}  // namespace tideline::sql
