// A policy's condition is stored as the View of "SELECT FROM table WHERE (condition)". So it may have
// subqueries, and nothing that is renamed or added changes what it means (S11).
#pragma once

#include "sql/catalog/view.h"

namespace tideline::sql {

// Of Policy::filter or Policy::check, which must not be empty. Its first mention is the policy's table.
[[nodiscard]] inline View condition_in(ByteView stored) {
  View query;
  decode_record(stored, query);
  return query;
}

[[nodiscard]] std::vector<View> conditions_of(const Policy& policy);
// Names something that the condition uses and the catalog lacks. Empty if there is nothing.
[[nodiscard]] std::string find_missing_need(const View& condition, const Catalog& catalog);

}  // namespace tideline::sql
