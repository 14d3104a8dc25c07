// CREATE TABLE AS and SELECT INTO.
#pragma once

#include <deque>
#include "sql/session/portal.h"

namespace tideline::sql {

// Inserts what a started query gives, and counts it.
std::uint64_t fill_table(Runtime& runtime, Oid oid, Portal& rows);

class TableFromQuery {
 public:
  // The statement must have an into_clause_of(), and outlive this.
  explicit TableFromQuery(const Node& statement);
  TableFromQuery(const TableFromQuery&) = delete;
  TableFromQuery& operator=(const TableFromQuery&) = delete;
  ~TableFromQuery() = default;

  [[nodiscard]] const Node* query() const { return &query_; }  // Without INTO.
  // With the parameters of the statement's portal. Gives the tag.
  [[nodiscard]] std::string run(Runtime& runtime, const Portal& portal) const;

 private:
  [[nodiscard]] bool is_wanted(Runtime& runtime) const;
  Oid create(Runtime& runtime, std::span<const OutputColumn> columns) const;

  const PgQuery__IntoClause& into_;
  bool if_not_exists_ = false;
  Node query_;
  std::deque<PgQuery__SelectStmt> copies_;
};

}  // namespace tideline::sql
