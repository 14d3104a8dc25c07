#include "node/peers/peer_watch.h"

namespace tideline {
namespace {

// Questions in a failover timeout. A lossy link shows only on some, so after a hold-up there are many more.
constexpr int kBusyQuestions = 10;
constexpr int kSuspiciousQuestions = 100;
constexpr Duration kSuspiciousHoldUp = 100ms;
constexpr Duration kLongestQueueing = 20ms;  // More is a lost packet or a stall.
constexpr int kPatienceTimeouts = 3;
constexpr int kUsualDrift = 1000;  // The usual round trip rises by one part in this many with each answer.

}  // namespace

void PeerWatch::watch(const std::vector<Member>& members, bool busy) {
  std::list<Link> ended;  // They end after the lock is released.
  const std::scoped_lock lock(mutex_);
  const bool woke = !busy_.exchange(busy) && busy;
  for (auto link = links_.begin(); link != links_.end();) {
    if (woke) link->bell.ring();
    const auto present = link++;
    if (std::ranges::find(members, present->member) == members.end())
      ended.splice(ended.end(), links_, present);
  }
  for (const Member& member : members) {
    if (member.name == config_.name || std::ranges::find(links_, member, &Link::member) != links_.end())
      continue;
    Link& link = links_.emplace_back();
    link.member = member;
    link.task = start_task("peer-watch", [this, &link](const std::stop_token& stop) { ask(link, stop); });
  }
}

void PeerWatch::ask(Link& link, const std::stop_token& stop) {
  const Duration timeout = config_.failover_timeout;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const Instant asked_at = link.asked_at.emplace(now());
    lock.unlock();
    auto report = [&]() -> Result<NodeReport> {
      return decode_report(
          TRY(peers_.call(link.member, Request::kProbe, {}, asked_at + timeout * kPatienceTimeouts, stop)));
    }();
    lock.lock();
    link.asked_at.reset();
    link.report.reset();
    Duration gap = busy_ ? timeout / 4 : 1h;
    if (report) {
      link.report = *std::move(report);
      link.answered_at = now();
      const Duration took = now() - asked_at;
      link.usual = took < link.usual ? took : link.usual + (took - link.usual) / kUsualDrift;
      link.held_up = std::max(link.held_up, took - link.usual);
      link.queueing += (std::min(took - link.usual, kLongestQueueing) - link.queueing) / 3;
      if (took - link.usual > kSuspiciousHoldUp) suspicious_until_ = now() + timeout;
      if (busy_) gap = timeout / (now() < suspicious_until_ ? kSuspiciousQuestions : kBusyQuestions);
    }
    lock.unlock();
    link.bell.sleep(gap, stop);
  }
}

bool PeerWatch::answers(const Link& link) const {
  return link.report && now() < link.answered_at + config_.failover_timeout * kPatienceTimeouts;
}

std::vector<NodeReport> PeerWatch::reports() const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeReport> reports;
  for (const Link& link : links_) {
    if (answers(link)) reports.push_back(*link.report);
  }
  return reports;
}

template <class T>
T PeerWatch::reported(const std::string& name, T NodeReport::* field) const {
  const std::scoped_lock lock(mutex_);
  for (const Link& link : links_) {
    if (link.member.name == name && answers(link)) return *link.report.*field;
  }
  return {};
}

Vitals PeerWatch::vitals_of(const std::string& name) const { return reported(name, &NodeReport::vitals); }

std::uint64_t PeerWatch::gap_bytes_of(const std::string& name) const {
  return reported(name, &NodeReport::gap_bytes);
}

bool PeerWatch::limping(const std::string& name) const { return vitals_of(name).symptom.has_value(); }
bool PeerWatch::too_weak(const std::string& name) const { return vitals_of(name).too_weak; }

Duration PeerWatch::queueing() const {
  const std::scoped_lock lock(mutex_);
  Duration least = Duration::max();
  for (const Link& link : links_) {
    if (answers(link)) least = std::min(least, link.queueing);
  }
  return least == Duration::max() ? Duration() : least;
}

Duration PeerWatch::take_network_delay() {
  const std::scoped_lock lock(mutex_);
  std::vector<Duration> delays;
  for (Link& link : links_) {
    Duration delay = std::exchange(link.held_up, {});
    if (!answers(link)) continue;
    // A lossy link brings late answers again and again. One long silence is as likely the peer's doing.
    if (link.asked_at && now() < *link.asked_at + config_.failover_timeout / 2)
      delay = std::max(delay, now() - *link.asked_at - link.usual);
    delays.push_back(delay);
  }
  if (delays.size() < 2) return {};  // Nothing says which end of a single link is slow.
  std::ranges::sort(delays);
  return delays[(delays.size() - 1) / 2];
}

}  // namespace tideline
