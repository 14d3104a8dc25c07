// Accumulators for kAggregate nodes. count(*) has no args.
#pragma once

#include <memory>
#include <span>

#include "sql/expr/expr.h"

namespace tideline::sql {

// One aggregate over one group. The caller evaluates `args` and applies `filter` and `distinct`.
class Accumulator {
 public:
  virtual ~Accumulator() = default;
  // Skips NULLs where SQL does, and copies what it keeps.
  virtual void add(std::span<const Value> args, const FormatContext& context) = 0;
  // Takes back what was added first, if it can do so exactly. After false it must be reset.
  virtual bool remove(std::span<const Value> /*args*/) { return false; }
  // May point into `arena` or this accumulator.
  [[nodiscard]] virtual Value result(Arena& arena) const = 0;
  virtual void reset() = 0;
  // What it holds beyond size(), such as a long text.
  [[nodiscard]] virtual std::size_t outside_bytes() const { return 0; }
  // Whether a user's code makes its state, which can then grow with every row.
  [[nodiscard]] virtual bool may_grow() const { return false; }

  // For keeping many side by side: constructs a copy in size() bytes of the largest alignment.
  [[nodiscard]] virtual std::size_t size() const = 0;
  virtual void copy_to(void* place) const = 0;
};

template <class Self>
class Placeable : public Accumulator {
 public:
  [[nodiscard]] std::size_t size() const final { return sizeof(Self); }
  void copy_to(void* place) const final { new (place) Self(static_cast<const Self&>(*this)); }

 private:
  friend Self;
  Placeable() = default;
};

[[nodiscard]] std::unique_ptr<Accumulator> make_accumulator(const Expr& aggregate);

}  // namespace tideline::sql
