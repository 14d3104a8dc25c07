#include "sql/ddl/on_table.h"

namespace tideline::sql {

std::pair<QualifiedName, std::string> split_subject(const Node& object) {
  std::vector<std::string> parts = strings_of(NODES(*object.list, items));
  std::string name = std::move(parts.back());
  parts.pop_back();
  return {QualifiedName(std::move(parts)), std::move(name)};
}

void DropOnTable::run(SchemaChange& change, const Node& statement) const {
  const auto [relation, name] = split_subject(*statement.drop_stmt->objects[0]);
  const auto report = [&](SqlError absent) {
    if (statement.drop_stmt->missing_ok == 0) throw std::move(absent);
    change.runtime.notice(kSuccess, absent.message + ", skipping");
  };
  // Migrations drop each such object before they make it. If there is none, nobody need wait.
  const RelationName* found = change.runtime.resolve(change.catalog(), relation.schema, relation.name);
  if (found == nullptr) return report(change.missing_relation(relation));
  const Table* seen = change.catalog().find_table(found->oid);
  if (seen == nullptr || !has(*seen, name)) return report(missing(relation.name, name));
  Table table = lock(relation);
  if (!has(table, name)) return report(missing(table.name, name));
  remove(table, name);
}

}  // namespace tideline::sql
