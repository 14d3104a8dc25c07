// Finds the subqueries and window calls that one query level has written more than once.
#pragma once

#include "sql/expr/binder.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

class Repeats {
 public:
  Repeats(const ParameterTypes& parameters, Environment& session)
      : parameters_(parameters), session_(session) {}

  // So that `e.account` and `account` count as the same.
  void record_column(const PgQuery__ColumnRef& written, ExprPtr bound);
  // Once it is bound. Gives the number of the first that is the same, which may be its own.
  [[nodiscard]] std::uint32_t first_like(const ProtobufCMessage& written, std::uint32_t number);

 private:
  [[nodiscard]] std::optional<bool> judge(const Node& left, const Node& right) const;

  const ParameterTypes& parameters_;
  Environment& session_;
  std::map<const PgQuery__ColumnRef*, ExprPtr> columns_;
  std::vector<std::pair<const ProtobufCMessage*, std::uint32_t>> firsts_;
};

}  // namespace tideline::sql
