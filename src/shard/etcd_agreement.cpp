#include "shard/etcd_agreement.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <set>

#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// After so long with one answer, the settings may lack the member that could give a second.
constexpr Duration kLookForOthersAfter = 300ms;
constexpr Duration kPauseBetweenPolls = 20ms;

constexpr std::string_view kRemedy =
    "stop tideline-etcd and delete `data.etcd` on all its machines, start it again, and run `tideline "
    "recover-etcd`";

std::string disagreement(const std::string& one, const std::string& other) {
  return fmt::format("its members at {} and {} hold different data, as after an older disk came back; {}",
                     std::min(one, other), std::max(one, other), kRemedy);
}

// `later` was asked for once `earlier` had been given.
bool contradicts(const EtcdReading& earlier, const EtcdReading& later) {
  return later.revision < earlier.revision ||
         (later.revision == earlier.revision && later.entries != earlier.entries);
}

// One read, put to every member.
struct Poll {
  using Answers = std::map<std::string, Result<EtcdReading>>;  // By endpoint.

  Mutex mutex;
  CondVar answered;
  Answers answers GUARDED_BY(mutex);
};

const EtcdReading* agreed_in(const Poll::Answers& answers) {
  for (const auto& [url, one] : answers) {
    for (const auto& [other_url, other] : answers) {
      if (one && other && one->member != other->member && one->entries == other->entries) return &*one;
    }
  }
  return nullptr;
}

// One endpoint for each member that gave a reading.
std::vector<std::string> readers_in(const Poll::Answers& answers) {
  std::map<std::string, std::string> by_member;
  for (const auto& [url, answer] : answers) {
    if (answer) by_member.emplace(answer->member, url);
  }
  std::vector<std::string> urls;
  urls.reserve(by_member.size());
  for (const auto& [member, url] : by_member) urls.push_back(url);
  return urls;
}

std::unexpected<Error> no_agreement(const Poll::Answers& answers) {
  const std::vector<std::string> readers = readers_in(answers);
  if (readers.size() > 1)
    return fail(ErrorCode::kUnavailable, "etcd gives no record: {}", disagreement(readers[0], readers[1]));
  if (readers.empty()) return fail(answers.begin()->second.error());
  return fail(ErrorCode::kUnavailable, "etcd at {} answers, but no second member does", readers[0]);
}

class AgreeingEtcd final : public Etcd {
 public:
  AgreeingEtcd(EtcdOptions options, OpenGateway open)
      : options_(std::move(options)), open_(std::move(open)), any_(open_(options_)) {
    for (const std::string& url : options_.endpoints) add_endpoint(url);
  }

  void set_password(std::string password) override {
    any_->set_password(password);
    for (const auto& [url, member] : endpoints()) member->set_password(password);
  }

  Result<EtcdEntry> get(const std::string& key, const std::stop_token& stop) override {
    return TRY(read({key}, stop)).entry_of(key);
  }
  Result<std::vector<EtcdEntry>> list(const std::string& prefix) override {
    return TRY(read(KeyRange::under(prefix), {})).entries;
  }

  // Any member passes a write on, but each works out its outcome from its own data.
  Result<std::int64_t> swap(const std::string& key, std::int64_t expected, ByteView value,
                            const std::stop_token& stop) override {
    Result<std::int64_t> said = any_->swap(key, expected, value, stop);
    if (!said && said.error().code != ErrorCode::kConflict) return said;
    // As of then, since another write may have followed already.
    Result<EtcdReading> present = read({.from = key, .as_of = said.value_or(0)}, stop);
    if (said && !(present && present->outcome_of_swap(key, value))) present = read({key}, stop);
    if (present) return present->outcome_of_swap(key, value);
    return fail(is_refusal(present.error()) ? Error{ErrorCode::kUnavailable, present.error().message}
                                            : present.error());
  }

  std::vector<std::string> troubles(const std::string& key, const std::stop_token& stop) override {
    std::vector<std::string> found = any_->troubles(key, stop);
    if (!found.empty()) return found;
    std::vector<std::pair<std::string, EtcdReading>> readings;
    const Endpoints members = endpoints();
    // Going round twice puts each member both before and after another.
    for (int round = 0; round < 2 && found.empty(); ++round) {
      for (const std::string& url : options_.endpoints) {
        if (auto reading = members.at(url)->read({key}, stop)) {
          readings.emplace_back(url, *std::move(reading));
        } else {
          found.push_back(fmt::format(
              "its member at {} runs, but answers no read. If that lasts although it reaches the others, {}",
              url, kRemedy));
        }
      }
    }
    if (readings.empty()) return {};  // Then etcd is away, which reads do show.
    const auto odd = std::ranges::adjacent_find(readings, [](const auto& earlier, const auto& later) {
      return contradicts(earlier.second, later.second);
    });
    if (odd != readings.end()) found.push_back(disagreement(odd->first, std::next(odd)->first));
    return found;
  }

  // Also those of members that the settings lack.
  EtcdProcesses processes(const std::stop_token& stop) override {
    EtcdProcesses found = any_->processes(stop);
    if (found.running.size() >= found.members) return found;
    std::set<std::string> running(found.running.begin(), found.running.end());
    for (const EtcdMember& member : members(stop).value_or(std::vector<EtcdMember>())) {
      if (member.client_url.empty() || std::ranges::count(options_.endpoints, member.client_url) > 0)
        continue;
      add_endpoint(member.client_url);
      EtcdProcesses own = endpoints().at(member.client_url)->processes(stop);
      running.insert(own.running.begin(), own.running.end());
      found.by_member.merge(own.by_member);
    }
    found.running.assign(running.begin(), running.end());
    return found;
  }

  std::uint64_t connections() const override {
    std::uint64_t made = any_->connections();
    for (const auto& [url, member] : endpoints()) made += member->connections();
    return made;
  }

  Result<std::vector<EtcdMember>> members(const std::stop_token& stop) override {
    return any_->members(stop);
  }
  Result<> add_member(const std::string& peer_url) override { return any_->add_member(peer_url); }
  Result<> remove_member(const EtcdMember& member) override { return any_->remove_member(member); }

 private:
  using Endpoints = std::map<std::string, std::shared_ptr<EtcdGateway>>;

  struct Asker {
    std::atomic<bool> done = false;
    Task task;
  };

  // Answers also differ when a write lands between them, so only a lasting difference is an error.
  Result<EtcdReading> read(const KeyRange& keys, const std::stop_token& stop) {
    for (const Instant give_up_at = now() + options_.timeout;; sleep_for(kPauseBetweenPolls, stop)) {
      const auto poll = std::make_shared<Poll>();
      const Endpoints asked = endpoints();
      for (const auto& [url, member] : asked) ask(poll, url, member, keys);
      Poll::Answers answers;
      for (bool listed = false; answers.size() < asked.size() && endpoints().size() == asked.size();) {
        answers = TRY(await(*poll, asked.size(), now() + kLookForOthersAfter, stop));
        if (const EtcdReading* agreed = agreed_in(answers)) return *agreed;
        const std::vector<std::string> readers = readers_in(answers);
        if (readers.size() == 1 && !std::exchange(listed, true) && learn_members(readers[0], stop) == 1)
          return answers.at(readers[0]);
      }
      if (endpoints().size() > asked.size()) continue;
      if (readers_in(answers).size() < 2 || now() >= give_up_at) return no_agreement(answers);
    }
  }

  static Result<Poll::Answers> await(Poll& poll, std::size_t asked, Instant deadline,
                                     const std::stop_token& stop) {
    MutexLock lock(poll.mutex);
    poll.answered.wait_until(lock, stop, deadline, [&]() REQUIRES(poll.mutex) {
      return poll.answers.size() >= asked || agreed_in(poll.answers) != nullptr;
    });
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped while waiting for etcd");
    return poll.answers;
  }

  // The slowest is left to finish, since giving up would cost it a new handshake.
  void ask(const std::shared_ptr<Poll>& poll, const std::string& url,
           const std::shared_ptr<EtcdGateway>& member, const KeyRange& keys) {
    const MutexLock lock(mutex_);
    askers_.remove_if([](const Asker& asker) { return asker.done.load(); });
    Asker& asker = askers_.emplace_back();
    asker.task = start_task("etcd-read", [=, &done = asker.done](const std::stop_token& stop) {
      Result<EtcdReading> answer = member->read(keys, stop);
      const MutexLock answering(poll->mutex);
      poll->answers.emplace(url, std::move(answer));
      poll->answered.notify_all();
      done = true;
    });
  }

  // `node replace` leaves the settings behind for a while. Gives the number of voters, or 0 if it is unknown.
  std::size_t learn_members(const std::string& url, const std::stop_token& stop) {
    std::size_t voters = 0;
    for (const EtcdMember& member : endpoints().at(url)->members(stop).value_or(std::vector<EtcdMember>())) {
      if (member.learner) continue;
      ++voters;
      if (!member.client_url.empty()) add_endpoint(member.client_url);
    }
    return voters;
  }

  void add_endpoint(const std::string& url) {
    EtcdOptions alone = options_;
    alone.endpoints = {url};
    const MutexLock lock(mutex_);
    if (!endpoints_.contains(url)) endpoints_.emplace(url, open_(std::move(alone)));
  }

  Endpoints endpoints() const {
    const MutexLock lock(mutex_);
    return endpoints_;
  }

  const EtcdOptions options_;
  const OpenGateway open_;
  const std::unique_ptr<EtcdGateway> any_;
  mutable Mutex mutex_;
  Endpoints endpoints_ GUARDED_BY(mutex_);
  std::list<Asker> askers_ GUARDED_BY(mutex_);
};

}  // namespace

Result<EtcdEntry> EtcdReading::entry_of(const std::string& key) && {
  if (entries.empty()) return fail(ErrorCode::kNotFound, "etcd has no key {}", key);
  return std::move(entries.front());
}

// Finding the value there is success, whichever try stored it.
Result<std::int64_t> EtcdReading::outcome_of_swap(const std::string& key, ByteView value) const {
  if (entries.empty() || entries.front().value != value)
    return fail(ErrorCode::kConflict, "{} changed in etcd meanwhile", key);
  return entries.front().revision;
}

std::unique_ptr<Etcd> connect_with_agreement(EtcdOptions options, OpenGateway open) {
  return std::make_unique<AgreeingEtcd>(std::move(options), std::move(open));
}

}  // namespace tideline
