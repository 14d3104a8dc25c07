// Small helpers for reading libpg_query's syntax trees.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/key_codec.h"

namespace tideline::sql {

using Node = PgQuery__Node;
using NodeList = std::span<Node* const>;

// A repeated field: `for (const Node* target : NODES(select, target_list))`.
#define NODES(message, field) ::tideline::sql::NodeList((message).field, (message).n_##field)
// Which kind a node is: `NODE_IS(node, COLUMN_REF)`.
#define NODE_IS(node, kind) ((node).node_case == PG_QUERY__NODE__NODE_##kind)

// Throws 0A000, naming the clause, if any field is set that `handled` does not list. Every reader of
// a message calls this, so that no clause is ignored by oversight.
void refuse_other_fields(const ProtobufCMessage& message, std::initializer_list<std::string_view> handled);

// Every node inside `tree`, parents first.
void for_each_node(const ProtobufCMessage& tree, const std::function<void(const Node&)>& visit);

// Such as `t.*` or `(f(x)).*`.
[[nodiscard]] bool ends_in_star(const Node& node);
// The parts of a dotted name, without a last star.
[[nodiscard]] std::vector<std::string> names_before_star(const PgQuery__ColumnRef& name);
// The text of each String node.
[[nodiscard]] std::vector<std::string> strings_of(NodeList nodes);

// A kind of statement or clause in SQL's words, such as "CREATE VIEW".
[[nodiscard]] std::string node_name(const Node& node);
// An enumerator without its prefix, in words: OBJECT_FOREIGN_TABLE is "FOREIGN TABLE".
[[nodiscard]] std::string enum_name(const ProtobufCEnumDescriptor& type, int value);

// The argument of an option, as in `WITH (format csv, header)`. These throw 42601.
[[nodiscard]] std::string option_text(const PgQuery__DefElem& option);
[[nodiscard]] bool option_flag(const PgQuery__DefElem& option);
[[nodiscard]] std::int64_t option_integer(const PgQuery__DefElem& option);
// The text of an A_Const that is not NULL.
[[nodiscard]] std::string constant_text(const Node& node);

[[nodiscard]] KeyOrder key_order(PgQuery__SortByDir direction, PgQuery__SortByNulls nulls);
[[nodiscard]] KeyOrder key_order(const PgQuery__SortBy& item);

}  // namespace tideline::sql
