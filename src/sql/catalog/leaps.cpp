#include "sql/catalog/leaps.h"

#include <algorithm>

namespace tideline::sql {
namespace {

constexpr std::int64_t kShortLeapSteps = 10'000'000;            // It fits an `integer` column.
constexpr std::int64_t kLongLeapSteps = std::int64_t{1} << 40;  // Ten months at 40,000 a second.
constexpr std::int64_t kLeapsThatFit = 100;                     // In what a sequence has left.

bool names(const Expr& node, Oid sequence) {
  return node.kind == ExprKind::kConstant && node.type.id == TypeId::kRegclass &&
         !node.constant.get().is_null() && node.constant.get().as_integer() == sequence;
}

bool reads(const StoredExpr& expr, std::uint16_t column) {
  const auto is_column = [&](const Expr& node) {
    return node.kind == ExprKind::kColumn && node.index == column;
  };
  return expr.bound && any_node(*expr.bound, is_column);
}

// A range of partitions, a check or a narrower type could refuse every number after a long leap.
bool takes_any_bigint(const Table& table, std::uint16_t number) {
  const Column& column = table.columns.at(number);
  const auto limits = [&](const Check& check) { return reads(check.condition, number); };
  const auto divides = [&](const KeyPart& part) {
    return part.column == number || reads(part.expression, number);
  };
  const auto derives = [&](const Column& other) {
    return other.generated && reads(other.default_value, number);
  };
  return column.type.id == TypeId::kInt8 && column.domain == 0 &&
         std::ranges::none_of(table.checks, limits) &&
         std::ranges::none_of(table.partition_key.parts, divides) &&
         std::ranges::none_of(table.columns, derives);
}

bool referrers_take_any_bigint(const Catalog& catalog, const Table& table, std::uint16_t number) {
  for (const Oid oid : table.children) {
    const Table* child = catalog.find_table(oid);
    if (child == nullptr) continue;
    for (const ForeignKey& key : child->foreign_keys) {
      const auto index = std::ranges::find(table.indexes, key.parent_index, &Index::oid);
      if (key.parent != table.oid || index == table.indexes.end()) continue;
      for (std::size_t i = 0; i < key.columns.size(); ++i) {
        if (index->parts.at(key.parent_parts.at(i)).column == number &&
            !takes_any_bigint(*child, key.columns[i]))
          return false;
      }
    }
  }
  return true;
}

// Where no column's default draws from the sequence, nothing shows what its numbers must fit.
bool feeds_only_bigints(const Catalog& catalog, const Sequence& sequence) {
  const auto is_sequence = [&](const Expr& node) { return names(node, sequence.oid); };
  bool feeds = false;
  for (const auto& [oid, table] : catalog.tables) {
    for (std::size_t i = 0; i < table->columns.size(); ++i) {
      const ExprPtr& value = table->columns[i].default_value.bound;
      if (!value || !any_node(*value, is_sequence)) continue;
      const auto number = static_cast<std::uint16_t>(i);
      if (function_name(*value) != "nextval" || !takes_any_bigint(*table, number) ||
          !referrers_take_any_bigint(catalog, *table, number))
        return false;
      feeds = true;
    }
  }
  return feeds;
}

}  // namespace

std::optional<std::int64_t> leap_by(std::int64_t most_steps, std::int64_t from,
                                    const txn::SequenceRules& rules) {
  const __int128_t left = (__int128_t{rules.increment > 0 ? rules.max : rules.min} - from) / rules.increment;
  const __int128_t steps = std::min<__int128_t>(most_steps, left / kLeapsThatFit);
  if (rules.cycle || steps <= 0) return std::nullopt;
  return static_cast<std::int64_t>(from + steps * rules.increment);
}

std::optional<std::int64_t> leap_of(const Catalog& catalog, const Sequence& sequence, std::int64_t from) {
  return leap_by(feeds_only_bigints(catalog, sequence) ? kLongLeapSteps : kShortLeapSteps, from,
                 sequence.rules);
}

txn::LeapGuard guard_of(const Catalog& catalog, const Sequence& sequence) {
  if (sequence.rules.cycle) return {};
  const auto reach = [&catalog, &sequence](std::int64_t from, std::int64_t wanted) {
    // The short leap mostly does, and needs no look at every table.
    const std::optional<std::int64_t> end = leap_by(kShortLeapSteps, from, sequence.rules);
    return end && !sequence.rules.is_past(wanted, *end) ? end : leap_of(catalog, sequence, from);
  };
  return {.rules = &sequence.rules, .reach = reach};
}

}  // namespace tideline::sql
