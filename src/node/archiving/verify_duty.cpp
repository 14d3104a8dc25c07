#include "node/archiving/verify_duty.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/logging.h"
#include "node/archiving/sql_check.h"
#include "node/archiving/standby_backup.h"
#include "repo/restore/reader_lease.h"
#include "repo/restore/verify.h"

namespace tideline {
namespace {

constexpr Duration kLongestPause = 1min;

Duration interval_of(const Links& links) { return links.settings.current().verify_interval; }

// False on a stop. The interval may change meanwhile.
bool await_next_look(const Links& links, const std::stop_token& stop) {
  for (const Instant began = now();;) {
    const Duration pause = std::min(interval_of(links) / 4, kLongestPause);
    if (!sleep_for(pause == 0s ? 1s : std::min<Duration>(pause, 1s), stop)) return false;
    if (pause != 0s && now() >= began + pause) return true;
  }
}

// How many other nodes come before this one. Nothing if it must not verify.
std::optional<std::size_t> rank_of(const Links& links) {
  const ShardRecord record = *links.records.known();
  if (record.members.size() == 1) return 0;
  if (links.config.name == record.primary) return std::nullopt;
  // The only synchronous standby is not among them, and so comes next. Barred ones come last.
  const std::vector<Member> standbys = standbys_for_backups(record);
  if (const auto barred = std::ranges::find(record.barred, links.config.name); barred != record.barred.end())
    return standbys.size() + 1 + (barred - record.barred.begin());
  return std::ranges::find(standbys, links.config.name, &Member::name) - standbys.begin();
}

Result<bool> is_due(Links& links, const std::shared_ptr<repo::Repository>& repository,
                    const std::stop_token& stop) {
  const auto last = TRY(repo::last_verification(*repository, stop));
  if (last && std::chrono::abs(wall_now() - last->time) < interval_of(links)) return false;
  if (repository == links.repo.second()) TRY(repository->connect_to_write(stop));  // It may be an original's.
  const auto complete = [](const repo::BackupInfo& backup) {
    return backup.state == repo::BackupState::kComplete;
  };
  return std::ranges::any_of(TRY(repo::list_backups(*repository, stop)), complete) &&
         !TRY(repo::is_being_read(*repository, stop));
}

Result<> verify_now(Links& links, const std::shared_ptr<repo::Repository>& repository,
                    const std::stop_token& stop) {
  Config config = links.config;
  config.cache_size = std::clamp(config.cache_size / 4, 64 * kMiB, 8 * kGiB);
  repo::VerifyRequest request{
      .shard = config.shard,
      .restore = {.cache_bytes = config.cache_size, .threads = std::max<std::size_t>(cpu_count() / 2, 2)},
      .work_dir =
          config.verify_dir / fmt::format("tideline-verify-{}-{}", links.records.known()->id, config.name),
      .scheduled = true};
  if (!config.verify_sql_file.empty()) {
    const Bytes sql = TRY(read_file(config.verify_sql_file));
    request.check_checksum = crc32c(sql);
    request.check = [&, sql](const Path& data_dir) {
      return run_sql_checks(config, data_dir, sql, [](const std::string&) {}, stop);
    };
  }
  TRY(remove_tree(request.work_dir));  // A crash may have left it.
  report_info("verify.started", "verifying {} on this node", repository->url());
  repo::Progress progress;
  const repo::VerifyReport report = TRY(repo::verify(repository, request, progress, stop));
  for (const std::string& problem : report.problems) report_error("verify.failed", "{}", problem);
  if (report.stored_as.empty())
    return fail(ErrorCode::kIo, "its report could not be stored: {}", report.unstored_because);
  if (report.problems.empty()) report_info("verify.passed", "see {} in the repository", report.stored_as);
  return {};
}

void run(Standing& standing, Links& links, const std::shared_ptr<repo::Repository>& repository,
         std::atomic<bool>& is_busy, const std::stop_token& stop) {
  bool failed_before = false;
  for (std::size_t looks_overdue = 0; await_next_look(links, stop);) {
    const auto rank =
        links.joined && standing.view().serving() && !links.records.follows() ? rank_of(links) : std::nullopt;
    const Result<bool> due = rank ? is_due(links, repository, stop) : false;
    if (!std::exchange(failed_before, !due) && !due && !stop.stop_requested())
      report_warning("verify.delayed", "{}", due.error().message);
    if (!due) continue;
    looks_overdue = *due ? looks_overdue + 1 : 0;
    if (!rank || looks_overdue <= 2 * *rank || is_busy.exchange(true)) continue;
    const std::stop_source ended;
    const OnStop on_stop(stop, [&] { ended.request_stop(); });
    // A node that comes to lead needs its machine.
    const Task watcher = start_task("verify-watch", [&](const std::stop_token& done) {
      const auto leads_others = [&](const Standing::View& view) {
        return view.state == NodeState::kPrimary && links.records.known()->members.size() > 1;
      };
      while (sleep_for(1s, done)) {
        if (leads_others(standing.view())) ended.request_stop();
      }
    });
    const Result<> verified = verify_now(links, repository, ended.get_token());
    is_busy = false;
    if (verified || ended.stop_requested()) continue;
    report_warning("verify.delayed", "{}", verified.error().message);
    sleep_for(interval_of(links) / 4, stop);  // Another node may do better.
  }
}

}  // namespace

Task start_verify_duty(Standing& standing, Links& links, RepositoryLink& link) {
  if (link.url().empty()) return {};
  return start_task("verify-duty", [&](const std::stop_token& stop) {
    while (!links.joined) {
      if (!sleep_for(100ms, stop)) return;
    }
    std::atomic<bool> is_busy = false;  // There is room for one copy.
    Task second;
    if (link.second()) {
      second = start_task("verify-second", [&](const std::stop_token& done) {
        run(standing, links, link.second(), is_busy, done);
      });
    }
    run(standing, links, link.repository(), is_busy, stop);
  });
}

}  // namespace tideline
