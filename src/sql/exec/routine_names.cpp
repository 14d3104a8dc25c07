// The part of Runtime that finds routines and row types by their names.
#include "sql/catalog/namespaces.h"
#include "sql/catalog/routine.h"
#include "sql/exec/runtime.h"
#include "sql/expr/binder.h"
#include "sql/expr/postgres_names.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace tideline::sql {

std::vector<const Routine*> Runtime::resolve_routines(const Catalog& in, std::string_view schema,
                                                      std::string_view name) const {
  std::vector<const Routine*> found;
  if (in.routines.empty()) return found;
  if (schema == kNumberedTypes) {
    const Routine& routine = require_routine(in, parse_object_name(TypeId::kOid, name, *this));
    (void)schemas_meant(in, schema_name(in, routine.schema));
    return {&routine};
  }
  for (const Oid each : schema.empty() ? search_path(in, true) : schemas_meant(in, schema)) {
    if (each == kCatalogSchemaOid) found.push_back(nullptr);
    for (auto [at, end] = in.routine_names.equal_range({each, std::string(name)}); at != end; ++at)
      found.push_back(at->second);
  }
  if (found.size() == 1 && found[0] == nullptr) found.clear();
  return found;
}

std::optional<Oid> Runtime::parse_routine_name(TypeId kind, std::string_view text) const {
  const Script script(fmt::format("DROP FUNCTION {}", text), memory);
  const PgQuery__DropStmt& statement = *script.statements()[0]->drop_stmt;
  const PgQuery__ObjectWithArgs& written = *statement.objects[0]->object_with_args;
  const bool has_types = kind == TypeId::kRegprocedure;
  if (script.statements().size() > 1 || statement.n_objects > 1 ||
      has_types == (written.args_unspecified != 0))
    throw invalid_input(type_name(kind), text);
  std::vector<Oid> types;
  for (const Node* type : NODES(written, objargs)) types.push_back(bind_type(*type->type_name, *this).oid());
  const std::vector<std::string> parts = strings_of(NODES(written, objname));
  const Routine* found = nullptr;
  for (const Routine* each : find_routines(parts.size() > 1 ? parts[parts.size() - 2] : "", parts.back())) {
    if (each == nullptr || (has_types && each->signature() != types)) continue;
    if (found == nullptr) found = each;
    if (found->signature() != each->signature())
      throw SqlError(sqlstate::kAmbiguousFunction, "more than one function named \"{}\"", text);
  }
  if (found != nullptr) return found->oid;
  if (postgres_has_function(parts.back()))
    throw unsupported(fmt::format("\"{}\" as a {}", text, type_name(kind)));
  return std::nullopt;
}

bool Runtime::is_visible(const Routine& routine) const {
  for (const Routine* each : find_routines("", routine.name)) {
    if (each != nullptr && each->signature() == routine.signature()) return each->oid == routine.oid;
  }
  return false;
}

std::optional<std::string> Runtime::routine_name(TypeId kind, Oid oid) const {
  const Routine* routine = find_routine(*shared_catalog(), oid);
  if (routine == nullptr) return std::nullopt;
  return (is_visible(*routine) ? quote_identifier(routine->name)
                               : qualified_name(*shared_catalog(), routine->schema, routine->name)) +
         (kind == TypeId::kRegprocedure ? signature_text(routine->signature(), *this) : "");
}

std::vector<CompositeField> Runtime::fields_of_type(TypeId type) const {
  if (auto fields = fields_of_row(*shared_catalog(), type)) return *std::move(fields);
  throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", static_cast<Oid>(type));
}

void Runtime::check_domain(Oid domain, Value value, Arena& arena) {
  take_newest_labels();
  sql::check_domain(catalog_of_type(domain), domain, value, {this, &arena});
}

TypeId Runtime::row_type_named(std::span<const std::string> names) const {
  const std::string schema = names.size() > 1 ? names[names.size() - 2] : "";
  const std::optional<NamedType> found = find_user_type(schema, names.back());
  if (found && is_composite(found->type.id)) return found->type.id;
  if (resolve_system_view(*shared_catalog(), schema, names.back()) != nullptr)
    throw unsupported("a catalog's row as a type");
  throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", names.back());
}

NamedType Runtime::type_of_column(std::span<const std::string> names) const {
  if (names.size() == 1)
    throw SqlError(sqlstate::kUndefinedObject, "variable \"{}\" does not exist", names[0]);
  for (const CompositeField& field : fields_of_type(row_type_named(names.first(names.size() - 1)))) {
    if (field.name == names.back()) return {field.type, field.domain};
  }
  throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", names.back(),
                 names[names.size() - 2]);
}

}  // namespace tideline::sql
