// `tideline backup report` and `tideline backup points`.
#include <algorithm>
#include <ranges>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "cli/shard_link.h"
#include "repo/backup/verify_record.h"
#include "repo/restore/abandoned.h"

namespace tideline::cli {
namespace {

struct Flags {
  RepoChoice repo;
  std::string report;
  bool dismiss = false;
  bool json = false;
};

Result<> dismiss(repo::Repository& repository, const std::string& report) {
  std::vector<repo::Finding> findings = TRY(repo::read_findings(repository, {}));
  std::erase_if(findings, [&](const repo::Finding& finding) {
    return finding.report != report || finding.check.kind != repo::Check::Kind::kStatements;
  });
  if (findings.empty())
    return fail(ErrorCode::kNotFound, "--dismiss takes a report in which your own statements failed");
  for (const repo::Finding& finding : findings) TRY(repository.remove(finding.key, {}));
  return {};
}

Result<> show_report(const Flags& flags) {
  const auto repository = TRY(open_repository(TRY(flags.repo.load())));
  TRY(repository->connect({}));
  const std::string key = fmt::format("{}/{}", repo::kReportsFolder, Path(flags.report).filename().string());
  if (flags.dismiss) {
    TRY(dismiss(*repository, key));
    flags.repo.announce("backup report --dismiss", {{"report", key}});
  }
  const auto report = flags.report.empty() ? TRY(repo::last_verification(*repository, {}))
                                           : TRY(repo::read_verification(*repository, key, {}));
  if (!report) return fail(ErrorCode::kNotFound, "nothing has been verified; run `tideline backup verify`");
  Json standing = Json::array();
  for (const repo::Finding& finding : TRY(repo::read_findings(*repository, {})))
    standing.push_back({{"check", finding.check.describe()}, {"report", finding.report}});
  if (flags.json) {
    print_json({{"report", report->key},
                {"time", format_time(report->time)},
                {"passed", report->passed},
                {"text", report->text},
                {"standing_failures", standing}});
    return {};
  }
  for (const auto line : std::views::split(report->text, '\n'))
    fmt::print("{}\n", printable(std::string_view(line)));
  fmt::print("This is {} in the repository.\n", report->key);
  for (const Json& failure : standing) {
    fmt::print("A failure still stands: \"{}\", in {}.\n", printable(failure.at("check").get<std::string>()),
               printable(failure.at("report").get<std::string>()));
  }
  return {};
}

Result<> list_points(const Flags& flags) {
  const auto repository = TRY(open_repository(TRY(flags.repo.load())));
  TRY(repository->connect({}));
  repo::LogSearch log = TRY(repo::LogSearch::open(*repository, {}, {}));
  Json points = Json::array();
  Table table({"NAME", "POSITION", "LAST COMMIT BEFORE", ""});
  const auto add = [&](repo::LogSearch& history, Lsn fork, const std::string& timeline) -> Result<> {
    TRY(history.find_lost_landmarks(std::numeric_limits<std::size_t>::max()));
    for (const auto& [position, name] : TRY(history.restore_points())) {
      if (position <= fork) continue;
      const auto commit = TRY(history.last_commit(position, Lsn::max()));
      points.push_back({{"name", name},
                        {"lsn", position.to_string()},
                        {"last_commit_time", commit ? Json(format_time(commit->time)) : Json()},
                        {"abandoned_timeline", timeline.empty() ? Json() : Json(timeline)}});
      table.add({printable(name), position.to_string(), commit ? format_time(commit->time) : "-",
                 timeline.empty() ? "" : "given up; needs --timeline " + timeline});
    }
    return {};
  };
  TRY(add(log, Lsn(), ""));
  for (repo::AbandonedHistory& other : TRY(repo::abandoned_histories(*repository, log.archive(), {})))
    TRY(add(other.log, other.fork, other.timeline));
  if (flags.json) {
    print_json(points);
  } else {
    fmt::print("{}", points.empty() ? "The archive holds no restore point.\n" : table.to_string());
  }
  return {};
}

}  // namespace

void add_backup_report_commands(Command backup) {
  auto& flags = backup.flags<Flags>();
  Command report = backup.add("report", "Print a verification's report, and the failures that still stand",
                              {"tideline backup report"});
  report.option("[REPORT]", flags.report, "Its name in the repository; the newest by default")
      .flag("--dismiss", flags.dismiss, "Forget that your statements failed in it, if they were at fault");
  flags.repo.add_options(report);
  report.json(flags.json).run([&flags] { return show_report(flags); });

  Command points = backup.add("points", "List the archive's restore points", {"tideline backup points"});
  flags.repo.add_options(points);
  points.json(flags.json).run([&flags] { return list_points(flags); });
}

}  // namespace tideline::cli
