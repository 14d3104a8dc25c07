#include "sql/ddl/publications.h"

#include <algorithm>
#include <ranges>

#include "pages/pages.h"
#include "sql/catalog/lock_numbers.h"
#include "sql/catalog/publications.h"
#include "sql/ddl/table_editor.h"
#include "sql/expr/function.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr Oid kPublicationNames = 6104;  // They are claimed as if in a schema with this oid.

void require_superuser(SchemaChange& change, std::string_view purpose) {
  if (!change.user().superuser)
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be superuser to {}", purpose);
}

void claim_name(SchemaChange& change, const std::string& name) {
  require_create_on_database(change);
  try {
    (void)change.claim(kPublicationNames, name);
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDuplicateTable) throw;
    throw SqlError(sqlstate::kDuplicateObject, "publication \"{}\" already exists", name);
  }
}

// A copy to edit.
Publication lock_publication(SchemaChange& change, std::string_view name) {
  // While it waits, the name may come to mean another.
  for (Oid locked = 0;; change.lock(locked, txn::LockMode::kRead)) {
    const Publication* found = find_publication(change.catalog(), name);
    if (found == nullptr)
      throw SqlError(sqlstate::kUndefinedObject, "publication \"{}\" does not exist", name);
    change.require_owner(*found, "publication");
    if (std::exchange(locked, found->oid) != found->oid) continue;
    Publication publication = *found;
    std::erase_if(publication.schemas,
                  [&](const auto& entry) { return schema_name(change.catalog(), entry.first).empty(); });
    return publication;
  }
}

Actions parse_actions(std::string list) {
  static const std::map<std::string, Actions, std::less<>> known{{"insert", action::kInsert},
                                                                 {"update", action::kUpdate},
                                                                 {"delete", action::kDelete},
                                                                 {"truncate", action::kTruncate}};
  std::erase_if(list, [](unsigned char letter) { return std::isspace(letter) != 0; });
  Actions actions = 0;
  for (std::size_t at = 0; !list.empty() && at <= list.size();) {
    const std::string word = lowercase(list.substr(at, list.find(',', at) - at));
    if (!known.contains(word))
      throw SqlError(sqlstate::kSyntaxError, "unrecognized value for publication option \"publish\": \"{}\"",
                     word);
    actions |= known.at(word);
    at += word.size() + 1;
  }
  return actions;
}

void apply_options(Publication& publication, NodeList options) {
  std::set<std::string_view> seen;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (!seen.insert(name).second) throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options");
    if (name == "publish") {
      publication.actions = parse_actions(option_text(option));
    } else if (name == "publish_via_partition_root") {
      publication.via_partition_root = option_flag(option);
    } else if (name != "publish_generated_columns") {
      throw SqlError(sqlstate::kSyntaxError, "unrecognized publication parameter: \"{}\"", name);
    } else if (lowercase(option_text(option)) != "none") {
      throw unsupported("publishing generated columns");
    }
  }
}

StoredExpr bind_filter(Runtime& runtime, const Table& table, const Node& condition) {
  TableScope scope(&table, "publication WHERE expressions");
  ParameterTypes no_parameters;
  ExprBinder binder(scope, no_parameters, runtime);
  const ExprPtr bound = binder.require_type(binder.bind(condition), TypeId::kBool, "PUBLICATION WHERE");
  if (any_node(*bound, calls_routine)) throw unsupported("a user's function in a publication's WHERE");
  // It is evaluated long afterwards, without a catalog.
  const auto needs_catalog = [&](const Expr& node) {
    return calls_routine(node) || node.type.oid() >= kFirstUserOid || is_oid(node.type.id) ||
           function_name(node) == kDomainCheck ||
           (node.kind == ExprKind::kColumn && table.columns[node.index].domain != 0);
  };
  if (bound->volatility != Volatility::kImmutable || any_node(*bound, needs_catalog)) {
    throw SqlError(sqlstate::kFeatureNotSupported, "invalid publication WHERE expression")
        .with_detail("Only built-in types, and built-in functions that are immutable, are allowed.");
  }
  return to_stored(bound, table.column_names(), runtime);
}

Membership bind_membership(SchemaChange& change, const Publication& publication, const Table& table,
                           const PgQuery__PublicationTable& written) {
  Membership membership{change.new_oid(), publication.oid};
  for (const std::string& name : strings_of(NODES(written, columns))) {
    const std::uint16_t column = require_column(table, name);
    if (std::ranges::count(membership.columns, column) > 0)
      throw SqlError(sqlstate::kDuplicateObject, "duplicate column \"{}\" in publication column list", name);
    membership.columns.push_back(column);
  }
  std::ranges::sort(membership.columns);
  if (written.where_clause != nullptr)
    membership.filter = bind_filter(change.runtime, table, *written.where_clause);
  return membership;
}

// The tables and schemas that a statement names.
struct Objects {
  Objects(SchemaChange& change, NodeList written) {
    for (const Node* node : written) {
      const PgQuery__PublicationObjSpec& object = *node->publication_obj_spec;
      if (object.pubobjtype == PG_QUERY__PUBLICATION_OBJ_SPEC_TYPE__PUBLICATIONOBJ_TABLE) {
        add_table(change, *object.pubtable);
      } else if (object.pubobjtype == PG_QUERY__PUBLICATION_OBJ_SPEC_TYPE__PUBLICATIONOBJ_TABLES_IN_SCHEMA) {
        schemas.insert(change.require_schema(object.name));
      } else if (const std::vector<Oid> path = change.runtime.search_path(change.catalog(), false);
                 !path.empty()) {
        schemas.insert(path[0]);
      } else {
        throw SqlError(sqlstate::kInvalidSchemaName, "no schema has been selected for CURRENT_SCHEMA");
      }
    }
  }

  void add_table(SchemaChange& change, const PgQuery__PublicationTable& written) {
    const QualifiedName name(change.runtime, *written.relation);
    const auto found = change.lock(name, txn::LockMode::kRead);
    if (!found) throw change.missing_relation(name);
    if (found->kind != RelationKind::kTable || change.catalog().views.contains(found->oid) ||
        change.catalog().tables.at(found->oid)->persistence != Persistence::kPermanent)
      throw SqlError(sqlstate::kInvalidParameterValue, "cannot add relation \"{}\" to publication",
                     name.name);
    change.require_owner(*change.catalog().find_table(found->oid), "table");
    const auto [entry, is_new] = tables.emplace(found->oid, &written);
    for (const PgQuery__PublicationTable* mention : {entry->second, &written}) {
      if (is_new || (mention->where_clause == nullptr && mention->n_columns == 0)) continue;
      throw SqlError(sqlstate::kDuplicateObject,
                     "conflicting or redundant WHERE clauses or column lists for table \"{}\"", name.name);
    }
  }

  std::map<Oid, const PgQuery__PublicationTable*> tables;  // Locked.
  std::set<Oid> schemas;
};

void add_schema(SchemaChange& change, Publication& publication, Oid schema) {
  require_superuser(change, "publish the tables in a schema");
  const std::string_view name = schema_name(change.catalog(), schema);
  if (schema == kCatalogSchemaOid || names_temporary_schema(name))
    throw SqlError(sqlstate::kInvalidParameterValue, "cannot add schema \"{}\" to publication", name);
  if (publication.schemas.emplace(schema, change.new_oid()).second) return;
  throw SqlError(sqlstate::kDuplicateObject, "schema \"{}\" is already member of publication \"{}\"", name,
                 publication.name);
}

// Writers that take several tables in different orders can defeat a lock for each in turn. One lock for all
// writers is sure to be had, but only a superuser may hold up those of others' tables.
void await_writers(SchemaChange& change, const std::vector<Oid>& tables, bool of_any_table) {
  if (of_any_table || (tables.size() > 1 && change.user().superuser))
    return change.acquire(kAllWritersLock, txn::LockMode::kExclusive);
  for (const Oid table : tables) change.acquire_in_tree(table, txn::LockMode::kBlockWrites);
}

void await_writers(SchemaChange& change, const Publication& publication) {
  std::vector<Oid> listed;
  for (const auto& [oid, table] : change.catalog().tables) {
    if (publication.listing_of(*table) != nullptr) listed.push_back(oid);
  }
  await_writers(change, listed, publication.all_tables || !publication.schemas.empty());
}

void require_whole_partitioned_tables(const Catalog& catalog, const Publication& publication) {
  for (const auto& [oid, table] : catalog.tables) {
    const Membership* listed = publication.listing_of(*table);
    if (publication.via_partition_root || !table->is_partitioned() || listed == nullptr ||
        (listed->columns.empty() && !listed->filter))
      continue;
    throw SqlError(
        sqlstate::kInvalidParameterValue,
        "a WHERE clause or a column list for partitioned table \"{}\" needs publish_via_partition_root",
        table->name);
  }
}

void add_objects(SchemaChange& change, Publication& publication, const Objects& objects) {
  for (const Oid schema : objects.schemas) add_schema(change, publication, schema);
  const auto oids = std::views::keys(objects.tables);
  await_writers(change, {oids.begin(), oids.end()}, !objects.schemas.empty());
  for (const auto& [oid, written] : objects.tables) {
    const SchemaChange::Round round(change);
    const Table& before = *change.catalog().find_table(oid);
    if (publication.listing_of(before) != nullptr) {
      throw SqlError(sqlstate::kDuplicateObject, "relation \"{}\" is already member of publication \"{}\"",
                     before.name, publication.name);
    }
    Table table = before;
    table.memberships.push_back(bind_membership(change, publication, table, *written));
    limit_expressions(expressions_of(table), expressions_of(before));
    change.save(table);
  }
  for (const auto& [oid, table] : change.catalog().tables) {
    const Membership* listed = publication.listing_of(*table);
    if (publication.schemas.empty() || listed == nullptr || listed->columns.empty()) continue;
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "publication \"{}\" cannot have both schemas and column lists", publication.name);
  }
}

// False if it was not listed. It must be locked.
bool drop_table(SchemaChange& change, const Publication& publication, Oid oid) {
  const SchemaChange::Round round(change);
  const Table* found = change.catalog().find_table(oid);
  if (found == nullptr || publication.listing_of(*found) == nullptr) return false;
  Table table = *found;
  std::erase_if(table.memberships,
                [&](const Membership& each) { return each.publication == publication.oid; });
  change.save(table);
  return true;
}

void drop_objects(SchemaChange& change, Publication& publication, const Objects& objects) {
  for (const auto& [oid, written] : objects.tables) {
    if (written->where_clause != nullptr || written->n_columns > 0)
      throw SqlError(sqlstate::kSyntaxError,
                     "a table is dropped from a publication without WHERE or columns");
    if (drop_table(change, publication, oid)) continue;
    throw SqlError(sqlstate::kUndefinedObject, "relation \"{}\" is not part of the publication",
                   written->relation->relname);
  }
  for (const Oid schema : objects.schemas) {
    if (publication.schemas.erase(schema) > 0) continue;
    throw SqlError(sqlstate::kUndefinedObject, "tables from schema \"{}\" are not part of the publication",
                   schema_name(change.catalog(), schema));
  }
}

void drop_all_objects(SchemaChange& change, Publication& publication) {
  publication.schemas.clear();
  for (const auto& [oid, table] : change.catalog().tables) {
    if (publication.listing_of(*table) == nullptr) continue;
    change.lock(oid, txn::LockMode::kRead);
    drop_table(change, publication, oid);
  }
}

// One that takes another's place within a transaction leaves its consumers no gap.
void date_name(SchemaChange& change, Publication& publication) {
  Services& services = change.runtime.services;
  txn::Transaction outside(services.database);
  outside.begin();
  const CatalogPtr committed = services.catalogs.get(outside, must(outside.latest_snapshot()));
  const Publication* former = find_publication(*committed, publication.name);
  publication.named_at =
      former != nullptr ? former->named_at : services.database.cache().log().end().offset();
}

void create(SchemaChange& change, const Node& node) {
  const PgQuery__CreatePublicationStmt& statement = *node.create_publication_stmt;
  change.lock_gently();
  Publication publication;
  publication.all_tables = statement.for_all_tables != 0;
  if (publication.all_tables) require_superuser(change, "create FOR ALL TABLES publication");
  claim_name(change, publication.name = statement.pubname);
  publication.oid = change.new_oid();
  publication.owner = change.user().oid;
  apply_options(publication, NODES(statement, options));
  if (publication.all_tables) await_writers(change, publication);
  add_objects(change, publication, Objects(change, NODES(statement, pubobjects)));
  require_whole_partitioned_tables(change.catalog(), publication);
  date_name(change, publication);
  change.save(publication);
}

void alter(SchemaChange& change, const Node& node) {
  const PgQuery__AlterPublicationStmt& statement = *node.alter_publication_stmt;
  change.lock_gently();
  const Publication before = lock_publication(change, statement.pubname);
  Publication publication = before;
  apply_options(publication, NODES(statement, options));
  if (publication.all_tables && statement.n_pubobjects > 0) {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "publication \"{}\" is defined as FOR ALL TABLES",
                   publication.name);
  }
  const bool drops = statement.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_DropObjects;
  if ((publication.actions & ~before.actions) != 0 ||
      publication.via_partition_root != before.via_partition_root)
    await_writers(change, publication);
  const Objects objects(change, NODES(statement, pubobjects));
  if (statement.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_SetObjects)
    drop_all_objects(change, publication);
  if (drops) {
    drop_objects(change, publication, objects);
  } else {
    add_objects(change, publication, objects);
  }
  require_whole_partitioned_tables(change.catalog(), publication);
  date_name(change, publication);  // If it is new, its tables are locked only now.
  change.save(publication);
}

void drop(SchemaChange& change, const Node& node) {
  for (const std::string& name : strings_of(NODES(*node.drop_stmt, objects))) {
    if (node.drop_stmt->missing_ok != 0 && find_publication(change.catalog(), name) == nullptr) {
      change.runtime.notice(kSuccess, fmt::format("publication \"{}\" does not exist, skipping", name));
      continue;
    }
    Publication publication = lock_publication(change, name);
    drop_all_objects(change, publication);
    change.release(kPublicationNames, name);
    change.erase(publication);
  }
}

// To a consumer of the new name, all its tables are newly published.
void rename(SchemaChange& change, const Node& node) {
  change.lock_gently();
  Publication publication = lock_publication(change, node.rename_stmt->object->string->sval);
  claim_name(change, node.rename_stmt->newname);
  change.release(kPublicationNames, std::exchange(publication.name, node.rename_stmt->newname));
  await_writers(change, publication);
  date_name(change, publication);
  change.save(publication);
}

void set_owner(SchemaChange& change, const Node& node) {
  Publication publication = lock_publication(change, node.alter_owner_stmt->object->string->sval);
  publication.owner = new_owner(change, *node.alter_owner_stmt->newowner);
  if ((publication.all_tables || !publication.schemas.empty()) &&
      !change.catalog().find_role(publication.owner)->superuser) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "permission denied to change owner of publication \"{}\"", publication.name)
        .with_hint("The owner of a publication of all tables, or of a schema's, must be a superuser.");
  }
  change.save(publication);
}

void comment(SchemaChange& change, const Node& node) {
  Publication publication = lock_publication(change, node.comment_stmt->object->string->sval);
  publication.comment = node.comment_stmt->comment;
  change.save(publication);
}

const Index& index_for_identity(SchemaChange& change, const Table& table, std::string_view name) {
  const auto index = std::ranges::find(table.indexes, name, &Index::name);
  if (index == table.indexes.end()) {
    const bool exists = change.catalog().find_name(table.schema, name) != nullptr;
    throw SqlError(exists ? sqlstate::kWrongObjectType : sqlstate::kUndefinedObject,
                   "index \"{}\" for table \"{}\" does not exist", name, table.name);
  }
  if (index->unique && (index->has_expressions() || index->predicate))
    throw unsupported("a partial or expression index as replica identity");
  const auto is_required = [&](const KeyPart& part) { return table.columns[part.column].not_null; };
  // pg_dump attaches the partitions' indexes only afterwards.
  const bool is_usable = index->is_valid() || table.is_partitioned();
  if (index->unique && is_usable && std::ranges::all_of(index->parts, is_required)) return *index;
  throw SqlError(sqlstate::kWrongObjectType, "index \"{}\" cannot be used as replica identity", name)
      .with_detail("It must be unique and valid, and its columns must be NOT NULL.");
}

}  // namespace

std::optional<Definition> publication_statement(const Node& statement) {
  if (NODE_IS(statement, CREATE_PUBLICATION_STMT)) return {{"CREATE PUBLICATION", create}};
  if (NODE_IS(statement, ALTER_PUBLICATION_STMT)) return {{"ALTER PUBLICATION", alter}};
  if (subject_of(statement) != PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION) return std::nullopt;
  if (NODE_IS(statement, DROP_STMT)) return {{"DROP PUBLICATION", drop}};
  if (NODE_IS(statement, COMMENT_STMT)) return {{"COMMENT", comment}};
  return {{"ALTER PUBLICATION", NODE_IS(statement, RENAME_STMT) ? rename : set_owner}};
}

void hold_off_wide_publications(SchemaChange& change) {
  change.acquire(kAllWritersLock, txn::LockMode::kRead);
}

void set_replica_identity(SchemaChange& change, Table& table, const PgQuery__ReplicaIdentityStmt& statement) {
  const auto identity = static_cast<ReplicaIdentity>(*statement.identity_type);
  table.replica_identity = identity;
  table.identity_index =
      identity == ReplicaIdentity::kIndex ? index_for_identity(change, table, statement.name).oid : 0;
}

bool names_column(const Membership& membership, const Table& table, std::uint16_t column) {
  std::vector<bool> read(table.columns.size());
  mark_columns(membership.filter, read);
  return read[column] || std::ranges::count(membership.columns, column) > 0;
}

}  // namespace tideline::sql
