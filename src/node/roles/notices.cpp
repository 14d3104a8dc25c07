#include "node/roles/notices.h"

#include <fmt/format.h>

#include <set>

#include "base/logging.h"
#include "node/repository/silence_limit.h"
#include "node/roles/members_mark.h"
#include "repo/store/notices.h"
#include "shard/losses.h"
#include "shard/notice.h"

namespace tideline {
namespace {

constexpr Duration kLongestNotice = 15s;
constexpr Duration kLongestAnnouncement = 5s;
constexpr Duration kLongestPromptAnswer = 1s;

// So many of these members, or else the repository, must store a notice.
struct Quorum {
  std::vector<Member> members;
  std::size_t size = kNoticeWitnesses;
  Names lost;
  bool repository_will_do = true;
};

Quorum two_of_both(const ShardRecord& record, const ShardRecord& next) {
  return {.members = (next.members.size() < record.members.size() ? next : record).members, .size = 2};
}

bool gives_notices(const Links& links, const ShardRecord& record) {
  return record.uses_notices || wants_notices(links.config);
}

class Notice {
 public:
  Notice(Links& links, std::uint64_t notice, Quorum quorum)
      : links_(links), notice_(notice), quorum_(std::move(quorum)) {}

  // The repository is asked only if too few members are prompt. Gives those that it still waits for, after
  // `patience` with them.
  Names give(Duration patience, const std::stop_token& stop) {
    if (links_.notice.store(notice_)) witnesses_.insert(links_.config.name);
    if (ask_members(std::min(links_.config.failover_timeout / 4, kLongestPromptAnswer), stop)) return {};
    if (links_.repo.repository() && quorum_.repository_will_do) {
      // A member may return while the repository hangs.
      const SilenceLimit limit(*links_.repo.repository(), stop);
      const EitherStop enough(limit.token());
      const Task members = start_task("notice", [&](const std::stop_token& done) {
        while (sleep_for(links_.config.failover_timeout / 4, done) && !ask_members(patience, done)) continue;
        enough.source().request_stop();
      });
      const Result<> stored =
          repo::store_notice(*links_.repo.repository(), links_.records.term(), notice_, enough.token());
      in_repository_ = stored.has_value();
      if (!stored && stored.error().code != ErrorCode::kStopped) repositorys_excuse_ = stored.error().message;
    }
    if (has_witnesses() || ask_members(patience, stop)) return {};
    Names silent;
    for (const Member& member : quorum_.members) {
      if (!witnesses_.contains(member.name)) silent.push_back(member.name);
    }
    return silent;
  }

  [[nodiscard]] bool has_witnesses() const { return in_repository_ || witnesses_.size() >= quorum_.size; }
  // Why the repository has not stored it.
  [[nodiscard]] const std::string& repositorys_excuse() const { return repositorys_excuse_; }

 private:
  // Whether there are enough witnesses then.
  bool ask_members(Duration patience, const std::stop_token& stop) {
    const auto enough = [&](const Canvass& answers) {
      for (const NodeReport& report : answers.reports) witnesses_.insert(report.name);
      // A reader never hears that one, so it doubts the record as soon as it misses any other.
      for (const std::string& name : quorum_.lost) witnesses_.insert(name);
      return has_witnesses();
    };
    const Question question{.request = Request::kNotice,
                            .payload = Bytes(bytes_of(notice_)),
                            .patience = patience,
                            .enough = enough};
    return enough(links_.peers->canvass(quorum_.members, question, stop));
  }

  Links& links_;
  const std::uint64_t notice_;
  const Quorum quorum_;
  std::set<std::string> witnesses_;
  std::atomic<bool> in_repository_ = false;
  std::string repositorys_excuse_ = "it does not answer";
};

}  // namespace

bool wants_notices(const Config& config) {
  return config.etcd_endpoints.size() > 1 || config.etcd_peers.contains(config.name);
}

Result<> give_notice(Links& links, const ShardRecord& record, const Names& lost,
                     const std::stop_token& stop) {
  // Without a repository, no election relies on these.
  if (!gives_notices(links, record) || !links.repo.repository()) return {};
  const Names silent = Notice(links, notice_by(links.peers->self().incarnation, record),
                              {.members = record.members, .lost = lost})
                           .give(links.config.failover_timeout + kLongestNotice, stop);
  if (silent.empty()) return {};
  return fail(ErrorCode::kUnavailable,
              "waiting for {}, or for the repository, to witness that another node may save writes; {}",
              fmt::join(silent, " or "), way_past_witnesses(silent));
}

Result<> give_notice(Links& links, const ShardRecord& record, const ShardRecord& next,
                     const std::stop_token& stop, const Names& lost) {
  if (needs_notice(record, next)) TRY(give_notice(links, record, lost, stop));
  if (!may_leave_voters_behind(record, next)) return {};
  // Only the primary adds a member, but any node may remove one.
  const std::uint64_t notice = next.members.size() > record.members.size()
                                   ? notice_by(links.peers->self().incarnation, record)
                                   : notice_by_nobody(record);
  const Names silent = Notice(links, notice, two_of_both(record, next))
                           .give(links.config.failover_timeout + kLongestNotice, stop);
  if (silent.empty()) return {};
  return fail(
      ErrorCode::kUnavailable,
      "waiting for {}{} to witness the change of members; if that is lost for good, first run `tideline "
      "failover --accept-data-loss --without-repository`",
      fmt::join(silent, " or "), links.repo.repository() ? ", or for the repository," : "");
}

void announce_members(Links& links, const ShardRecord& before, const ShardRecord& stored,
                      const std::stop_token& stop) {
  // One or two members need no notice beforehand, but one of them may come back on an older disk.
  if (before.members.size() > 2 && !may_leave_voters_behind(before, stored)) return;
  store_members_mark(links, stored);
  const Names silent =
      Notice(links, notice_of_epoch(stored), two_of_both(before, stored)).give(kLongestAnnouncement, stop);
  if (!silent.empty())
    report_warning("notice.unstored", "neither {} nor a repository has heard of the change of members",
                   fmt::join(silent, " nor "));
}

Result<> tell_old_witness(Standing& standing, Links& links, const ShardRecord& record, Duration patience,
                          const std::stop_token& stop) {
  // Any other election may go on without the repository, so that word there would prove nothing.
  const bool saves_alone = record.saves_alone();
  // Without an archive, nothing keeps an older copy of such a node from leading anyway.
  if (saves_alone && !(links.repo.repository() && standing.report().knows_archive)) return {};
  if (!saves_alone && has_given_up_witnesses(record)) return {};
  Quorum old{.members = record.members, .size = 2, .repository_will_do = saves_alone};
  std::erase_if(old.members, [&](const Member& member) { return record.is_newcomer(member.name); });
  Notice notice(links, notice_of_epoch(record), std::move(old));
  const Names silent = notice.give(patience, stop);
  if (notice.has_witnesses()) return {};
  if (saves_alone) {
    return fail(
        ErrorCode::kUnavailable,
        "the repository must witness that {} gains a member, and cannot store that ({}). Bring it back; if "
        "it is lost for good, run `tideline backup init` for a new one",
        record.primary, notice.repositorys_excuse());
  }
  return fail(ErrorCode::kUnavailable,
              "a standby must witness that the shard gains a member, and none answers. Start {}; if one is "
              "lost for good, swap it for the new node with `tideline node replace`",
              fmt::join(silent, " or "));
}

void spread_notice(Links& links, const std::vector<Member>& others, std::uint64_t notice, Duration patience) {
  if (const Result<> stored = links.notice.store(notice); !stored)
    report_warning("notice.unstored", "{}", stored.error().message);
  const Question question{
      .request = Request::kNotice, .payload = Bytes(bytes_of(notice)), .patience = patience};
  (void)links.peers->canvass(others, question, {});
}

}  // namespace tideline
