#include "cli/salvage/lost_rows.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cli/output.h"
#include "cli/salvage/past_table.h"

namespace tideline::cli {
namespace {

constexpr std::size_t kKeysAtOnce = 5000;
constexpr std::string_view kRowDigest = "md5(row_to_json(t.*)::text)";

std::string names_of(const std::vector<PastTable::Column>& columns, std::string_view between = ", ") {
  return fmt::format("{}", fmt::join(columns | std::views::transform(&PastTable::Column::name), between));
}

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

std::string has_listed_key(std::string_view alias, const std::vector<PastTable::Column>& key) {
  TextRow parts;
  for (const PastTable::Column& column : key)
    parts.push_back(fmt::format("{}.{} = k.k{}::{}", alias, column.name, parts.size(), column.type));
  return fmt::format("{}", fmt::join(parts, " AND "));
}

// What has become of a row of the past.
enum class Fate : std::uint8_t {
  kGone,
  kReplaced,  // Deleted, and its key was inserted again.
  kUpdatedOrReplaced,
  kUpdated,
  kUntouched,
  kAlike,  // In a table that was emptied or rewritten, which leaves no versions to compare.
};

// By the column tideline_version. It counts a key's lives up to 255, but anew once clean-up has removed it.
Fate fate_by_versions(std::string_view then, std::string_view now, bool past_is_held) {
  if (now == then) return Fate::kUntouched;
  const std::string_view life = then.substr(0, then.find(':') + 1);
  if (!now.starts_with(life) || now.ends_with(":first")) return Fate::kReplaced;
  return past_is_held && life != "255:" ? Fate::kUpdated : Fate::kUpdatedOrReplaced;
}

void append(TextRows& rows, const TextRows& more) { rows.insert(rows.end(), more.begin(), more.end()); }

class LostRows {
 public:
  LostRows(SqlConnection& past, SqlConnection& present, std::string schema, bool past_is_held)
      : past_(past), present_(present), schema_(std::move(schema)), past_is_held_(past_is_held) {}

  Result<Salvage> search(const std::string& oid, const std::string& condition) {
    Place& first = *TRY(place_of(oid));
    const std::string rows =
        fmt::format("{} t WHERE ({}\n)", first.table.name, condition.empty() ? "true" : condition);
    if (condition.empty()) TRY(suspect_emptied_with(first));
    if (first.table.key.empty()) {
      TRY(take_all(first, rows));
    } else {
      pending_.push_back({&first, rows});
    }
    while (!pending_.empty()) TRY(step());
    for (Place& place : std::views::values(places_)) {
      TRY(count_keys_in_use(place));
      TRY(drop_settled_doubts(place));
    }

    Salvage found{.keyless = {keyless_.begin(), keyless_.end()}};
    list_parents_first(first, found.tables);
    for (const Place& place : std::views::values(places_)) {
      if (place.unlinked.rows > 0) found.tables.push_back(with_updates(place));
      if (place.doubtful.rows > 0) found.tables.push_back(place.doubtful);
    }
    for (const Place& place : std::views::values(places_)) {
      if (place.back.rows > 0 && !found.tables.empty()) found.tables.push_back(place.back);
    }
    return found;
  }

 private:
  struct Place;
  struct Link {
    const PastTable::Referrer* key;
    const Place* parent;
    bool operator==(const Link&) const = default;
  };
  struct Place {
    PastTable table;
    std::string name_now;  // Empty if it was dropped.
    bool emptied = false;  // Truncated or dropped since; so seems one rewritten, or without its key.
    SalvagedTable lost{SalvagedTable::kLost};
    SalvagedTable back{SalvagedTable::kBack};
    SalvagedTable unlinked{SalvagedTable::kUnlinked};
    SalvagedTable doubtful{SalvagedTable::kDoubtful};
    std::set<TextRow> alike;  // Those that a link has led to, as links may form a ring.
    std::vector<Link> broken_links;
    bool listed = false;
  };
  // Rows of the past that may be lost.
  struct Suspects {
    Place* place;
    std::string from;          // It calls them `t`.
    std::optional<Link> link;  // By which they referred to lost rows,
    bool in_doubt = false;     // or else to rows that only may have been deleted.
    bool has_cursor = false;
  };

  Result<Place*> place_of(const std::string& oid) {
    if (const auto known = places_.find(oid); known != places_.end()) return &known->second;
    Place& place = places_[oid];
    place.table = TRY(PastTable::read(past_, oid));
    place.lost.name = place.back.name = place.unlinked.name = place.doubtful.name = place.table.name;
    // It may have been made again, or renamed.
    place.name_now = TRY(present_.run(
        fmt::format("SELECT coalesce(to_regclass({}), (SELECT oid::regclass FROM pg_class WHERE oid = {}))",
                    sql_literal(place.table.name), oid)))[0][0];
    place.emptied =
        place.name_now.empty() ||
        TRY(present_.run(fmt::format(
                R"(SELECT 1 FROM pg_class c JOIN pg_constraint ON conrelid = c.oid AND contype = 'p'
                   WHERE relkind = 'r' AND relfilenode = ANY ('{{{}}}') AND to_regclass({})::oid = {} LIMIT 1)",
                place.table.files, sql_literal(place.name_now), oid)))
            .empty();
    return &place;
  }

  // TRUNCATE cascades to whole tables, and so also to rows that referred to nothing.
  Result<> suspect_emptied_with(Place& first) {
    std::vector<Place*> emptied{&first};
    for (std::size_t next = 0; first.emptied && next < emptied.size(); ++next) {
      for (const PastTable::Referrer& key : emptied[next]->table.referrers) {
        Place* const place = TRY(place_of(key.table));
        if (!place->emptied || std::ranges::count(emptied, place) > 0) continue;
        emptied.push_back(place);
        const std::string rows = place->table.name + " t";
        if (place->table.key.empty()) {
          TRY(note_keyless(*place, rows));
        } else {
          pending_.push_back({place, rows});
        }
      }
    }
    return {};
  }

  Result<> note_keyless(const Place& place, const std::string& rows) {
    if (!keyless_.contains(place.table.name) && !TRY(past_.run("SELECT 1 FROM " + rows + " LIMIT 1")).empty())
      keyless_.insert(place.table.name);
    return {};
  }

  Result<> count_keys_in_use(Place& place) {
    if (place.name_now.empty() || place.table.key.empty() || place.lost.rows == 0) return {};
    place.lost.keys_in_use = std::stoull(
        TRY(present_.run(fmt::format("SELECT count(*) FROM {} s JOIN {} t USING ({})", place.lost.stored_in,
                                     place.name_now, names_of(place.table.key))))[0][0]);
    return {};
  }

  Result<> drop_settled_doubts(Place& place) {
    for (const SalvagedTable* certain : {&place.lost, &place.back}) {
      if (place.doubtful.rows == 0 || certain->rows == 0) continue;
      place.doubtful.rows -= std::stoull(TRY(present_.run(fmt::format(
          "WITH d AS (DELETE FROM {} t USING {} c WHERE (t.{}) = (c.{}) RETURNING 1) SELECT count(*) FROM d",
          place.doubtful.stored_in, certain->stored_in, names_of(place.table.key, ", t."),
          names_of(place.table.key, ", c."))))[0][0]);
    }
    return {};
  }

  Result<> take_all(Place& place, const std::string& rows) {
    if (!place.name_now.empty() &&
        !TRY(present_.run("SELECT 1 FROM " + place.name_now + " LIMIT 1")).empty()) {
      return fail(ErrorCode::kUnsupported,
                  "{} has no primary key that would tell which rows are lost; see docs/undo.md",
                  place.table.name);
    }
    return store(place, place.lost, rows);
  }

  // The newest suspects come first, so few lists of keys are held at once.
  Result<> step() {
    Suspects& suspects = pending_.back();
    Place& place = *suspects.place;
    const std::optional<Link> link = suspects.link;
    const bool in_doubt = suspects.in_doubt;
    const std::string cursor = fmt::format("suspects{}", pending_.size());
    if (!std::exchange(suspects.has_cursor, true)) {
      TRY(past_.run(fmt::format("DECLARE {} CURSOR FOR SELECT t.{}, {} FROM {}", cursor,
                                names_of(place.table.key, ", t."), mark_of(place), suspects.from)));
    }
    TextRows keys = TRY(past_.run(fmt::format("FETCH {} FROM {}", kKeysAtOnce, cursor)));
    if (keys.size() < kKeysAtOnce) {
      TRY(past_.run("CLOSE " + cursor));
      pending_.pop_back();
    }
    progress_.show("Copying lost rows", past_.bytes_copied(), 0);

    std::map<Fate, TextRows> by_fate = TRY(judge(place, std::move(keys)));
    TextRows lost;
    TextRows back;
    const TextRows& replaced = by_fate[Fate::kReplaced];
    const auto then = TRY(look_up(past_, place.table.name, place, replaced, kRowDigest));
    for (const auto& [key, digest] : TRY(look_up(present_, place.name_now, place, replaced, kRowDigest)))
      (digest == then.at(key) ? back : lost).push_back(key);
    TextRows doubtful;
    append(in_doubt ? doubtful : lost, by_fate[Fate::kGone]);
    if (in_doubt || !link || !link->key->clears) append(doubtful, by_fate[Fate::kUpdatedOrReplaced]);
    if (link && !in_doubt) {
      TextRows there;
      for (const Fate fate : {Fate::kUpdatedOrReplaced, Fate::kUpdated}) append(there, by_fate[fate]);
      if (!there.empty() && std::ranges::count(place.broken_links, *link) == 0)
        place.broken_links.push_back(*link);
      TRY(store_new(place, place.unlinked, there));
    } else if (link && link->key->clears) {
      append(doubtful, by_fate[Fate::kUpdated]);
    }

    doubtful = TRY(store_new(place, place.doubtful, doubtful));
    for (const TextRow& key : by_fate[Fate::kAlike]) {
      if (!place.table.referrers.empty() && (!link || place.alike.insert(key).second))
        doubtful.push_back(key);
    }
    TRY(suspect_referrers(place, doubtful, true));
    TextRows deleted = TRY(store_new(place, place.lost, lost));
    append(deleted, TRY(store_new(place, place.back, back)));
    return suspect_referrers(place, deleted, false);
  }

  static std::string_view mark_of(const Place& place) {
    return place.emptied ? kRowDigest : "t.tideline_version";
  }

  // Each key is followed by its row's mark.
  Result<std::map<Fate, TextRows>> judge(const Place& place, TextRows keys) {
    const auto marks = TRY(look_up(present_, place.name_now, place, keys, mark_of(place)));
    std::map<Fate, TextRows> by_fate;
    for (TextRow& key : keys) {
      const std::string then = std::move(key.back());
      key.pop_back();
      const std::string& now = marks.at(key);
      Fate fate = then == now ? Fate::kAlike : Fate::kReplaced;
      if (!place.emptied) fate = fate_by_versions(then, now, past_is_held_);
      by_fate[now.empty() ? Fate::kGone : fate].push_back(std::move(key));
    }
    return by_fate;
  }

  // An expression of the row of each key. Empty where there is no row, or no table.
  static Result<std::map<TextRow, std::string>> look_up(SqlConnection& session, const std::string& table,
                                                        const Place& place, const TextRows& keys,
                                                        std::string_view expression) {
    const auto& key = place.table.key;
    std::map<TextRow, std::string> found;
    for (const TextRow& each : keys) found.try_emplace({each.begin(), each.begin() + std::ssize(key)});
    if (table.empty() || keys.empty()) return found;
    for (TextRow& row :
         TRY(session.run(fmt::format("SELECT *, (SELECT {} FROM {} t WHERE {} LIMIT 1) FROM {}", expression,
                                     table, has_listed_key("t", key), listed(keys, key.size()))))) {
      std::string value = std::move(row.back());
      row.pop_back();
      found[row] = std::move(value);
    }
    return found;
  }

  static std::string rows_of(const PastTable& table, std::string_view alias, const TextRows& keys) {
    return fmt::format("{} JOIN {} {} ON {}", listed(keys, table.key.size()), table.name, alias,
                       has_listed_key(alias, table.key));
  }

  // Gives the keys that were new. A row can refer to several lost ones.
  Result<TextRows> store_new(const Place& place, SalvagedTable& into, const TextRows& keys) {
    TextRows fresh;
    for (const auto& [key, stored] : TRY(look_up(present_, into.stored_in, place, keys, "1"))) {
      if (stored.empty()) fresh.push_back(key);
    }
    if (!fresh.empty()) TRY(store(place, into, rows_of(place.table, "t", fresh)));
    return fresh;
  }

  Result<> store(const Place& place, SalvagedTable& into, const std::string& rows) {
    if (into.stored_in.empty())
      into.stored_in = TRY(create_like(
          place.table, (&into == &place.lost ? "" : fmt::format("{}_", into.kind)) + place.table.flat_name));
    into.rows += TRY(past_.copy("SELECT t.* FROM " + rows, present_, into.stored_in));
    return {};
  }

  Result<std::string> create_like(const PastTable& table, const std::string& name) {
    const std::string created =
        schema_ + '.' + TRY(present_.run("SELECT quote_ident(" + sql_literal(name) + ')'))[0][0];
    TextRow parts;
    for (const PastTable::Column& column : table.columns) {
      const bool dropped =
          TRY(present_.run("SELECT to_regtype(" + sql_literal(column.type) + ')'))[0][0].empty();
      parts.push_back(column.name + ' ' + (dropped ? "text" : column.type));
    }
    if (!table.key.empty()) parts.push_back(fmt::format("PRIMARY KEY ({})", names_of(table.key)));
    TRY(present_.run(fmt::format("CREATE TABLE {} ({})", created, fmt::join(parts, ", "))));
    return created;
  }

  Result<> suspect_referrers(const Place& parent, const TextRows& lost, bool in_doubt) {
    if (lost.empty()) return {};
    const auto first_new = std::ssize(pending_);
    for (const PastTable::Referrer& key : parent.table.referrers) {
      Place& place = *TRY(place_of(key.table));
      const std::string from =
          fmt::format("{} JOIN {} t ON (t.{}) = (p.{})", rows_of(parent.table, "p", lost), place.table.name,
                      fmt::join(key.columns, ", t."), fmt::join(key.referred, ", p."));
      if (!place.table.key.empty()) {
        // A chain within one table comes last, or each of its links would leave the others waiting.
        pending_.insert(&place == &parent ? pending_.begin() + first_new : pending_.end(),
                        {&place, from, Link{&key, &parent}, in_doubt});
      } else {
        TRY(note_keyless(place, from));
      }
    }
    return {};
  }

  void list_parents_first(Place& place, std::vector<SalvagedTable>& tables) {
    if (std::exchange(place.listed, true)) return;
    for (const PastTable::Referrer& referrer : place.table.referrers) {
      if (places_.contains(referrer.table)) list_parents_first(places_.at(referrer.table), tables);
    }
    if (place.lost.rows == 0) return;
    std::vector<PastTable::Column> columns = place.table.columns;
    std::erase_if(columns, [](const PastTable::Column& column) { return column.generated; });
    place.lost.put_back = fmt::format("INSERT INTO {0} ({1}) OVERRIDING SYSTEM VALUE SELECT {1} FROM {2};",
                                      place.name_now.empty() ? place.table.name : place.name_now,
                                      names_of(columns), place.lost.stored_in);
    tables.insert(tables.begin(), place.lost);
  }

  // A link that has since been given another value keeps it.
  static SalvagedTable with_updates(const Place& place) {
    TextRow updates;
    for (const auto& [key, parent] : place.broken_links) {
      TextRow assignments;
      TextRow still_cleared;
      for (std::size_t part = 0; part < key->columns.size(); ++part) {
        assignments.push_back(fmt::format("{0} = u.{0}", key->columns[part]));
        still_cleared.push_back(
            fmt::format("t.{} IS NOT DISTINCT FROM {}", key->columns[part], key->cleared[part]));
      }
      TextRow deleted;
      for (const SalvagedTable* rows : {&parent->lost, &parent->back}) {
        if (rows->rows > 0) deleted.push_back("TABLE " + rows->stored_in);
      }
      updates.push_back(fmt::format(
          "UPDATE {} t SET {} FROM {} u JOIN ({}) p ON (u.{}) = (p.{}) WHERE (t.{}) = (u.{}) AND ({});",
          place.name_now, fmt::join(assignments, ", "), place.unlinked.stored_in,
          fmt::join(deleted, " UNION ALL "), fmt::join(key->columns, ", u."),
          fmt::join(key->referred, ", p."), names_of(place.table.key, ", t."),
          names_of(place.table.key, ", u."), fmt::join(still_cleared, " OR ")));
    }
    SalvagedTable table = place.unlinked;
    table.put_back = fmt::format("{}", fmt::join(updates, " "));
    return table;
  }

  SqlConnection& past_;
  SqlConnection& present_;
  const std::string schema_;
  const bool past_is_held_;
  std::map<std::string, Place> places_;  // By OID.
  std::vector<Suspects> pending_;
  std::set<std::string> keyless_;
  ProgressLine progress_;
};

}  // namespace

Result<Salvage> copy_lost_rows(SqlConnection& past, SqlConnection& present, const LossSearch& search) {
  const std::string oid = TRY(past.run("SELECT to_regclass(" + sql_literal(search.table) + ")::oid"))[0][0];
  if (oid.empty()) return fail(ErrorCode::kNotFound, "there was no table {} at that moment", search.table);
  const std::string schema = TRY(present.run("SELECT quote_ident(" + sql_literal(search.schema) + ')'))[0][0];
  TRY(present.run("CREATE SCHEMA " + schema));
  return LostRows(past, present, schema, search.past_is_held).search(oid, search.condition);
}

}  // namespace tideline::cli
