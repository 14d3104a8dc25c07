#include "sql/ddl/views.h"

#include <algorithm>

#include "sql/ddl/routines.h"
#include "sql/ddl/table_editor.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/view_text.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// A copy to edit.
std::optional<View> lock_view(SchemaChange& change, const QualifiedName& name, bool missing_ok,
                              txn::LockMode mode = txn::LockMode::kExclusive) {
  const auto found = change.lock(name, mode);
  if (!found && !missing_ok) throw change.missing_relation(name);
  if (!found) {
    change.runtime.notice(kSuccess, fmt::format("view \"{}\" does not exist, skipping", name.name));
    return std::nullopt;
  }
  if (found->kind != RelationKind::kView) throw wrong_kind(name.name, "view");
  return *find_view(change.catalog(), found->oid);
}

void release_views_if(SchemaChange& change, const std::function<bool(const View&)>& depends,
                      const std::string& name, bool cascade) {
  for (const auto& [oid, view] : change.catalog().views) {
    if (!depends(*view)) continue;
    if (!cascade) throw has_dependents(name).with_detail(fmt::format("The view {} uses it.", view->name));
    drop_view(change, oid);
  }
}

void name_columns(Runtime& runtime, View& view, const std::vector<OutputColumn>& given,
                  const std::vector<std::string>& names) {
  if (names.size() > given.size())
    throw SqlError(sqlstate::kSyntaxError, "CREATE VIEW specifies more column names than columns");
  if (given.size() < view.columns.size())
    throw SqlError(sqlstate::kInvalidTableDefinition, "cannot drop columns from view");
  view.names_columns = false;
  for (std::size_t i = 0; i < given.size(); ++i) {
    const std::string& name = i < names.size() ? names[i] : given[i].name;
    view.names_columns = view.names_columns || name != given[i].name;
    if (i == view.columns.size()) {
      if (std::ranges::count(view.columns, name, &ViewColumn::name) > 0)
        throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
      if (const TypeId type = given[i].type.id;
          holds_composites(type) &&
          find_user_type(*runtime.latest_catalog(), definer_of_row(type)) == nullptr)
        throw unsupported("a row that is of no composite type as a column of a view");
      view.columns.push_back({name, given[i].type});
    } else if (view.columns[i].name != name ||
               !view.columns[i].takes(
                   given[i].type,
                   given[i].domain != 0 && given[i].domain == domain_of_view_column(runtime, view.oid, i))) {
      throw SqlError(sqlstate::kInvalidTableDefinition,
                     "cannot change the name or the data type of view column \"{}\"", view.columns[i].name);
    }
  }
}

void collate_columns(View& view, const View& before, const std::vector<OutputColumn>& given) {
  for (std::size_t i = 0; i < given.size(); ++i) {
    const Collation collation = implicit(given[i].type.collation);
    if (i >= before.columns.size()) {
      if (collation == Collation::kC) view.columns_in_c.push_back(static_cast<std::uint16_t>(i));
    } else if (collation != before.columns[i].type.collation) {
      throw SqlError(sqlstate::kInvalidTableDefinition, "cannot change collation of view column \"{}\"",
                     before.columns[i].name);
    }
  }
}

// The views that read it have the casts that its old columns needed, and would not load from a dump with
// others.
void require_same_domains(SchemaChange& change, const View& before, const std::vector<OutputColumn>& given) {
  const auto reads_it = [&](const auto& entry) {
    return entry.first != before.oid && entry.second->needs().contains(before.oid);
  };
  if (before.columns.empty() || std::ranges::none_of(change.catalog().views, reads_it)) return;
  for (std::size_t i = 0; i < before.columns.size(); ++i) {
    if (given[i].domain == domain_of_view_column(change.runtime, before.oid, i)) continue;
    throw SqlError(sqlstate::kInvalidTableDefinition, "cannot change the data type of view column \"{}\"",
                   before.columns[i].name);
  }
}

// Locks what the view names. False if that is no longer as the statement's snapshot has it.
bool lock_what_it_needs(SchemaChange& change, const View& view) {
  for (const Oid oid : view.needs()) change.acquire(oid, txn::LockMode::kRead);
  const Catalog& seen = change.runtime.catalog();
  const Catalog& latest = change.catalog();
  const auto record = [](const Catalog& catalog, Oid oid) -> Bytes {
    if (const View* other = find_view(catalog, oid)) return encode_record(*other);
    return catalog.tables.contains(oid) ? catalog.table_records.at(oid) : catalog.name_of(oid).value_or("");
  };
  return std::ranges::all_of(view.needs(), [&](Oid oid) { return record(seen, oid) == record(latest, oid); });
}

std::vector<OutputColumn> bind_query(Runtime& runtime, const Node& query, ViewRecorder& recorder) {
  Execution execution(runtime);
  execution.catalog = runtime.shared_catalog();
  ParameterTypes no_parameters;
  const Planning planning{.execution = execution,
                          .parameters = no_parameters,
                          .is_top = false,
                          .defines_view = true,
                          .view_recorder = &recorder};
  return plan_select(planning, *query.select_stmt, nullptr).query->columns;
}

// Binds what is to be stored, and compares that with what was written.
void require_same_meaning(Runtime& runtime, const View& view, const ViewRecorder& written,
                          const std::vector<OutputColumn>& columns) {
  try {
    const Script stored(view_query(view, runtime), runtime.memory);
    ViewRecorder recorder(runtime, stored.text(), stored.text());
    if (std::ranges::equal(bind_query(runtime, *stored.statements()[0], recorder), columns, {},
                           &OutputColumn::type, &OutputColumn::type) &&
        recorder.means_the_same(written))
      return;
  } catch (SqlError& error) {
    error.location = -1;                                   // It is not in the client's text.
    if (error.state != sqlstate::kAmbiguousColumn) throw;  // A merged column of FULL JOIN has no qualifier.
  }
  throw unsupported(
      fmt::format("the query of view \"{}\", which cannot be kept with the same meaning,", view.name));
}

View with_query(SchemaChange& change, const View& before, const PgQuery__ViewStmt& statement,
                std::vector<OutputColumn>* outputs = nullptr, bool is_policy = false) {
  Runtime& runtime = change.runtime;
  for (;;) {
    (void)runtime.take_snapshot();
    ViewRecorder recorder(runtime, runtime.frame().text, query_of_view(runtime.frame().text, statement));
    if (is_policy)
      recorder.mention_columns_of(statement.query->select_stmt->from_clause[0]->range_var->location);
    const std::vector<OutputColumn> columns = bind_query(runtime, *statement.query, recorder);
    View view = before;
    name_columns(runtime, view, columns, strings_of(NODES(statement, aliases)));
    if (runtime.casing() != Casing::kAscii) collate_columns(view, before, columns);
    recorder.fill(view, *statement.query);
    if (lock_what_it_needs(change, view)) {
      require_same_meaning(runtime, view, recorder, columns);
      require_same_domains(change, before, columns);
      if (outputs != nullptr) *outputs = columns;
      return view;
    }
    if (runtime.mode.repeatable()) throw definition_conflict();
  }
}

bool needs_temporary_relations(SchemaChange& change, const View& view) {
  return std::ranges::any_of(view.needs(), [&](Oid oid) {
    const Object* needed = find_object_with_oid(change.catalog(), oid);
    return needed != nullptr && needed->schema == change.runtime.temporary_schema;
  });
}

bool reads_temporary_relations(SchemaChange& change, const PgQuery__ViewStmt& statement) {
  return change.runtime.temporary_schema != 0 && *statement.view->relpersistence != 't' &&
         needs_temporary_relations(change, with_query(change, {}, statement));
}

void set_options(View& view, NodeList options, bool resets) {
  std::set<std::string_view> given;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (name == "check_option") throw unsupported("a view's check_option");
    if (name != "security_barrier" && name != "security_invoker") {
      if (resets) continue;
      throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"", name);
    }
    if (!given.insert(name).second && !resets)
      throw SqlError(sqlstate::kInvalidParameterValue, "parameter \"{}\" specified more than once", name);
    (name == "security_barrier" ? view.security_barrier : view.security_invoker) =
        !resets && (option.arg == nullptr || parse_flag(name, option_text(option)));
  }
}

void create(SchemaChange& change, const Node& node) {
  const PgQuery__ViewStmt& statement = *node.view_stmt;
  refuse_other_fields(statement.base, {"view", "aliases", "query", "replace", "options"});
  if (const PgQuery__WithClause* with = statement.query->select_stmt->with_clause;
      with != nullptr && with->location < 0)
    throw unsupported("CREATE RECURSIVE VIEW");
  QualifiedName name(change.runtime, *statement.view);
  if (*statement.view->relpersistence == 'u')
    throw SqlError(sqlstate::kSyntaxError, "views cannot be unlogged");
  if (reads_temporary_relations(change, statement)) {
    change.runtime.notice(kSuccess, fmt::format("view \"{}\" will be a temporary view", name.name));
    name.make_temporary();
  }
  const Oid schema = change.schema_to_create_in(name.schema);
  name.schema = schema_name(change.catalog(), schema);
  (void)change.may_create_in(schema, name.name, false);
  // It may be dropped during the wait for its lock.
  const bool replaces = statement.replace != 0 && change.catalog().find_name(schema, name.name) != nullptr &&
                        change.lock(name, txn::LockMode::kExclusive).has_value();
  View view = replaces ? lock_view(change, name, false).value_or(View()) : View();
  if (!replaces) {
    view.name = name.name;
    view.schema = schema;
    view.owner = change.user().oid;
    give_default_grants(change.catalog(), DefaultGrants::Kind::kTable, view);
  }
  view.security_barrier = view.security_invoker = false;
  set_options(view, NODES(statement, options), false);
  view = with_query(change, view, statement);
  // pg_dump would write it as one statement, which cannot be loaded.
  if (replaces && view.needs().contains(view.oid)) throw unsupported("a view that names itself");
  if (!replaces) {
    view.oid = change.claim(schema, view.name);
    view.rule_oid = change.new_oid();
  }
  change.save(view);
}

void drop(SchemaChange& change, const Node& node) {
  const PgQuery__DropStmt& statement = *node.drop_stmt;
  std::map<Oid, View> doomed;
  for (const Node* object : NODES(statement, objects)) {
    if (const auto view = lock_view(change, QualifiedName(strings_of(NODES(*object->list, items))),
                                    statement.missing_ok != 0))
      doomed[view->oid] = *view;
  }
  for (const auto& [oid, view] : doomed) {
    change.release(view.schema, view.name);
    change.erase(view);
  }
  for (const auto& [oid, view] : doomed)
    release_views(change, oid, "view " + view.name,
                  statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
}

ViewColumn& require_column(View& view, std::string_view name) {
  const auto found = std::ranges::find(view.columns, name, &ViewColumn::name);
  if (found != view.columns.end()) return *found;
  throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", name,
                 view.name);
}

void rename(SchemaChange& change, const Node& node) {
  const PgQuery__RenameStmt& statement = *node.rename_stmt;
  std::optional<View> view =
      lock_view(change, {change.runtime, *statement.relation}, statement.missing_ok != 0);
  if (!view) return;
  if (*statement.subname == '\0') {
    (void)change.may_create_in(view->schema, statement.newname, false);
    change.rename(view->schema, view->name, statement.newname);
    return change.save(*view);
  }
  ViewColumn& column = require_column(*view, statement.subname);
  if (std::ranges::count(view->columns, statement.newname, &ViewColumn::name) > 0)
    throw SqlError(sqlstate::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)",
                   statement.newname, view->name);
  column.name = statement.newname;
  view->names_columns = true;
  change.save(*view);
}

void move(SchemaChange& change, const Node& node) {
  const PgQuery__AlterObjectSchemaStmt& statement = *node.alter_object_schema_stmt;
  std::optional<View> view =
      lock_view(change, {change.runtime, *statement.relation}, statement.missing_ok != 0);
  if (!view) return;
  change.release(view->schema, view->name);
  view->schema = change.schema_to_create_in(statement.newschema);
  (void)change.claim(view->schema, view->name);
  change.save(*view);
}

void alter(SchemaChange& change, const Node& node) {
  const PgQuery__AlterTableStmt& statement = *node.alter_table_stmt;
  std::optional<View> view =
      lock_view(change, {change.runtime, *statement.relation}, statement.missing_ok != 0);
  if (!view) return;
  for (const Node* command : NODES(statement, cmds)) {
    const PgQuery__AlterTableType action = command->alter_table_cmd->subtype;
    if (const bool resets = action == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions;
        resets || action == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions) {
      set_options(*view, NODES(*command->alter_table_cmd->def->list, items), resets);
      continue;
    }
    if (action != PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) {
      const bool suits_views = action == PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault;
      if (!suits_views && statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_VIEW)
        throw wrong_kind(view->name, "table");
      throw unsupported("this form of ALTER VIEW");
    }
    change_owner(change, *view, *command->alter_table_cmd->newowner);
  }
  change.save(*view);
}

QualifiedName commented(const PgQuery__CommentStmt& statement) {
  std::vector<std::string> parts = strings_of(NODES(*statement.object->list, items));
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) parts.pop_back();
  return QualifiedName(std::move(parts));
}

void comment(SchemaChange& change, const Node& node) {
  const PgQuery__CommentStmt& statement = *node.comment_stmt;
  View view = lock_view(change, commented(statement), false, txn::LockMode::kRead).value_or(View());
  const bool of_column = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  (of_column ? require_column(view, NODES(*statement.object->list, items).back()->string->sval).comment
             : view.comment) = statement.comment;
  change.save(view);
}

}  // namespace

std::optional<Definition> view_statement(Runtime& runtime, const Node& statement) {
  constexpr PgQuery__ObjectType kView = PG_QUERY__OBJECT_TYPE__OBJECT_VIEW;
  constexpr PgQuery__ObjectType kColumn = PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  const auto is_view = [&](const QualifiedName& name) {
    const RelationName* found = runtime.resolve(*runtime.latest_catalog(), name.schema, name.name);
    return found != nullptr && found->kind == RelationKind::kView;
  };
  // ALTER TABLE serves for a view too.
  const auto altering = [&](PgQuery__ObjectType type, const PgQuery__RangeVar* name,
                            auto action) -> std::optional<Definition> {
    if (type == kView) return {{"ALTER VIEW", action}};
    if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE && is_view({runtime, *name}))
      return {{"ALTER TABLE", action}};
    return std::nullopt;
  };
  const PgQuery__ObjectType subject = subject_of(statement);
  if (NODE_IS(statement, VIEW_STMT)) return {{"CREATE VIEW", create}};
  if (NODE_IS(statement, DROP_STMT) && subject == kView) return {{"DROP VIEW", drop}};
  if (NODE_IS(statement, COMMENT_STMT) &&
      (subject == kView || (subject == kColumn && is_view(commented(*statement.comment_stmt)))))
    return {{"COMMENT", comment}};
  if (NODE_IS(statement, ALTER_TABLE_STMT))
    return altering(statement.alter_table_stmt->objtype, statement.alter_table_stmt->relation, alter);
  if (NODE_IS(statement, ALTER_OBJECT_SCHEMA_STMT))
    return altering(subject, statement.alter_object_schema_stmt->relation, move);
  if (!NODE_IS(statement, RENAME_STMT)) return std::nullopt;
  return altering(subject == kColumn ? statement.rename_stmt->relation_type : subject,
                  statement.rename_stmt->relation, rename);
}

Oid define_materialized_view(SchemaChange& change, const PgQuery__CreateTableAsStmt& statement) {
  const PgQuery__IntoClause& into = *statement.into;
  refuse_other_fields(into.base, {"rel", "col_names", "options", "on_commit", "skip_data"});
  check_storage_options(NODES(into, options), true);
  PgQuery__ViewStmt as_view = PG_QUERY__VIEW_STMT__INIT;
  as_view.view = into.rel;
  as_view.aliases = into.col_names;
  as_view.n_aliases = into.n_col_names;
  as_view.query = statement.query;
  std::vector<OutputColumn> outputs;
  View view = with_query(change, {}, as_view, &outputs);

  std::optional<Table> table = new_table(change, *into.rel, into.on_commit, statement.if_not_exists != 0);
  if (!table) return 0;
  if (table->persistence != Persistence::kPermanent || needs_temporary_relations(change, view))
    throw unsupported("a materialized view that is unlogged or temporary, or reads temporary relations,");
  static_cast<Object&>(view) = static_cast<const Object&>(*table);
  view.materialized = table->materialized = true;
  view.rule_oid = change.new_oid();
  table->unpopulated = into.skip_data != 0;
  TableEditor editor(change, *std::move(table));
  for (std::size_t i = 0; i < outputs.size(); ++i)
    editor.add_plain_column(view.columns[i].name, {outputs[i].type, outputs[i].domain});
  editor.save();
  change.save(view);
  return view.oid;
}

View record_condition(SchemaChange& change, const Table& table, std::string_view condition) try {
  const Script script(fmt::format("CREATE VIEW policy AS SELECT FROM {} WHERE {}",
                                  qualified_name(change.catalog(), table.schema, table.name), condition),
                      change.runtime.memory);
  const Override<std::string_view> text(change.runtime.frame().text, script.text());
  View query = with_query(change, {}, *script.statements()[0]->view_stmt, nullptr, true);
  if (!query.grouping_keys.empty()) throw unsupported("in a policy, a GROUP BY that relies on a primary key");
  if (table.persistence != Persistence::kTemporary && needs_temporary_relations(change, query))
    throw unsupported("a policy that reads a temporary relation");
  for (const Oid needed : types_used_by(query)) change.rely_on(needed);
  return query;
} catch (SqlError& error) {
  error.location = -1;  // It is not in the client's text.
  throw;
}

void drop_view(SchemaChange& change, Oid view) {
  for (std::vector<Oid> doomed{view}; !doomed.empty();) {
    const Oid oid = doomed.back();
    doomed.pop_back();
    const SchemaChange::Round round(change);
    change.lock(oid, txn::LockMode::kExclusive);
    if (!change.catalog().views.contains(oid)) continue;
    const View* now = change.catalog().views.at(oid).get();
    change.runtime.notice(kSuccess, fmt::format("drop cascades to view {}", now->name));
    if (const Table* rows = change.catalog().find_table(oid)) {
      change.runtime.require_unused(*rows, "DROP MATERIALIZED VIEW");
      change.drop_tree(rows->tree, rows->name);
      erase_table(change, *rows);
    } else {
      change.release(now->schema, now->name);
      change.erase(*now);
    }
    for (const auto& [other, reader] : change.catalog().views) {
      if (reader->needs().contains(oid)) doomed.push_back(other);
    }
    release_routines(change, oid, "view " + now->name, true);
  }
}

void release_views(SchemaChange& change, Oid relation_or_key, const std::string& name, bool cascade) {
  release_views_if(
      change, [&](const View& view) { return view.needs().contains(relation_or_key); }, name, cascade);
  release_routines(change, relation_or_key, name, cascade);
}

void release_views_of_column(SchemaChange& change, const Table& table, std::uint16_t column, bool cascade) {
  release_views_if(
      change, [&](const View& view) { return view.uses_column(table.oid, table.number_of(column)); },
      fmt::format("column {} of table {}", table.columns[column].name, table.name), cascade);
}

void require_no_views_of_column(SchemaChange& change, const Table& table, std::uint16_t column) {
  for (const auto& [oid, view] : change.catalog().views) {
    if (!view->uses_column(table.oid, table.number_of(column))) continue;
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot alter type of a column used by a view or rule")
        .with_detail(fmt::format("The view {} uses column {}.", view->name, table.columns[column].name));
  }
}

}  // namespace tideline::sql
