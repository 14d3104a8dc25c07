#include "sql/catalog/leaps.h"

#include <algorithm>

#include "sql/catalog/given_numbers.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/error.h"
#include "txn/sequences.h"

namespace tideline::sql {
namespace {

constexpr std::int64_t kShortLeapSteps = 10'000'000;            // It fits an `integer` column.
constexpr std::int64_t kLongLeapSteps = std::int64_t{1} << 40;  // Ten months at 40,000 a second.
constexpr std::int64_t kLeapsThatFit = 100;                     // In what a sequence has left.

bool names_relation(const Expr& node) {
  return node.kind == ExprKind::kConstant && node.type.id == TypeId::kRegclass &&
         !node.constant.get().is_null();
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

// Nobody expects the numbers of a temporary sequence to outlast its session.
bool needs_guard(const Catalog& catalog, const Sequence& sequence) {
  return !sequence.rules.cycle && !is_temporary_schema(catalog, sequence.schema);
}

}  // namespace

std::optional<std::int64_t> leap_by(std::int64_t most_steps, std::int64_t from,
                                    const txn::SequenceRules& rules) {
  const __int128_t left = (__int128_t{rules.increment > 0 ? rules.max : rules.min} - from) / rules.increment;
  const __int128_t steps = std::min<__int128_t>(most_steps, left / kLeapsThatFit);
  if (rules.cycle || steps <= 0) return std::nullopt;
  return static_cast<std::int64_t>(from + steps * rules.increment);
}

Leaps::Leaps(const Catalog& catalog) {
  for (const auto& entry : catalog.tables) {
    const Table& table = *entry.second;
    for (std::size_t i = 0; i < table.columns.size(); ++i) {
      const ExprPtr& value = table.columns[i].default_value.bound;
      if (!value) continue;
      const auto number = static_cast<std::uint16_t>(i);
      (void)any_node(*value, [&](const Expr& node) {
        if (!names_relation(node)) return false;
        const auto sequence = static_cast<Oid>(node.constant.get().as_integer());
        bool& so_far = feeds_only_bigints_.try_emplace(sequence, true).first->second;
        so_far = so_far && function_name(*value) == "nextval" && takes_any_bigint(table, number) &&
                 referrers_take_any_bigint(catalog, table, number);
        return false;
      });
    }
  }
}

// Where no column's default draws from the sequence, nothing shows what its numbers must fit.
bool Leaps::is_long(Oid sequence) const {
  const auto found = feeds_only_bigints_.find(sequence);
  return found != feeds_only_bigints_.end() && found->second;
}

std::optional<std::int64_t> Leaps::end_of(const Sequence& sequence, std::int64_t from) const {
  return leap_by(is_long(sequence.oid) ? kLongLeapSteps : kShortLeapSteps, from, sequence.rules);
}

txn::LeapGuard guard_of(const Catalog& catalog, const Sequence& sequence) {
  if (!needs_guard(catalog, sequence)) return {};
  const auto reach = [&catalog, &sequence](std::int64_t from, std::int64_t wanted) {
    // The short leap mostly does, and needs no look at every table.
    const std::optional<std::int64_t> end = leap_by(kShortLeapSteps, from, sequence.rules);
    return end && !sequence.rules.is_past(wanted, *end) ? end : Leaps(catalog).end_of(sequence, from);
  };
  return {.rules = &sequence.rules, .reach = reach};
}

void guard_change(txn::Database& database, const txn::Transaction& changer, const Catalog& before,
                  const Sequence& changed) {
  const Sequence* earlier = before.find_sequence(changed.oid);
  if (earlier == nullptr || !needs_guard(before, changed)) return;
  Result<> kept =
      txn::keep_within_earlier_leap(database, changer,
                                    {earlier->tree, guard_of(before, *earlier), changed.tree, changed.rules,
                                     names_payload(before, *earlier).encode(0, 0)});
  // Another session may have dropped or renewed it.
  if (kept || kept.error().code != ErrorCode::kNotFound) must(std::move(kept));
}

void guard_lengthened_leaps(txn::Database& database, const txn::Transaction& changer, const Catalog& before,
                            const Catalog& after) {
  if (before.sequences.empty()) return;
  const Leaps earlier(before);
  const Leaps present(after);
  for (const auto& [oid, sequence] : after.sequences) {
    if (present.is_long(oid) && !earlier.is_long(oid)) guard_change(database, changer, before, *sequence);
  }
}

}  // namespace tideline::sql
