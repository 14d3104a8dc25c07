#include "sql/catalog/given_numbers.h"
#include "sql/catalog/leaps.h"
#include "sql/ddl/schema_change.h"

namespace tideline::sql {
namespace {

std::int64_t largest(TypeId type) {
  if (type == TypeId::kInt2) return INT16_MAX;
  return type == TypeId::kInt4 ? INT32_MAX : INT64_MAX;
}

template <class... Args>
SqlError invalid(fmt::format_string<Args...> text, Args&&... args) {
  return {sqlstate::kInvalidParameterValue, text, std::forward<Args>(args)...};
}

// A bound that was its type's follows the type.
void set_type(Sequence& sequence, TypeId type) {
  if (!is_integer(type)) throw invalid("sequence type must be smallint, integer, or bigint");
  if (sequence.rules.max == largest(sequence.type)) sequence.rules.max = largest(type);
  if (sequence.rules.min == -largest(sequence.type) - 1) sequence.rules.min = -largest(type) - 1;
  sequence.type = type;
}

class SequenceOptions {
 public:
  explicit SequenceOptions(NodeList nodes, bool of_column = false) {
    const std::set<std::string_view> known{"as",      "increment", "minvalue", "maxvalue", "start",
                                           "restart", "cache",     "cycle",    "owned_by", "sequence_name"};
    for (const Node* node : nodes) {
      const std::string_view name = node->def_elem->defname;
      if (!known.contains(name)) throw unsupported(fmt::format("sequence option {}", name));
      if (!options_.emplace(name, node->def_elem).second || name == (of_column ? "as" : "sequence_name")) {
        throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options")
            .at(node->def_elem->location);
      }
    }
  }

  [[nodiscard]] const PgQuery__DefElem* find(std::string_view name) const {
    const auto found = options_.find(name);
    return found == options_.end() ? nullptr : found->second;
  }
  [[nodiscard]] std::vector<std::string> names(std::string_view option) const {
    return strings_of(NODES(*find(option)->arg->list, items));
  }
  [[nodiscard]] std::optional<std::int64_t> number(std::string_view name) const {
    const PgQuery__DefElem* option = find(name);
    return option == nullptr || option->arg == nullptr ? std::nullopt
                                                       : std::optional(option_integer(*option));
  }
  [[nodiscard]] bool changes_values() const { return options_.size() > options_.count("owned_by"); }

  void set_rules(Sequence& sequence, bool is_new) const {
    txn::SequenceRules& rules = sequence.rules;
    if (const PgQuery__DefElem* type = find("as")) set_type(sequence, bind_type(*type->arg->type_name).id);
    rules.increment = number("increment").value_or(rules.increment);
    const bool rising = rules.increment > 0;
    const std::int64_t top = largest(sequence.type);
    if (is_new || find("maxvalue") != nullptr) rules.max = number("maxvalue").value_or(rising ? top : -1);
    if (is_new || find("minvalue") != nullptr) rules.min = number("minvalue").value_or(rising ? 1 : -top - 1);
    if (is_new) rules.start = rising ? rules.min : rules.max;
    rules.start = number("start").value_or(rules.start);
    if (const PgQuery__DefElem* cycle = find("cycle")) rules.cycle = option_flag(*cycle);
    validate(sequence);
  }

 private:
  void validate(const Sequence& sequence) const {
    const txn::SequenceRules& rules = sequence.rules;
    if (rules.increment == 0) throw invalid("INCREMENT must not be zero");
    if (rules.max > largest(sequence.type) || rules.min < -largest(sequence.type) - 1) {
      throw invalid("MINVALUE or MAXVALUE is out of range for sequence data type {}",
                    type_name(sequence.type));
    }
    if (rules.min >= rules.max)
      throw invalid("MINVALUE ({}) must be less than MAXVALUE ({})", rules.min, rules.max);
    for (const std::int64_t start : {rules.start, number("restart").value_or(rules.start)}) {
      if (start < rules.min)
        throw invalid("START value ({}) cannot be less than MINVALUE ({})", start, rules.min);
      if (start > rules.max)
        throw invalid("START value ({}) cannot be greater than MAXVALUE ({})", start, rules.max);
    }
    if (number("cache").value_or(1) < 1) throw invalid("CACHE must be greater than zero");
  }

  std::map<std::string_view, const PgQuery__DefElem*> options_;
};

void set_owning_column(SchemaChange& change, Sequence& sequence, const SequenceOptions& options) {
  if (options.find("owned_by") == nullptr) return;
  if (sequence.for_identity)
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot change ownership of identity sequence");
  std::vector<std::string> parts = options.names("owned_by");
  const std::string column = parts.back();
  parts.pop_back();
  sequence.owning_table = 0;
  if (parts.empty() && column == "none") return;
  const Table table = change.lock_table(QualifiedName(std::move(parts)), txn::LockMode::kRead);
  require_kind(table, false);
  change.require_owner(table, "table");
  if (table.owner != sequence.owner)
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "sequence must have same owner as table it is linked to");
  if (table.schema != sequence.schema)
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "sequence must be in same schema as table it is linked to");
  sequence.owning_table = table.oid;
  sequence.owning_column = require_column(table, column);
}

void create(SchemaChange& change, Sequence& sequence, const SequenceOptions& options) {
  give_default_grants(change.catalog(), DefaultGrants::Kind::kSequence, sequence);
  options.set_rules(sequence, true);
  set_owning_column(change, sequence, options);
  sequence.oid = change.claim(sequence.schema, sequence.name);
  sequence.tree = change.create_tree();
  if (const auto restart = options.number("restart")) {
    must(change.runtime.transaction.set_sequence(sequence.tree, {*restart, false}));
  }
  change.save(sequence);
}

}  // namespace

void create_sequence(SchemaChange& change, const PgQuery__CreateSeqStmt& statement) {
  const QualifiedName name(change.runtime, *statement.sequence);
  const std::optional<Oid> schema = change.may_create(name, statement.if_not_exists != 0);
  if (!schema) return;
  Sequence sequence;
  sequence.schema = *schema;
  sequence.name = name.name;
  sequence.owner = change.user().oid;
  create(change, sequence, SequenceOptions(NODES(statement, options)));
}

Oid create_column_sequence(SchemaChange& change, const Table& table, std::uint16_t column,
                           NodeList option_list, bool for_identity) {
  (void)change.may_create_in(table.schema, {}, false);
  const SequenceOptions options(option_list, true);
  Sequence sequence;
  sequence.name = options.find("sequence_name") != nullptr
                      ? QualifiedName(options.names("sequence_name")).name
                      : change.choose_name(table, table.columns[column].name, "seq");
  sequence.schema = table.schema;
  if (options.find("sequence_name") != nullptr) {
    const std::string schema = QualifiedName(options.names("sequence_name")).schema;
    if (!schema.empty() && change.require_schema(schema) != table.schema)
      throw SqlError(sqlstate::kNotInPrerequisiteState,
                     "sequence must be in same schema as table it is linked to");
  }
  sequence.owner = table.owner;
  sequence.type = table.columns[column].type.id;
  sequence.owning_table = table.oid;
  sequence.owning_column = column;
  sequence.for_identity = for_identity;
  create(change, sequence, options);
  return sequence.oid;
}

void renew_sequence(SchemaChange& change, Sequence& sequence, std::optional<txn::SequenceState> state) {
  change.drop_tree(std::exchange(sequence.tree, change.create_tree()));
  if (state)
    must(change.runtime.transaction.set_sequence(sequence.tree, *state,
                                                 names_payload(change.catalog(), sequence)));
}

void alter_sequence(SchemaChange& change, const PgQuery__AlterSeqStmt& statement) {
  const QualifiedName name(change.runtime, *statement.sequence);
  if (statement.missing_ok != 0 && !change.lock(name, txn::LockMode::kExclusive)) {
    return change.runtime.notice(kSuccess,
                                 fmt::format("relation \"{}\" does not exist, skipping", name.name));
  }
  Sequence sequence = change.lock_sequence(name);
  apply_sequence_options(change, sequence, NODES(statement, options));
}

void retype_sequence(SchemaChange& change, Sequence& sequence, TypeId type) {
  set_type(sequence, type);
  apply_sequence_options(change, sequence, {});
}

void apply_sequence_options(SchemaChange& change, Sequence& sequence, NodeList option_list) {
  const SequenceOptions options(option_list);
  const Catalog& before = change.catalog();
  const bool renews = option_list.empty() || options.changes_values();
  if (renews) {
    txn::SequenceState state = must(change.runtime.transaction.read_sequence(sequence.tree))
                                   .value_or(txn::SequenceState{sequence.rules.start, false});
    options.set_rules(sequence, false);
    if (options.find("restart") != nullptr)
      state = {options.number("restart").value_or(sequence.rules.start), false};
    if (state.last < sequence.rules.min || state.last > sequence.rules.max) {
      throw invalid("RESTART value ({}) must lie between MINVALUE and MAXVALUE", state.last);
    }
    renew_sequence(change, sequence, state);
  }
  set_owning_column(change, sequence, options);
  change.save(sequence);
  if (renews) guard_change(change.runtime.services.database, change.runtime.transaction, before, sequence);
}

}  // namespace tideline::sql
