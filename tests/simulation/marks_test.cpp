// Scripted scenarios of late flush marks.
#include <ranges>

#include "runtime/task.h"
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr std::string_view kLastNote = "the payment that was saved last";

// Gives the quickest of the last few.
Duration time_commits(Script& script) {
  Duration quickest = Duration::max();
  for (int left = 100; left > 0; --left) {
    const Time began = true_time();
    script.sql("INSERT INTO payments VALUES ('')");
    if (left <= 20) quickest = std::min<Duration>(quickest, true_time() - began);
  }
  return quickest;
}

// On disks that are alike, and far slower than the network.
Duration begin_paying(Script& script) {
  script.sql("CREATE TABLE payments (note text)");
  script.await("the level rises", [&] { return script.shard.record().level == kOwnLevel; });
  for (const Host* member : script.shard.members()) member->disk().latency = 10ms;
  return time_commits(script);
}

void damage_payment(Host& host, std::string_view note) {
  simulated::Volume& volume = host.disk().volume;
  for (const auto& file : std::views::values(volume.find(host.config.data_dir / "log")->names)) {
    Bytes bytes(file->contents.size(), '\0');
    file->contents.read(0, bytes);
    const std::size_t at = bytes.find(note);
    if (at == Bytes::npos) continue;
    volume.write(*file, at, "?");
    volume.sync(*file, volume.last_change());
  }
  host.damaged = true;
}

// False if the election refuses.
bool goes_on_without(Script& script, const Host& lost, Host& asked) {
  const auto go_on = [name = lost.config.name](Node& node) {
    return node.failover(std::nullopt, {.members = {name}});
  };
  const auto leads = [&] {
    return std::ranges::any_of(script.shard.members(),
                               [](const Host* host) { return host->is(NodeState::kPrimary); });
  };
  for (int tries = 0; tries < 5 && !eventually(5s, leads); ++tries)
    (void)script.command("failover --without", asked, go_on);
  return leads();
}

void require_payment(Script& script, std::string_view note) {
  if (script.sql(fmt::format("SELECT note FROM payments WHERE note = '{}'", note)).empty())
    broken("lost write", "{} leads without {}", script.shard.record().primary, note);
}

TEST(Marks, ACommitIsQuickerOnThreeNodesThanOnTwo) {
  play_script({}, [](Script& script) {
    const Duration on_three = begin_paying(script);
    Script::power_off(script.node("n3"));
    if (const Duration on_two = time_commits(script); on_three >= on_two)
      broken("second sync", "a commit takes {} s, and {} s on two", to_seconds(on_three), to_seconds(on_two));
  });
}

// The third node has the payment, or the election refuses.
TEST(Marks, ALostDiskAndADamagedTailLoseNoWriteInSilence) {
  play_script({}, [](Script& script) {
    begin_paying(script);
    std::vector<Host*> hosts = script.shard.members();
    const auto take_one = [&] {
      Host* const taken = dice().pick(hosts);
      std::erase(hosts, taken);
      return taken;
    };
    Host& lost = *take_one();
    Host& damaged = *take_one();
    Host& third = *hosts.front();
    if (&third != &script.node("n1") && dice().one_in(2)) script.isolate(third, 200ms);
    script.sql(fmt::format("INSERT INTO payments VALUES ('{}')", kLastNote));
    for (Host* member : script.shard.members()) Script::power_off(*member);
    pass(100ms);
    damage_payment(damaged, kLastNote);
    script.start(damaged);
    script.start(third);

    if (goes_on_without(script, lost, third)) require_payment(script, kLastNote);
  });
}

// Pays until it is stopped, and keeps the note of the last payment that was acknowledged.
Task keep_paying(Script& script, std::string& last_note) {
  return start_task("payer", [&](const std::stop_token& stop) {
    for (int number = 0; !stop.stop_requested(); ++number) {
      const std::string note = fmt::format("payment {} of many", number);
      if (Script::try_sql(script.shard.primary(), fmt::format("INSERT INTO payments VALUES ('{}')", note),
                          2s))
        last_note = note;
      pass(1ms);
    }
  });
}

// It ends sooner after `happened` than a mark could be written.
void watch_closely(Duration longest, const std::function<bool()>& happened) {
  for (const Time end = true_time() + longest; true_time() < end && !happened();) pass(1ms);
}

void unsettle_the_sync_set(Script& script) {
  const ShardRecord record = script.shard.record();
  for (const std::string& name : record.sync_set) {
    if (name != record.sync_set.front() && dice().one_in(2)) continue;
    Host& member = script.node(name);
    if (dice().one_in(3)) {
      member.kill(dice().spread(10ms, 1s));
    } else if (dice().one_in(2)) {
      member.disk().stalled_until = true_time() + 3s;
    } else {
      script.isolate(member, 3s);
    }
  }
}

// Without the damage, nothing may stop the election.
TEST(Marks, NorDoTheyWhileTheSyncSetChanges) {
  play_script({.zones = {"a", "b", "c", "b", "c"}}, [](Script& script) {
    begin_paying(script);
    std::string last_note;
    const Task payer = keep_paying(script, last_note);
    script.await("a payment is saved", [&] { return !last_note.empty(); });
    const Names before = script.shard.record().sync_set;
    unsettle_the_sync_set(script);
    watch_closely(dice().spread(10ms, 6s), [&] { return script.shard.record().sync_set != before; });
    watch_closely(dice().between(0ms, 200ms), [&, earlier = last_note] { return last_note != earlier; });
    payer.request_stop();
    for (Host* member : script.shard.members()) Script::power_off(*member);
    pass(3s);

    std::vector<Host*> left = script.shard.members();
    Host& lost = dice().one_in(2) ? script.shard.primary() : *dice().pick(left);
    std::erase(left, &lost);
    const bool damages = !dice().one_in(4);
    if (damages) {
      // Copies outside the sync set would hide a loss, so they are damaged too.
      std::vector<Host*> savers;
      for (Host* host : left) {
        if (host == &script.shard.primary() || script.shard.record().is_sync(host->config.name)) {
          savers.push_back(host);
        } else {
          damage_payment(*host, last_note);
        }
      }
      damage_payment(*dice().pick(savers), last_note);
    }
    for (Host* host : left) script.start(*host);
    if (goes_on_without(script, lost, *left.front())) return require_payment(script, last_note);
    if (!damages) broken("stuck", "a power cut passes for damage: {}", script.shard.describe());
  });
}

}  // namespace
}  // namespace tideline::simulation
