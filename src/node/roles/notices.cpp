#include "node/roles/notices.h"

#include <fmt/format.h>

#include <set>

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "node/config/settings.h"
#include "repo/store/notices.h"
#include "shard/losses.h"
#include "shard/notice.h"

namespace tideline {
namespace {

constexpr Duration kLongestNotice = 15s;
constexpr Duration kLongestRetraction = 5s;  // Also while the node stops.

class Notice {
 public:
  Notice(Links& links, const ShardRecord& record, const LostMembers& lost)
      : links_(links), record_(record), lost_(lost) {}

  // The repository is asked only if too few members are prompt.
  Result<> give(const std::stop_token& stop) {
    if (links_.notice.store(record_.generation)) witnesses_.insert(links_.config.name);
    if (ask_members(links_.config.failover_timeout / 4, stop)) return {};
    const Duration patience = links_.config.failover_timeout + kLongestNotice;
    {
      // A member may return while the repository hangs.
      const TimeLimit limit(patience, stop);
      const EitherStop enough(limit.token());
      const Task members = start_task("notice", [&](const std::stop_token& done) {
        while (sleep_for(links_.config.failover_timeout / 4, done) && !ask_members(patience, done)) continue;
        enough.source().request_stop();
      });
      in_repository_ =
          repo::store_notice(*links_.repo.repository(), record_.generation, enough.token()).has_value();
    }
    if (count() >= kNoticeWitnesses || ask_members(patience, stop)) return {};
    Names silent;
    for (const Member& member : record_.members) {
      if (!witnesses_.contains(member.name)) silent.push_back(member.name);
    }
    return fail(ErrorCode::kUnavailable, "waiting for {}{}, to witness that another node may save writes; {}",
                fmt::join(silent, " or "), in_repository_ ? "" : ", or for the repository",
                way_past_witnesses(silent));
  }

 private:
  [[nodiscard]] std::size_t count() const { return witnesses_.size() + (in_repository_ ? 1 : 0); }

  // Whether there are enough witnesses then.
  bool ask_members(Duration patience, const std::stop_token& stop) {
    const auto enough = [&](const Canvass& answers) {
      for (const NodeReport& report : answers.reports) witnesses_.insert(report.name);
      // A reader never hears that one, so it doubts the record as soon as it misses any other.
      for (const std::string& name : lost_()) witnesses_.insert(name);
      return count() >= kNoticeWitnesses;
    };
    const Question question{.request = Request::kNotice,
                            .payload = Bytes(bytes_of(record_.generation)),
                            .patience = patience,
                            .enough = enough};
    return enough(links_.peers->canvass(record_.members, question, stop));
  }

  Links& links_;
  const ShardRecord& record_;
  const LostMembers& lost_;
  std::set<std::string> witnesses_;
  std::atomic<bool> in_repository_ = false;
};

}  // namespace

Result<> give_notice(Links& links, const ShardRecord& record, const ShardRecord& next,
                     const std::stop_token& stop, const LostMembers& lost) {
  // Without a repository, no election relies on notices.
  if (!links.repo.repository() || !needs_notice(record, next, etcd_hosts(links.config))) return {};
  Result<> given = Notice(links, record, lost).give(stop);
  if (given) return given;
  // Those who did store it would go on doubting this epoch.
  ShardRecord retracted = record;
  if (next.epoch_start() > record.epoch_start()) retracted.begin_epoch();
  (void)links.records.swap(retracted, TimeLimit(kLongestRetraction, {}).token());
  return given;
}

void spread_notice(Links& links, const std::vector<Member>& others, std::uint64_t generation,
                   Duration patience) {
  if (const Result<> stored = links.notice.store(generation); !stored)
    report_warning("notice.unstored", "{}", stored.error().message);
  const Question question{
      .request = Request::kNotice, .payload = Bytes(bytes_of(generation)), .patience = patience};
  (void)links.peers->canvass(others, question, {});
}

}  // namespace tideline
