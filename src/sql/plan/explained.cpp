#include "sql/plan/explained.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/expr/function.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

class Watch final : public Operator {
 public:
  Watch(Slots& slots, OperatorPtr input, std::shared_ptr<PlanNode> node, bool is_copy)
      : Operator(slots, std::move(input)), node_(std::move(node)), is_copy_(is_copy) {}

  void open() override {
    const Instant start = now();
    input().open();
    if (!is_copy_) node_->loops.fetch_add(1, std::memory_order_relaxed);
    add_time_since(start);
  }
  bool next() override {
    const Instant start = now();
    const bool found = input().next();
    if (found) node_->rows.fetch_add(1, std::memory_order_relaxed);
    add_time_since(start);
    return found;
  }
  void expect_at_most(std::uint64_t rows) override { input().expect_at_most(rows); }
  [[nodiscard]] OperatorPtr copy(Copying& copying) const override {
    const TableScan* driver = copying.driver_copy;
    OperatorPtr source = input().copy(copying);
    if (!source) return nullptr;
    // Whatever a helper's share of the driving scan passes through goes on with the one loop.
    return std::make_unique<Watch>(copying.slots, std::move(source), node_, copying.driver_copy != driver);
  }

  [[nodiscard]] PlanNode& node() const { return *node_; }

 private:
  void add_time_since(Instant start) const {
    node_->nanoseconds.fetch_add(std::chrono::nanoseconds(now() - start).count(), std::memory_order_relaxed);
  }

  std::shared_ptr<PlanNode> node_;
  bool is_copy_;
};

std::string name_of(const QueryScope& scope, const Expr& node) {
  if (node.kind == ExprKind::kSubquery) {
    const std::string& plan = scope.planning.execution.subqueries[node.index]->title =
        fmt::format("SubPlan {}", node.index + 1);
    if (node.args.empty())
      return fmt::format("{}({})", node.subquery == SubqueryKind::kExists ? "EXISTS" : "", plan);
    return fmt::format(
        "({} {} {} ({}))", describe(scope, node.args[0]), symbol_of(node.op),
        node.subquery == SubqueryKind::kAll || node.subquery == SubqueryKind::kAllRows ? "ALL" : "ANY", plan);
  }
  const QueryScope* level = &scope;
  for (int up = 0; up < node.levels_up && level != nullptr; ++up) level = level->reader();
  const Relation* relation = level != nullptr ? level->relation_of(node.index) : nullptr;
  if (relation == nullptr) {
    const auto computed = level != nullptr ? level->computed.find(node.index) : scope.computed.end();
    return level != nullptr && computed != level->computed.end() ? describe(*level, computed->second)
                                                                 : "?column?";
  }
  const std::string column = quote_identifier(relation->columns[node.index - relation->first].name);
  const bool bare =
      (level == &scope && scope.relations.size() == 1) || relation->name.empty() || relation->name[0] == '*';
  return bare ? column : quote_identifier(relation->name) + "." + column;
}

}  // namespace

OperatorPtr watched(OperatorPtr root, std::shared_ptr<PlanNode> node) {
  Slots& slots = root->slots();
  return std::make_unique<Watch>(slots, std::move(root), std::move(node), false);
}

PlanNode* node_of(const Operator& root) {
  const auto* watch = dynamic_cast<const Watch*>(&root);
  return watch != nullptr ? &watch->node() : nullptr;
}

std::string describe(const QueryScope& scope, const ExprPtr& expr) {
  if (!expr) return {};
  scope.planning.execution.runtime().check_interrupts();
  std::string text = deparse(
      *expr, [&](const Expr& node) { return name_of(scope, node); }, &scope.planning.execution.runtime());
  if (contains(*expr, ExprKind::kCase) || contains(*expr, ExprKind::kCaseOf))
    std::ranges::replace(text, '\n', ' ');
  scope.planning.execution.runtime().grow_plan(std::ssize(text));
  return text;
}

std::string describe(const QueryScope& scope, std::span<const SortKey> keys) {
  std::string text;
  for (const auto& [expr, order] : keys) {
    text += (text.empty() ? "" : ", ") + describe(scope, expr) + (order.descending ? " DESC" : "");
    if (order.nulls_first != order.descending) text += order.nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  return text;
}

void describe_scan(const QueryScope& scope, const Relation& relation, const AccessPath& path,
                   PlanNode& node) {
  node.relation = relation.table->name;
  if (relation.name != node.relation) node.alias = relation.name;
  node.type = "Seq Scan";
  if (!path.is_secondary() && path.parts.empty() && !path.has_bounds() &&
      path.direction == Direction::kForward)
    return;
  node.type = path.index_only ? "Index Only Scan" : "Index Scan";
  if (path.direction == Direction::kBackward) node.type += " Backward";
  node.index = path.index->name;
  for (const Index& index : relation.table->indexes) {
    if (find_heir(*scope.planning.execution.catalog, *path.table, &Table::indexes, index.oid) == path.index)
      node.index = index.name;
  }

  std::vector<std::string> terms;
  const auto add = [&](std::size_t number, std::string_view test, const ExprPtr& value) {
    const KeyPart& part = path.key_part(number);
    const ExprPtr key =
        part.column == kNoColumn ? part.expression.folded : make_column(part.type, part.column);
    terms.push_back(fmt::format("({} {}{})", describe(scope, shift_columns(key, relation.first)), test,
                                describe(scope, value)));
  };
  for (const AccessPath::Search& search : path.searches) terms.push_back(describe(scope, search.condition));
  for (std::size_t i = 0; i < path.parts.size(); ++i) {
    const auto& [kind, value] = path.parts[i];
    if (kind == AccessPath::Part::kAnyOf) terms.push_back(describe(scope, value));
    if (kind == AccessPath::Part::kEach) add(i, "is each value", nullptr);
    if (path.parts[i].is_single()) add(i, value ? "= " : "IS NULL", value);
  }
  if (path.lower.value) add(path.parts.size(), path.lower.inclusive ? ">= " : "> ", path.lower.value);
  if (path.upper.value) add(path.parts.size(), path.upper.inclusive ? "<= " : "< ", path.upper.value);
  if (path.pattern) add(path.parts.size(), "starts as ", path.pattern);
  const std::string all = fmt::format("{}", fmt::join(terms, " AND "));
  node.add("Index Cond", terms.size() > 1 ? "(" + all + ")" : all);
}

}  // namespace tideline::sql
