// Compares syntax trees.
#pragma once

#include <optional>

#include "sql/parser/nodes.h"

namespace tideline::sql {

// Nothing leaves two nodes to be compared as they are written.
using NodeJudge = std::function<std::optional<bool>(const Node&, const Node&)>;

// Locations do not count. `judge` is asked first about each pair of nodes of one kind.
[[nodiscard]] bool same_syntax(const ProtobufCMessage& left, const ProtobufCMessage& right,
                               const NodeJudge& judge);

}  // namespace tideline::sql
