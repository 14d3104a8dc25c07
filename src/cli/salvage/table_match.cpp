#include "cli/salvage/table_match.h"

#include <algorithm>
#include <ranges>

namespace tideline::cli {
namespace {

using Column = TableShape::Column;

// The OID and name of the table that an expression gives. Empty if there is none.
Result<TextRow> find_table(SqlConnection& session, const std::string& oid) {
  const TextRows found = TRY(session.run(
      fmt::format("SELECT oid, oid::regclass FROM pg_class WHERE oid = {} AND relkind IN ('r', 'p')", oid)));
  return found.empty() ? TextRow() : found[0];
}

bool was_converted(const Column& old, const Column& column) {
  return std::ranges::any_of(old.conversions, [&](const auto& then) {
    return column.conversions.contains(then.first) && column.conversions.at(then.first) != then.second;
  });
}

void match_columns(TableMatch& match, bool by_number) {
  const TableShape& now = match.target();
  const auto differ = [&](const Column& column, const std::string& how) {
    match.differences.push_back(fmt::format("The column {} of {} {}.", column.name, now.name, how));
  };
  const auto identity = by_number ? &Column::number : &Column::name;
  // Only a rewrite converts values.
  const bool keeps_values = by_number && match.files_gone() == 0;
  for (const Column& old : match.then.columns) {
    const Column* const column = now.find(identity, old.*identity);
    if (column == nullptr) {
      if (!by_number) {
        differ(old, "is missing from the table that has that name today");
      } else if (now.find(&Column::name, old.name) != nullptr) {
        differ(old, "was dropped, and another has its name");
      }
      continue;
    }
    match.names[old.name] = column->name;
    const bool same_type = by_number ? column->type_oid == old.type_oid && column->modifier == old.modifier
                                     : column->type == old.type;
    if (!same_type && !keeps_values) {
      differ(*column,
             fmt::format("was {} and is {}, so its values may have been converted", old.type, column->type));
      if (!old.is_integer() || !column->is_integer()) match.converted.insert(old.name);
    } else if (column->type_oid == old.type_oid && !std::ranges::includes(column->labels, old.labels)) {
      differ(*column, "has a type whose labels were renamed");
      match.converted.insert(old.name);
    } else if (column->type_oid == old.type_oid && column->fields != old.fields) {
      differ(*column, "has a type whose fields have changed");
      match.converted.insert(old.name);
    } else if (was_converted(old, *column)) {
      differ(*column, "has had its values converted");
    }
  }
  for (const Column& column : now.columns) {
    if (column.needs_value && match.then.find(identity, column.*identity) == nullptr)
      differ(column, "is new, and needs a value");
  }
}

// Empty unless each has one.
TextRow old_names_of(const TableMatch& table, const TextRow& columns) {
  TextRow old_names;
  for (const std::string& column : columns) {
    const auto found = std::ranges::find(table.names, column, [](const auto& each) { return each.second; });
    if (found == table.names.end()) return {};
    old_names.push_back(found->first);
  }
  return old_names;
}

// Each with its table.
Result<TextRows> keys_added_to(SqlConnection& session, const std::string& parent) {
  TextRows keys;
  const TextRows oids = TRY(session.run("SELECT unnest(tideline_added_keys(" + parent + "))"));
  for (std::size_t at = 0; at + 1 < oids.size(); at += 2) keys.push_back({oids[at][0], oids[at + 1][0]});
  return keys;
}

// See note_attachment.
bool is_attachment(const TextRow& key) { return key[0] == key[1]; }

}  // namespace

Result<TextRow> attached_since(SqlConnection& past, SqlConnection& present, const std::string& oid) {
  const TextRow then = TRY(with_partitions(past, oid));
  TextRow joined = TRY(with_partitions(present, oid));
  std::erase_if(joined, [&](const std::string& each) { return std::ranges::count(then, each) > 0; });
  TextRow tables;
  if (joined.empty()) return tables;
  for (const TextRow& row : TRY(past.run(
           fmt::format("SELECT oid FROM pg_class WHERE relkind = 'r' AND oid IN ({})", comma_list(joined)))))
    tables.push_back(row[0]);
  return tables;
}

Result<TextRow> ever_attached_to(SqlConnection& session, const std::string& oid) {
  TextRow tables;
  for (const TextRow& key : TRY(keys_added_to(session, oid))) {
    if (is_attachment(key)) tables.push_back(key[0]);
  }
  return tables;
}

Result<TextRow> passing_referrers(SqlConnection& past, SqlConnection& present, const std::string& parent,
                                  bool has_left) {
  const TextRows old_keys = TRY(keys_added_to(past, parent));
  TextRow tables;
  for (const TextRow& key : TRY(keys_added_to(present, parent))) {
    if (is_attachment(key) ||
        std::ranges::count(old_keys, key[0], [](const TextRow& old) { return old[0]; }) > 0)
      continue;
    if (has_left || key[1] == kAnyTable ||
        TRY(present.run("SELECT 1 FROM pg_constraint WHERE oid = " + key[0])).empty())
      tables.push_back(key[1]);
  }
  return tables;
}

Result<TextRow> altered_by_older_release(SqlConnection& past, SqlConnection& present) {
  const std::string query =
      "SELECT oid, tideline_unknown_writer(oid) FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence "
      "<> 't'";
  std::map<std::string, std::string> old_writers;
  for (const TextRow& row : TRY(past.run(query))) old_writers[row[0]] = row[1];
  TextRow tables;
  for (const TextRow& row : TRY(present.run(query))) {
    if (old_writers.contains(row[0]) && old_writers.at(row[0]) != row[1]) tables.push_back(row[0]);
  }
  return tables;
}

Result<bool> has_table(SqlConnection& session, const std::string& oid) {
  return !TRY(find_table(session, oid)).empty();
}

Result<TableMatch> TableMatch::read(SqlConnection& past, SqlConnection& present, const std::string& oid,
                                    bool same_history) {
  TableMatch match{TRY(TableShape::read(past, oid))};
  const std::string& name = match.then.name;
  const TextRow itself = TRY(find_table(present, oid));
  const TextRow named = TRY(find_table(present, "to_regclass(" + sql_literal(name) + ")::oid"));
  const bool by_number = same_history && !itself.empty();
  if (const TextRow& found = by_number || named.empty() ? itself : named; !found.empty())
    match.now = TRY(TableShape::read(present, found[0]));
  const TableShape& target = match.target();

  match.has_namesake = !itself.empty() && !named.empty() && itself != named;
  if (match.has_namesake) {
    match.differences.push_back(fmt::format(
        "The table {} is now {}, and another has its name. Its rows may belong in either.", name, itself[1]));
  } else if (!same_history && !itself.empty()) {
    const auto is_in_place = [&](const Column& old) {
      return target.find(&Column::name, old.name) == target.find(&Column::number, old.number);
    };
    if (named.empty() || !std::ranges::all_of(match.then.columns, is_in_place)) {
      match.differences.push_back(
          fmt::format("The names in {} differ from today's, and it may be of another history.", name));
    }
  }
  for (const std::string& holder : std::views::keys(match.then.files)) {
    if (holder == oid || (match.now && target.files.contains(holder))) continue;
    if (const TextRow left = TRY(find_table(present, holder)); !left.empty())
      match.detached[holder] = left[1];
  }
  match_columns(match, by_number);
  return match;
}

TextRow TableMatch::comparable(const TextRow& columns) const {
  TextRow today;
  for (const std::string& column : columns) {
    if (!now || !names.contains(column) || converted.contains(column)) return {};
    today.push_back(names.at(column));
  }
  return today;
}

std::optional<TableShape::ForeignKey> TableMatch::in_old_names(const TableShape::ForeignKey& today,
                                                               const TableMatch& parent) const {
  TableShape::ForeignKey key{then.oid, parent.then.oid, old_names_of(*this, today.columns),
                             old_names_of(parent, today.referred)};
  if (target().oid != today.table || comparable(key.columns).empty() ||
      parent.comparable(key.referred).empty())
    return std::nullopt;
  for (const auto& [column, value] : today.cleared) key.cleared[old_names_of(*this, {column})[0]] = value;
  key.cascades = today.cascades;
  return key;
}

std::size_t TableMatch::files_gone() const {
  return std::ranges::count_if(then.files, [&](const auto& file) {
    return !detached.contains(file.first) &&
           !(now && now->files.contains(file.first) && now->files.at(file.first) == file.second);
  });
}

}  // namespace tideline::cli
