// A standby returns that cannot do its work as fast as clients write.
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr Duration kDeadline = 20s;
// Replay takes 2 MiB at a time, so it does four fifths of the 5 MiB a second that the client offers.
constexpr Duration kBatchTime = 500ms;
constexpr Duration kWriteGap = 50ms;
constexpr const char* kWrite = "UPDATE receipts SET body = repeat(md5(random()::text), 8192)";

Shape with_floor(std::uint64_t percent) {
  return {.adjust = [percent](Config& config) {
    config.rejoin_deadline = kDeadline;
    config.rejoin_floor_percent = percent;
    config.failover_timeout = 1s;
    config.cache_size = 16 * kMiB;
    config.redo_distance = kGiB;
    config.log_segment = config.standby_log_limit = 0;
    config.backup_at.reset();
    config.second_repo.clear();
  }};
}

struct Outcome {
  bool caught_up = false;
  bool held_writes = false;
  bool called_late = false;
};

// False if `done` has not come to hold by then.
bool write_until(const Host& primary, Duration longest, const std::function<bool()>& done) {
  Client client = must("connecting", Client::connect(primary.config, kRecoveryTime));
  for (const Time end = true_time() + longest; !done();) {
    const Time next = true_time() + kWriteGap;
    if (next > end) return false;
    must("writing", client.query(kWrite, kRecoveryTime));
    if (const Time time = true_time(); time < next) pass(next - time);
  }
  return true;
}

Outcome return_slowly(Script& script) {
  script.sql("CREATE TABLE receipts (body text); INSERT INTO receipts VALUES ('')");
  const Host& primary = script.node("n1");
  Host& slow = script.node("n3");
  const auto is_rejoining = [&] { return primary.status->rejoins.contains("n3"); };

  world().at_fault_point = [&slow, usual = world().at_fault_point](std::string_view point) {
    if (point == "leap.by_size") return Result<>();  // So little log is replayed.
    if (point == "replay.batch" && Host::current() == &slow) pass(kBatchTime);
    return usual(point);
  };
  script.isolate(slow, 6s);
  pass(4s);
  if (!write_until(primary, kRecoveryTime, is_rejoining)) broken("stuck", "n3 does not return");

  Outcome outcome;
  outcome.caught_up = write_until(primary, kDeadline, [&] {
    const std::optional<FlowLimit>& limit = primary.status->flow_limit;
    outcome.held_writes |= limit && limit->kind == Consumer::Kind::kRejoin;
    outcome.called_late |= is_rejoining() && primary.status->rejoins.at("n3").late;
    return !is_rejoining();
  });
  return outcome;
}

TEST(RejoinDeadline, WritesSlowDownSoThatItIsMet) {
  play_script(with_floor(50), [](Script& script) {
    const Outcome outcome = return_slowly(script);
    if (!outcome.caught_up || !outcome.held_writes)
      broken("wrong outcome", "caught up: {}; writes held: {}", outcome.caught_up, outcome.held_writes);
  });
}

TEST(RejoinDeadline, AFloorThatKeepsItFromBeingMetIsReported) {
  play_script(with_floor(100), [](Script& script) {
    const Outcome outcome = return_slowly(script);
    if (outcome.caught_up || outcome.held_writes || !outcome.called_late) {
      broken("wrong outcome", "caught up: {}; writes held: {}; called late: {}", outcome.caught_up,
             outcome.held_writes, outcome.called_late);
    }
  });
}

// Its disk carries the live log and little more. It is current at once, and the pages come only then.
TEST(RejoinDeadline, OnASlowDiskAFillGivesWayToTheLogAndEndsInTime) {
  Shape shape = with_floor(50);
  shape.adjust = [usual = shape.adjust](Config& config) {
    usual(config);
    config.edit_memory = 0;
  };
  play_script(shape, [](Script& script) {
    script.sql("CREATE TABLE receipts (body text); INSERT INTO receipts VALUES ('')");
    const Host& primary = script.node("n1");
    Host& slow = script.node("n3");
    world().at_fault_point = [usual = world().at_fault_point](std::string_view point) -> Result<> {
      return point == "leap.by_size" ? fail(ErrorCode::kUnavailable, "small") : usual(point);
    };
    script.await_health();
    Script::power_off(slow);
    script.sql("CREATE TABLE stock AS SELECT id, repeat('x', 1500) FROM generate_series(1, 20000) id");
    script.await_archive();
    pass(5s);
    slow.disk().bytes_per_second = 7 * kMiB;
    script.start(slow);
    script.await("n3 serves with a gap", [&] { return slow.has_gap(); });
    constexpr std::uint64_t kHalfASecond = 5 * kMiB / 2;
    std::uint64_t lacked = 0;
    std::uint64_t copied_while_behind = 0;
    std::uint64_t most_behind = 0;
    const bool whole = write_until(primary, kDeadline, [&] {
      const auto standby = std::ranges::find(primary.status->standbys, "n3", &StandbyProgress::name);
      const std::uint64_t lacks = slow.status->pages.absent_bytes;
      const std::uint64_t behind = primary.status->saved.bytes_since(standby->replayed);
      most_behind = std::max(most_behind, behind);
      if (behind > kHalfASecond) copied_while_behind += lacked - std::min(lacked, lacks);
      lacked = lacks;
      return slow.serves() && !slow.has_gap();
    });
    if (!whole || copied_while_behind > 4 * kMiB)
      broken("wrong outcome", "whole: {}; it copied {} MiB while behind", whole, copied_while_behind / kMiB);
    if (most_behind > 5 * kMiB) broken("wrong outcome", "it fell {} KiB behind", most_behind / kKiB);
  });
}

}  // namespace
}  // namespace tideline::simulation
