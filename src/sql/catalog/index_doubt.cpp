#include "sql/catalog/index_doubt.h"

#include <charconv>

#include "sql/catalog/old_patterns.h"
#include "sql/catalog/routine.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::string_view kFence = "needs 0.6.0: ";

// Finds in a body a pattern that is no literal, or a row that is made in a comparison. A string is the word
// "'".
class OperandSigns {
 public:
  void add(const std::string& last, const std::string& word) {
    if (std::exchange(follows_pattern_, false) && word == "|") found_ = true;
    if (expects_pattern_ && word != "*") {
      found_ = found_ || (word != "'" && (word.empty() || !is_digit(word[0])));
      follows_pattern_ = std::exchange(expects_pattern_, false);
    }
    const bool closed_row = std::exchange(closed_row_, false);
    if (closed_row && compares(word)) found_ = true;
    if (word == "(") {
      const bool is_row = last == "row" || last.empty() || !is_letter(last[0]) || last == "return" ||
                          last == "select" || last == "from" || last == "if" || last == "when";
      open_.push_back({.takes_pattern = last == "substring" || last.starts_with("regexp_"),
                       .may_be_row = is_row,
                       .is_row = last == "row",
                       .is_compared = is_compared_});
    } else if (word == ")" && !open_.empty()) {
      closed_row_ = open_.back().is_row;
      found_ = found_ || (closed_row_ && open_.back().is_compared);
      open_.pop_back();
    } else if ((word == "," || word == "from") && !open_.empty()) {
      expects_pattern_ = std::exchange(open_.back().takes_pattern, false);
      if (word == ",") open_.back().is_row = open_.back().may_be_row;
    }
    if (word == "~") expects_pattern_ = true;
    if (word != "row" && word != "(") is_compared_ = compares(word) && last != ":";
  }

  [[nodiscard]] bool found() const { return found_; }

 private:
  struct Parenthesis {
    bool takes_pattern;
    bool may_be_row;
    bool is_row;
    bool is_compared;
  };

  static bool compares(const std::string& word) {
    return word == "=" || word == "<" || word == ">" || word == "!" || word == "in" || word == "is" ||
           word == "from";
  }

  std::vector<Parenthesis> open_;
  bool expects_pattern_ = false;
  bool follows_pattern_ = false;
  bool is_compared_ = false;
  bool closed_row_ = false;
  bool found_ = false;
};

// A body is only text, so this goes by its words, and errs towards doubt.
class Signs {
 public:
  Signs(const Catalog& catalog, const Index& index) : catalog_(catalog) {
    (void)index.any_expression([&](const Expr& root) {
      return any_node(root, [&](const Expr& node) {
        if (calls_routine(node)) add(node.index);
        has_changed_ = has_changed_ || may_have_misread_pattern(node);
        has_misread_bound_ = has_misread_bound_ || has_misread_bound(node);
        return false;
      });
    });
    while (!unread_.empty()) {
      const Routine& next = *unread_.back();
      unread_.pop_back();
      read(next);
    }
  }

  [[nodiscard]] IndexDoubt doubt() const {
    if (has_changed_ || (matches_patterns_ && has_misread_bound_)) return IndexDoubt::kChangedMeaning;
    if (catches_errors_) return IndexDoubt::kCaughtErrors;
    return seen_.empty() ? IndexDoubt::kNone : IndexDoubt::kSlight;
  }

 private:
  void add(Oid oid) {
    const Routine* routine = find_routine(catalog_, oid);
    if (routine != nullptr && routine->volatility == Volatility::kImmutable && seen_.insert(oid).second)
      unread_.push_back(routine);
  }

  void add_all_named(const std::string& name) {
    if (!called_.insert(name).second) return;
    for (const auto& [oid, routine] : catalog_.routines) {
      if (routine->name == name) add(oid);
    }
  }

  void read(const Routine& routine) {
    for (const Oid needed : routine.needs) add(needed);
    bool has_record = false;
    bool assigns_to_field = false;
    bool in_targets = false;  // At the start of a statement, or after INTO.
    std::string last;
    OperandSigns operands;
    Tokens tokens(routine.body);
    for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
      const std::string word = is_string_token(token) ? "'" : name_in(token);
      if (word == "'") {
        has_misread_bound_ = has_misread_bound_ || has_misread_bound(token);
        has_changed_ = has_changed_ || token.contains("\\v");
      }
      if (word == "(") add_all_named(last);
      if (word == "~" || word == "substring" || word.starts_with("regexp_")) matches_patterns_ = true;
      if (last == "exception" && word == "when") catches_errors_ = true;
      if (word == "record") has_record = true;
      if (word == "." && in_targets) assigns_to_field = true;
      const bool begins = last == ";" || last == "begin" || last == "then" || last == "else" ||
                          last == "loop" || last == "into" || last == "strict";
      in_targets = begins || (in_targets && (word == "," || last == ","));
      operands.add(last, word);
      last = word;
    }
    has_changed_ = has_changed_ || operands.found() || (has_record && assigns_to_field);
  }

  const Catalog& catalog_;
  std::set<Oid> seen_;
  std::set<std::string> called_;
  std::vector<const Routine*> unread_;
  bool has_changed_ = false;
  bool matches_patterns_ = false;
  bool has_misread_bound_ = false;
  bool catches_errors_ = false;
};

}  // namespace

bool needs_vouching(const Index& index) {
  const auto raises_doubt = [](const Expr& node) {
    return calls_routine(node) || may_have_misread_pattern(node);
  };
  return index.any_expression([&](const Expr& root) { return any_node(root, raises_doubt); });
}

void find_doubts(Table& table, const Catalog& catalog) {
  if (table.is_partitioned() || table.persistence == Persistence::kTemporary) return;
  for (Index& index : table.indexes) {
    if (index.vouched_for || !index.is_valid()) continue;
    index.doubt = Signs(catalog, index).doubt();
    // It must not be read by a sibling's plan.
    if (index.doubt > IndexDoubt::kSlight) table.index_shape.append(bytes_of(index.oid));
  }
}

void remove_fences(Index& index) {
  if (index.parts.empty() || !index.parts.front().expression.text.starts_with(kFence)) return;
  std::string& first = index.parts.front().expression.text;
  std::string_view rest = std::string_view(first).substr(kFence.size());
  std::size_t size = 0;
  rest.remove_prefix(std::from_chars(rest.begin(), rest.end(), size).ptr - rest.begin());
  if (!rest.starts_with(':') || size >= rest.size()) return;  // It stays unbound.
  index.predicate.text = rest.substr(1 + size);
  first = std::string(rest.substr(1, size));
}

}  // namespace tideline::sql
