// `tideline salvage`: a table's lost rows, from the history window or else from the repository.
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/salvage/lost_rows.h"
#include "cli/salvage/passing_copy.h"
#include "cli/status.h"

namespace tideline::cli {
namespace {

struct SalvageFlags {
  ShardChoice shard;
  TargetFlags target;
  LossSearch search{.schema = "salvaged"};
  std::string work_dir = "/var/tmp";
  std::uint64_t port = 6900;
  bool json = false;
};

// A target, as tideline.as_of and as `cluster up` take it.
struct Spellings {
  std::string as_of;  // Empty if only the repository can show it.
  std::vector<std::string> options;
};

Result<Spellings> spell(const TargetFlags& target) {
  Spellings spelt;
  const auto add = [&](std::string_view option, const std::string& value, const std::string& as_of) {
    spelt.options.push_back(fmt::format("{}={}", option, value));
    spelt.as_of = as_of;
  };
  if (target.lsn) add("--to-lsn", target.lsn->to_string(), target.lsn->to_string());
  if (target.time) add("--to-time", format_time(*target.time), format_time(*target.time));
  if (const std::optional<Lsn> commit = target.before_commit)
    add("--before-commit", commit->to_string(), Lsn(commit->bytes_since(Lsn(1))).to_string());
  if (!target.name.empty()) add("--to-name", target.name, "name " + target.name);
  if (spelt.options.size() != 1)
    return fail(ErrorCode::kInvalid, "give one of --before-commit, --to-time, --to-name and --to-lsn");
  if (!target.backup.empty()) add("--backup", target.backup, "");
  if (!target.timeline.empty()) add("--timeline", target.timeline, "");
  return spelt;
}

// Nothing if the history window does not hold the moment.
Result<std::optional<SqlConnection>> open_past(const std::string& primary, const std::string& as_of) {
  if (as_of.empty()) return std::nullopt;
  SqlConnection past = TRY(SqlConnection::open(primary));
  const auto entered = past.run("BEGIN; SET tideline.as_of = " + sql_literal(as_of) + "; SELECT 1");
  if (entered) return past;
  if (entered.error().code != ErrorCode::kInvalid) return fail(entered.error());
  note(fmt::format("The primary {}.", printable(entered.error().message)));
  return std::nullopt;
}

struct Moment {
  std::optional<PassingCopy> copy;  // Unless the history window holds it.
  std::optional<SqlConnection> session;
};

Result<> open_moment(Moment& moment, const SalvageFlags& flags, const ShardLink& link,
                     const std::string& primary, const TargetFlags& target, std::uint64_t port) {
  const Spellings spelt = TRY(spell(target));
  moment.session = TRY(open_past(primary, spelt.as_of));
  if (moment.session) return {};
  TRY(RepoChoice{.shard = flags.shard}.open_current());  // The copy asks no node.
  moment.session = TRY(SqlConnection::open(
      TRY(moment.copy.emplace(flags.work_dir).start(link.config(), spelt.options, port))));
  TRY(moment.session->run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"));
  return {};
}

bool is_sure(const Salvage& found) { return found.doubts.empty() && found.differences.empty(); }

void print_for_programs(const Salvage& found, bool from_copy) {
  Json tables = Json::array();
  for (const SalvagedTable& table : found.tables) {
    tables.push_back({{"table", table.name},
                      {"stored_in", table.stored_in},
                      {"rows", table.rows},
                      {"keys_in_use", table.keys_in_use},
                      {"kind", table.kind},
                      {"put_back", found.differences.empty() ? table.put_back : ""}});
  }
  print_json({{"source", from_copy ? "repository" : "history"},
              {"tables", tables},
              {"not_searched", found.keyless},
              {"doubts", found.doubts},
              {"differences", found.differences}});
}

void print_tables(const Salvage& found) {
  if (found.tables.empty()) {
    if (is_sure(found)) fmt::print("No row of that moment is missing, so nothing was created.\n");
    return;
  }
  const std::string_view margin = found.differences.empty() ? "  " : "  -- ";
  Table listing({"TABLE", "ROWS", "THAT ARE", "STORED IN"});
  std::string statements;
  for (const SalvagedTable& table : found.tables) {
    listing.add({printable(table.name), std::to_string(table.rows), std::string(table.kind),
                 printable(table.stored_in)});
    if (!table.put_back.empty()) statements += fmt::format("{}{}\n", margin, printable(table.put_back));
  }
  fmt::print("{}", listing.to_string());
  if (statements.empty()) return;
  if (!found.differences.empty())
    return fmt::print("\nThese statements are only a draft. Adapt them to the differences below:\n\n{}",
                      statements);
  fmt::print(
      "\nLook them over. Then put them back, which fires the tables' triggers:\n\n  BEGIN;\n{}  COMMIT;\n",
      statements);
}

void print_for_people(const Salvage& found) {
  print_tables(found);
  for (const SalvagedTable& table : found.tables) {
    if (table.keys_in_use == 0) continue;
    fmt::print(
        "\n! In {}, {} of the lost keys now have other contents. "
        "Its INSERT fails until you settle those. If a migration converted the table's values, convert the "
        "lost ones too; see docs/recovery.md.\n",
        printable(table.name), table.keys_in_use);
  }
  for (const auto* sentences : {&found.differences, &found.doubts}) {
    for (const std::string& sentence : *sentences) fmt::print("\n! {}\n", printable(sentence));
  }
}

Result<> salvage(const SalvageFlags& flags) {
  TRY(spell(flags.target));
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const std::string primary = conninfo(link.config(), {TRY(survey.require_primary()), 1});
  SqlConnection present = TRY(SqlConnection::open(primary));
  const std::string& schema = flags.search.schema;
  if (!TRY(present.run("SELECT 1 FROM pg_namespace WHERE nspname = " + sql_literal(schema))).empty())
    return fail(ErrorCode::kExists, "the schema {} exists; drop it, or name another with --into", schema);

  Moment past;
  TRY(open_moment(past, flags, link, primary, flags.target, flags.port));
  TRY(present.run("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET tideline.confirm = 'commit'"));
  LossSearch search = flags.search;
  search.past_is_held = !past.copy;
  search.same_history = flags.target.backup.empty() && flags.target.timeline.empty();
  std::optional<Moment> after_commit;
  if (const std::optional<Lsn> commit = flags.target.before_commit) {
    search.open_after_commit = [&, commit]() -> SqlConnection* {
      TargetFlags later = flags.target;
      later.before_commit.reset();
      later.lsn = commit;
      const auto opened = open_moment(after_commit.emplace(), flags, link, primary, later,
                                      flags.port + LocalShard::kPortCount);
      if (!opened)
        note(fmt::format("The moment after that commit cannot be read: {}",
                         printable(opened.error().message)));
      return opened ? &*after_commit->session : nullptr;
    };
  }
  const Salvage found = TRY(copy_lost_rows(*past.session, present, search));
  TRY(present.run(found.tables.empty() ? "ROLLBACK" : "COMMIT"));
  flags.json ? print_for_programs(found, past.copy.has_value()) : print_for_people(found);
  if (is_sure(found)) return {};
  return fail(ErrorCode::kConflict, "{}, but the result is not certain; see docs/recovery.md. {}",
              found.tables.empty() ? "no lost row was found" : "the rows are stored in the schema " + schema,
              printable(*(found.differences.empty() ? found.doubts : found.differences).begin()));
}

}  // namespace

void add_salvage_command(Command program) {
  auto& flags = program.flags<SalvageFlags>();
  Command command =
      program.add("salvage", "Put a table's lost rows, and those of its cascades, into a new schema",
                  {"tideline salvage accounts --before-commit 0/1A2B3C0"});
  command.option("TABLE", flags.search.table, "As it was named then")
      .option("--where CONDITION", flags.search.condition, "SQL that narrows the search among its rows")
      .option("--into SCHEMA", flags.search.schema, "The schema to create; `salvaged` by default");
  add_target_options(command, flags.target);
  command
      .option("--work-dir DIR", flags.work_dir,
              "Where a copy from the repository may live; /var/tmp by default")
      .option("--port P", flags.port, "Copies use loopback ports P to P+199; 6900 by default")
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return salvage(flags); });
}

}  // namespace tideline::cli
