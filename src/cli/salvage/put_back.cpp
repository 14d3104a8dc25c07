#include "cli/salvage/put_back.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace tideline::cli {
namespace {

using ForeignKey = TableShape::ForeignKey;
using Values = std::map<std::string, std::string>;  // Expressions, by column.

bool refers_to(const TableShape& table, const TableShape& parent) {
  return std::ranges::any_of(table.links,
                             [&](const ForeignKey& key) { return parent.family.contains(key.parent); });
}

std::string insertion(const FoundRows& found) {
  const TableShape& target = found.table.target();
  TextRow from;
  TextRow into;
  for (const TableShape::Column& old : found.table.then.columns) {
    const auto name = found.table.names.find(old.name);
    if (name == found.table.names.end() || target.find(&TableShape::Column::name, name->second)->generated)
      continue;
    from.push_back(old.name);
    into.push_back(name->second);
  }
  return fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM {}", target.full_name,
                     comma_list(into), comma_list(from), found.lost.stored_in);
}

// Other numbers were given by hand. They would use the sequence up, or put it out of step.
std::string may_be_drawn(const TableShape::Column& column, const std::string& name) {
  std::string test = fmt::format("{} {} {}", name, column.step.starts_with('-') ? '>' : '<', column.limit);
  if (column.step != "1" && column.step != "-1") {
    test += fmt::format(" AND ({}::numeric - (SELECT last_value FROM {})) % {} = 0", name, column.sequence,
                        column.step);
  }
  return test;
}

class PutBack {
 public:
  PutBack(SqlConnection& present, const Findings& findings, Salvage& salvage)
      : present_(present), findings_(findings), salvage_(salvage) {}

  Result<> plan() {
    for (const FoundRows& found : std::views::values(findings_)) {
      if (found.lost.rows + found.unlinked.rows + found.doubtful.rows > 0 ||
          (found.searched && found.table.has_namesake))
        salvage_.differences.insert(found.table.differences.begin(), found.table.differences.end());
    }
    TRY(list_parents_first());
    for (const FoundRows& found : std::views::values(findings_)) {
      if (found.unlinked.rows > 0) TRY(list_unlinked(found));
      if (found.doubtful.rows == 0) continue;
      salvage_.tables.push_back(found.doubtful);
      salvage_.doubts.insert(fmt::format("The rows of {} may be lost too, and no statement puts them back.",
                                         found.doubtful.stored_in));
    }
    for (const FoundRows& found : std::views::values(findings_)) {
      if (found.back.rows > 0 && !salvage_.tables.empty()) salvage_.tables.push_back(found.back);
    }
    return {};
  }

 private:
  Result<std::uint64_t> count(const std::string& rows) {
    return std::stoull(TRY(present_.run("SELECT count(*) FROM " + rows))[0][0]);
  }

  Result<> list_parents_first() {
    std::vector<const FoundRows*> left;
    for (const FoundRows& found : std::views::values(findings_)) {
      if (found.lost.rows > 0) left.push_back(&found);
    }
    const auto waits = [&](const FoundRows* child) {
      return std::ranges::any_of(left, [&](const FoundRows* parent) {
        return parent != child && (refers_to(child->table.then, parent->table.then) ||
                                   refers_to(child->table.target(), parent->table.target()));
      });
    };
    while (!left.empty()) {
      const auto next = std::ranges::find_if_not(left, waits);
      if (next == left.end()) return list_lost(left);
      TRY(list_lost({*next}));
      left.erase(next);
    }
    return {};
  }

  // One statement fills them all. Foreign keys are checked at its end, so they may form a ring.
  Result<> list_lost(const std::vector<const FoundRows*>& together) {
    TextRow earlier;
    std::string numbering;
    for (const FoundRows* found : together) {
      SalvagedTable lost = found->lost;
      const TableMatch& table = found->table;
      if (const TextRow key = table.comparable(table.then.key); !key.empty()) {
        lost.keys_in_use =
            TRY(count(fmt::format("{} s JOIN {} t ON ({}) = ({})", lost.stored_in, table.target().name,
                                  comma_list(table.then.key, "s."), comma_list(key, "t."))));
      }
      for (const ForeignKey& key : table.then.links) TRY(check_parents(*found, key));
      numbering += TRY(sequences_moved_past(*found));
      if (found != together.back()) {
        earlier.push_back(fmt::format("step{} AS ({})", earlier.size() + 1, insertion(*found)));
      } else {
        lost.put_back = (earlier.empty() ? "" : "WITH " + comma_list(earlier) + ' ') + insertion(*found) +
                        ';' + numbering;
      }
      salvage_.tables.push_back(std::move(lost));
    }
    return {};
  }

  // RESTART IDENTITY, or making the table again, has its sequences give the lost rows' numbers anew.
  // Otherwise nothing shows whether a sequence was set back, or those numbers were given by hand.
  Result<std::string> sequences_moved_past(const FoundRows& found) {
    const TableMatch& table = found.table;
    std::string statements;
    for (const auto& [old_name, name] : table.names) {
      const TableShape::Column& column = *table.target().find(&TableShape::Column::name, name);
      if (column.step.empty() || !column.is_integer() || table.converted.contains(old_name)) continue;
      const bool counts_down = column.step.starts_with('-');
      const std::string last = fmt::format("{}({})", counts_down ? "min" : "max", old_name);
      const std::string if_ahead =
          fmt::format("{} WHERE {} HAVING {} {} (SELECT last_value FROM {})", found.lost.stored_in,
                      may_be_drawn(column, old_name), last, counts_down ? "<=" : ">=", column.sequence);
      const std::string unless_given =
          fmt::format(" AND {} NOT IN (SELECT last_value FROM {} WHERE is_called)", last, column.sequence);
      const bool is_left =
          table.now || (!column.owns_sequence && TRY(understands(present_, "TABLE " + column.sequence)));
      if (is_left && TRY(present_.run(fmt::format("SELECT 1 FROM {}{}", if_ahead, unless_given))).empty())
        continue;
      const std::string statement =
          fmt::format(" SELECT setval({}, {}) FROM {};", sql_literal(column.sequence), last, if_ahead);
      if (column.owns_sequence && table.files_gone() > 0) {
        statements += statement;
      } else {
        salvage_.doubts.insert(fmt::format(
            "The sequence {} has yet to give numbers that rows of {} have. If it was set back, run:{}",
            column.sequence, found.lost.stored_in, statement));
      }
    }
    return statements;
  }

  // A lost row may also refer to a deleted one that the search did not cover.
  Result<> check_parents(const FoundRows& child, const ForeignKey& key) {
    const TableMatch& parent = findings_.at(key.parent).table;
    const TextRow referred = parent.comparable(key.referred);
    if (referred.empty() || key_today(child.table, key) == nullptr) return {};
    std::string orphans = child.lost.stored_in + " s WHERE true";
    for (const std::string& column : key.columns) orphans += fmt::format(" AND s.{} IS NOT NULL", column);
    const auto not_in = [&](const std::string& table, const TextRow& columns) {
      orphans += fmt::format(" AND NOT EXISTS (SELECT 1 FROM {} p WHERE ({}) = ({}))", table,
                             comma_list(columns, "p."), comma_list(key.columns, "s."));
    };
    not_in(parent.target().name, referred);
    for (const auto& [oid, found] : findings_) {
      if (found.lost.rows > 0 && parent.then.family.contains(oid)) not_in(found.lost.stored_in, key.referred);
    }
    if (const std::uint64_t rows = TRY(count(orphans)); rows > 0) {
      salvage_.doubts.insert(
          fmt::format("{} of the rows of {} refer to other rows that {} has lost. Salvage those first.", rows,
                      child.lost.stored_in, parent.target().name));
    }
    return {};
  }

  static const ForeignKey* key_today(const TableMatch& table, const ForeignKey& key) {
    const std::vector<ForeignKey>& links = table.target().links;
    const auto found = std::ranges::find(links, table.comparable(key.columns), &ForeignKey::columns);
    return found == links.end() ? nullptr : &*found;
  }

  Result<> list_unlinked(const FoundRows& found) {
    const TableMatch& table = found.table;
    TextRow updates;
    for (const FoundRows::Link& link : found.broken_links) {
      if (table.comparable(link.key->columns).empty() || table.comparable(table.then.key).empty()) {
        salvage_.doubts.insert(
            fmt::format("No statement puts back ({}) of {}, since its columns have changed.",
                        comma_list(link.key->columns), found.unlinked.stored_in));
        continue;
      }
      Values cleared;
      TextRow assignments;
      for (const auto& [column, value] : link.key->cleared) {
        cleared[table.names.at(column)] = value;
        assignments.push_back(fmt::format("{} = u.{}", table.names.at(column), column));
      }
      if (!cleared.empty()) {
        updates.push_back(fmt::format("UPDATE {} t SET {} FROM {};", table.target().full_name,
                                      comma_list(assignments), links_that_hold(found, link, cleared)));
      }
      TRY(check_other_clearing(found, link, cleared));
      doubt_effects(found, table.then, *link.key);
      if (const ForeignKey* today = key_today(table, *link.key)) doubt_effects(found, table.target(), *today);
    }
    salvage_.tables.push_back(found.unlinked);
    salvage_.tables.back().put_back = fmt::format("{}", fmt::join(updates, " "));
    return {};
  }

  // What else clearing a link may have done.
  void doubt_effects(const FoundRows& found, const TableShape& table, const ForeignKey& key) {
    for (const auto& [column, value] : key.cleared) {
      if (!is_constant(value)) {
        salvage_.doubts.insert(fmt::format("The default of {} varies, so the statement may miss rows of {}.",
                                           column, found.unlinked.stored_in));
      }
      for (const ForeignKey& referrer : table.referrers) {
        if (!referrer.follows_updates || std::ranges::count(referrer.referred, column) == 0) continue;
        salvage_.doubts.insert(
            fmt::format("Rows that referred to {} of {} may have lost their links too, by ON UPDATE.", column,
                        table.name));
      }
    }
  }

  // An UPDATE, or a key that was changed since, may have cleared links as part of the mistake, or rightly.
  Result<> check_other_clearing(const FoundRows& found, const FoundRows::Link& link, const Values& cleared) {
    const ForeignKey* const today = key_today(found.table, *link.key);
    Values other = today != nullptr ? today->cleared : Values();
    if (other.empty()) {
      for (const std::string& column : found.table.comparable(link.key->columns)) other[column] = "NULL";
    }
    if (other == cleared) return {};
    const std::uint64_t rows =
        TRY(count(found.table.target().name + " t, " + links_that_hold(found, link, other)));
    if (rows > 0) {
      salvage_.doubts.insert(
          fmt::format("In {} of the rows of {}, ({}) was cleared, but not by the foreign key of that moment. "
                      "No statement puts that back.",
                      rows, found.unlinked.stored_in, comma_list(link.key->columns)));
    }
    return {};
  }

  // Joins today's rows `t` to their old selves `u`, where the link has these values and is otherwise as it
  // was.
  static std::string links_that_hold(const FoundRows& found, const FoundRows::Link& link,
                                     const Values& values) {
    const TableMatch& table = found.table;
    TextRow deleted;
    for (const SalvagedTable* rows : {&link.parent->lost, &link.parent->back}) {
      if (rows->rows > 0) deleted.push_back("TABLE " + rows->stored_in);
    }
    std::string rows =
        fmt::format("{} u JOIN ({}) p ON ({}) = ({}) WHERE ({}) = ({})", found.unlinked.stored_in,
                    fmt::join(deleted, " UNION ALL "), comma_list(link.key->columns, "u."),
                    comma_list(link.key->referred, "p."), comma_list(table.comparable(table.then.key), "t."),
                    comma_list(table.then.key, "u."));
    for (const std::string& column : link.key->columns) {
      const std::string& name = table.names.at(column);
      rows += fmt::format(" AND t.{} IS NOT DISTINCT FROM {}", name,
                          values.contains(name) ? values.at(name) : "u." + column);
    }
    return rows;
  }

  SqlConnection& present_;
  const Findings& findings_;
  Salvage& salvage_;
};

}  // namespace

Result<> plan_put_back(SqlConnection& present, const Findings& findings, Salvage& salvage) {
  return PutBack(present, findings, salvage).plan();
}

}  // namespace tideline::cli
