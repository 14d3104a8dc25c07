// Simple queries that differ only in their literals, as drivers that fill in values send them. Those literals
// that have been seen to vary become parameters of one shared statement (S15).
#pragma once

#include <atomic>

#include "sql/session/prepared.h"

namespace tideline::sql {

// The plain numbers and strings of a text, as they are written.
using Literals = std::vector<std::string_view>;

// Appends the text to `masked`, with only the kind of each of those. False if it has a parameter.
[[nodiscard]] bool take_literals(std::string_view text, Bytes& masked, Literals& literals);

// Immutable once it is shared, except for its rest.
class Shape {
 public:
  // For a text that has been seen once.
  Shape(ByteView key, const Literals& literals);
  // The same, and whatever differs in these varies too.
  Shape(const Shape& earlier, const Literals& literals);

  // Whether these differ only where it has parameters.
  [[nodiscard]] bool covers(const Literals& literals) const;

  // Gives it a statement, unless that might act in any way unlike the text. `literals` point into `text`,
  // which `script` was parsed from. `describe` may throw.
  void prepare(std::shared_ptr<const Script> script, std::string_view text, const Literals& literals,
               Runtime& runtime, const std::function<void(Prepared&)>& describe);
  // The text of a parameter's value.
  [[nodiscard]] std::string_view parameter(std::size_t index, const Literals& literals, Arena& arena) const;
  // Works out what the planner would have, had it seen these values. False, or an error, if that would have
  // changed the plan.
  [[nodiscard]] bool folds_alike(EvalContext context) const;

  // Such texts are planned one by one for a while.
  void rest() const { rests_ = kLongRest; }
  [[nodiscard]] bool rests() const { return rests_ > 0 && --rests_ > 0; }

  [[nodiscard]] ByteView key() const { return key_; }
  void charge_to(MemoryAccount& account);

  std::shared_ptr<Prepared> prepared;

 private:
  static constexpr int kLongRest = 1000;

  struct Parameter {
    std::size_t literal;
    bool negated = false;
  };

  bool lift(Prepared& statement, std::string_view text, const Literals& literals);

  Bytes key_;
  std::vector<std::optional<std::string>> fixed_;  // Nothing for a literal that varies.
  std::vector<Parameter> parameters_;
  std::vector<ExprPtr> unfolded_;
  mutable std::atomic<int> rests_ = 0;
  MemoryCharge memory_;
};

}  // namespace tideline::sql
