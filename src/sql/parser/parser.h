// SQL text to syntax trees, by PostgreSQL's own grammar (libpg_query).
#pragma once

#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/error.h"
#include "sql/memory.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

// Levels of a syntax tree. Everything that walks one is recursive.
inline constexpr int kMaxNesting = 1000;
inline constexpr std::size_t kMaxTokens = 1'000'000;  // Words, literals and operators in one text.

// The statements of one text. Immutable, and owns its nodes.
class Script {
 public:
  // Throws 42601, 53200, or 54001 past the limits of nesting and tokens. A client's text needs an account.
  explicit Script(std::string_view text, MemoryAccount* account = nullptr);

  void charge_to(MemoryAccount& account) { charge_.move_to(&account); }

  [[nodiscard]] const std::string& text() const { return text_; }
  [[nodiscard]] const std::vector<const Node*>& statements() const { return statements_; }
  // Empty if there is no such statement.
  [[nodiscard]] std::string_view text_of(std::size_t statement) const {
    return statement < parts_.size() ? parts_[statement] : std::string_view();
  }

 private:
  std::optional<SqlError> parse();

  MemoryCharge charge_;
  std::size_t tree_bytes_ = 0;
  std::string text_;
  std::pmr::monotonic_buffer_resource memory_;
  std::vector<const Node*> statements_;
  std::vector<std::string_view> parts_;
};

// An expression that the catalog keeps as text.
class ParsedExpression {
 public:
  explicit ParsedExpression(std::string_view text) : script_("SELECT " + std::string(text)) {}
  [[nodiscard]] const Node& node() const {
    return *script_.statements()[0]->select_stmt->target_list[0]->res_target->val;
  }

 private:
  Script script_;
};

// Of a condition such as "unique_violation", from PostgreSQL's own list.
[[nodiscard]] std::optional<std::string> sqlstate_named(std::string_view condition);

// Throws 54001 unless the parser can be trusted with `text` on a thread's stack. Gives the number
// of its tokens, or 0 for a short text.
std::size_t check_complexity(std::string_view text);
// The same statements without the newer syntax that the grammar has refused, if that is possible.
[[nodiscard]] std::optional<std::string> rewrite_newer_syntax(std::string_view text, const SqlError& refusal);

}  // namespace tideline::sql
