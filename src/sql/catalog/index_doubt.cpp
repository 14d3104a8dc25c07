#include "sql/catalog/index_doubt.h"

#include "sql/catalog/old_patterns.h"
#include "sql/catalog/routine.h"
#include "sql/parser/tokens.h"

namespace tideline::sql {
namespace {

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
      last = word;
    }
    has_changed_ = has_changed_ || (has_record && assigns_to_field);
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

}  // namespace tideline::sql
