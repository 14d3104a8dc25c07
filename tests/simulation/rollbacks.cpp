// Another kind of run: a shard is rolled back to random restore points, under payments and faults.
#include <fmt/ranges.h>

#include "repo/archive/pulse.h"
#include "simulation/client.h"
#include "simulation/faults.h"
#include "simulation/restores.h"
#include "simulation/runs.h"
#include "simulation/watch.h"

namespace tideline::simulation {
namespace {

constexpr Duration kPatience = 30s;
constexpr std::size_t kTables = 3;
constexpr auto kSteps = std::to_array<std::string_view>({"rollback.staged",
                                                         "rollback.writes_stopped",
                                                         "rollback.before_record",
                                                         "rollback.members_closed",
                                                         "rollback.after_record",
                                                         "rollback.marked",
                                                         "rollback.pages_back",
                                                         "rollback.log_cut",
                                                         "rollback.before_finish",
                                                         "rollback.applied",
                                                         "rollback.numbers_passed",
                                                         "election.",
                                                         "promotion.",
                                                         "log.restart.",
                                                         "log.before_timeline_record",
                                                         "rewind.planned",
                                                         "rewind.marked",
                                                         "rewind.batch_copied",
                                                         "rewind.before_sync",
                                                         "rewind.before_cut",
                                                         "rewind.finished",
                                                         "follow.before_stream"});

struct Payments {
  std::set<std::uint64_t> acknowledged;
  std::set<std::uint64_t> sent;
};

struct Point {
  repo::RestoreTarget target;
  Client::Rows rows;
  Payments payments;
};

class Rollbacks {
 public:
  void play() {
    for (Host& host : shard_.hosts) {
      host.on_report = [this](std::string_view event, std::string_view /*message*/) {
        if (event == "health.gave_way") given_way_ = shard_.record().timeline;
      };
    }
    await_health();
    run("CREATE TABLE IF NOT EXISTS payments (id bigint PRIMARY KEY, number bigserial)");
    for (std::size_t table = 0; table < kTables; ++table) run(creation_of(table));
    start_task("payer", std::bind_front(&Rollbacks::pay, this)).detach();
    add_point();
    for (std::uint64_t rounds = 1 + dice().below(3); rounds > 0; --rounds) {
      for (std::uint64_t steps = 2 + dice().below(12); steps > 0; --steps) take_a_step();
      roll_back(dice().pick(points_));
    }
    if (dice().one_in(3)) roll_back_an_idle_shard();
    if (dice().one_in(4)) roll_back_into_packs();
    await_health();
    check_a_restore();
    end_run();
  }

 private:
  static std::string creation_of(std::size_t table) {
    return fmt::format("CREATE TABLE IF NOT EXISTS t{} (k int PRIMARY KEY, note text)", table);
  }

  // A primary whose disk is busy may give way at any time. Nothing else excuses a failure.
  template <class Work>
  auto on_primary(const std::string& what, const Work& work) {
    while (true) {
      eventually(kRecoveryTime,
                 [&] { return !shard_.record().electing() && shard_.primary().is(NodeState::kPrimary); });
      const Timeline timeline = shard_.record().claimed;
      auto outcome = work(shard_.primary());
      if (outcome || !gave_way(timeline)) return must(what, std::move(outcome));
    }
  }

  bool gave_way(Timeline timeline) const {
    return eventually(5s, [&] { return given_way_ >= timeline && shard_.record().claimed != timeline; });
  }

  void run(const std::string& sql) {
    tell("SQL {}", sql);
    on_primary(sql, [&](const Host& host) -> Result<Client::Rows> {
      return TRY(Client::connect(host.config, kPatience)).query(sql, kPatience);
    });
  }

  static Result<Client::Rows> rows_of(const Host& host) {
    std::string sql = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    for (std::size_t table = 0; table < kTables; ++table)
      sql += fmt::format("; SELECT {0}, k, md5(note) FROM t{0} ORDER BY k", table);
    return TRY(Client::connect(host.config, kPatience)).query(sql, kPatience);
  }

  void take_a_step() {
    const std::size_t table = dice().below(kTables);
    const std::uint64_t salt = dice().below(1000);
    switch (dice().below(11)) {
      case 0:
        return run(fmt::format("DROP TABLE t{}; {}", table, creation_of(table)));
      case 1:
        return run(fmt::format("DELETE FROM t{} WHERE k > {}", table, salt));
      case 2:
        return run(fmt::format("UPDATE t{} SET note = note || '{}' WHERE k % 7 = 0", table, salt));
      case 3:
        return back_up();
      case 4:
        return pass(dice().between(0s, 2s));
      case 5:
        return send_one_away();
      case 6:
      case 7:
        return add_point();
      default:
        const bool large = dice().one_in(2);
        return run(
            fmt::format("INSERT INTO t{0} SELECT k, repeat(md5((k + {1})::text), {2}) "
                        "FROM generate_series({1}, {3}) k ON CONFLICT DO NOTHING",
                        table, salt, large ? 400 : 6, salt + dice().below(large ? 200 : 1500)));
    }
  }

  // Enough to fill a segment. Its few large values keep each one, so those are worth packing.
  void add_log() {
    run("DROP TABLE IF EXISTS filler; "
        "CREATE TABLE filler AS SELECT repeat(md5(k::text), CASE k % 60 WHEN 0 THEN 100 ELSE 30 END) "
        "FROM generate_series(1, 2500) k");
  }

  void pass_checkpoints() const { pass(2 * shard_.settings.redo_time + 2s); }

  // A standby's last changes are in its patches, and all its later log edits no page. It deletes a segment
  // only then, once another has returned, and is away itself through the rollback.
  void roll_back_an_idle_shard() {
    count("idle rollbacks");
    paying_ = false;
    std::vector<Host*> standbys = shard_.members();
    std::erase(standbys, &shard_.primary());
    run("INSERT INTO t0 SELECT k, repeat('x', 200) FROM generate_series(5000, 6000) k ON CONFLICT DO "
        "NOTHING");
    standbys.front()->cut_power(1000h);
    add_log();
    for (Host* host : shard_.members()) check_point(*host);
    run("UPDATE t0 SET note = 'y' || substr(note, 2) WHERE k IN (5000, 5500, 6000)");
    pass_checkpoints();
    add_point();
    const Point target = points_.back();
    add_point();
    pass_checkpoints();
    standbys.front()->down_until = true_time();
    await_health();
    pass(dice().between(1s, 15s));
    if (standbys.back() != &shard_.primary()) standbys.back()->cut_power(1000h);
    roll_back(target);
    paying_ = true;
  }

  // After each rollback, a large value is sized to end where the abandoned one did.
  void roll_back_into_packs() {
    paying_ = false;
    pass(4s);
    add_point();
    for (int tries = 0; tries < 3; ++tries) {
      roll_back(points_.back());
      // Each timeline begins with a little more log than the last.
      const std::uint64_t begun =
          on_primary("its position", [](Host& host) {
            return host.ask<Lsn>(kPatience, [](Node& node) { return node.status().saved; });
          }).bytes_since(points_.back().target.lsn.value_or(Lsn()));
      run(fmt::format("INSERT INTO t0 VALUES (9000, repeat('v', {})) ON CONFLICT DO NOTHING",
                      7000 - std::min<std::uint64_t>(begun, 4000)));
      add_log();
      for (Host* host : shard_.members()) check_point(*host);
      pass(15s);
      await_health();
      watch_.check_pages();
    }
    rows_ = on_primary("reading", rows_of);
    count("rollbacks that were repeated");
    paying_ = true;
  }

  static void check_point(Host& host) {
    (void)host.ask<void>(kPatience, [](Node& node) { return node.checkpoint({}, {}); });
  }

  void back_up() {
    const repo::BackupRequest request{.id = repo::new_backup_id(), .incremental = dice().one_in(2)};
    Host& host = shard_.primary();
    const Timeline timeline = shard_.record().timeline;
    if (!host.ask<void>(kPatience, [request](Node& node) { return node.start_backup(request); })) return;
    if (dice().one_in(4)) return;  // A rollback may then meet it.
    const auto ask = [id = request.id](Node& node) { return node.backup_progress(id); };
    eventually(kPatience, [&] {
      const auto progress = host.ask<repo::BackupProgress>(kPatience, ask);
      return (!progress && gave_way(timeline)) || must("a backup", progress).finished();
    });
  }

  void send_one_away() {
    Host& host = *dice().pick(shard_.members());
    if (&host == &shard_.primary() || !std::ranges::all_of(shard_.members(), &Host::up)) return;
    tell("AWAY {}", host.machine.name);
    host.cut_power(1000h);
  }

  void add_point() {
    Point point{.rows = on_primary("reading", rows_of), .payments = payments_};
    point.target = on_primary("a restore point", [&](Host& host) -> Result<repo::RestoreTarget> {
      const Timeline timeline = shard_.record().timeline;
      const auto make = [](Node& node) { return node.restore_point("point", {}); };
      return repo::RestoreTarget{.lsn = TRY(host.ask<Lsn>(kRecoveryTime, make)),
                                 .timeline = {timeline.number, repo::id_prefix_of(timeline)}};
    });
    point.payments.sent = payments_.sent;
    points_.push_back(std::move(point));
  }

  void pay(const std::stop_token& stop) {
    std::set<std::string> numbers;
    for (std::uint64_t id = 0; sleep_for(dice().between(5ms, 100ms), stop); ++id) {
      if (!paying_) continue;
      auto client = Client::connect(shard_.primary().config, 1s);
      if (!client) continue;
      const std::uint64_t sent_after = notice_rollback();
      payments_.sent.insert(id);
      const auto rows =
          client->query(fmt::format("INSERT INTO payments VALUES ({}) RETURNING number", id), 3s);
      if (!rows) continue;
      if (sent_after == notice_rollback()) payments_.acknowledged.insert(id);
      if (!numbers.insert(rows->at(0).at(0)).second) broken("sequence value reused", "{}", *rows);
    }
  }

  // Gives the last rollback's timeline.
  std::uint64_t notice_rollback() {
    if (std::exchange(noticed_, shard_.record().last_rollback()) != shard_.record().last_rollback()) {
      count("rollbacks");
      payments_ = aimed_at_.payments;
      rows_ = aimed_at_.rows;
    }
    return noticed_;
  }

  // The trap is harmless once the result is gone.
  std::shared_ptr<bool> set_a_trap() {
    auto armed = std::make_shared<bool>();
    faults_.set_trap(dice().pick(kSteps), [this, still = std::weak_ptr(armed)](Host& host) {
      if (still.expired()) return;
      const Duration lasts = dice().between(0s, 3s);
      const std::uint64_t way = dice().below(6);
      for (Host* other : shard_.members()) {
        if (other != &host && other->up() && (way == 0 || (way == 1 && dice().one_in(2))))
          other->cut_power(lasts);
      }
      if (way == 2) faults_.cut_from_etcd(host, lasts);
      if (way == 3) host.kill(lasts);
      if (way == 0 || way > 3) host.cut_power(lasts);
    });
    return armed;
  }

  void roll_back(const Point& point) {
    rows_ = on_primary("reading", rows_of);
    aimed_at_ = point;
    std::vector<Host*> standbys;
    const auto has_standby = [&] {
      standbys = shard_.members();
      std::erase_if(standbys, [](const Host* host) { return !host->is(NodeState::kStandby); });
      return !standbys.empty();
    };
    if (!eventually(kRecoveryTime, has_standby)) broken("stuck", "no standby: {}", shard_.describe());
    const Timeline timeline = shard_.record().timeline;
    for (Host* host : shard_.members()) {
      if (dice().one_in(2)) check_point(*host);
    }
    std::vector<std::shared_ptr<bool>> traps(dice().below(3));
    for (auto& trap : traps) trap = set_a_trap();
    const bool cancels = dice().one_in(8);
    const std::stop_source cancel;
    const Task operators = start_task("cancel", [&](const std::stop_token& stop) {
      if (cancels && sleep_for(dice().between(0s, 1s), stop)) cancel.request_stop();
    });

    Host& leader = *dice().pick(standbys);
    tell("ROLLBACK by {} to {}", leader.machine.name, aimed_at_.target.lsn.value_or(Lsn()));
    const std::uint64_t before = noticed_;
    const std::uint64_t starts = leader.starts;
    const Promise<Result<RollbackSummary>> answer;
    RollbackRequest request{.target = aimed_at_.target};
    // The command refuses while a machine is silent. Here the rollback then goes on without closing anyone.
    if (std::ranges::all_of(shard_.members(), &Host::serves)) {
      for (const Host* host : shard_.members()) request.running.push_back(host->config.name);
    }
    leader.launch([=](Node& node) { answer.keep(node.roll_back(request, cancel.get_token())); });
    const auto answered = [&] { return answer.wait_until(now()); };
    if (!eventually(2 * kRecoveryTime, [&] { return answered() || leader.starts != starts; }))
      broken("stuck", "the rollback does not end: {}", shard_.describe());
    const Result<RollbackSummary> outcome =
        answered() ? answer.get() : fail(ErrorCode::kStopped, "its node ended");
    tell("ROLLBACK {}", outcome ? "done" : outcome.error().message);
    if (outcome && notice_rollback() == before) broken("wrong rollback", "it is done, but not recorded");
    // A schedule may have expired the target.
    if (!outcome && traps.empty() && !cancels && !shard_.settings.backup_at && !gave_way(timeline))
      must("the rollback", outcome);

    for (Host* host : shard_.members()) host->down_until = std::min(host->down_until, true_time() + 3s);
    await_health();
    traps.clear();
    faults_.wait_out();
    await_health();
    for (const Host* host : shard_.members()) {
      audit(*host, payments_.acknowledged);
      const std::optional<Rejoin> rejoin = host->status->last_rejoin;
      if (rejoin && rejoin->method == RejoinMethod::kResync) count("resyncs after a rollback");
    }
    watch_.check_pages();
  }

  void await_health() {
    const auto is_well = [&](const Host* host) {
      return host->serves() && host->status->history.newest() == shard_.record().claimed &&
             (host == &shard_.primary() || host->status->following == shard_.record().primary);
    };
    for (int looks = 0; looks < 2; ++looks) {
      if (!eventually(kRecoveryTime, [&] { return std::ranges::all_of(shard_.members(), is_well); }))
        broken("stuck", "not healthy: {}", shard_.describe());
      pass(300ms);
    }
    notice_rollback();
  }

  // By value, since payments go on.
  void audit(const Host& host, std::set<std::uint64_t> missing) const {
    if (must("reading", rows_of(host)) != rows_)
      broken("wrong rollback", "{} has other rows", host.machine.name);
    const auto has_all = [&] {
      Client client = must("connecting", Client::connect(host.config, kPatience));
      for (const auto& row : must("reading", client.query("SELECT id FROM payments", kPatience))) {
        if (!payments_.sent.contains(std::stoull(row[0])))
          broken("wrong rollback", "{} still has payment {}", host.machine.name, row[0]);
        missing.erase(std::stoull(row[0]));
      }
      return missing.empty();
    };
    if (!eventually(kRecoveryTime, has_all)) broken("lost write", "{} lacks {}", host.machine.name, missing);
  }

  // The backups and the archive must carry on through the rollbacks.
  void check_a_restore() {
    if (dice().one_in(2)) back_up();
    add_point();
    for (Host& host : shard_.hosts) host.kill(1000h);
    Host& restored = restore_into_a_shard(shard_, "restored", points_.back().target, "the last point");
    audit(restored, points_.back().payments.acknowledged);
  }

  Shard shard_;
  Watch watch_{shard_};
  Faults faults_{shard_};
  std::vector<Point> points_;
  Point aimed_at_;
  Timeline given_way_;  // The last whose primary gave way by itself.
  std::uint64_t noticed_ = 0;
  bool paying_ = true;
  // What the shard must hold.
  Client::Rows rows_;
  Payments payments_;
};

}  // namespace

void play_rollbacks() {
  divert_reports(hear_report);
  direct([] { Rollbacks().play(); });
}

}  // namespace tideline::simulation
