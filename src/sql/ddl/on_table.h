// Objects that statements name as "name ON table": triggers and policies.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tideline::sql {

// The table, and the name.
[[nodiscard]] std::pair<QualifiedName, std::string> split_subject(const Node& object);

// DROP of such an object, with or without IF EXISTS.
struct DropOnTable {
  std::function<bool(const Table& table, const std::string& name)> has;
  std::function<SqlError(const std::string& table, const std::string& name)> missing;
  std::function<Table(const QualifiedName& relation)> lock;
  // Gets the locked table, which has the object.
  std::function<void(Table& table, const std::string& name)> remove;

  void run(SchemaChange& change, const Node& statement) const;
};

}  // namespace tideline::sql
