// EXPLAIN: the tree of a plan's labelled operators, as text or as JSON, in PostgreSQL's layout.
#include <fmt/format.h>

#include "sql/plan/explained.h"
#include "sql/plan/sizes.h"
#include "sql/types/json.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

struct Options {
  explicit Options(NodeList written) {
    std::optional<bool> wants_timing;
    std::optional<bool> wants_summary;
    for (const Node* node : written) {
      const PgQuery__DefElem& option = *node->def_elem;
      const std::string_view name = option.defname;
      if (name == "analyze") {
        analyze = option_flag(option);
      } else if (name == "costs") {
        costs = option_flag(option);
      } else if (name == "timing") {
        wants_timing = option_flag(option);
      } else if (name == "summary") {
        wants_summary = option_flag(option);
      } else if (name == "format") {
        set_format(lowercase(option_text(option)));
      } else if (name == "verbose" || name == "buffers" || name == "settings" || name == "wal") {
        (void)option_flag(option);  // There is no more to show.
      } else if (name == "generic_plan" || name == "serialize" || name == "memory") {
        throw unsupported(fmt::format("the EXPLAIN option {}", name), option.location);
      } else {
        throw SqlError(sqlstate::kSyntaxError, "unrecognized EXPLAIN option \"{}\"", name)
            .at(option.location);
      }
    }
    if (wants_timing.value_or(false) && !analyze)
      throw SqlError(sqlstate::kInvalidParameterValue, "EXPLAIN option TIMING requires ANALYZE");
    timing = wants_timing.value_or(analyze);
    summary = wants_summary.value_or(analyze);
  }

  void set_format(const std::string& format) {
    json = format == "json";
    if (format == "xml" || format == "yaml") throw unsupported("EXPLAIN's format " + format);
    if (!json && format != "text")
      throw SqlError(sqlstate::kInvalidParameterValue,
                     "unrecognized value for EXPLAIN option \"format\": \"{}\"", format);
  }

  bool analyze = false;
  bool costs = true;
  bool timing = false;
  bool summary = false;
  bool json = false;
  bool counts_only_result = false;
};

double milliseconds(Duration time) { return std::chrono::duration<double, std::milli>(time).count(); }

// A labelled operator, and the nearest such below it.
struct Shown {
  PlanNode* node = nullptr;
  std::string title;  // Of a subquery's root.
  Estimate estimate;
  std::vector<Shown> inputs;
};

void collect(const Operator& root, std::vector<Shown>& into) {
  root.execution().check_stack();
  PlanNode* node = node_of(root);
  std::vector<Shown>& below = node != nullptr ? into.emplace_back(node).inputs : into;
  root.visit_inputs([&](const Operator& input) { collect(input, below); });
  if (node == nullptr) return;
  Estimate of_inputs{0, below.empty() ? 1.0 : 0.0};
  for (const Shown& input : below)
    of_inputs = {of_inputs.cost + input.estimate.cost, of_inputs.rows + input.estimate.rows};
  into.back().estimate = node->estimate.value_or(of_inputs);
  if (node->type.starts_with("Nested Loop")) into.back().estimate.cost += below[0].estimate.cost;
}

void forget_counts(const Shown& shown) {
  shown.node->loops = shown.node->rows = 0;
  shown.node->nanoseconds = 0;
  for (const Shown& input : shown.inputs) forget_counts(input);
}

class Explain final : public Operator {
 public:
  Explain(Slots& slots, QueryPtr query, Options options, Duration planning_time)
      : Operator(slots), query_(std::move(query)), options_(options), planning_time_(planning_time) {
    collect(*query_->root, tree_);
    for (const auto& part : execution().parts) {
      if (part->title.empty()) continue;  // It was not needed.
      std::vector<Shown> inner;
      collect(*part->query().root, inner);
      inner[0].title = part->title;
      tree_[0].inputs.push_back(std::move(inner[0]));
    }
  }

  void open() override {
    forget_counts(tree_[0]);
    const Instant start = now();
    if (options_.analyze) {
      for (query_->open(nullptr); query_->next();) tick();
    }
    const Duration took = now() - start;
    // The select list is computed above the topmost node, which stands for it as in PostgreSQL.
    if (options_.analyze) tree_[0].node->nanoseconds = std::chrono::nanoseconds(took).count();
    const double execution_ms = milliseconds(took);
    std::vector<std::pair<std::string_view, double>> times;
    if (options_.summary) times.emplace_back("Planning Time", milliseconds(planning_time_));
    if (options_.summary && options_.analyze) times.emplace_back("Execution Time", execution_ms);
    lines_.clear();
    next_ = bytes_ = 0;
    if (options_.json) {
      lines_ = {"[{\"Plan\": "};
      write_json(tree_[0]);
      for (const auto& [name, time] : times) append(fmt::format(", \"{}\": {:.3f}", name, time));
      return append("}]");
    }
    write_text(tree_[0], 0);
    for (const auto& [name, time] : times) add_line(0, fmt::format("{}: {:.3f} ms", name, time));
  }

  bool next() override {
    if (next_ == lines_.size()) return false;
    slots()[0] = Value::bytes(lines_[next_++]);
    return true;
  }
  void close() noexcept override { query_->close(); }

 private:
  void append(std::string_view text) {
    tick();
    execution().charge_buffer(charged_, 2 * (bytes_ += text.size()));
    lines_.back() += text;
  }
  void add_line(std::size_t indent, std::string_view text) {
    lines_.emplace_back();
    append(std::string(indent, ' ').append(text));
  }

  [[nodiscard]] bool shows_counts(const Shown& shown) const {
    return options_.analyze && (!options_.counts_only_result || &shown == tree_.data());
  }
  static double per_loop(const PlanNode& node, double total) {
    return total / static_cast<double>(std::max<std::uint64_t>(node.loops, 1));
  }
  static double rows_of(const PlanNode& node) { return per_loop(node, static_cast<double>(node.rows)); }
  static double time_of(const PlanNode& node) {
    return per_loop(node, milliseconds(std::chrono::nanoseconds(node.nanoseconds)));
  }

  void write_text(const Shown& shown, std::size_t indent) {
    const PlanNode& node = *shown.node;
    if (!shown.title.empty()) add_line(std::exchange(indent, indent + 2), shown.title);
    add_line(indent, (indent > 0 ? "->  " : "") + node.type);
    if (!node.index.empty()) append(" using " + quote_identifier(node.index));
    if (!node.relation.empty()) append(" on " + quote_identifier(node.relation));
    if (!node.alias.empty()) append(" " + quote_identifier(node.alias));
    if (options_.costs)
      append(fmt::format("  (cost={:.0f} rows={:.0f})", shown.estimate.cost, shown.estimate.rows));
    if (shows_counts(shown) && node.loops == 0) {
      append(" (never executed)");
    } else if (shows_counts(shown)) {
      append(fmt::format(" (actual {}rows={:.2f} loops={})",
                         options_.timing ? fmt::format("time={:.3f} ", time_of(node)) : "", rows_of(node),
                         node.loops.load()));
    }
    indent += indent > 0 ? 6 : 2;
    for (const auto& [name, text] : node.details) add_line(indent, fmt::format("{}: {}", name, text));
    for (const Shown& input : shown.inputs) write_text(input, indent);
  }

  void write_json(const Shown& shown) {
    const PlanNode& node = *shown.node;
    const auto text = [&](std::string_view name, std::string_view value) {
      if (!value.empty()) append(fmt::format(", \"{}\": {}", name, quote_json(value)));
    };
    const auto number = [&](std::string_view name, double value, int digits) {
      append(fmt::format(", \"{}\": {:.{}f}", name, std::min(value, 1e18), digits));
    };
    append("{\"Node Type\": " + quote_json(node.type));
    text("Subplan Name", shown.title);
    text("Index Name", node.index);
    text("Relation Name", node.relation);
    text("Alias", node.alias);
    if (options_.costs) {
      number("Total Cost", shown.estimate.cost, 0);
      number("Plan Rows", shown.estimate.rows, 0);
    }
    if (shows_counts(shown) && options_.timing) number("Actual Total Time", time_of(node), 3);
    if (shows_counts(shown)) {
      number("Actual Rows", rows_of(node), 2);
      number("Actual Loops", static_cast<double>(node.loops), 0);
    }
    for (const auto& [name, value] : node.details) text(name, value);
    for (const Shown& input : shown.inputs) {
      append(&input == shown.inputs.data() ? ", \"Plans\": [" : ", ");
      write_json(input);
    }
    append(shown.inputs.empty() ? "}" : "]}");
  }

  QueryPtr query_;
  Options options_;
  Duration planning_time_;
  std::vector<Shown> tree_;  // Just the root.
  std::vector<std::string> lines_;
  std::size_t next_ = 0;
  std::size_t bytes_ = 0;
  std::size_t charged_ = 0;
};

}  // namespace

PlannedStatement plan_explain(Planning planning, const PgQuery__ExplainStmt& explain) {
  Options options(NODES(explain, options));
  if (!is_plannable(*explain.query) && !NODE_IS(*explain.query, SELECT_STMT))
    throw unsupported(fmt::format("EXPLAIN of {}", node_name(*explain.query)));
  Execution& execution = planning.execution;
  execution.is_explained = true;
  const Instant start = now();
  QueryPtr explained = plan_statement(planning, *explain.query).query;
  options.counts_only_result = Sizes::of(execution).is_discreet();
  if (!options.analyze) {
    execution.write_action = {};
    for (Execution::TableUse& use : execution.tables) use.mode = txn::LockMode::kRead;
  }
  auto query = std::make_unique<Query>(execution);
  const TypeId type = options.json ? TypeId::kJson : TypeId::kText;
  query->outputs = {make_column(type, query->slots.add())};
  query->columns = {{"QUERY PLAN", type}};
  query->root = std::make_unique<Explain>(query->slots, std::move(explained), options, now() - start);
  return {std::move(query), "EXPLAIN", true};
}

}  // namespace tideline::sql
