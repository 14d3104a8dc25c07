#include "sql/system/partition_views.h"
#include <fmt/ranges.h>
#include <ranges>
#include "sql/catalog/partitions.h"
#include "sql/expr/function.h"
#include "sql/system/view_builder.h"
#include "sql/types/io.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using Relation = const ListedRelation*;

std::string value_text(TypeId type, const BoundValue& bound, const FormatContext& names) {
  if (bound.kind != BoundValue::Kind::kValue)
    return bound.kind == BoundValue::Kind::kMinValue ? "MINVALUE" : "MAXVALUE";
  const Value value = bound.value.get();
  if (value.is_null()) return "NULL";
  if (type == kBool) return value.is_true() ? "true" : "false";
  const std::string text = to_text(type, value, names);
  const bool reads_back = type == kInt4 || (type == kNumeric && text.contains('.'));
  return reads_back && is_digit(text[0]) ? text : quote_literal(text);
}

Value key_definition(const Call& call) {
  const Table* table = call.environment().catalog().find_table(call.oid(0));
  if (table == nullptr || !table->is_partitioned()) return {};
  std::string parts;
  for (std::size_t i = 0; i < table->partition_key.parts.size(); ++i)
    parts += (i == 0 ? "" : ", ") + index_column(*table, table->partition_key, i, {call.environment()});
  return call.keep(
      fmt::format("{} ({})", table->partitioning == Partitioning::kList ? "LIST" : "RANGE", parts));
}

ExprPtr operand_of(const Table& table, const KeyPart& part) {
  return part.expression ? part.expression.bound : make_column(table.columns[part.column].type, part.column);
}

ExprPtr null_test(ExprKind kind, ExprPtr operand) {
  return finish({.kind = kind, .type = kBool, .args = {std::move(operand)}});
}

// That the key is not below `end`, or else that it is. Null if that is always so.
ExprPtr range_end_condition(const Table& parent, const std::vector<BoundValue>& end, bool is_lower) {
  const auto open = is_lower ? BoundValue::Kind::kMinValue : BoundValue::Kind::kMaxValue;
  std::vector<ExprPtr> arms;
  std::vector<ExprPtr> equal;
  for (std::size_t i = 0; i < end.size() && end[i].kind == BoundValue::Kind::kValue; ++i) {
    const ExprPtr key = operand_of(parent, parent.partition_key.parts[i]);
    const ExprPtr value = make_constant(key->type, end[i].value.get());
    const bool inclusive = i + 1 == end.size() ? is_lower : end[i + 1].kind == open;
    const CompareOp above = inclusive ? CompareOp::kGreaterOrEqual : CompareOp::kGreater;
    equal.push_back(make_compare(is_lower ? above : commute(above), key, value));
    arms.push_back(make_and(equal));
    equal.back() = make_compare(CompareOp::kEqual, key, value);
  }
  return arms.empty() ? nullptr : make_or(std::move(arms));
}

ExprPtr list_condition(const ExprPtr& key, std::span<const PartitionMap::Member> members) {
  std::vector<ExprPtr> values;
  bool has_null = false;
  for (const PartitionMap::Member& member : members) {
    for (const BoundValue& each : member.table->bound.listed) {
      has_null = has_null || each.value.get().is_null();
      if (!each.value.get().is_null()) values.push_back(make_constant(key->type, each.value.get()));
    }
  }
  if (values.empty()) return null_test(ExprKind::kIsNull, key);
  const ExprPtr list = finish({.kind = ExprKind::kArray, .type = array_of(key->type.id), .args = values});
  const ExprPtr among = values.size() == 1
                            ? make_compare(CompareOp::kEqual, key, values[0])
                            : finish({.kind = ExprKind::kAny, .type = kBool, .args = {key, list}});
  return has_null ? make_or({null_test(ExprKind::kIsNull, key), among})
                  : make_and({null_test(ExprKind::kIsNotNull, key), among});
}

// That a row belongs to one of these.
ExprPtr condition_of(const Table& parent, std::span<const PartitionMap::Member> members) {
  if (parent.partitioning == Partitioning::kList)
    return list_condition(operand_of(parent, parent.partition_key.parts[0]), members);
  std::vector<ExprPtr> ranges;
  for (const PartitionMap::Member& member : members) {
    std::vector ends{range_end_condition(parent, member.table->bound.from, true),
                     range_end_condition(parent, member.table->bound.to, false)};
    std::erase(ends, nullptr);
    if (!ends.empty()) ranges.push_back(make_and(std::move(ends)));
  }
  std::vector<ExprPtr> terms;
  terms.reserve(parent.partition_key.parts.size() + 1);
  for (const KeyPart& part : parent.partition_key.parts)
    terms.push_back(null_test(ExprKind::kIsNotNull, operand_of(parent, part)));
  if (!ranges.empty()) terms.push_back(make_or(std::move(ranges)));
  return make_and(std::move(terms));
}

Value constraint_text(const Call& call) {
  const Catalog& catalog = call.environment().catalog();
  const Table* table = catalog.find_table(call.oid(0));
  if (table == nullptr) return {};
  std::vector<ExprPtr> terms;
  for (const Table* each : lineage_of(catalog, *table) | std::views::reverse | std::views::drop(1)) {
    const PartitionMap& map = partition_map(catalog, each->partition_of);
    if (!each->bound.is_default()) {
      split_and(condition_of(*map.table, std::array{PartitionMap::Member{each, nullptr}}), terms);
    } else if (map.members.size() > 1) {
      terms.push_back(
          make_not(condition_of(*map.table, std::span(map.members).first(map.members.size() - 1))));
    }
  }
  return terms.empty() ? Value()
                       : call.keep(deparse(*make_and(std::move(terms)), table->column_names(), false,
                                           &call.environment()));
}

// Null unless it is in a tree of partitions.
Relation argument_in_tree(const Call& call) {
  const Relation relation = relation_with_oid(call.environment().catalog(), call.oid(0));
  return relation != nullptr && (is_partitioned(*relation) || parent_of(*relation) != 0) ? relation : nullptr;
}

std::vector<Value> ancestors(const Call& call) {
  std::vector<Value> all;
  for (Relation r = argument_in_tree(call); r != nullptr;
       r = relation_with_oid(call.environment().catalog(), parent_of(*r)))
    all.push_back(Value::integer(r->oid));
  return all;
}

std::unique_ptr<ValueSet> tree_column(const Call& call) {
  const Catalog& catalog = call.environment().catalog();
  const std::string_view column = function_name(call.expr);
  std::vector<std::pair<Relation, int>> tree;
  if (const Relation top = argument_in_tree(call)) tree.emplace_back(top, 0);
  ArrayBuilder values;
  for (std::size_t next = 0; next < tree.size(); ++next) {
    const auto [r, level] = tree[next];
    for (const Oid oid : partitions_of(catalog, *r))
      tree.emplace_back(relation_with_oid(catalog, oid), level + 1);
    if (column == "relid") values.add(Value::integer(r->oid));
    if (column == "parentrelid") values.add(parent_of(*r) != 0 ? Value::integer(parent_of(*r)) : Value());
    if (column == "isleaf") values.add(Value::boolean(!is_partitioned(*r)));
    if (column == "level") values.add(Value::integer(level));
  }
  return set_of_elements(values.finish(call.arena()));
}

SystemView pg_inherits() {
  const auto partitions = [](const Catalog& catalog, Environment& environment) {
    std::vector<Relation> all = relations_of_kind<'r', 'i'>(catalog, environment);
    std::erase_if(all, [](Relation r) { return parent_of(*r) == 0; });
    return all;
  };
  return ViewBuilder<Relation>(2611, "pg_inherits", partitions)
      .column("inhrelid", kOid, &ListedRelation::oid)
      .column("inhparent", kOid, [](Relation r) { return parent_of(*r); })
      .column("inhseqno", kInt4, 1)
      .column("inhdetachpending", kBool, false)
      .build();
}

SystemView pg_partitioned_table() {
  using R = const PartitionMap*;
  const auto maps = [](const Catalog& catalog, Environment&) {
    std::vector<R> all;
    all.reserve(catalog.partition_maps.size());
    for (const auto& [oid, map] : catalog.partition_maps) all.push_back(map.get());
    return all;
  };
  const auto for_each_part = [](auto number) {
    return [number](R r) {
      return ViewValue::integers(
          r->table->partition_key.parts, [&](const KeyPart& part) { return number(*r->table, part); }, 0);
    };
  };
  return ViewBuilder<R>(3350, "pg_partitioned_table", maps)
      .column("partrelid", kOid, [](R r) { return r->table->oid; })
      .column("partstrat", kChar, [](R r) { return std::to_underlying(r->table->partitioning); })
      .column("partnatts", kInt2, [](R r) { return r->table->partition_key.parts.size(); })
      .column("partdefid", kOid,
              [](R r) { return r->default_member() != nullptr ? r->default_member()->table->oid : 0; })
      .column("partattrs", kInt2Vector, for_each_part([](const Table& table, const KeyPart& part) {
                return part.expression ? 0 : table.number_of(part.column) + 1;
              }))
      .column("partclass", array_of(kOid),
              for_each_part([](const Table&, const KeyPart&) { return operator_class_oid(""); }))
      .column("partcollation", array_of(kOid),
              for_each_part([](const Table&, const KeyPart& part) { return collation_of(part.type); }))
      .build();
}

}  // namespace

std::string bound_definition(const Catalog& catalog, const Table& partition, const FormatContext& names) {
  const PartitionBound& bound = partition.bound;
  if (bound.is_default()) return "DEFAULT";
  const std::vector<KeyPart>& parts = catalog.tables.at(partition.partition_of)->partition_key.parts;
  const auto list = [&](const std::vector<BoundValue>& values) {
    std::string text;
    for (std::size_t i = 0; i < values.size(); ++i)
      text += (i == 0 ? "" : ", ") + value_text(parts[i % parts.size()].type, values[i], names);
    return text;
  };
  return bound.listed.empty() ? fmt::format("FOR VALUES FROM ({}) TO ({})", list(bound.from), list(bound.to))
                              : fmt::format("FOR VALUES IN ({})", list(bound.listed));
}

Oid parent_of(const ListedRelation& relation) {
  if (relation.index != nullptr) return relation.index->inherited_from;
  return relation.table != nullptr ? relation.table->partition_of : 0;
}

std::vector<Oid> partitions_of(const Catalog& catalog, const ListedRelation& relation) {
  std::vector<Oid> all;
  if (!is_partitioned(relation)) return all;
  for (const PartitionMap::Member& member : partition_map(catalog, relation.table->oid).members) {
    if (relation.index == nullptr) {
      all.push_back(member.table->oid);
    } else if (const Index* heir = find_heir(catalog, *member.table, &Table::indexes, relation.oid)) {
      all.push_back(heir->oid);
    }
  }
  return all;
}

void add_partition_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_inherits, pg_partitioned_table}) views.push_back(view());
}

void add_partition_functions(FunctionTable& table) {
  table.add("pg_get_partition_constraintdef", {kOid}, kText, constraint_text).stable();
  table.add("pg_get_partkeydef", {kOid}, kText, key_definition).stable();
  Function& upwards = table.add("pg_partition_ancestors", {kRegclass}, kRegclass).stable();
  upwards.column_name = "relid";
  upwards.open = [](const Call& call) { return set_of_elements(make_array(ancestors(call), call.arena())); };
  table
      .add("pg_partition_root", {kRegclass}, kRegclass,
           [](const Call& call) {
             const std::vector<Value> all = ancestors(call);
             return all.empty() ? Value() : all.back();
           })
      .stable();
  table.add_record("pg_partition_tree", {kRegclass}, Volatility::kStable,
                   {{.name = "relid", .result = kRegclass, .open = tree_column},
                    {.name = "parentrelid", .result = kRegclass, .open = tree_column},
                    {.name = "isleaf", .result = kBool, .open = tree_column},
                    {.name = "level", .result = kInt4, .open = tree_column}});
}

}  // namespace tideline::sql
