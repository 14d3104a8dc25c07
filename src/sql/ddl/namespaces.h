// The statements on schemas, enums and domains.
//
// SchemaChange::save() takes a weak lock on each schema and type that the object needs. Whoever drops one, or
// narrows a domain, takes a strong lock first, and so finds all who need it in the catalog.
#pragma once

#include "sql/ddl/rebuild.h"

namespace tideline::sql {

struct Definition {
  std::string tag;
  void (*action)(SchemaChange& change, const Node& statement);
};

// Nothing for a statement on another kind of object.
[[nodiscard]] std::optional<Definition> schema_statement(const Node& statement);
[[nodiscard]] std::optional<Definition> type_statement(const Node& statement);

// What a DROP, a COMMENT, a RENAME or a change of owner or schema acts on. Undefined for other statements.
[[nodiscard]] PgQuery__ObjectType subject_of(const Node& statement);

void drop_schemas(SchemaChange& change, const Node& statement);
void require_create_on_database(SchemaChange& change);

// Copies to edit, which the user must own. kRead keeps out only other changes of this definition.
[[nodiscard]] Schema lock_schema(SchemaChange& change, std::string_view name, txn::LockMode mode);
[[nodiscard]] UserType lock_type(SchemaChange& change, NodeList name, txn::LockMode mode);

// Gives it an oid, and takes its name.
[[nodiscard]] UserType new_type(SchemaChange& change, NodeList name);
[[nodiscard]] UserType new_type(SchemaChange& change, const QualifiedName& written);
// They must be locked. Throws unless nothing else needs them.
void drop_types(SchemaChange& change, const std::vector<UserType>& types, bool cascade);

void create_domain(SchemaChange& change, const Node& statement);
void alter_domain(SchemaChange& change, const Node& statement);
// Has the rows that a table already holds tested against the domain that a column has been given.
void add_domain_constraints(const Catalog& catalog, Oid domain, const std::string& column,
                            NewConstraints& constraints);

}  // namespace tideline::sql
