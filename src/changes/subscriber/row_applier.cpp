#include "changes/subscriber/row_applier.h"

#include <algorithm>
#include <numeric>

#include "changes/subscriber/publisher_catalog.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/types/text.h"

namespace tideline::changes {
namespace {

using incoming::Field;
using incoming::RowChange;
using sql::SqlError;

constexpr std::size_t kMostStatements = 32;  // For one table.
constexpr std::size_t kMostShownBytes = 64;
constexpr sql::SqlState kNoDataFound = "P0002";

std::string name_of(const incoming::Relation& relation) {
  return quoted_name({relation.schema, relation.name});
}

bool fits(const RowChange& change, const incoming::Relation& relation) {
  const std::size_t columns = relation.columns.size();
  return change.identity().size() == columns &&
         (change.action == RowChange::kDelete || change.after.size() == columns);
}

std::vector<std::size_t> sent_identity(const incoming::Relation& remote) {
  std::vector<std::size_t> sent;
  for (std::size_t at = 0; at < remote.columns.size(); ++at) {
    if (remote.in_identity[at]) sent.push_back(at);
  }
  return sent;
}

const sql::Index* identifying_index(const sql::Table& table) {
  const sql::Index* index = sql::identity_index_of(table);
  return index != nullptr ? index : table.primary_key();
}

// This table's own identity. Empty unless the publisher sends it, as with REPLICA IDENTITY FULL.
std::vector<std::size_t> own_identity(const incoming::Relation& remote, const sql::Table& table) {
  const std::vector<std::size_t> sent = sent_identity(remote);
  const sql::Index* index = identifying_index(table);
  if (index == nullptr) return {};
  std::vector<std::size_t> own;
  for (const sql::KeyPart& part : index->parts) {
    const auto found = std::ranges::find(sent, table.columns[part.column].name,
                                         [&](std::size_t at) { return remote.columns[at]; });
    if (found == sent.end()) return {};
    own.push_back(*found);
  }
  return own;
}

// In the publisher's order. Empty unless it sends them all.
std::vector<std::size_t> places_of(const std::set<std::string>& names, const incoming::Relation& remote) {
  std::vector<std::size_t> places;
  for (std::size_t at = 0; at < remote.columns.size(); ++at) {
    if (names.contains(remote.columns[at])) places.push_back(at);
  }
  if (places.size() < names.size()) places.clear();
  return places;
}

std::set<std::set<std::string>> keys_of_partitions(const sql::Catalog& catalog, const sql::Table& table) {
  std::set<std::set<std::string>> keys;
  for (const sql::Table* leaf : sql::tree_of(catalog, table)) {
    const sql::Index* index = identifying_index(*leaf);
    if (leaf == &table || index == nullptr) continue;
    std::set<std::string> names;
    for (const sql::KeyPart& part : index->parts) names.insert(leaf->columns[part.column].name);
    keys.insert(std::move(names));
  }
  return keys;
}

bool has_truncate_triggers(const sql::Catalog& catalog, const sql::Table& table) {
  const auto fires = [](const sql::Trigger& each) {
    return each.fires_on(sql::Trigger::kBefore | sql::Trigger::kTruncate, true) ||
           each.fires_on(sql::Trigger::kAfter | sql::Trigger::kTruncate, true);
  };
  return std::ranges::any_of(sql::tree_of(catalog, table), [&](const sql::Table* part) {
    return std::ranges::any_of(part->triggers, fires);
  });
}

// Nothing unless the column has a length or a precision.
std::optional<sql::Type> limited_type_of(const sql::Table& table, const std::string& name) {
  const auto column = table.find_column(name);
  if (!column || table.columns[*column].type.modifier < 0) return std::nullopt;
  return table.columns[*column].type;
}

sql::TypeId element_or_self(sql::Type type) {
  return sql::is_array(type.id) ? sql::info_of(type.id).element : type.id;
}

// A cast that rounds a value as the column did when it took it.
std::string rounding_of(const sql::Table& table, const std::string& name) {
  const auto type = limited_type_of(table, name);
  // A cast would cut a string that the column refuses.
  if (!type || sql::is_collatable(type->id) || sql::is_bits(element_or_self(*type))) return {};
  return "::" + sql::type_name(*type);
}

// A column with a longest length cuts spaces off a longer value. A cast cuts anything, so the rest must be
// equal.
std::string test_after_cutting(const sql::Table& table, const std::string& name, std::size_t parameter) {
  const auto type = limited_type_of(table, name);
  if (!type || element_or_self(*type) != sql::TypeId::kVarchar) return {};
  return fmt::format(
      "{0} = ${1}::{2} AND translate(concat({0}), '{3}', '') = translate(concat(${1}), '{3}', '')",
      quoted_list({&name, 1}), parameter, sql::type_name(*type), sql::is_array(type->id) ? " \"" : " ");
}

// A missing column is for the statement to report.
sql::Representation representation_of(const sql::Table& table, const std::string& name) {
  const auto column = table.find_column(name);
  return column ? sql::info_of(table.columns[*column].type.id).representation : sql::Representation::kBytes;
}

bool has_one_spelling(sql::Representation kind) {
  using enum sql::Representation;
  return kind == kInteger || kind == kBytes || kind == kUuid;
}

// Such a column spells equal values alike, though the publisher's may not.
bool is_padded(const sql::Table& table, const std::string& name) {
  const auto type = limited_type_of(table, name);
  return type && element_or_self(*type) == sql::TypeId::kBpchar;
}

}  // namespace

void RowApplier::learn(const incoming::Relation& relation) {
  Target& target = targets_[relation.id];
  forget_statements(target);
  target = {.remote = relation};
  partitions_.take(relation);
}

void RowApplier::forget_statements(Target& target) {
  for (const auto& [form, name] : std::exchange(target.statements, {})) session_.sql().close_statement(name);
}

RowApplier::Target& RowApplier::target_of(std::uint32_t relation) {
  const auto found = targets_.find(relation);
  if (found == targets_.end())
    throw SqlError(sql::sqlstate::kProtocolViolation,
                   "the publisher changed a table that it has not described");
  Target& target = found->second;
  // Under the lock, the name keeps its meaning and the table its owner.
  for (sql::Runtime& runtime = session_.runtime();; resolve(target)) {
    if (target.table != nullptr)
      sql::must(runtime.transaction.lock_table(target.table->oid, txn::LockMode::kRead));
    if (target.catalog == runtime.latest_catalog()) return target;
  }
}

bool RowApplier::Target::needs(Lsn commit) const {
  if (commit < need.from) return false;
  if (need.hindrance) throw SqlError(*need.hindrance);
  return true;
}

void RowApplier::resolve(Target& target) {
  forget_statements(target);
  target.catalog = session_.runtime().latest_catalog();
  target.table = session_.find_table(*target.catalog, {target.remote.schema, target.remote.name});
  target.need = coverage_.need_of(target.remote, *target.catalog, target.table, begin_);
  if (target.table == nullptr) return;
  target.key = own_identity(target.remote, *target.table);
  target.is_own_key = !target.key.empty();
  target.spelled.clear();
  if (target.is_own_key) return;
  target.key = sent_identity(target.remote);
  for (const std::size_t at : target.key) {
    const std::string& name = target.remote.columns[at];
    if (!has_one_spelling(representation_of(*target.table, name)) && !is_padded(*target.table, name))
      target.spelled.insert(at);
  }
}

std::set<RowApplier::Key> RowApplier::read_leaf_keys(const Target& target) {
  std::set<std::set<std::string>> named;
  if (const PartitionIdentities::Seen* seen = partitions_.under(target.remote.id)) {
    named = seen->keys;
  } else {
    PublisherLink link = assignment_.connect(PublisherLink::Kind::kPlain, session_.ended());
    require_commit(link, begin_.commit);
    named = read_keys_of_partitions(link, target.remote.id);
    // It may have dropped them.
    if (named.empty()) named = keys_of_partitions(*target.catalog, *target.table);
  }
  std::set<Key> keys;
  for (const std::set<std::string>& names : named) keys.insert(places_of(names, target.remote));
  keys.erase(Key());
  return keys;
}

// Under a parent's name, the publisher announces the parent's identity but sends the partition's, with NULL
// for the other columns, or no old row if that key has stayed. Gives each key that the change may have had.
std::set<RowApplier::Key> RowApplier::leaf_keys_in(Target& target, const RowChange& change) {
  if (target.is_own_key || change.action == RowChange::kInsert) return {};
  const auto is_absent = [&](std::size_t at) {
    return change.identity()[at].kind == Field::kNull || change.identity()[at].kind == Field::kUnchanged;
  };
  const bool falls_short = change.before.empty() ? target.key.size() == target.remote.columns.size()
                                                 : std::ranges::any_of(target.key, is_absent);
  if (!falls_short && !target.key.empty()) return {};
  if (!target.leaf_keys) target.leaf_keys = read_leaf_keys(target);
  std::set<Key> keys = *target.leaf_keys;
  std::erase_if(keys, [&](const Key& key) { return std::ranges::any_of(key, is_absent); });
  if (change.before.empty()) return keys;

  Key all(change.before.size());
  std::iota(all.begin(), all.end(), 0);
  Key sent = all;
  std::erase_if(sent, is_absent);
  if (keys.contains(sent)) return {sent};
  const PartitionIdentities::Seen* seen = partitions_.under(target.remote.id);
  if (target.key.empty() && seen != nullptr && seen->whole_rows) return {all};
  return {};
}

void RowApplier::lay_out(const Target& target, const RowChange& change, Match match) {
  const auto add = [this](const Field& field) {
    parameters_.push_back({field.kind == Field::kNull ? std::nullopt : std::optional(field.bytes),
                           field.kind == Field::kBinary ? sql::WireFormat::kBinary : sql::WireFormat::kText});
  };
  form_.assign(1, change.action);
  parameters_.clear();
  for (const Field& field : change.after) {
    form_ += field.kind == Field::kUnchanged ? 'u' : 'v';
    if (field.kind != Field::kUnchanged) add(field);
  }
  if (change.action == RowChange::kInsert) return;
  form_ += static_cast<char>(match);
  for (const std::size_t at : target.key_for(match)) {
    const Field& field = change.identity()[at];
    form_ += static_cast<char>(field.kind);
    if (match == Match::kLeafKey) form_ += std::to_string(at);
    if (field.kind != Field::kNull) add(field);
  }
}

std::string RowApplier::condition_for(const Target& target, const RowChange& change, Match match,
                                      std::size_t parameters_before) {
  std::vector<std::string> tests;
  for (const std::size_t at : target.key_for(match)) {
    const Field::Kind kind = change.identity()[at].kind;
    if (kind == Field::kUnchanged) break;
    const std::string column = quoted_list({&target.remote.columns[at], 1});
    if (kind == Field::kNull) {
      // IS NULL would also hold for a row whose fields are all NULL.
      const bool is_row =
          representation_of(*target.table, target.remote.columns[at]) == sql::Representation::kComposite;
      tests.push_back(is_row ? fmt::format("num_nulls({}) = 1", column) : column + " IS NULL");
      continue;
    }
    const std::string value =
        fmt::format("${}{}", ++parameters_before, rounding_of(*target.table, target.remote.columns[at]));
    tests.push_back(fmt::format("{} = {}", column, value));
    if ((match == Match::kIdentical || match == Match::kIdenticalCut) && target.spelled.contains(at))
      tests.back() += fmt::format(" AND concat({}) = concat({})", column, value);
    if (match != Match::kIdenticalCut && match != Match::kCut) continue;
    if (std::string test = test_after_cutting(*target.table, target.remote.columns[at], parameters_before);
        !test.empty())
      tests.back() = std::move(test);
  }
  if (tests.empty() || tests.size() < target.key_for(match).size()) {
    throw SqlError(sql::sqlstate::kNotInPrerequisiteState,
                   "the publisher did not say which row of table {} it changed", name_of(target.remote));
  }
  return fmt::format("{}", fmt::join(tests, " AND "));
}

std::string RowApplier::statement_for(const Target& target, const RowChange& change, Match match) {
  const std::string table = name_of(target.remote);
  if (change.action == RowChange::kDelete)
    return "DELETE FROM " + table + " WHERE " + condition_for(target, change, match, 0);
  if (change.after.empty() && change.action == RowChange::kInsert)
    return "INSERT INTO " + table + " DEFAULT VALUES";
  std::vector<std::string> values;
  std::size_t parameters = 0;
  for (std::size_t at = 0; const Field& field : change.after) {
    const std::string column = quoted_list({&target.remote.columns[at++], 1});
    if (field.kind == Field::kUnchanged && change.action == RowChange::kInsert) {
      throw SqlError(sql::sqlstate::kNotInPrerequisiteState,
                     "the publisher left column {} out of a new row of table {}", column, table)
          .with_hint("A table whose rows can enter a row filter needs REPLICA IDENTITY FULL there.");
    }
    // To name an unchanged column would fire its triggers, but an UPDATE needs at least one.
    if (field.kind == Field::kUnchanged && (at < change.after.size() || !values.empty())) continue;
    const std::string value = field.kind == Field::kUnchanged ? column : fmt::format("${}", ++parameters);
    values.push_back(change.action == RowChange::kInsert ? value : fmt::format("{} = {}", column, value));
  }
  if (change.action == RowChange::kUpdate)
    return fmt::format("UPDATE {} SET {} WHERE {}", table, fmt::join(values, ", "),
                       condition_for(target, change, match, parameters));
  return fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES ({})", table,
                     quoted_list(target.remote.columns), fmt::join(values, ", "));
}

const std::string& RowApplier::prepare(Target& target, const std::function<std::string()>& text) {
  if (const auto known = target.statements.find(form_); known != target.statements.end())
    return known->second;
  if (target.statements.size() == kMostStatements) forget_statements(target);
  // Longer than any name in SQL, so that no trigger can put another statement in its place.
  std::string name = fmt::format("{:<{}}", ++statements_made_, sql::kMaxNameBytes + 1);
  require_success(session_.sql().parse(name, text(), {}));
  return target.statements[form_] = std::move(name);
}

void RowApplier::anticipate(const RowChange& change) {
  const auto target = targets_.find(change.relation);
  if (target == targets_.end() || !fits(change, target->second.remote)) return;
  lay_out(target->second, change, target->second.spelled.empty() ? Match::kEqual : Match::kIdentical);
  const auto statement = target->second.statements.find(form_);
  if (statement != target->second.statements.end())
    session_.sql().anticipate(statement->second, parameters_, false);
}

void RowApplier::apply(const RowChange& change, Lsn commit) {
  Target& target = target_of(change.relation);
  if (!target.needs(commit)) return;
  if (!fits(change, target.remote))
    throw SqlError(sql::sqlstate::kProtocolViolation,
                   "the publisher sent a row with a wrong number of columns");
  const std::set<Key> leaf_keys = leaf_keys_in(target, change);
  session_.as_owner_of(*target.table, [&] {
    if (leaf_keys.empty()) {
      if (!target.spelled.empty() && write(target, change, Match::kIdentical)) return;
      if (write(target, change, Match::kEqual)) return;
      const auto cuts = [&](std::size_t at) {
        return !test_after_cutting(*target.table, target.remote.columns[at], 1).empty();
      };
      if (std::ranges::any_of(target.key, cuts) &&
          (write(target, change, Match::kIdenticalCut) || write(target, change, Match::kCut)))
        return;
    } else {
      require_unambiguous(target, change, leaf_keys);
      for (const Key& key : leaf_keys) {
        target.leaf_key = key;
        if (write(target, change, Match::kLeafKey)) return;
      }
    }
    throw missing_row(target, change);
  });
}

bool RowApplier::write(Target& target, const RowChange& change, Match match) {
  lay_out(target, change, match);
  const std::string& statement = prepare(target, [&] { return statement_for(target, change, match); });
  return session_.execute(statement, parameters_) || change.action == RowChange::kInsert;
}

// The changed row has one of these keys. So if only one row has any, it is that one.
void RowApplier::require_unambiguous(Target& target, const RowChange& change, const std::set<Key>& keys) {
  std::string form = "S";
  std::vector<sql::BoundParameter> parameters;
  std::vector<std::string> conditions;
  for (const Key& key : keys) {
    target.leaf_key = key;
    conditions.push_back(condition_for(target, change, Match::kLeafKey, parameters.size()));
    lay_out(target, {.action = RowChange::kDelete, .before = change.identity()}, Match::kLeafKey);
    form += form_;
    parameters.insert(parameters.end(), parameters_.begin(), parameters_.end());
  }
  form_ = std::move(form);
  parameters_ = std::move(parameters);
  const auto text = [&] {
    return fmt::format("SELECT 1 FROM {} WHERE {} OFFSET 1", name_of(target.remote),
                       fmt::join(conditions, " OR "));
  };
  if (!session_.execute(prepare(target, text), parameters_)) return;
  throw SqlError(sql::sqlstate::kNotInPrerequisiteState,
                 "several partitions of table {} have the key of a changed row", name_of(target.remote))
      .with_hint("Give the publisher's partitions REPLICA IDENTITY FULL.");
}

SqlError RowApplier::missing_row(const Target& target, const RowChange& change) {
  std::vector<std::string_view> columns;
  std::vector<std::string_view> values;
  for (const std::size_t at : target.key) {
    const Field& field = change.identity()[at];
    columns.emplace_back(target.remote.columns[at]);
    values.emplace_back(field.kind == Field::kNull ? "null" : "...");
    if (field.kind == Field::kText && field.bytes.size() <= kMostShownBytes) values.back() = field.bytes;
  }
  return SqlError(kNoDataFound, "the row to {} is missing from table {}",
                  change.action == RowChange::kUpdate ? "update" : "delete", name_of(target.remote))
      .with_detail(fmt::format("Key ({})=({}).", fmt::join(columns, ", "), fmt::join(values, ", ")));
}

void RowApplier::apply(const incoming::Truncation& truncation, Lsn commit) {
  std::vector<std::string> names;
  const sql::Table* with_triggers = nullptr;
  std::vector<sql::CatalogPtr> catalogs;
  std::set<sql::Oid> owners;
  for (const std::uint32_t relation : truncation.relations) {
    const Target& target = target_of(relation);
    if (!target.needs(commit)) continue;
    names.push_back(name_of(target.remote));
    catalogs.push_back(target.catalog);
    if (!has_truncate_triggers(*target.catalog, *target.table)) continue;
    with_triggers = target.table;
    owners.insert(target.table->owner);
  }
  if (names.empty()) return;
  if (owners.size() > 1)
    throw sql::unsupported("one TRUNCATE of tables whose replica triggers have different owners");
  const auto truncate = [&] {
    session_.run(fmt::format("TRUNCATE {}{}", fmt::join(names, ", "),
                             truncation.restarts_identity ? " RESTART IDENTITY" : ""));
  };
  with_triggers != nullptr ? session_.as_owner_of(*with_triggers, truncate) : truncate();
}

}  // namespace tideline::changes
