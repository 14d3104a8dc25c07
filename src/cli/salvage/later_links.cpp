#include "cli/salvage/later_links.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace tideline::cli {

Result<std::string> LaterLinks::doubt_of(const FoundRows& child, const TableShape::ForeignKey& key,
                                         const FoundRows& parent,
                                         const std::vector<const FoundRows*>& origins, bool has_versions) {
  Span span{child, key, parent, has_versions, &present_, child.table};
  Finding finding = TRY(search(span));
  bool ends_at_commit = finding == Finding::kUnexplained;
  for (const FoundRows* origin : origins)
    ends_at_commit = ends_at_commit && TRY(went_in_named_commit(*origin));
  if (ends_at_commit) {
    span.later = after_commit_.value_or(nullptr);
    span.table = TRY(TableMatch::read(past_, *span.later, key.table, search_.same_history));
    span.has_versions = has_versions && span.table.now;
    finding = TRY(search(span));
  }
  if (finding == Finding::kNothing) return "";
  const std::string_view lost = key.cleared.empty() ? "rows" : "links";
  return fmt::format(
      "Table {} {}. Any that were linked to lost rows of {} only after that moment are not found.",
      child.table.then.name,
      finding == Finding::kTooLarge
          ? fmt::format("is too large to search for other lost {} under --where", lost)
          : fmt::format("has lost other {} too", lost),
      parent.table.then.name);
}

Result<LaterLinks::Finding> LaterLinks::search(const Span& span) {
  const TableShape& table = span.table.then;
  TRY(past_.run(fmt::format("DECLARE referring CURSOR FOR SELECT {}, {} FROM {} t",
                            comma_list(table.key, "t."), mark_of_row(table, span.has_versions), table.name)));
  Finding finding = Finding::kNothing;
  for (int round = 0; finding == Finding::kNothing; ++round) {
    const TextRows keys = TRY(past_.run(fmt::format("FETCH {} FROM referring", kKeysAtOnce)));
    if (keys.empty()) break;
    if (round == kMostNarrowRounds && !search_.condition.empty()) {
      finding = Finding::kTooLarge;
    } else if (!TRY(span.key.cleared.empty() ? explains_deletions(span, keys)
                                             : explains_clearing(span, keys))) {
      finding = Finding::kUnexplained;
    }
  }
  TRY(past_.run("CLOSE referring"));
  return finding;
}

Result<bool> LaterLinks::explains_deletions(const Span& span, TextRows keys) {
  const ByFate by_fate =
      TRY(fates_of(*span.later, span.table, std::move(keys), span.has_versions, search_.past_is_held));
  // If the key's values were converted, no row can be looked up.
  const bool is_blind = span.table.now && span.table.comparable(span.table.then.key).empty();
  for (const auto& [fate, rows] : by_fate) {
    if (fate == Fate::kMoved && !TRY(not_found_(span.child, rows)).empty()) return false;
    const bool may_be_deleted =
        fate == Fate::kGone || fate == Fate::kReplaced || (is_blind && fate != Fate::kDetached);
    if (may_be_deleted && !TRY(suspects_among(span, rows)).empty()) return false;
  }
  return true;
}

Result<bool> LaterLinks::explains_clearing(const Span& span, const TextRows& keys) {
  if (!span.table.now) return true;  // No link can be put back.
  const TableShape::ForeignKey& key = span.key;
  const KeyedTable now = KeyedTable::later(*span.later, span.table);
  const TextRow columns = span.table.comparable(key.columns);
  if (now.key.empty() || columns.empty()) return false;
  TextRow tests{"true"};
  for (const auto& [column, value] : key.cleared) {
    if (is_constant(value))
      tests.push_back(fmt::format("t.{} IS NOT DISTINCT FROM {}", span.table.names.at(column), value));
  }
  auto links = TRY(now.look_up(
      keys, fmt::format("CASE WHEN {} THEN {} END", fmt::join(tests, " AND "), digest_of(columns))));
  std::erase_if(links, [](const auto& each) { return each.second.empty(); });
  const auto cleared_now = std::views::keys(links);

  const KeyedTable then(past_, span.table.then, span.table.then.key);
  TextRows cleared_since;
  for (const auto& [row, link] :
       TRY(then.look_up({cleared_now.begin(), cleared_now.end()}, digest_of(key.columns)))) {
    if (link != links.at(row)) cleared_since.push_back(row);
  }
  cleared_since = TRY(suspects_among(span, cleared_since));
  if (cleared_since.empty()) return true;
  const TableShape& referred = span.parent.table.then;
  TextRows parents =
      TRY(past_.run(fmt::format("SELECT {} FROM {} JOIN {} p ON ({}) = ({})", comma_list(referred.key, "p."),
                                then.rows("t", cleared_since), referred.name, comma_list(key.columns, "t."),
                                comma_list(key.referred, "p."))));
  if (parents.size() < cleared_since.size()) return false;
  // A parent without a primary key is salvaged only when all its rows are gone.
  return referred.key.empty() || TRY(not_found_(span.parent, std::move(parents))).empty();
}

// Linking a row anew takes an update, and clearing that link a second. The node that holds the past can count
// them, but not in the file that a rewrite has made since. Nor does counting help unless the link names a
// primary key, since any other value may have passed to a lost row.
Result<TextRows> LaterLinks::suspects_among(const Span& span, const TextRows& keys) {
  TextRows suspects = TRY(not_found_(span.child, keys));
  const TableShape& table = span.table.then;
  if (suspects.empty() || !search_.past_is_held || span.table.files_gone() > 0 ||
      !std::ranges::is_permutation(span.key.referred, span.parent.table.then.key) ||
      table.find(&TableShape::Column::name, "tideline_later_updates") != nullptr ||
      !TRY(understands(past_, "SELECT t.tideline_later_updates FROM " + table.name + " t LIMIT 0")))
    return suspects;
  const auto too_few = TRY(
      KeyedTable(past_, table, table.key)
          .look_up(suspects, fmt::format("t.tideline_later_updates < {}", span.key.cleared.empty() ? 1 : 2)));
  std::erase_if(suspects, [&](const TextRow& row) { return too_few.at(row) == "t"; });
  return suspects;
}

Result<bool> LaterLinks::went_in_named_commit(const FoundRows& place) {
  if (!after_commit_) after_commit_ = search_.open_after_commit();
  SqlConnection* const session = *after_commit_;
  if (session == nullptr) return false;
  const TableMatch table = TRY(TableMatch::read(past_, *session, place.table.then.oid, search_.same_history));
  if (!table.now) return true;
  const KeyedTable after = KeyedTable::later(*session, table);
  bool went = !after.key.empty() && table.detached.empty();
  for (const SalvagedTable* deleted : {&place.lost, &place.back}) {
    if (!went || deleted->rows == 0) continue;
    TRY(present_.run(fmt::format("DECLARE deleted CURSOR FOR SELECT {} FROM {}", comma_list(table.then.key),
                                 deleted->stored_in)));
    while (went) {
      const TextRows keys = TRY(present_.run(fmt::format("FETCH {} FROM deleted", kKeysAtOnce)));
      if (keys.empty()) break;
      went = TRY(session->run("SELECT 1 FROM " + after.rows("t", keys) + " LIMIT 1")).empty();
    }
    TRY(present_.run("CLOSE deleted"));
  }
  return went;
}

}  // namespace tideline::cli
