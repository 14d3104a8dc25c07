#include "simulation/etcd.h"

#include <fmt/ranges.h>

namespace tideline::simulation {
namespace {

constexpr Duration kTimeout = 2s;

EtcdServer* server = nullptr;

class Client final : public Etcd {
 public:
  void set_password(std::string /*password*/) override {}

  Result<EtcdEntry> get(const std::string& key, const std::stop_token& stop) override {
    return call<EtcdEntry>(stop, [key]() -> Result<EtcdEntry> {
      const auto found = server->entries.find(key);
      if (found == server->entries.end()) return fail(ErrorCode::kNotFound, "etcd has no {}", key);
      return found->second;
    });
  }

  Result<std::int64_t> swap(const std::string& key, std::int64_t expected, ByteView value,
                            const std::stop_token& stop) override {
    return call<std::int64_t>(stop, [key, expected, value = Bytes(value)]() -> Result<std::int64_t> {
      const auto found = server->entries.find(key);
      const EtcdEntry present = found != server->entries.end() ? found->second : EtcdEntry();
      const Error no_space{ErrorCode::kDiskFull, "database space exceeded"};
      if (server->full) return fail(no_space);
      if (present.revision == expected && !key.contains("/shards/"))
        return (server->entries[key] = {key, value, ++server->revision}).revision;
      if (present.revision == expected) {
        const ShardRecord record = *ShardRecord::decode(value);
        server->newest_records[record.name] = record;
        tell("{} claims timeline {}, {} leads {}; sync set {}", record.claimant, record.claimed.number,
             record.primary, record.timeline.number, record.sync_set);
        server->entries[key] = {key, value, ++server->revision};
        server->full = std::exchange(server->fills_up, false);
        if (server->full) return fail(no_space);
        return server->revision;
      }
      if (present.value == value) return present.revision;
      return fail(ErrorCode::kConflict, "{} has changed in etcd", key);
    });
  }

  std::vector<std::string> troubles(const std::string& /*key*/, const std::stop_token& /*stop*/) override {
    return {};
  }
  EtcdProcesses processes(const std::stop_token& stop) override {
    if (server->silent_members > 0) sleep_for(kTimeout, stop);
    const auto serve = [] {
      EtcdProcesses found{server->members};
      for (std::size_t member = server->silent_members; member < server->members; ++member) {
        found.running.push_back(fmt::format("{} since {}", member, server->restarts));
        found.by_member[std::to_string(member)] = found.running.back();
      }
      return found;
    };
    return call<EtcdProcesses>(stop, serve).value_or(EtcdProcesses());
  }
  std::uint64_t connections() const override { return connections_; }
  Result<std::vector<EtcdEntry>> list(const std::string& /*prefix*/) override { return unsupported(); }
  Result<std::vector<EtcdMember>> members(const std::stop_token& /*stop*/) override { return unsupported(); }
  Result<> add_member(const std::string& /*peer_url*/) override { return unsupported(); }
  Result<> remove_member(const EtcdMember& /*member*/) override { return unsupported(); }

 private:
  static std::unexpected<Error> unsupported() {
    return fail(ErrorCode::kUnsupported, "no node asks for this");
  }

  // The request goes its way, whatever becomes of the caller.
  template <class T>
  Result<T> call(const std::stop_token& stop, std::function<Result<T>()> serve) {
    struct Call {
      Mutex mutex;
      CondVar answered;
      std::optional<Result<T>> answer;
      int restarts = 0;  // Of the process that answered.
    };
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    const auto call = std::make_shared<Call>();
    Machine& caller = *world().scheduler.process().machine;
    world().scheduler.start(server->process, "etcd", [call, &caller, serve = std::move(serve)] {
      world().scheduler.sleep_until(world().network.arrival(caller, server->machine));
      const bool away = true_time() < server->away_until;
      Result<T> answer = away ? fail(ErrorCode::kUnavailable, "etcd refused the connection") : serve();
      if (!away) call->restarts = server->restarts;
      world().scheduler.sleep_until(world().network.arrival(server->machine, caller) +
                                    dice().spread(200us, 5ms));
      call->answer = std::move(answer);
      call->answered.notify_all();
    });
    std::unique_lock lock(call->mutex);
    if (call->answered.wait_for(lock, stop, kTimeout, [&] { return call->answer.has_value(); })) {
      connections_ = std::max(connections_, call->restarts);
      return *call->answer;
    }
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    return fail(ErrorCode::kUnavailable, "etcd did not answer");
  }

  int connections_ = 0;
};

}  // namespace

EtcdServer& EtcdServer::start() {
  Machine& machine = world().add_machine("etcd", "127.0.1.1");
  server = new EtcdServer{machine, world().start_process(machine)};
  Etcd::stand_in = [](const EtcdOptions&) -> std::unique_ptr<Etcd> { return std::make_unique<Client>(); };
  return *server;
}

}  // namespace tideline::simulation
