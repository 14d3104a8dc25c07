#include "node/peers/peers.h"

#include "node/config/settings.h"
#include "node/peers/standbys.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kLinger = 10ms;
constexpr Duration kLongestConnect = 3s;
// A new connection takes five round trips. So a question outlasts its asker, and leaves one for the next.
constexpr Duration kShortestErrand = 4s;
constexpr Duration kLogReadPatience = 5s;

class PeerLog final : public LogSource {
 public:
  PeerLog(Peers& peers, Member member, std::stop_token stop)
      : peers_(peers), member_(std::move(member)), stop_(std::move(stop)) {}

  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    const LogRequest range{from, std::min(limit, from + into.size())};
    const Bytes records =
        TRY(peers_.call(member_, Request::kReadLog, encode(range), now() + kLogReadPatience, stop_));
    if (records.size() > into.size()) return fail(ErrorCode::kCorrupt, "{} sent too much log", member_.name);
    store_raw(into.data(), records);
    return records.size();
  }

 private:
  Peers& peers_;
  const Member member_;
  const std::stop_token stop_;
};

}  // namespace

Result<Bytes> Peers::call(const Member& member, Request request, ByteView payload, Instant deadline,
                          const std::stop_token& stop) {
  const Address address = peer_route(config_, member);
  const std::string key = stream_name(member.name, address);
  const auto call_on = [&](std::unique_ptr<PeerConnection> connection) {
    auto answer = [&] {
      const OnStop interrupt(stop, [&] { connection->shutdown(); });
      return connection->call(static_cast<MessageType>(request), payload, deadline);
    }();
    if (answer && !stop.stop_requested()) {
      const std::scoped_lock lock(mutex_);
      seen_[key] = connection->peer_incarnation();
      idle_[key] = std::move(connection);
    }
    return answer;
  };

  std::unique_lock lock(mutex_);
  auto kept = idle_.extract(key);
  lock.unlock();
  if (kept) {
    auto answer = call_on(std::move(kept.mapped()));
    // The peer may have restarted since, so a broken connection says nothing about it yet.
    if (answer || answer.error().code != ErrorCode::kUnavailable || stop.stop_requested()) return answer;
  }
  auto connection = TRY(PeerConnection::connect(self_, address, Purpose::kNode,
                                                std::min(deadline, now() + kLongestConnect), stop));
  if (connection->peer_name() != member.name) {
    return fail(ErrorCode::kDenied, "{} answers at the address of {}", connection->peer_name(), member.name);
  }
  return call_on(std::move(connection));
}

std::optional<Incarnation> Peers::last_seen(const Member& member) {
  const std::scoped_lock lock(mutex_);
  const auto found = seen_.find(stream_name(member.name, peer_route(config_, member)));
  return found == seen_.end() ? std::nullopt : std::optional(found->second);
}

Result<NodeReport> Peers::call_for_report(const Member& member, Request request, ByteView payload,
                                          Instant deadline, const std::stop_token& stop) {
  return decode_report(TRY(call(member, request, payload, deadline, stop)));
}

void Peers::run_errand(std::function<void(const std::stop_token&)> errand) {
  const std::scoped_lock lock(errands_mutex_);
  errands_.remove_if([](const Errand& each) { return each.done.load(); });
  Errand& added = errands_.emplace_back();
  added.thread = start_task("ask-peer", [&added, errand = std::move(errand)](const std::stop_token& stop) {
    errand(stop);
    added.done = true;
  });
}

Canvass Peers::canvass(const std::vector<Member>& members, const Question& question,
                       const std::stop_token& stop) {
  struct Inbox {
    Mutex mutex;
    CondVar changed;
    Canvass answers;
  };
  const auto inbox = std::make_shared<Inbox>();
  const Instant deadline = now() + question.patience;
  const Instant given_up = std::max(deadline, now() + kShortestErrand);
  std::size_t asked = 0;
  for (const Member& member : members) {
    if (member.name == self_.name) continue;
    ++asked;
    run_errand(
        [=, this, request = question.request, payload = question.payload](const std::stop_token& closing) {
          auto report = call_for_report(member, request, payload, given_up, closing);
          const std::scoped_lock lock(inbox->mutex);
          if (report) {
            inbox->answers.reports.push_back(*std::move(report));
          } else {
            inbox->answers.failures.emplace(member.name, report.error());
          }
          inbox->changed.notify_all();
        });
  }

  const Canvass& answers = inbox->answers;
  const auto complete = [&] { return answers.reports.size() + answers.failures.size() == asked; };
  std::unique_lock lock(inbox->mutex);
  inbox->changed.wait_until(lock, stop, deadline,
                            [&] { return complete() || (question.enough && question.enough(answers)); });
  inbox->changed.wait_until(lock, stop, std::min(deadline, now() + kLinger), complete);
  return answers;
}

Result<NodeReport> Peers::ask(const Member& member, const Question& question, const std::stop_token& stop) {
  Canvass answers = canvass({member}, question, stop);
  if (!answers.reports.empty()) return std::move(answers.reports.front());
  if (!answers.failures.empty()) return fail(answers.failures.begin()->second.context(member.name));
  return fail(stop.stop_requested() ? ErrorCode::kStopped : ErrorCode::kTimeout, "{} did not answer",
              member.name);
}

void Peers::keep_warm(const std::vector<Member>& members) {
  for (const Member& member : members) {
    if (member.name == self_.name) continue;
    run_errand([this, member](const std::stop_token& closing) {
      (void)call_for_report(member, Request::kProbe, {}, now() + kShortestErrand, closing);
    });
  }
}

std::unique_ptr<LogSource> Peers::log_of(Member member, std::stop_token stop) {
  return std::make_unique<PeerLog>(*this, std::move(member), std::move(stop));
}

}  // namespace tideline
