// `tideline log`: what was committed, from the archive.
#include <algorithm>
#include <map>
#include <set>

#include "base/crypto.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/partition_names.h"
#include "cli/restore.h"
#include "cli/shard_link.h"
#include "cli/status.h"
#include "repo/restore/abandoned.h"
#include "repo/restore/commit_list.h"
#include "sql/audit.h"
#include "sql/catalog/store.h"
#include "sql/engine.h"
#include "txn/summary.h"

namespace tideline::cli {
namespace {

using txn::CommitSummary;
using txn::Operation;
using Write = CommitSummary::Write;

enum class Match : std::uint8_t { kNo, kPerhaps, kYes };

struct LogFlags {
  RepoChoice repo;
  std::optional<WallTime> since;
  std::optional<WallTime> until;
  std::optional<Lsn> from;
  std::optional<Lsn> to;
  std::string timeline;
  std::string table;
  std::uint64_t min_rows = 0;
  std::uint64_t limit = 20;
  bool json = false;
};

// A node quotes the parts of a qualified name where SQL needs that.
std::string unquoted(std::string name) {
  std::erase(name, '"');
  return name;
}

// The log holds tables' numbers, so their names and keys come from a node's catalog where there is one.
class Describer {
 public:
  // `sought` is the table for touches().
  Describer(const RepoChoice& choice, std::string_view sought)
      : sought_(sought.substr(sought.starts_with(kDefaultSchema) ? kDefaultSchema.size() : 0)),
        sought_schema_(sought.contains('.') ? sought.substr(0, sought.find('.')) : "public") {
    auto link = ShardLink::open(choice.shard);
    if (!link || (!choice.url.empty() && choice.url != link->config().repo)) return;
    const Survey survey = link->survey();
    const auto node = std::ranges::find_if(survey.nodes, &NodeView::serves);
    if (node == survey.nodes.end()) return;
    const NodeView& asked = survey.primary() != nullptr ? *survey.primary() : *node;
    member_ = asked.member;
    if (!sought_.empty() && !sought_.starts_with('#'))
      learn_partitions(conninfo(link->config(), {&asked, 1}));
    link_ = *std::move(link);
  }

  [[nodiscard]] bool knows_names() const { return link_.has_value(); }

  // Its role and client. They are null for a node's own commit, and for one of a release before 0.7.0.
  Json author_of(const repo::ArchivedCommit& commit) {
    const std::optional<sql::CommitAuthor> author = sql::CommitAuthor::decode(commit.author);
    if (!author) return {{"role", nullptr}, {"client", nullptr}};
    const auto [known, is_new] = roles_.try_emplace(author->role, fmt::format("#{}", author->role));
    // On a history that was given up, the number may have been another role's.
    if (is_new && link_ && names_roles_) {
      if (const Result<Json> said = link_->call(member_, "role.name", {{"oid", author->role}}))
        known->second = said->at("name");
    }
    return {{"role", known->second}, {"client", author->client}};
  }

  // The shard has given these numbers anew since it gave their history up.
  void distrust(const std::set<std::uint32_t>& serials) {
    for (const std::uint32_t serial : serials) tables_.try_emplace(serial);
    distrusted_ = serials;
    names_roles_ = false;
  }

  // The first writes with their keys, then each other table and action.
  Result<Json> writes_of(const CommitSummary& summary) {
    Json writes = Json::array();
    std::vector<Write> named = summary.writes;
    std::erase_if(named, [&](const Write& write) {
      return distrusted_.contains(write.tree_serial) || rewritten_.contains(write.tree_serial);
    });
    if (link_ && !named.empty()) writes = TRY(ask(named)).at("writes");
    for (Json& write : writes) {
      if (write.at("table") == sql::kVanishedTable)
        write["table"] = "(a table that was dropped or rewritten)";
    }
    for (const Write& write : all_of(summary)) {
      const auto same_kind = [&](const Write& first) {
        return first.tree_serial == write.tree_serial && first.operation == write.operation;
      };
      if (link_ && std::ranges::any_of(named, same_kind)) continue;
      const std::optional<std::string> table = TRY(table_of(write));
      if (link_ && (write.operation == Operation::kCreateTree || table == "" ||
                    (write.operation == Operation::kDropTree && write.key.empty()))) {
        continue;
      }
      constexpr std::array kActions = {"insert", "update", "delete", "create", "drop"};
      const Json described = {{"action", kActions.at(std::to_underlying(write.operation))},
                              {"table", table.value_or(fmt::format("#{}", write.tree_serial))},
                              {"key", ""}};
      const auto says_it = [&](const Json& other) {
        return other.at("action") == described.at("action") && other.at("table") == described.at("table");
      };
      if (!link_ || std::ranges::none_of(writes, says_it)) writes.push_back(described);
    }
    return writes;
  }

  // Commits come newest first, so the name that a table lost is known before its rows are met.
  Result<> learn_names(const CommitSummary& summary) {
    for (const Write& write : all_of(summary)) {
      if (write.operation == Operation::kDropTree && !write.key.empty())
        tables_[write.tree_serial] = write.key;
    }
    TRY(learn_rewrite(summary));
    if (sought_.empty()) return {};
    const std::set<std::string> freed = names_in(summary, Operation::kErase);
    const std::set<std::string> claimed = names_in(summary, Operation::kInsert);
    for (const std::string& name : freed) next_names_[name].insert(claimed.begin(), claimed.end());
    const bool frees_name = frees_sought_name(summary);
    if (freed.contains("") && !claimed.empty()) lost_track_ = true;
    if (!frees_name && !freed.contains(sought_schema_)) return {};
    const std::set<std::string> schemas = with_later_names(sought_schema_);
    const std::set<std::string> tables = with_later_names(sought_.substr(sought_.find('.') + 1));
    if (schemas.contains("") || tables.contains("")) lost_track_ = true;
    for (const std::string& table : tables) {
      renamed_.insert(table);
      for (const std::string& schema : schemas) renamed_.insert(fmt::format("{}.{}", schema, table));
    }
    if (!frees_name) return {};
    // A table's partitions are dropped with it.
    for (const Write& write : all_of(summary)) {
      if (write.operation == Operation::kDropTree && !write.key.empty()) renamed_.insert(unquoted(write.key));
    }
    for (const std::optional<std::string>& name : TRY(redefined_by(summary))) {
      if (name) renamed_.insert(unquoted(*name));
    }
    return {};
  }

  Result<Match> touches(const CommitSummary& summary) {
    Match match = summary.names_every_tree && !frees_sought_name(summary) ? Match::kNo : Match::kPerhaps;
    for (const Write& write : all_of(summary)) {
      if (sought_ == fmt::format("#{}", write.tree_serial)) return Match::kYes;
      if (write.operation == Operation::kCreateTree ||
          (write.operation == Operation::kDropTree && write.key.empty()))
        continue;
      match = std::max(match, match_of_holder(TRY(table_of(write))));
    }
    for (const auto& name : TRY(redefined_by(summary))) match = std::max(match, match_of_holder(name));
    return match;
  }

 private:
  static constexpr std::string_view kDefaultSchema = "public.";

  void learn_partitions(const std::string& node) {
    Result<PartitionNames> read = PartitionNames::read(node, sought_);
    if (!read)
      note(fmt::format("Any table may be a partition of that one, since SQL failed: {}",
                       printable(read.error().message)));
    partitions_ = std::move(read).value_or(PartitionNames{.partitioned = true});
  }

  static std::vector<Write> all_of(const CommitSummary& summary) {
    std::vector<Write> all = summary.writes;
    all.insert(all.end(), summary.later_kinds.begin(), summary.later_kinds.end());
    return all;
  }

  // A node knows only a table's last trees, and none that 0.5.0 replaced. The rewrite's commit shows whose
  // they were, if it changed just one table. Writes to indexes are in no summary.
  Result<> learn_rewrite(const CommitSummary& summary) {
    if (!link_ || !summary.names_every_tree) return {};
    std::set<std::uint32_t> replaced;
    for (const Write& write : all_of(summary)) {
      if (write.operation == Operation::kDropTree && write.key.empty()) replaced.insert(write.tree_serial);
    }
    for (const Write& write : all_of(summary)) {
      if (write.operation == Operation::kCreateTree) replaced.erase(write.tree_serial);
    }
    if (replaced.empty()) return {};
    const std::vector<std::optional<std::string>> tables = TRY(redefined_by(summary));
    if (tables.empty() || !tables.front() || std::ranges::count(tables, tables.front()) != std::ssize(tables))
      return {};
    for (const std::uint32_t serial : replaced) {
      if (TRY(table_of({serial}))) continue;
      tables_[serial] = tables.front();
      rewritten_.insert(serial);
    }
    return {};
  }

  static bool in_catalog(const Write& write, Operation operation) {
    return write.tree_serial == serial_of(sql::kObjectTree) && write.operation == operation;
  }

  // Those that it claimed, or freed. An empty one stands for any that were not recorded.
  static std::set<std::string> names_in(const CommitSummary& summary, Operation operation) {
    std::set<std::string> names;
    for (const Write& write : all_of(summary)) {
      if (!in_catalog(write, operation)) continue;
      if (write.key.empty()) names.emplace();
      if (const auto name = sql::name_in_key(write.key)) names.insert(unquoted(std::string(*name)));
    }
    return names;
  }

  [[nodiscard]] std::set<std::string> with_later_names(const std::string& name) const {
    std::set<std::string> names;
    for (std::vector<std::string> open{name}; !open.empty();) {
      const auto [each, is_new] = names.insert(open.back());
      open.pop_back();
      const auto next = next_names_.find(*each);
      if (is_new && next != next_names_.end())
        open.insert(open.end(), next->second.begin(), next->second.end());
    }
    return names;
  }

  [[nodiscard]] Match match_of(const std::optional<std::string>& described) const {
    const Match unknown = sought_.starts_with('#') ? Match::kNo : Match::kPerhaps;
    if (!described) return unknown;
    const std::string name = unquoted(*described);
    if (name.empty()) return Match::kNo;
    if (name == sought_) return Match::kYes;
    if (lost_track_) return unknown;
    // A drop records no schema.
    return sought_.ends_with('.' + name) || renamed_.contains(name) ? Match::kPerhaps : Match::kNo;
  }

  // The same for a table that may be a partition. Names in brackets, as of the catalog, are no tables'.
  [[nodiscard]] Match match_of_holder(const std::optional<std::string>& described) const {
    const std::string name = unquoted(described.value_or(""));
    if (partitions_.partitions.contains(name)) return Match::kYes;
    const bool perhaps = !name.empty() && !name.starts_with('(') && partitions_.may_have_held(name);
    return std::max(match_of(described), perhaps ? Match::kPerhaps : Match::kNo);
  }

  [[nodiscard]] bool frees_sought_name(const CommitSummary& summary) const {
    return std::ranges::any_of(names_in(summary, Operation::kErase),
                               [&](const std::string& name) { return match_of(name) != Match::kNo; });
  }

  // The tables whose definitions it changed, other than by making them. Nothing for one that is not known.
  Result<std::vector<std::optional<std::string>>> redefined_by(const CommitSummary& summary) {
    std::vector<std::optional<std::string>> names;
    const std::vector<Write> writes = all_of(summary);
    for (const Write& write : writes) {
      if (!in_catalog(write, Operation::kUpdate) || (!write.key.empty() && !sql::table_in_key(write.key)) ||
          (!write.key.empty() &&
           std::ranges::count(writes, Write{write.tree_serial, Operation::kInsert, write.key}) > 0)) {
        continue;
      }
      const auto [known, is_new] = definitions_.try_emplace(write.key);
      // The shard may have given a table's number anew too.
      if (is_new && link_ && distrusted_.empty()) {
        const Json said = TRY(ask(std::array{write})).value("redefined", Json::array());
        if (!said.empty() && said.at(0) != "") known->second = said.at(0);
      }
      names.push_back(known->second);
    }
    return names;
  }

  [[nodiscard]] Result<Json> ask(std::span<const Write> writes) const {
    const std::string summary = to_base64(CommitSummary::encode(writes));
    return link_->call(member_, "describe", {{"summary", summary}});
  }

  // Empty for an index, and nothing for a tree whose name is not known.
  Result<std::optional<std::string>> table_of(const Write& write) {
    const auto [known, is_new] = tables_.try_emplace(write.tree_serial);
    if (!is_new || !link_) return known->second;
    const Json described =
        TRY(ask(std::array{Write{write.tree_serial, Operation::kUpdate, {}}})).at("writes");
    const std::string name = described.empty() ? "" : described.at(0).at("table");
    if (name != sql::kVanishedTable) known->second = name;
    return known->second;
  }

  const std::string sought_;
  const std::string sought_schema_;
  std::optional<ShardLink> link_;
  Member member_;
  PartitionNames partitions_;
  std::map<std::uint32_t, std::optional<std::string>> tables_;
  std::map<Bytes, std::optional<std::string>> definitions_;
  // For each name that was freed, those that the same commit claimed.
  std::map<std::string, std::set<std::string>> next_names_;
  std::set<std::string> renamed_;  // Later names of tables that may once have had the one sought.
  bool lost_track_ = false;        // Any table may have had it.
  std::set<std::uint32_t> distrusted_;
  std::map<std::uint32_t, std::string> roles_;
  bool names_roles_ = true;
  std::set<std::uint32_t> rewritten_;  // Trees whose tables only the log has named.
};

// The trees that were made in `log` after it parted from the present history.
Result<std::set<std::uint32_t>> trees_given_up(repo::Repository& repository, repo::LogSearch& log) {
  const Lsn fork =
      log.history().fork_from(TRY(repo::ArchiveIndex::open_timeline(repository, 0, {})).history());
  std::set<std::uint32_t> serials;
  if (fork >= log.end()) return serials;
  const auto note_trees = [&](const repo::ArchivedCommit& commit) -> Result<bool> {
    const CommitSummary summary = TRY(CommitSummary::decode(commit.summary));
    for (const auto* writes : {&summary.writes, &summary.later_kinds}) {
      for (const Write& write : *writes) {
        if (write.operation == Operation::kCreateTree) serials.insert(write.tree_serial);
      }
    }
    return false;
  };
  TRY(repo::list_commits(repository, log,
                         {.from = fork, .limit = 1, .wanted = note_trees, .on_progress = [](auto, auto) {}},
                         {}));
  return serials;
}

// A table may have lost its name after the range that is searched.
Result<> learn_later_names(repo::Repository& repository, repo::LogSearch& log, const LogFlags& flags,
                           Describer& describer) {
  const Lsn end = std::min(flags.to.value_or(Lsn::max()),
                           flags.until ? TRY(log.shortly_before(*flags.until)) : Lsn::max());
  const auto learn = [&](const repo::ArchivedCommit& commit) -> Result<bool> {
    const bool is_later =
        commit.position > flags.to.value_or(Lsn::max()) || commit.time > flags.until.value_or(commit.time);
    if (is_later && CommitSummary::is_large(commit.summary))
      TRY(describer.learn_names(TRY(CommitSummary::decode(commit.summary))));
    return false;
  };
  TRY(repo::list_commits(
      repository, log,
      {.from = end, .only_large = true, .limit = 1, .wanted = learn, .on_progress = [](auto, auto) {}}, {}));
  return {};
}

// Such as "delete orders (id)=(7) ...; insert audit".
std::string in_brief(const Json& commit) {
  std::vector<std::pair<std::string, std::vector<std::string>>> changes;
  for (const Json& write : commit.at("writes")) {
    const std::string what =
        fmt::format("{} {}", write.at("action").get<std::string>(), write.at("table").get<std::string>());
    auto change = std::ranges::find(changes, what, [](const auto& each) { return each.first; });
    if (change == changes.end()) change = changes.insert(change, {what, {}});
    if (!write.at("key").get<std::string>().empty()) change->second.push_back(write.at("key"));
  }
  std::vector<std::string> parts;
  parts.reserve(changes.size());
  for (const auto& [what, keys] : changes) {
    parts.push_back(keys.empty() ? what
                                 : fmt::format("{} {}{}", what, keys.front(), keys.size() > 1 ? " ..." : ""));
  }
  return printable(
      fmt::format("{}{}", commit.at("certain") == true ? "" : "(perhaps) ", fmt::join(parts, "; ")));
}

void print_commits(const Json& commits, std::uint64_t limit) {
  Table table({"COMMIT TIME", "POSITION", "TRANSACTION", "ROLE", "ROWS", "CHANGES"});
  for (const Json& commit : commits) {
    table.add({commit.at("time"), commit.at("lsn"), commit.at("transaction").dump(),
               commit.at("role").is_null() ? "-" : printable(commit.at("role").get<std::string>()),
               commit.at("rows").dump(), in_brief(commit)});
  }
  fmt::print("{}", table.to_string());
  if (std::ranges::any_of(commits, [](const Json& commit) { return commit.at("certain") == false; }))
    note(
        "\"(perhaps)\" marks a commit that changed a table whose name has changed, is no longer known, or is "
        "not recorded.");
  if (commits.size() == limit) note(fmt::format("These are the newest {}; see --limit and --until.", limit));
}

// What the search could not see.
Result<> note_limits(repo::Repository& repository, repo::LogSearch& log, const LogFlags& flags,
                     std::size_t listed) {
  const bool none = listed == 0;
  if (none && !flags.table.empty())
    note("A table is named as SCHEMA.NAME, without quotes, unless it is in `public`.");
  const Lsn expired = TRY(log.archive().expired_before());
  if (listed < flags.limit && flags.from.value_or(Lsn()) < expired &&
      (!flags.since || TRY(log.shortly_before(*flags.since)) <= expired))
    note(fmt::format("Log before {} has expired, but for what kept backups need.", expired));
  if (none) {
    const auto first = TRY(log.archive().at_or_after(expired));
    note(fmt::format("The archive reaches from {} to {}, whose last time is {}.",
                     first ? first->start : expired, std::max(expired, log.end()),
                     format_time(TRY(log.archive().time_before(log.end())))));
  }
  if (!flags.timeline.empty()) return {};
  for (const repo::AbandonedHistory& other : TRY(repo::abandoned_histories(repository, log.archive(), {}))) {
    if (other.last_time >= flags.since.value_or(WallTime()) &&
        other.first_time <= flags.until.value_or(other.last_time))
      note(fmt::format("Another history was not searched: {}.", other.describe()));
  }
  return {};
}

Result<> list_log(const LogFlags& flags) {
  const auto repository = TRY(flags.repo.open_current());
  repo::LogSearch log = TRY(repo::LogSearch::open(*repository, TRY(parse_timeline(flags.timeline)), {}));
  Describer describer(flags.repo, unquoted(flags.table));
  if (!describer.knows_names()) note("No node of the shard serves, so tables are shown by number, as #N.");
  if (describer.knows_names() && !flags.timeline.empty())
    describer.distrust(TRY(trees_given_up(*repository, log)));
  if (!flags.table.empty()) TRY(learn_later_names(*repository, log, flags, describer));

  std::set<Lsn> uncertain;
  std::vector<repo::Gap> gaps;
  Lsn hides_renames;  // The newest commit met of which 0.3.0 recorded only the first changes.
  Lsn all_perhaps_before;
  bool any_certain = false;
  const auto wanted = [&](const repo::ArchivedCommit& commit) -> Result<bool> {
    if (commit.summary == CommitSummary::kUnlisted) return false;
    if (flags.min_rows >= CommitSummary::kManyWrites && !CommitSummary::is_large(commit.summary))
      return false;
    const CommitSummary summary = TRY(CommitSummary::decode(commit.summary));
    TRY(describer.learn_names(summary));
    if (!summary.names_every_tree && summary.later_kinds.empty())
      hides_renames = std::max(hides_renames, commit.position);
    const auto drops = [](const Write& write) { return write.operation == Operation::kDropTree; };
    if (summary.total_writes < flags.min_rows && std::ranges::none_of(summary.writes, drops) &&
        std::ranges::none_of(summary.later_kinds, drops)) {
      return false;
    }
    Match match = flags.table.empty() ? Match::kYes : TRY(describer.touches(summary));
    if (commit.position < all_perhaps_before) match = std::max(match, Match::kPerhaps);
    any_certain = any_certain || match == Match::kYes;
    if (match == Match::kPerhaps) uncertain.insert(commit.position);
    return match != Match::kNo;
  };
  ProgressLine line;
  const repo::CommitQuery query{
      .since = flags.since,
      .until = flags.until,
      .from = flags.from.value_or(Lsn()),
      .to = flags.to.value_or(Lsn::max()),
      .only_large = flags.min_rows >= CommitSummary::kManyWrites,
      .limit = flags.limit,
      .wanted = wanted,
      .on_progress = [&](std::uint64_t done, std::uint64_t total) { line.show("Searching", done, total); },
      .on_gap = [&](const repo::Gap& gap) { gaps.push_back(gap); }};
  std::vector<repo::ArchivedCommit> found = TRY(repo::list_commits(*repository, log, query, {}));
  const bool may_miss_rename = hides_renames > Lsn() && !flags.table.empty() && !flags.table.starts_with('#');
  // Doubting every table would bury what is certain, so that is done only if nothing is.
  if (may_miss_rename && !any_certain) {
    all_perhaps_before = hides_renames;
    found = TRY(repo::list_commits(*repository, log, query, {}));
  }
  Json commits = Json::array();
  for (const repo::ArchivedCommit& commit : found) {
    const CommitSummary summary = TRY(CommitSummary::decode(commit.summary));
    commits.push_back({{"lsn", commit.position.to_string()},
                       {"time", format_time(commit.time)},
                       {"transaction", commit.transaction},
                       {"rows", summary.total_writes},
                       {"certain", !uncertain.contains(commit.position)},
                       {"writes", TRY(describer.writes_of(summary))}});
    commits.back().update(describer.author_of(commit));
  }
  line.clear();
  if (flags.json) {
    print_json(commits);
  } else if (!commits.empty()) {
    print_commits(commits, flags.limit);
  } else if (gaps.empty()) {
    fmt::print("The archive holds no such commit.\n");
  }
  if (may_miss_rename && any_certain) {
    note(fmt::format(
        "The list may lack commits before {}. Tideline 0.3.0 or earlier wrote that log, and did not record "
        "every rename. If another table had this name then, search for its present name too.",
        hides_renames));
  }
  TRY(note_limits(*repository, log, flags, commits.size()));
  if (gaps.empty()) return {};
  return fail(ErrorCode::kCorrupt, "commits may be missing from this list, since {}",
              gaps.front().describe());
}

}  // namespace

void add_log_command(Command program) {
  auto& flags = program.flags<LogFlags>();
  Command command = program.add(
      "log", "List archived commits, to find a mistake",
      {"tideline log --min-rows 1000", "tideline log --table accounts --since 2027-01-04T21:00:00Z"});
  command
      .option("--min-rows N", flags.min_rows,
              "Only commits of so many rows, and drops. From 1000 on it is quick")
      .option("--table NAME", flags.table, "Only commits that changed that table, or may have")
      .option("--since TIME", flags.since, "From this time on, which needs its zone")
      .option("--until TIME", flags.until, "Up to this time")
      .option("--from-lsn LSN", flags.from, "From this position on")
      .option("--to-lsn LSN", flags.to, "Up to this position")
      .option("--limit N", flags.limit, "How many of the newest to show; 20 by default")
      .option("--timeline N", flags.timeline, "Follow this timeline's history, not the newest");
  flags.repo.add_options(command);
  command.json(flags.json).run([&flags] { return list_log(flags); });
}

}  // namespace tideline::cli
