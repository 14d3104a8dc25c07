#include "cli/salvage/lost_rows.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cli/output.h"
#include "cli/salvage/later_links.h"
#include "cli/salvage/put_back.h"
#include "cli/salvage/row_fates.h"

namespace tideline::cli {
namespace {

void append(TextRows& rows, const TextRows& more) { rows.insert(rows.end(), more.begin(), more.end()); }

class LostRows {
 public:
  LostRows(SqlConnection& past, SqlConnection& present, std::string schema, const LossSearch& search)
      : past_(past), present_(present), schema_(std::move(schema)), search_(search) {}

  Result<Salvage> search(const std::string& oid) {
    FoundRows& first = *TRY(place_of(oid));
    const std::string rows = fmt::format("{} t WHERE ({}\n)", first.table.then.name,
                                         search_.condition.empty() ? "true" : search_.condition);
    TRY(note_attached(first.table));
    if (search_.condition.empty()) {
      TRY(suspect_emptied_with(first));
      searched_whole_ = emptied_;
      searched_whole_.insert(&first);
    }
    if (first.table.then.key.empty()) {
      TRY(take_all(first, rows));
    } else {
      pending_.push_back({&first, rows});
    }
    while (!pending_.empty()) TRY(step());
    for (const auto& [parent, origins] : TRY(reached_by_cascades())) TRY(doubt_later_links(*parent, origins));
    for (auto& [table, place] : places_) {
      if (!place.searched && !emptied_.contains(&place)) continue;
      TRY(drop_settled_doubts(place));
      TRY(suspect_changed_keys(place));
      // A TRUNCATE cascades even from a table that has no rows.
      if (place.lost.rows + place.back.rows + place.unlinked.rows > 0 || emptied_.contains(&place))
        TRY(doubt_unfollowed_keys(place));
      for (const TableShape::ForeignKey& key : place.table.then.links) TRY(place_of(key.parent));
      if (TRY(TableMatch::read(past_, present_, table, search_.same_history)) != place.table)
        return fail(ErrorCode::kConflict, "{} was altered meanwhile; try again", place.table.then.name);
    }
    if (first.lost.rows + first.back.rows + first.doubtful.rows > 0 || emptied_.contains(&first))
      TRY(doubt_keys_of_older_release());
    TRY(plan_put_back(present_, places_, found_));
    return std::move(found_);
  }

 private:
  using Link = FoundRows::Link;
  using Kind = SalvagedTable FoundRows::*;
  using Origins = std::vector<const FoundRows*>;  // The tables with lost rows whose cascades reach a table.
  // Rows of the past that may be lost.
  struct Suspects {
    FoundRows* place;
    std::string from;          // It calls them `t`.
    std::optional<Link> link;  // By which they referred to lost rows,
    bool in_doubt = false;     // or else to rows that only may have been deleted.
    bool has_cursor = false;
  };

  Result<FoundRows*> place_of(const std::string& oid) {
    if (const auto known = places_.find(oid); known != places_.end()) return &known->second;
    FoundRows& place = places_[oid];
    place.table = TRY(TableMatch::read(past_, present_, oid, search_.same_history));
    place.lost.name = place.back.name = place.unlinked.name = place.doubtful.name = place.table.then.name;
    if (TRY(has_versions(place.table))) versioned_.insert(&place);
    return &place;
  }

  Result<bool> has_versions(const TableMatch& table) {
    if (!search_.same_history || !table.now) return false;
    for (const TableShape* shape : {&table.then, &table.target()}) {
      if (shape->key.empty() || shape->find(&TableShape::Column::name, "tideline_version") != nullptr)
        return false;
    }
    return understands(present_, "SELECT t.tideline_version FROM " + table.target().name + " t LIMIT 0");
  }

  // Those of that moment, and those added since, as the mistake may have followed them.
  Result<const std::vector<TableShape::ForeignKey>*> referrers_of(const FoundRows& parent) {
    const auto [known, is_new] = referrers_.try_emplace(&parent, parent.table.then.referrers);
    std::vector<TableShape::ForeignKey>& keys = known->second;
    if (!is_new || !parent.table.now) return &keys;
    for (const TableShape::ForeignKey& today : TRY(referrers_today(parent.table.target()))) {
      const bool is_old_table = TRY(has_table(past_, today.table));
      std::optional<TableShape::ForeignKey> key;
      if (is_old_table) key = TRY(place_of(today.table))->table.in_old_names(today, parent.table);
      const auto same_link = [&](const TableShape::ForeignKey& old) {
        return key && std::tie(old.table, old.columns, old.referred) ==
                          std::tie(key->table, key->columns, key->referred);
      };
      if (!key) {
        TRY(note_unfollowed(parent, today.table));
      } else if (const auto old = std::ranges::find_if(keys, same_link); old == keys.end()) {
        keys.push_back(*key);
      } else if (std::tie(old->cascades, old->cleared) != std::tie(key->cascades, key->cleared)) {
        changed_actions_[&parent].push_back(*key);
      }
    }
    return &keys;
  }

  // A key whose ON DELETE has changed comes twice, since either form may have acted.
  Result<std::vector<TableShape::ForeignKey>> actions_on(const FoundRows& parent) {
    std::vector<TableShape::ForeignKey> keys = *TRY(referrers_of(parent));
    std::ranges::copy(changed_actions_[&parent], std::back_inserter(keys));
    return keys;
  }

  // A table that was attached since has its parent's keys, but the past shows its rows only under its own
  // name.
  Result<std::vector<TableShape::ForeignKey>> referrers_today(const TableShape& table) {
    std::vector<TableShape::ForeignKey> keys = table.referrers;
    for (const TableShape::ForeignKey& key : table.referrers) {
      for (const std::string& partition : TRY(attached_since(past_, present_, key.table)))
        keys.emplace_back(key).table = partition;
    }
    return keys;
  }

  Result<> doubt_unfollowed_keys(const FoundRows& parent) {
    TRY(note_passing_keys(parent));
    for (const std::string& name : unfollowed_[&parent]) {
      found_.doubts.insert(
          name +
          " may have lost rows or links too, by a foreign key that is on new columns, or came and went.");
    }
    return {};
  }

  Result<> note_passing_keys(const FoundRows& parent) {
    const std::set<std::string>& today = parent.table.target().family;
    TextRow family;
    std::ranges::set_union(parent.table.then.family, today, std::back_inserter(family));
    for (std::size_t next = 0; next < family.size(); ++next) {
      const std::string member = family[next];
      const bool has_left = !parent.table.now || !today.contains(member);
      for (const std::string& child : TRY(passing_referrers(past_, present_, member, has_left)))
        TRY(note_unfollowed(parent, child));
      for (const std::string& above : TRY(ever_attached_to(present_, member))) {
        if (std::ranges::count(family, above) == 0) family.push_back(above);
      }
    }
    return {};
  }

  Result<> doubt_keys_of_older_release() {
    for (const std::string& oid : TRY(altered_by_older_release(past_, present_))) {
      const auto place = places_.find(oid);
      if (place != places_.end() && place->second.searched && place->second.table.files_gone() > 0 &&
          search_.condition.empty())
        continue;  // All its rows were searched, as after a TRUNCATE.
      found_.doubts.insert(
          TRY(TableShape::read(past_, oid)).name +
          " was altered under 0.5.0, so it may have lost rows or links too, by a foreign key "
          "that came and went.");
    }
    return {};
  }

  // A cascade may also pass through tables that are new, or that came and went.
  Result<> note_unfollowed(const FoundRows& parent, const std::string& child) {
    TextRow reached{child};
    for (std::size_t next = 0; next < reached.size(); ++next) {
      const std::string oid = reached[next];
      const bool is_left = TRY(has_table(present_, oid));
      if (oid == kAnyTable) unfollowed_[&parent].insert("Any table");
      if (TRY(has_table(past_, oid))) {
        unfollowed_[&parent].insert(TRY(TableShape::read(is_left ? present_ : past_, oid)).name);
        continue;
      }
      TextRow children = TRY(passing_referrers(past_, present_, oid));
      const TableShape table = is_left ? TRY(TableShape::read(present_, oid)) : TableShape();
      for (const TableShape::ForeignKey& key : TRY(referrers_today(table))) children.push_back(key.table);
      for (const std::string& each : children) {
        if (std::ranges::count(reached, each) == 0) reached.push_back(each);
      }
    }
    return {};
  }

  // Only a node that holds the past sees that a row was given another key. Elsewhere any new key may be one.
  Result<> suspect_changed_keys(const FoundRows& place) {
    const TableMatch& table = place.table;
    const TextRow key = table.comparable(table.then.key);
    if (!have_gone_keys_.contains(&place) || place.lost.rows == 0 || key.empty() ||
        (search_.past_is_held && versioned_.contains(&place)))
      return {};
    const std::string& lost = place.lost.stored_in;
    const std::string& target = table.target().name;
    if (!TRY(may_have_moved_rows(table))) return {};
    found_.doubts.insert(
        fmt::format("If an UPDATE has changed primary keys of {} since, delete those rows from {}. Others "
                    "cannot be told from them.",
                    target, lost));
    TextRow old_names;
    TextRow names;
    for (const auto& [old_name, name] : table.names) {
      if (std::ranges::count(key, name) > 0) continue;
      old_names.push_back(old_name);
      names.push_back(name);
    }
    if (names.empty() || !search_.condition.empty()) return {};
    if (TRY(may_have_new_key(
            place, fmt::format("{} IN (SELECT {} FROM {} t)", digest_of(names), digest_of(old_names), lost))))
      found_.differences.insert(fmt::format("Rows of {} are in {} under new keys.", lost, target));
    return {};
  }

  // An UPDATE may also take a row out of its partition, into any other.
  Result<bool> may_have_moved_rows(const TableMatch& table) {
    const TableShape& now = table.target();
    for (const std::string& root :
         std::set{table.then.root, now.root == now.oid ? table.then.oid : now.root}) {
      if (!TRY(has_table(past_, root))) return true;
      const FoundRows& whole = *TRY(place_of(root));
      if (whole.table.comparable(whole.table.then.key).empty() || TRY(may_have_new_key(whole, "true")))
        return true;
    }
    return false;
  }

  // Among today's rows `t` with this condition. A narrow search must not fetch the whole table to deny it.
  Result<bool> may_have_new_key(const FoundRows& place, const std::string& condition) {
    const TableMatch& table = place.table;
    const TextRow key = table.comparable(table.then.key);
    TRY(present_.run(fmt::format("DECLARE keys CURSOR FOR SELECT {} FROM {} t WHERE {} ORDER BY t.{} DESC",
                                 comma_list(key, "t."), table.target().name, condition,
                                 fmt::join(key, " DESC, t."))));
    bool found = false;
    for (int round = 0; !found; ++round) {
      const TextRows keys = TRY(present_.run(fmt::format("FETCH {} FROM keys", kKeysAtOnce)));
      if (keys.empty()) break;
      found = !TRY(had_all_keys(place, keys)) || (round == kMostNarrowRounds && !search_.condition.empty());
    }
    TRY(present_.run("CLOSE keys"));
    return found;
  }

  // These are today's, which the key's old type may refuse, or cut down to another key.
  Result<bool> had_all_keys(const FoundRows& place, const TextRows& keys) {
    TextRow tests;
    for (const std::string& column : place.table.then.key)
      tests.push_back(fmt::format("concat(t.{}) = k.k{}", column, tests.size()));
    TRY(past_.run("SAVEPOINT probe"));
    const auto known = in_past(place).look_up(keys, fmt::format("{}", fmt::join(tests, " AND ")));
    TRY(past_.run("ROLLBACK TO probe; RELEASE probe"));
    return known && std::ranges::all_of(*known, [](const auto& each) { return each.second == "t"; });
  }

  // TRUNCATE, even of one partition, cascades to whole tables, and so also to rows that referred to nothing.
  Result<> suspect_emptied_with(FoundRows& first) {
    if (first.table.files_gone() == 0) return {};
    std::vector<FoundRows*> emptied{&first};
    for (std::size_t next = 0; next < emptied.size(); ++next) {
      for (const TableShape::ForeignKey& key : *TRY(referrers_of(*emptied[next]))) {
        FoundRows* const place = TRY(place_of(key.table));
        const TableMatch& table = place->table;
        if (table.files_gone() + table.detached.size() < table.then.files.size() ||
            std::ranges::count(emptied, place) > 0)
          continue;
        emptied.push_back(place);
        const std::string rows = table.then.name + " t";
        if (table.then.key.empty()) {
          TRY(note_keyless(table.then.name, rows));
        } else {
          pending_.push_back({place, rows});
        }
      }
    }
    emptied_ = {emptied.begin(), emptied.end()};
    return {};
  }

  Result<> note_keyless(const std::string& table, const std::string& rows) {
    if (std::ranges::count(found_.keyless, table) > 0 ||
        TRY(past_.run("SELECT 1 FROM " + rows + " LIMIT 1")).empty())
      return {};
    found_.keyless.push_back(table);
    found_.doubts.insert(table + " may have lost rows too, but has no primary key, and was not searched.");
    return {};
  }

  void note_detached(const TableMatch& table, const std::string& oid) {
    found_.doubts.insert(fmt::format("{} is no longer a partition of {}, and was not searched.",
                                     table.detached.at(oid), table.then.name));
  }

  // Their rows were not the table's then, but the mistake may have reached them through it.
  Result<> note_attached(const TableMatch& table) {
    if (!table.now) return {};
    for (const std::string& oid : TRY(attached_since(past_, present_, table.target().oid))) {
      if (table.then.files.contains(oid)) continue;
      const std::string& name = TRY(place_of(oid))->table.then.name;
      if (TRY(past_.run("SELECT 1 FROM " + name + " LIMIT 1")).empty()) continue;
      found_.doubts.insert(fmt::format("{} has become a partition of {} since, and was not searched.", name,
                                       table.target().name));
    }
    return {};
  }

  Result<> drop_settled_doubts(FoundRows& place) {
    const TextRow& key = place.table.then.key;
    for (const SalvagedTable* certain : {&place.lost, &place.back}) {
      if (place.doubtful.rows == 0 || certain->rows == 0) continue;
      place.doubtful.rows -= std::stoull(TRY(present_.run(fmt::format(
          "WITH d AS (DELETE FROM {} t USING {} c WHERE ({}) = ({}) RETURNING 1) SELECT count(*) FROM d",
          place.doubtful.stored_in, certain->stored_in, comma_list(key, "t."),
          comma_list(key, "c."))))[0][0]);
    }
    return {};
  }

  Result<> take_all(FoundRows& place, std::string rows) {
    const TableMatch& table = place.table;
    if (table.now && !TRY(present_.run("SELECT 1 FROM " + table.target().name + " LIMIT 1")).empty()) {
      return fail(ErrorCode::kUnsupported,
                  "{} has no primary key that would tell which rows are lost; see docs/recovery.md",
                  table.then.name);
    }
    for (const std::string& oid : std::views::keys(table.detached)) {
      note_detached(table, oid);
      rows += " AND t.tableoid <> " + oid;
    }
    place.searched = true;
    TRY(store(place, &FoundRows::lost, rows));
    return suspect_referrers(place, "(SELECT t.* FROM " + rows + ") p", false);
  }

  // The newest suspects come first, so few lists of keys are held at once.
  Result<> step() {
    Suspects& suspects = pending_.back();
    FoundRows& place = *suspects.place;
    const TableShape& table = place.table.then;
    const std::optional<Link> link = suspects.link;
    const bool in_doubt = suspects.in_doubt;
    const std::string cursor = fmt::format("suspects{}", pending_.size());
    if (!std::exchange(suspects.has_cursor, true)) {
      TRY(past_.run(fmt::format("DECLARE {} CURSOR FOR SELECT {}, {} FROM {}", cursor,
                                comma_list(table.key, "t."), mark_of_row(table, versioned_.contains(&place)),
                                suspects.from)));
    }
    TextRows keys = TRY(past_.run(fmt::format("FETCH {} FROM {}", kKeysAtOnce, cursor)));
    if (keys.size() < kKeysAtOnce) {
      TRY(past_.run("CLOSE " + cursor));
      pending_.pop_back();
    }
    progress_.show("Copying lost rows", past_.bytes_copied(), 0);
    if (keys.empty()) return {};
    place.searched = true;
    return sort_out(place, TRY(judge(place, std::move(keys))), link, in_doubt);
  }

  Result<> sort_out(FoundRows& place, ByFate by_fate, const std::optional<Link>& link, bool in_doubt) {
    const bool clears = link && !link->key->cleared.empty();
    if (link && !in_doubt) TRY(check_cleared_key(place, *link->key, by_fate[Fate::kGone]));
    if (!by_fate[Fate::kGone].empty()) have_gone_keys_.insert(&place);
    TextRows lost = by_fate[Fate::kReplaced];
    append(lost, by_fate[Fate::kInAnotherFile]);
    TextRows doubtful = by_fate[Fate::kMoved];
    append(in_doubt ? doubtful : lost, by_fate[Fate::kGone]);
    if (in_doubt || !clears) append(doubtful, by_fate[Fate::kUpdatedOrReplaced]);
    if (link && !in_doubt) {
      TextRows there;
      for (const Fate fate : {Fate::kUpdatedOrReplaced, Fate::kUpdated}) append(there, by_fate[fate]);
      if (clears) append(there, by_fate[Fate::kInAnotherFile]);
      if (!there.empty() && std::ranges::count(place.broken_links, *link) == 0)
        place.broken_links.push_back(*link);
      TRY(store_new(place, &FoundRows::unlinked, there));
    } else if (clears) {
      append(doubtful, by_fate[Fate::kUpdated]);
    }

    doubtful = TRY(store_new(place, &FoundRows::doubtful, doubtful));
    for (const TextRow& key : by_fate[Fate::kAlike]) {
      if (!place.table.then.referrers.empty() && (!link || alike_[&place].insert(key).second))
        doubtful.push_back(key);
    }
    if (!doubtful.empty()) TRY(suspect_referrers(place, in_past(place).rows("p", doubtful), true));
    TextRows deleted = TRY(store_new(place, &FoundRows::lost, lost));
    append(deleted, TRY(store_new(place, &FoundRows::back, by_fate[Fate::kBack])));
    return deleted.empty() ? Result<>() : suspect_referrers(place, in_past(place).rows("p", deleted), false);
  }

  Result<> check_cleared_key(const FoundRows& place, const TableShape::ForeignKey& link,
                             const TextRows& gone) {
    for (const auto& [column, value] : link.cleared) {
      if (value == "NULL" || std::ranges::count(place.table.then.key, column) == 0) continue;
      const auto moved = TRY(in_past(place).look_up(gone, fmt::format("t.{} <> {}", column, value)));
      if (std::ranges::count(std::views::values(moved), "t") == 0) continue;
      found_.differences.insert(
          fmt::format("ON DELETE SET DEFAULT changes the primary key of {}, so its lost rows may be there "
                      "under other keys.",
                      place.table.then.name));
    }
    return {};
  }

  [[nodiscard]] KeyedTable in_past(const FoundRows& place) const {
    return {past_, place.table.then, place.table.then.key};
  }

  // Each key is followed by its row's mark.
  Result<ByFate> judge(const FoundRows& place, TextRows keys) {
    const TableMatch& table = place.table;
    ByFate by_fate =
        TRY(fates_of(present_, table, std::move(keys), versioned_.contains(&place), search_.past_is_held));
    for (const TextRow& holder : by_fate[Fate::kDetached]) note_detached(table, holder[0]);
    const KeyedTable today = KeyedTable::later(present_, table);
    if (!today.key.empty()) TRY(set_equal_rows_apart(place, today, by_fate));
    return by_fate;
  }

  Result<> set_equal_rows_apart(const FoundRows& place, const KeyedTable& today, ByFate& by_fate) {
    TextRow old_names;
    TextRow names;
    for (const auto& [old_name, name] : place.table.names) {
      if (place.table.converted.contains(old_name)) continue;
      old_names.push_back(old_name);
      names.push_back(name);
    }
    // The rows may differ in just those.
    if (!place.table.converted.empty() &&
        !(by_fate[Fate::kReplaced].empty() && by_fate[Fate::kInAnotherFile].empty()))
      found_.differences.insert(place.table.differences.begin(), place.table.differences.end());
    for (const Fate fate : {Fate::kReplaced, Fate::kInAnotherFile, Fate::kUpdatedOrReplaced}) {
      const Fate if_equal = fate == Fate::kReplaced ? Fate::kBack : Fate::kAlike;
      const TextRows keys = std::exchange(by_fate[fate], {});
      const auto then = TRY(in_past(place).look_up(keys, digest_of(old_names)));
      for (const auto& [key, digest] : TRY(today.look_up(keys, digest_of(names))))
        by_fate[digest == then.at(key) ? if_equal : fate].push_back(key);
    }
    return {};
  }

  // Gives the keys that were new. A row can refer to several lost ones.
  Result<TextRows> store_new(FoundRows& place, Kind kind, const TextRows& keys) {
    TextRows stored = TRY(not_stored(place, kind, keys));
    if (!stored.empty()) TRY(store(place, kind, in_past(place).rows("t", stored)));
    return stored;
  }

  Result<TextRows> not_stored(const FoundRows& place, Kind kind, const TextRows& keys) {
    const TableShape& table = place.table.then;
    std::set<TextRow> fresh(keys.begin(), keys.end());
    for (const auto& [oid, other] : places_) {
      // A row that is met both in its partition and in its table must go back only once.
      const bool counts = &other == &place || (kind == &FoundRows::lost && table.family.contains(oid) &&
                                               other.table.then.key == table.key);
      if (!counts || (other.*kind).rows == 0) continue;
      for (const auto& [key, stored] : TRY(stores_.at(&(other.*kind)).look_up(keys, "1"))) {
        if (!stored.empty()) fresh.erase(key);
      }
    }
    return TextRows(fresh.begin(), fresh.end());
  }

  Result<TextRows> not_found(const FoundRows& place, TextRows keys) {
    for (const Kind kind : {&FoundRows::lost, &FoundRows::back, &FoundRows::doubtful})
      keys = TRY(not_stored(place, kind, keys));
    return keys;
  }

  // A cascade may pass through rows that are newer than the target, and so through a table that shows no
  // loss.
  Result<std::map<const FoundRows*, Origins>> reached_by_cascades() {
    std::map<const FoundRows*, Origins> origins;
    for (const FoundRows& origin : std::views::values(places_)) {
      if (origin.lost.rows + origin.back.rows == 0) continue;
      std::vector reached{&origin};
      for (std::size_t next = 0; next < reached.size(); ++next) {
        origins[reached[next]].push_back(&origin);
        for (const TableShape::ForeignKey& key : TRY(actions_on(*reached[next]))) {
          const FoundRows* const child = TRY(place_of(key.table));
          if (key.cascades && std::ranges::count(reached, child) == 0) reached.push_back(child);
        }
      }
    }
    return origins;
  }

  Result<> doubt_later_links(const FoundRows& parent, const Origins& origins) {
    const bool shows_loss = std::ranges::count(origins, &parent) > 0;
    if (!shows_loss) TRY(doubt_unfollowed_keys(parent));
    for (const TableShape::ForeignKey& key : TRY(actions_on(parent))) {
      if (!shows_loss && !key.cascades && key.cleared.empty()) continue;
      const FoundRows& child = *TRY(place_of(key.table));
      const TableShape& table = child.table.then;
      if (table.key.empty()) {
        TRY(note_keyless(table.name, table.name + " t"));
      } else if (!key.cleared.empty() || !searched_whole_.contains(&child)) {
        const std::string doubt =
            TRY(later_links_.doubt_of(child, key, parent, origins, versioned_.contains(&child)));
        if (!doubt.empty()) found_.doubts.insert(doubt);
      }
    }
    return {};
  }

  Result<> store(FoundRows& place, Kind kind, const std::string& rows) {
    SalvagedTable& into = place.*kind;
    if (into.stored_in.empty()) {
      const std::string prefix = kind == &FoundRows::lost ? "" : fmt::format("{}_", into.kind);
      const TableShape created = TRY(create_like(place.table, prefix + place.table.then.flat_name));
      stores_.try_emplace(&into, present_, created, created.key);
      into.stored_in = created.name;
    }
    into.rows += TRY(past_.copy("SELECT t.* FROM " + rows, present_, into.stored_in));
    return {};
  }

  // Today's name of the column's old type, or text if that is gone or reads its values otherwise.
  Result<std::string> type_to_store(const TableMatch& table, const TableShape::Column& column) {
    if (!(column.labels.empty() && column.fields.empty()) && table.converted.contains(column.name))
      return "text";
    return TRY(present_.run(fmt::format(
        R"(SELECT coalesce((SELECT format_type(oid, {0}) FROM pg_type WHERE oid = {1} AND {2}),
                           CASE WHEN to_regtype({3}) IS NULL THEN 'text' ELSE {3} END))",
        column.modifier, column.type_oid, search_.same_history, sql_literal(column.type))))[0][0];
  }

  Result<TableShape> create_like(const TableMatch& table, const std::string& name) {
    TableShape created{.columns = table.then.columns, .key = table.then.key};
    created.name = schema_ + '.' + TRY(present_.run("SELECT quote_ident(" + sql_literal(name) + ')'))[0][0];
    TextRow parts;
    for (TableShape::Column& column : created.columns) {
      column.type = TRY(type_to_store(table, column));
      parts.push_back(column.name + ' ' + column.type);
    }
    if (!created.key.empty()) parts.push_back(fmt::format("PRIMARY KEY ({})", comma_list(created.key)));
    // It is logged all the same. But no publication has it, so it stops no subscriber that lacks it.
    TRY(present_.run(fmt::format("CREATE UNLOGGED TABLE {} ({})", created.name, comma_list(parts))));
    // Else a member of pg_read_all_data would see rows here that a policy hides from it.
    const std::string policed = "SELECT FROM pg_class WHERE relrowsecurity LIMIT 1";
    if (!TRY(past_.run(policed)).empty() || !TRY(present_.run(policed)).empty())
      TRY(present_.run(fmt::format("ALTER TABLE {} ENABLE ROW LEVEL SECURITY", created.name)));
    return created;
  }

  // `deleted` calls the parent's rows `p`.
  Result<> suspect_referrers(const FoundRows& parent, const std::string& deleted, bool in_doubt) {
    const auto first_new = std::ssize(pending_);
    for (const TableShape::ForeignKey& key : *TRY(referrers_of(parent))) {
      FoundRows& place = *TRY(place_of(key.table));
      const TableShape& table = place.table.then;
      const std::string from = fmt::format("{} JOIN {} t ON ({}) = ({})", deleted, table.name,
                                           comma_list(key.columns, "t."), comma_list(key.referred, "p."));
      if (!table.key.empty()) {
        // A chain within one table comes last, or each of its links would leave the others waiting.
        pending_.insert(&place == &parent ? pending_.begin() + first_new : pending_.end(),
                        {&place, from, Link{&key, &parent}, in_doubt});
      } else {
        TRY(note_keyless(table.name, from));
      }
    }
    return {};
  }

  SqlConnection& past_;
  SqlConnection& present_;
  const std::string schema_;
  const LossSearch& search_;
  Findings places_;
  std::set<const FoundRows*> versioned_;
  std::set<const FoundRows*> have_gone_keys_;
  std::set<const FoundRows*> emptied_;  // Or only rewritten, which looks the same.
  std::set<const FoundRows*> searched_whole_;
  LaterLinks later_links_{past_, present_, search_, std::bind_front(&LostRows::not_found, this)};
  std::map<const FoundRows*, std::vector<TableShape::ForeignKey>> referrers_;
  std::map<const FoundRows*, std::vector<TableShape::ForeignKey>> changed_actions_;  // In today's form.
  std::map<const FoundRows*, std::set<std::string>> unfollowed_;  // The old tables that new keys lead to.
  std::map<const FoundRows*, std::set<TextRow>>
      alike_;  // Those that a link has led to, as links may form a ring.
  std::map<const SalvagedTable*, KeyedTable> stores_;
  std::vector<Suspects> pending_;
  Salvage found_;
  ProgressLine progress_;
};

// A bare name is one of public, as `tideline log` prints it. The role's own sessions may take it for another.
Result<std::string> find_named_table(SqlConnection& past, SqlConnection& present, const std::string& name) {
  const std::string query = "SELECT to_regclass(" + sql_literal(name) + ")::oid";
  const std::string path = TRY(present.run("RESET search_path; SHOW search_path"))[0][0];
  TRY(past.run("SELECT set_config('search_path', " + sql_literal(path) + ", false)"));
  const std::string on_path = TRY(past.run(query))[0][0];
  for (SqlConnection* session : {&past, &present}) TRY(session->run("SET search_path = public"));
  const std::string oid = TRY(past.run(query))[0][0];
  if (!on_path.empty() && on_path != oid) {
    return fail(ErrorCode::kInvalid,
                "give the schema of {0}; the search_path makes it {1}, and not public.{0}", name,
                TRY(TableShape::read(past, on_path)).full_name);
  }
  if (oid.empty()) return fail(ErrorCode::kNotFound, "there was no table {} at that moment", name);
  return oid;
}

}  // namespace

Result<Salvage> copy_lost_rows(SqlConnection& past, SqlConnection& present, const LossSearch& search) {
  const std::string oid = TRY(find_named_table(past, present, search.table));
  const std::string schema = TRY(present.run("SELECT quote_ident(" + sql_literal(search.schema) + ')'))[0][0];
  TRY(present.run("CREATE SCHEMA " + schema));
  // Default privileges must not open it to those who may not read the original tables.
  const TextRows others =
      TRY(present.run("SELECT string_agg(', ' || quote_ident(rolname), '') FROM pg_roles WHERE oid >= 16384 "
                      "AND rolname <> current_user "
                      "HAVING EXISTS (SELECT FROM pg_default_acl WHERE defaclobjtype = 'n')"));
  if (!others.empty())
    TRY(present.run(fmt::format("REVOKE ALL ON SCHEMA {} FROM PUBLIC{}", schema, others[0][0])));
  return LostRows(past, present, schema, search).search(oid);
}

}  // namespace tideline::cli
