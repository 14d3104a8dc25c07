// The part of TableEditor that keeps a partition like its parent.
#include "sql/catalog/old_patterns.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/table_editor.h"
#include "sql/exec/table_writer.h"
#include "sql/expr/settings_read.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// For what stems from something that is no longer among `sources`.
template <class T>
auto is_orphan_of(const std::vector<T>& sources) {
  return [&sources](const T& own) {
    return own.inherited_from != 0 && std::ranges::count(sources, own.inherited_from, &T::oid) == 0;
  };
}

template <class T>
T* heir_among(std::vector<T>& all, const T& source) {
  const auto found = std::ranges::find(all, source.oid, &T::inherited_from);
  return found != all.end() ? &*found : nullptr;
}

bool acts_alike(const ForeignKey& one, const ForeignKey& other) {
  const auto rules = [](const ForeignKey& key) {
    return std::tie(key.columns, key.parent_index, key.parent_parts, key.on_update, key.on_delete,
                    key.cleared_on_delete, key.match_full, key.deferrable, key.initially_deferred);
  };
  return rules(one) == rules(other);
}

}  // namespace

void TableEditor::partition_by(const PgQuery__PartitionSpec& spec) {
  const std::string strategy = lowercase(spec.strategy);
  if (strategy == "hash") throw unsupported("PARTITION BY HASH", spec.location);
  if (strategy != "range" && strategy != "list")
    throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized partitioning strategy \"{}\"", strategy);
  if (strategy == "list" && spec.n_part_params > 1)
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "cannot use \"list\" partition strategy with more than one column");
  table_.partitioning = static_cast<Partitioning>(strategy[0]);
  for (const Node* node : NODES(spec, part_params)) {
    const PgQuery__PartitionElem& item = *node->partition_elem;
    refuse_other_fields(item.base, {"name", "expr"});
    KeyPart part = item.expr != nullptr ? expression_part(*item.expr) : column_part(item.name);
    if (const ExprPtr& computed = part.expression.bound) {
      if (!contains(*computed, ExprKind::kColumn))
        throw SqlError(sqlstate::kInvalidObjectDefinition, "cannot use constant expression as partition key");
      if (any_node(*computed, calls_routine) || reads_settings(*computed))
        throw unsupported("a partition key that calls a user's function or depends on a setting",
                          item.location);
      if (has_misread_pattern(*computed)) {  // Once stored, it would pass for an earlier release's.
        throw unsupported("in a partition key, a pattern with a bound such as {06}", item.location)
            .with_hint("Leave out the leading zeros.");
      }
    }
    add_part(table_.partition_key, std::move(part));
  }
  std::vector<bool> read(table_.columns.size());
  mark_indexed_columns(table_.partition_key, read);
  for (std::size_t i = 0; i < read.size(); ++i) {
    if (read[i] && table_.columns[i].generated)
      throw SqlError(sqlstate::kInvalidObjectDefinition, "cannot use generated column in partition key");
  }
}

void TableEditor::fit_partitioning() {
  const bool leaves_some_out = only_ && !partition_map(change_.catalog(), table_.oid).members.empty();
  for (Index& index : table_.indexes) {
    if (std::ranges::count(before_.indexes, index.oid, &Index::oid) > 0) continue;
    if (leaves_some_out) index.state = IndexState::kBuilding;
    const auto is_covered = [&](const KeyPart& part) {
      return !part.expression && std::ranges::count(index.parts, part.column, &KeyPart::column) > 0;
    };
    if (index.unique && !std::ranges::all_of(table_.partition_key.parts, is_covered))
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "unique constraint on partitioned table must include all partitioning columns");
  }
}

void TableEditor::update_partitions() {
  if (only_) return;
  change_.runtime.show_catalog_edits();  // A partition sees its new parent, but need not see its siblings.
  for (const PartitionMap::Member& member : partition_map(change_.catalog(), table_.oid).members) {
    const SchemaChange::Round round(change_);
    TableEditor partition(change_, *change_.catalog().tables.at(member.table->oid),
                          may_have_events_ ? kMayBeInUse : "ALTER TABLE");
    partition.steps_ = steps_;
    partition.cascades_ = cascades_;
    // What the parent has dropped must not stand in the way of a step.
    std::erase_if(partition.table_.checks, is_orphan_of(table_.checks));
    partition.drop_foreign_keys(is_orphan_of(table_.foreign_keys));
    for (const Index& index : partition.before_.indexes) {
      if (is_orphan_of(table_.indexes)(index)) partition.drop_index(index.name, cascades_);
    }
    for (const Step& step : steps_) step(partition);
    partition.follow(before_, table_);
    partition.store();
    unverified_keys_.merge(partition.unverified_keys_);
  }
}

void TableEditor::inherit_column(const Column& column) {
  if (table_.columns.size() + table_.dropped_columns.size() == kMaxColumns)
    throw SqlError(sqlstate::kTooManyColumns, "tables can have at most {} columns", kMaxColumns);
  Column& own = table_.columns.emplace_back(column);
  own.comment = own.not_null_comment = "";
  own.missing = {};
  own.owns_not_null = false;
  if (is_new()) return;
  if (own.not_null) unverified_.not_null.insert(own.name);
  add_domain_constraints(change_.catalog(), own.domain, own.name, unverified_);
  fill_existing_rows(own);
}

void TableEditor::join(const Table& parent, PartitionBound bound) {
  table_.partition_of = parent.oid;
  table_.bound = std::move(bound);
  follow(parent, parent);
}

void TableEditor::leave_parent() {
  table_.partition_of = 0;
  table_.bound = {};
  for (Column& column : table_.columns) {
    column.owns_not_null = false;
    if (std::exchange(column.identity, Identity::kNone) != Identity::kNone) column.default_value = {};
  }
  for (Index& index : table_.indexes) index.inherited_from = 0;
  for (Check& check : table_.checks) check.inherited_from = 0;
  for (ForeignKey& key : table_.foreign_keys) key.inherited_from = 0;
  std::erase_if(table_.triggers, [](const Trigger& trigger) { return trigger.inherited_from != 0; });
}

void TableEditor::follow(const Table& parent_before, const Table& parent) {
  follow_columns(parent_before, parent);
  follow_checks(parent);
  follow_indexes(parent);
  follow_foreign_keys(parent);
  follow_triggers(parent);
}

void TableEditor::follow_columns(const Table& parent_before, const Table& parent) {
  for (const Column& theirs : parent.columns) {
    const std::uint16_t number = require_column(table_, theirs.name);
    Column& own = table_.columns[number];
    if (own.identity != Identity::kNone || theirs.identity != Identity::kNone)
      std::tie(own.identity, own.default_value) = std::tie(theirs.identity, theirs.default_value);

    const auto earlier = parent_before.find_column(theirs.name);
    const bool was_inherited = earlier && parent_before.columns[*earlier].not_null;
    if (!theirs.not_null) {
      if (was_inherited && !own.owns_not_null && !table_.in_key(number)) set_not_null(number, false);
      continue;
    }
    if (earlier && !was_inherited && own.not_null) own.owns_not_null = true;
    if (!own.not_null && is_being_attached())
      throw SqlError(sqlstate::kDatatypeMismatch,
                     R"(column "{}" in child table "{}" must be marked NOT NULL)", own.name, table_.name);
    set_not_null(number, true);
    if (own.not_null_name.empty() && !table_.has_constraint(theirs.not_null_name))
      own.not_null_name = theirs.not_null_name;
  }
}

void TableEditor::follow_checks(const Table& parent) {
  for (const Check& theirs : parent.checks) {
    auto own = std::ranges::find(table_.checks, theirs.name, &Check::name);
    if (own == table_.checks.end()) {
      if (is_being_attached())
        throw SqlError(sqlstate::kDatatypeMismatch, "child table is missing constraint \"{}\"", theirs.name);
      require_new_constraint(theirs.name);
      own = table_.checks.insert(std::ranges::upper_bound(table_.checks, theirs.name, {}, &Check::name),
                                 {.oid = change_.new_oid(),
                                  .name = theirs.name,
                                  .condition = theirs.condition,
                                  .not_valid = !is_new()});
    } else if (own->inherited_from == 0 && own->condition.text != theirs.condition.text) {
      throw SqlError(is_being_attached() ? sqlstate::kDatatypeMismatch : sqlstate::kDuplicateObject,
                     R"(child table "{}" has different definition for check constraint "{}")", table_.name,
                     theirs.name);
    }
    own->inherited_from = theirs.oid;
    if (!theirs.not_valid && std::exchange(own->not_valid, false)) unverified_.checks.insert(own->oid);
  }
}

Index& TableEditor::add_index_like(const Index& model) {
  Index index = model;
  index.name = index.comment = "";
  index.tree = {};
  index.state = IndexState::kValid;
  index.inherited_from = 0;
  if (index.constraint_oid != 0) index.constraint_oid = change_.new_oid();
  if (index.primary) make_primary(index);
  std::vector<std::string> headings;
  headings.reserve(index.parts.size());
  for (const KeyPart& part : index.parts) {
    headings.push_back(part.expression ? column_heading(ParsedExpression(part.expression.text).node())
                                       : table_.columns[part.column].name);
    if (headings.back() == "?column?") headings.back() = "expr";
  }
  const std::string_view other_suffix = model.constraint_oid != 0 ? "key" : "idx";
  return name_and_add(std::move(index), std::move(headings), model.primary ? "pkey" : other_suffix);
}

void TableEditor::follow_indexes(const Table& parent) {
  for (const Index& theirs : parent.indexes) {
    // One that was made ON ONLY waits for ALTER INDEX, except in a new partition.
    if (heir_among(table_.indexes, theirs) != nullptr || (!theirs.is_valid() && before_.partition_of != 0))
      continue;
    const auto twin = std::ranges::find_if(table_.indexes, [&](const Index& own) {
      return own.inherited_from == 0 && own.is_valid() && can_stand_for(own, theirs);
    });
    (twin != table_.indexes.end() ? *twin : add_index_like(theirs)).inherited_from = theirs.oid;
  }
}

void TableEditor::follow_foreign_keys(const Table& parent) {
  for (const ForeignKey& theirs : parent.foreign_keys) {
    ForeignKey* own = heir_among(table_.foreign_keys, theirs);
    for (ForeignKey& twin : table_.foreign_keys) {
      if (own == nullptr && twin.inherited_from == 0 && acts_alike(twin, theirs)) own = &twin;
    }
    if (own == nullptr) {
      ForeignKey key = theirs;
      key.oid = change_.new_oid();
      key.comment.clear();
      key.not_valid = !is_new();
      if (table_.has_constraint(key.name))
        key.name =
            change_.choose_name(table_, table_.columns[key.columns[0]].name, "fkey", NameOf::kConstraint);
      own = &table_.foreign_keys.emplace_back(std::move(key));
    }
    std::tie(own->inherited_from, own->deferrable, own->initially_deferred) =
        std::tie(theirs.oid, theirs.deferrable, theirs.initially_deferred);
    if (!theirs.not_valid && std::exchange(own->not_valid, false))
      unverified_keys_.emplace(table_.oid, own->oid);
  }
}

void TableEditor::follow_triggers(const Table& parent) {
  std::vector<Trigger> all = table_.triggers;
  std::erase_if(all, [](const Trigger& trigger) { return trigger.inherited_from != 0; });
  for (const Trigger& theirs : parent.triggers) {
    if (!theirs.has(Trigger::kForRow)) continue;
    if (std::ranges::count(all, theirs.name, &Trigger::name) > 0)
      throw SqlError(sqlstate::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)",
                     theirs.name, table_.name);
    Trigger& own = all.emplace_back(theirs);
    own.inherited_from = theirs.oid;
    const auto kept = [](auto& trigger) {
      return std::tie(trigger.oid, trigger.constraint_oid, trigger.state, trigger.comment,
                      trigger.constraint_comment);
    };
    if (const Trigger* earlier = heir_among(table_.triggers, theirs)) {
      kept(own) = kept(*earlier);
    } else {
      kept(own) =
          std::tuple(change_.new_oid(), theirs.is_constraint() ? change_.new_oid() : 0, theirs.state, "", "");
    }
  }
  std::ranges::sort(all, {}, &Trigger::name);
  table_.triggers = std::move(all);
}

}  // namespace tideline::sql
