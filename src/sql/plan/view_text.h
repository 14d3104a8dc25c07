// From a View to a query again: a bound one for its readers, and text for people and dumps.
#pragma once

#include "sql/catalog/view.h"
#include "sql/parser/parser.h"
#include "sql/plan/scope.h"

namespace tideline::sql {

// A view's query, in which names mean what they did when it was made.
struct BoundView {
  std::map<int, const Mention*> relations;  // By location. Routines too.
  std::shared_ptr<const Script> script;
};

[[nodiscard]] std::shared_ptr<const BoundView> parse_view(const View& view, Runtime& runtime,
                                                          MemoryAccount* account);

// Gives a relation the name and the columns that the view knows it by, and hides any others.
void name_as_mentioned(Relation& relation, const Mention& mention, const Catalog& catalog);

// Adds it to the scope's relations. Its tables are read with its owner's privileges.
[[nodiscard]] Relation& add_view(QueryScope& scope, const View& view);
// Zero unless the values of a view's column, from 0, are of a domain.
[[nodiscard]] Oid domain_of_view_column(Runtime& runtime, Oid view, std::size_t column);

// A query that gives the view's rows in this session, though perhaps under other names.
[[nodiscard]] std::string view_query(const View& view, Runtime& runtime);
// One that gives them under their own names, and picks the same functions among later overloads.
[[nodiscard]] std::string view_definition(const View& view, Runtime& runtime);

// That of a policy (catalog/policies.h), as CREATE POLICY would take it now.
[[nodiscard]] std::string condition_text(const View& condition, Runtime& runtime);

// Whether an item of a select list or of FROM has no alias, and so takes the name of a type in a cast, which
// `is_meant` picks out.
[[nodiscard]] bool is_named_after_type(const Node& item,
                                       const std::function<bool(const PgQuery__TypeName&)>& is_meant);
// Only a view of release 0.3.0 can have such an item for a user's type.
[[nodiscard]] bool takes_a_name_from(const UserType& type, const View& view, Runtime& runtime);

// What `words` replace may have needed no space around it, as in FROM"t"WHERE. Gives their location.
int append_apart(std::string& text, std::string_view words, std::string_view following);

}  // namespace tideline::sql
