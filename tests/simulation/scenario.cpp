// A run: storms of faults and commands, predicaments that the shard must get out of, and the last checks.
#include <fmt/ranges.h>

#include "base/logging.h"
#include "simulation/disasters.h"
#include "simulation/filling.h"
#include "simulation/mounts.h"
#include "simulation/older_files.h"
#include "simulation/rejoins.h"
#include "simulation/rivals.h"
#include "simulation/runs.h"
#include "simulation/watch.h"

namespace tideline::simulation {
namespace {

class Scenario {
 public:
  explicit Scenario(const std::function<void(Config&)>& adjust = [](Config&) {}) : shard_(adjust) {
    shard_.on_host = [this](Host& host) {
      host.on_status = [this, &host](const NodeStatus& status) { watch_.note(host, status); };
      host.on_report = std::bind_front(&Watch::hear, &watch_, std::cref(host));
      load_.read_from(host);
    };
    for (Host& host : shard_.hosts) shard_.on_host(host);
  }

  // The acts then meet a shard that lacks pages.
  void restore_on_demand() {
    await_health("the start");
    Filling& filling = filling_.emplace(shard_, load_, faults_, restores_);
    // Until it has a standby, the first node has the only copy.
    load_.await_writes("a restore on demand");
    {
      const Task origin = start_task("origin", [&](const std::stop_token& stop) {
        while (sleep_for(dice().between(0s, 2s), stop)) filling.inject_one();
      });
      storm();
    }
    filling.wait_out();
    faults_.wait_out();
  }

  void play() {
    await_health("the start");
    for (std::uint64_t acts = 1 + dice().below(2); acts > 0; --acts) {
      if (dice().one_in(4)) load_.burst((1 + dice().below(6)) * kMiB);
      dice().one_in(3)   ? predicaments_.play_one()
      : dice().one_in(3) ? storm_on_the_last_two()
      : dice().one_in(3) ? storm_with_damage()
                         : storm();
      faults_.wait_out();
      await_health("the faults");
    }
    if (dice().one_in(4)) disturb_a_rejoin_and_compare();
    if (dice().one_in(10)) storm_on_wrong_mounts();
    if (filling_) {
      filling_->finish();
      restores_.back_up(shard_.primary());  // Its archive does not go back to the beginning.
    }
    if (dice().one_in(6)) return Disasters(shard_, load_, faults_, restores_, predicaments_).play_one();
    check_the_end();
  }

  void play_rivals() {
    await_health("the start");
    Rivals(shard_, load_, faults_, commands_, predicaments_).play_one();
    await_health("a doubt about etcd");
    check_the_end();
  }

 private:
  void storm() {
    const Duration gap = dice().spread(100ms, 1s);
    for (const Time end = true_time() + dice().between(2s, 6s); true_time() < end;
         pass(dice().between(0s, 2 * gap)))
      dice().one_in(3) ? commands_.issue_one() : faults_.inject_one();
  }

  void storm_on_the_last_two() {
    predicaments_.leave_one_standby();
    storm();
    faults_.wait_out();
    undo_restrictions();
    load_.await_writes("a storm on the last two nodes");
    predicaments_.bring_all_back();
  }

  void disturb_a_rejoin_and_compare() {
    disturb_a_rejoin(shard_, load_, faults_);
    faults_.wait_out();
    await_health("a disturbed rejoin");
    watch_.check_pages();
  }

  void storm_on_wrong_mounts() {
    mounts_.mislead([this] {
      if (dice().one_in(2)) storm();
    });
    faults_.wait_out();
    await_health("the wrong mounts");
  }

  Host& damage_one() {
    Host& host = *dice().pick(shard_.members());
    faults_.damage(host);
    if (!host.is(NodeState::kPrimary) || dice().one_in(2)) return host;
    // An operator who mistakes which node is damaged.
    for (Host* member : shard_.members()) member->launch([](Node& node) { (void)node.resync({}); });
    return host;
  }

  void storm_with_damage() {
    Host& host =
        dice().one_in(2) ? lean_on_an_older_file(shard_, load_, faults_, commands_, restores_) : damage_one();
    storm();
    faults_.wait_out();
    undo_restrictions();
    const auto repaired = [&] {
      return std::ranges::count(shard_.members(), &host) == 0 || commands_.resync_if_damaged(host);
    };
    if (!eventually(kRecoveryTime, repaired))
      broken("stuck", "{} cannot be resynced: {}", host.machine.name, shard_.describe());
  }

  void undo_restrictions() {
    if (!eventually(kRecoveryTime, [&] { return commands_.undo_restrictions(); }))
      broken("stuck", "commands do not end: {}", shard_.describe());
  }

  bool healthy() {
    const ShardRecord record = shard_.record();
    return !record.electing() && record.sync_set.size() == 2 &&
           std::ranges::all_of(shard_.members(), [&](const Host* host) {
             return host->is(host->config.name == record.primary ? NodeState::kPrimary
                                                                 : NodeState::kStandby) &&
                    host->status->trusted && !host->has_gap() &&
                    (host->is(NodeState::kPrimary) || host->status->following == record.primary);
           });
  }

  void await_health(std::string_view after) {
    undo_restrictions();
    for (int looks = 0; looks < 2; ++looks) {
      load_.await_writes(after);
      // A command that timed out may take effect late.
      if (!eventually(kRecoveryTime, [&] { return commands_.undo_restrictions() && healthy(); }))
        broken("stuck", "not healthy after {}: {}", after, shard_.describe());
      pass(150ms);
    }
  }

  void check_the_end() {
    load_.stop_writing();
    count("acknowledged writes", shard_.ledger.acknowledgements());
    const Reach saved = shard_.ledger.saved();
    for (const Host* member : shard_.members()) {
      Result<Reach> held;
      if (!eventually(kRecoveryTime, [&] {
            return (held = load_.audit(member->config, member->machine.name)) && covers(*held, saved);
          }))
        broken("lost write", "{} has {}, not {}", member->machine.name,
               held ? fmt::to_string(*held) : held.error().message, saved);
    }
    watch_.check_pages();
    restores_.check();
  }

  Shard shard_;
  Watch watch_{shard_};
  Load load_{shard_};
  Faults faults_{shard_};
  Mounts mounts_{shard_, load_};
  Restores restores_{shard_, load_};
  Commands commands_{shard_, restores_};
  Predicaments predicaments_{shard_, load_, faults_, commands_, restores_};
  std::optional<Filling> filling_;
};

}  // namespace

void hear_report(Severity /*severity*/, std::string_view event, std::string_view message) {
  tell("{}: {}", event, message);
  Host* const host = Host::current();
  if (host != nullptr && host->on_report) host->on_report(event, message);
  if (event != "panic") return;
  if (host == nullptr || !host->failed_disk_explains(message)) broken("crash", "{}", message);
  host->kill(100ms);
}

void play_on_demand() {
  divert_reports(hear_report);
  direct([] {
    Scenario scenario;
    scenario.restore_on_demand();
    scenario.play();
    end_run();
  });
}

void play_rivals() {
  divert_reports(hear_report);
  direct([] {
    Scenario scenario([](Config& config) {
      if (!dice().one_in(3))
        config.etcd_endpoints.insert(config.etcd_endpoints.end(),
                                     {"http://127.0.1.1:2381", "http://127.0.1.1:2383"});
    });
    scenario.play_rivals();
    end_run();
  });
}

void play_scenario() {
  divert_reports(hear_report);
  direct([] {
    Scenario scenario;
    scenario.play();
    end_run();
  });
}

}  // namespace tideline::simulation
