#include "shard/role.h"

namespace tideline::role {
namespace {

constexpr int kEagerLooks = 3;
constexpr int kClaimTries = 10;

}  // namespace

Action Machine::step(Event event, Instant now) {
  now_ = now;
  return std::visit([this](auto& happened) { return on(std::move(happened)); }, event);
}

Action Machine::on(Began /*began*/) {
  last_heard_ = now_;
  if (order_ != Mandate::kNone) return ask_members();
  return has_other_leader() ? Follow{} : look_around();
}

Action Machine::on(const Parted& parted) {
  last_heard_ = parted.last_heard.value_or(last_heard_);
  failed_to_follow_ = !parted.streamed || parted.why.code == ErrorCode::kCorrupt;
  if (!failed_to_follow_) pause_.reset();
  claimable_since_.reset();
  if (parted.streamed) looks_ = 0;
  reason_ = why_ =
      fmt::format("{} {} ({})", parted.streamed ? "lost" : "cannot follow", leader_, parted.why.message);
  return look_around();
}

// The leader comes first, so that a standby finds it again while etcd is down, and so that the others'
// answers are fresh even if it stays silent.
Action Machine::look_around() { return has_other_leader() ? AskLeader{now_ + patience_} : ask_members(); }

Action Machine::ask_members() {
  if (order_ != Mandate::kNone) return AskMembers{order_, now_ + timeout_, {}};
  return AskMembers{order_, now_ + patience_, leader_};
}

Action Machine::on(LeaderAnswered answer) {
  leaders_answer_ = std::move(answer.report);
  if (!leaders_answer_ || !leaders_answer_->leading) return ask_members();
  follows_after_rest_ = failed_to_follow_;
  return failed_to_follow_ ? rest() : Follow{};
}

Action Machine::on(MembersAnswered answers) {
  reports_ = std::move(answers.reports);
  if (order_ != Mandate::kNone) return ReadRecord{};
  if (leaders_answer_) reports_.push_back(*leaders_answer_);
  const bool silent = !leaders_answer_ && leaders_answer_.error().code == ErrorCode::kTimeout;
  if (silent && now_ < last_heard_ + timeout_ * 9 / 10) return rest();

  const bool claiming = time_to_claim(answers.known);
  // A slow link needs more time to answer.
  if (!claimable_since_ && reports_.size() < answers.known.members.size())
    patience_ = std::min(patience_ * 3 / 2, timeout_);
  // Many shards may lose their primaries at once, so a node reads etcd only if it means to claim, or at first
  // if the record that it knows may be what holds it back.
  if (!claiming && (claimable_since_ || ++looks_ > kEagerLooks)) return rest();
  return ReadRecord{};
}

Action Machine::on(RecordRead read) {
  if (order_ == Mandate::kNone) {
    if (!time_to_claim(read.record)) return rest();
    return Stand{std::move(read.record), std::move(reports_), why_, now_ + timeout_ / 10};
  }
  const Candidacy candidacy = consider_claim(read.record, self_, reports_, order_, lost_);
  if (candidacy.verdict != Candidacy::Verdict::kClaim)
    return End{{ErrorCode::kUnavailable, fmt::format("{} cannot lead: {}", self_, candidacy.reason)}};
  const bool lossy = order_ == Mandate::kAcceptDataLoss;
  return Stand{std::move(read.record), std::move(reports_),
               lossy ? "an operator accepted the loss of data" : "it was asked to take over",
               now_ + timeout_};
}

Action Machine::on(Rested /*rested*/) {
  return std::exchange(follows_after_rest_, false) ? Follow{} : look_around();
}

Action Machine::on(const Failed& failed) {
  if (order_ == Mandate::kNone) {
    reason_ = failed.why.message;
    return rest();
  }
  // A live primary changes the record when this node leaves its stream, so the first claim often loses.
  if (failed.why.code == ErrorCode::kConflict && ++tries_ < kClaimTries) return ask_members();
  return End{failed.why};
}

bool Machine::time_to_claim(const ShardRecord& record) {
  const Candidacy candidacy = consider_claim(record, self_, reports_, Mandate::kNone);
  if (candidacy.verdict == Candidacy::Verdict::kClaim) {
    if (!claimable_since_) claimable_since_ = now_;
    return now_ >= *claimable_since_ + timeout_ / 2 * candidacy.rank;
  }
  claimable_since_.reset();
  if (candidacy.verdict == Candidacy::Verdict::kWait) reason_ = candidacy.reason;
  return false;
}

}  // namespace tideline::role
