// The library builds and walks trees recursively without watching its stack, so `1+1+...` could end
// the process. This bounds the depth from above, from the tokens alone.
#include <algorithm>
#include <vector>

#include "sql/error.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// A level of a tree needs at least one token, so the true limit applies well before this one.
constexpr std::size_t kMaxDepthEstimate = 4 * kMaxNesting;

// The inside of one pair of brackets, or of CASE ... END.
struct Level {
  bool is_case = false;
  std::size_t spanning = 0;  // Operators that nest across commas: UNION, JOIN.
  std::size_t run = 0;       // Tokens since the last separator of a flat list.
  std::size_t longest_run = 0;
  std::size_t deepest_child = 0;
  std::size_t open_betweens = 0;

  void separate() { longest_run = std::max(longest_run, std::exchange(run, 0)); }
  [[nodiscard]] std::size_t depth() const {
    return 1 + spanning + std::max(run, longest_run) + deepest_child;
  }
};

class DepthEstimate {
 public:
  void add(std::string_view token) {
    const bool qualified = std::exchange(after_dot_, token == ".");
    if (token == "(" || token == "[") {
      open(false);
    } else if (token == ")" || token == "]") {
      while (levels_.back().is_case) close();
      if (levels_.size() > 1) close();
    } else if (token == ",") {
      levels_.back().separate();
    } else if (token == ";" && levels_.size() == 1) {
      levels_.back() = {};
    } else if (!qualified && is_letter(token[0]) && token.size() <= std::string_view("intersect").size()) {
      add_word(lowercase(token));
    } else {
      ++levels_.back().run;
    }
    check();
  }

  void finish() {
    while (levels_.size() > 1) close();
    check();
  }

 private:
  void add_word(const std::string& word) {
    Level& level = levels_.back();
    if (word == "case") return open(true);
    if (word == "end" && level.is_case) return close();
    if (word == "union" || word == "intersect" || word == "except" || word == "join") {
      ++level.spanning;
    } else if (word == "between") {
      ++level.open_betweens;
      ++level.run;
    } else if (word == "and" && level.open_betweens > 0) {
      --level.open_betweens;
    } else if ((word == "and" || word == "or" || word == "when") && level.open_betweens == 0) {
      level.separate();
    } else {
      ++level.run;
    }
  }

  void open(bool is_case) {
    ++levels_.back().run;
    levels_.push_back({.is_case = is_case});
  }
  void close() {
    const std::size_t depth = levels_.back().depth();
    levels_.pop_back();
    levels_.back().deepest_child = std::max(levels_.back().deepest_child, depth);
  }
  void check() const {
    if (levels_.size() + levels_.back().depth() > kMaxDepthEstimate) {
      throw SqlError(sqlstate::kStatementTooComplex, "statement is nested more than {} levels deep",
                     kMaxNesting);
    }
  }

  std::vector<Level> levels_ = std::vector<Level>(1);
  bool after_dot_ = false;
};

}  // namespace

std::size_t check_complexity(std::string_view text) {
  if (text.size() <= kMaxDepthEstimate) return 0;
  Tokens tokens(text);
  DepthEstimate estimate;
  std::size_t count = 0;
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    estimate.add(token);
    if (token != "," && ++count > kMaxTokens) {
      throw SqlError(sqlstate::kStatementTooComplex, "query text has more than {} tokens", kMaxTokens)
          .with_hint("Send it in parts, or load the rows with COPY.");
    }
  }
  estimate.finish();
  return count;
}

}  // namespace tideline::sql
