#include "cli/salvage/row_fates.h"

#include <fmt/ranges.h>

namespace tideline::cli {
namespace {

// A relation `k` with these keys in its columns k0, k1 and so on.
std::string listed(const TextRows& keys, std::size_t width) {
  TextRow arrays;
  TextRow names;
  for (std::size_t part = 0; part < width; ++part) {
    std::string array;
    for (const TextRow& key : keys) {
      array += array.empty() ? "{\"" : ",\"";
      for (const char letter : key[part]) {
        if (letter == '"' || letter == '\\') array += '\\';
        array += letter;
      }
      array += '"';
    }
    arrays.push_back(sql_literal(array + '}') + "::text[]");
    names.push_back(fmt::format("k{}", part));
  }
  return fmt::format("unnest({}) AS k({})", fmt::join(arrays, ", "), fmt::join(names, ", "));
}

std::string has_listed_key(const KeyedTable& table, std::string_view alias) {
  TextRow parts;
  for (const TableShape::Column& column : table.key)
    parts.push_back(fmt::format("{}.{} = k.k{}::{}", alias, column.name, parts.size(), column.type));
  return fmt::format("{}", fmt::join(parts, " AND "));
}

// A value of mark_of_row().
struct RowMark {
  RowMark(const TableShape& table, const std::string& value)
      : holder(value.substr(0, value.find(' '))),
        file(table.files.contains(holder) ? table.files.at(holder) : ""),
        version(value.substr(value.find(' ') + 1)),
        moved(version.ends_with(":moved")) {
    if (moved) version.erase(version.rfind(':'));
  }

  std::string holder;  // The OID of its table or partition. Empty if there is no row.
  std::string file;
  std::string version;
  bool moved;  // An UPDATE has since given it another key, or has tried to.
};

// By the column tideline_version. It counts a key's lives up to 255, but anew once clean-up has removed it.
Fate fate_by_versions(std::string_view then, std::string_view now, bool past_is_held) {
  if (now == then) return Fate::kUntouched;
  const std::string_view life = then.substr(0, then.find(':') + 1);
  if (!now.starts_with(life) || now.ends_with(":first")) return Fate::kReplaced;
  return past_is_held && life != "255:" ? Fate::kUpdated : Fate::kUpdatedOrReplaced;
}

}  // namespace

std::string digest_of(const TextRow& columns) {
  return fmt::format("md5(ARRAY[t.{}::text]::text)", fmt::join(columns, "::text, t."));
}

KeyedTable::KeyedTable(SqlConnection& in, const TableShape& shape, const TextRow& names)
    : session(&in), name(shape.name) {
  for (const std::string& column : names) key.push_back(*shape.find(&TableShape::Column::name, column));
}

std::string KeyedTable::rows(std::string_view alias, const TextRows& keys) const {
  return fmt::format("{} JOIN {} {} ON {}", listed(keys, key.size()), name, alias,
                     has_listed_key(*this, alias));
}

Result<std::map<TextRow, std::string>> KeyedTable::look_up(const TextRows& keys,
                                                           std::string_view expression) const {
  std::map<TextRow, std::string> found;
  if (keys.empty()) return found;
  for (TextRow& row :
       TRY(session->run(fmt::format("SELECT *, (SELECT {} FROM {} t WHERE {} LIMIT 1) FROM {}", expression,
                                    name, has_listed_key(*this, "t"), listed(keys, key.size()))))) {
    std::string value = std::move(row.back());
    row.pop_back();
    found[row] = std::move(value);
  }
  return found;
}

std::string mark_of_row(const TableShape& table, bool with_version) {
  return fmt::format("{}::text || ' ' || {}", table.partitioned ? "t.tableoid" : table.oid,
                     with_version ? "t.tideline_version" : "''");
}

Result<ByFate> fates_of(SqlConnection& later, const TableMatch& table, TextRows keys, bool with_versions,
                        bool past_is_held) {
  const KeyedTable today = KeyedTable::later(later, table);
  std::map<TextRow, std::string> marks;
  if (!today.key.empty()) marks = TRY(today.look_up(keys, mark_of_row(table.target(), with_versions)));
  ByFate by_fate;
  for (TextRow& key : keys) {
    const RowMark then(table.then, key.back());
    key.pop_back();
    if (table.detached.contains(then.holder)) {
      by_fate[Fate::kDetached].push_back({then.holder});
      continue;
    }
    const RowMark now(table.target(), marks[key]);
    Fate fate = Fate::kUpdatedOrReplaced;
    if (now.holder.empty()) {
      if (!table.now || !today.key.empty()) fate = Fate::kGone;
    } else if (now.file != then.file) {
      fate = Fate::kInAnotherFile;
    } else if (with_versions) {
      fate = fate_by_versions(then.version, now.version, past_is_held);
    }
    if (then.moved && fate != Fate::kUntouched && fate != Fate::kUpdated) fate = Fate::kMoved;
    by_fate[fate].push_back(std::move(key));
  }
  return by_fate;
}

}  // namespace tideline::cli
