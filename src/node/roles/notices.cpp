#include "node/roles/notices.h"

#include <fmt/format.h>

#include <set>

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "repo/store/notices.h"
#include "shard/losses.h"
#include "shard/notice.h"

namespace tideline {
namespace {

constexpr Duration kLongestNotice = 15s;

class Notice {
 public:
  Notice(Links& links, const ShardRecord& record, const Names& lost)
      : links_(links), record_(record), lost_(lost) {}

  // The repository is asked only if too few members are prompt.
  Result<> give(const std::stop_token& stop) {
    if (links_.notice.store(notice_)) witnesses_.insert(links_.config.name);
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
      in_repository_ = repo::store_notice(*links_.repo.repository(), notice_, enough.token()).has_value();
    }
    if (has_witnesses() || ask_members(patience, stop)) return {};
    Names silent;
    for (const Member& member : record_.members) {
      if (!witnesses_.contains(member.name)) silent.push_back(member.name);
    }
    return fail(ErrorCode::kUnavailable,
                "waiting for {}, or for the repository, to witness that another node may save writes; {}",
                fmt::join(silent, " or "), way_past_witnesses(silent));
  }

 private:
  [[nodiscard]] bool has_witnesses() const { return in_repository_ || witnesses_.size() >= kNoticeWitnesses; }

  // Whether there are enough witnesses then.
  bool ask_members(Duration patience, const std::stop_token& stop) {
    const auto enough = [&](const Canvass& answers) {
      for (const NodeReport& report : answers.reports) witnesses_.insert(report.name);
      // A reader never hears that one, so it doubts the record as soon as it misses any other.
      for (const std::string& name : lost_) witnesses_.insert(name);
      return has_witnesses();
    };
    const Question question{.request = Request::kNotice,
                            .payload = Bytes(bytes_of(notice_)),
                            .patience = patience,
                            .enough = enough};
    return enough(links_.peers->canvass(record_.members, question, stop));
  }

  Links& links_;
  const ShardRecord& record_;
  const Names& lost_;
  const std::uint64_t notice_ = notice_by(links_.peers->self().incarnation, record_);
  std::set<std::string> witnesses_;
  std::atomic<bool> in_repository_ = false;
};

}  // namespace

bool wants_notices(const Config& config) {
  return config.etcd_endpoints.size() > 1 || config.etcd_peers.contains(config.name);
}

Result<> give_notice(Links& links, const ShardRecord& record, const Names& lost,
                     const std::stop_token& stop) {
  if (!record.all_give_notice && !wants_notices(links.config)) return {};
  // Without a repository, no election relies on notices.
  return links.repo.repository() ? Notice(links, record, lost).give(stop) : Result<>();
}

Result<> give_notice(Links& links, const ShardRecord& record, const ShardRecord& next,
                     const std::stop_token& stop, const Names& lost) {
  return needs_notice(record, next) ? give_notice(links, record, lost, stop) : Result<>();
}

void spread_notice(Links& links, const std::vector<Member>& others, std::uint64_t notice, Duration patience) {
  if (const Result<> stored = links.notice.store(notice); !stored)
    report_warning("notice.unstored", "{}", stored.error().message);
  const Question question{
      .request = Request::kNotice, .payload = Bytes(bytes_of(notice)), .patience = patience};
  (void)links.peers->canvass(others, question, {});
}

}  // namespace tideline
