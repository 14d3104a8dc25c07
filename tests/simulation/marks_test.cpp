// Scripted scenarios of late flush marks.
#include <ranges>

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

void damage_last_payment(Host& host) {
  simulated::Volume& volume = host.disk().volume;
  for (const auto& file : std::views::values(volume.find(host.config.data_dir / "log")->names)) {
    Bytes bytes(file->contents.size(), '\0');
    file->contents.read(0, bytes);
    const std::size_t at = bytes.find(kLastNote);
    if (at == Bytes::npos) continue;
    volume.write(*file, at, "?");
    volume.sync(*file, volume.last_change());
  }
  host.damaged = true;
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
    damage_last_payment(damaged);
    script.start(damaged);
    script.start(third);

    const auto go_on = [name = lost.config.name](Node& node) {
      return node.failover(std::nullopt, {.members = {name}});
    };
    const auto leads = [&] { return third.is(NodeState::kPrimary) || damaged.is(NodeState::kPrimary); };
    for (int tries = 0; tries < 5 && !eventually(5s, leads); ++tries)
      (void)script.command("failover --without", third, go_on);
    if (leads() && script.sql("SELECT note FROM payments WHERE note <> ''").empty())
      broken("lost write", "{} leads without the last payment", script.shard.record().primary);
  });
}

}  // namespace
}  // namespace tideline::simulation
