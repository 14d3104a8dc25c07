// An old primary returns under load, leaps over the log that it missed, and serves while it fills the gap.
#include "node/config/settings.h"
#include "replication/page_service.h"
#include "repo/archive/pulse.h"
#include "simulation/play_script.h"
#include "simulation/restores.h"

namespace tideline::simulation {
namespace {

constexpr std::uint64_t kStockRows = 3000;   // More pages than the smallest cache holds.
constexpr std::uint64_t kMovingRows = 2000;  // The others keep their patches through the leap.
constexpr std::uint64_t kDeeds = 150;        // Large values, each of which repeats its row's seal.

// A schedule of backups would expire a rollback's target.
Shape shape_of(std::size_t nodes) {
  return {.zones = std::vector<std::string>(nodes), .adjust = [](Config& config) {
            config.backup_at.reset();
            config.standby_log_limit = 0;
          }};
}

// Beside the usual books, goods move between the rows of a larger table. Their sum stays zero, so a reader
// notices any page that is too old or too new.
class Leap {
 public:
  explicit Leap(Script& played) : script(played), old(played.node("n1")) {
    script.sql(
        fmt::format("CREATE TABLE stock (id int PRIMARY KEY, amount bigint, filler text);"
                    "INSERT INTO stock SELECT id, 0, repeat('x', 700) FROM generate_series(0, {}) id",
                    kStockRows - 1));
    script.sql(fmt::format(
        "CREATE TABLE deeds (id int PRIMARY KEY, seal text, body text);"
        "INSERT INTO deeds SELECT id, md5(''), repeat(md5(''), 220) FROM generate_series(1, {}) id",
        kDeeds));
    world().at_fault_point = [this, usual = world().at_fault_point](std::string_view point) -> Result<> {
      if (point == "leap.by_size")
        return leapers.contains(Host::current()) ? fail(ErrorCode::kUnavailable, "small") : Result<>();
      if (point == "gap.edits_by_size" || (point == "gap.by_edits" && !by_edits))
        return fail(ErrorCode::kUnavailable, "overruled");
      if (point == "gap.before_list") pass(list_delay_);
      if (point == "gap.batch" && held) return fail(ErrorCode::kDiskFull, "held back");
      if (point == "gap.before_sync" && held) return fail(ErrorCode::kUnavailable, "held back");
      return usual(point);
    };
    old.on_report = [this](std::string_view event, std::string_view) {
      leaps += event == "gap.opened" ? 1 : 0;
      took_edits = took_edits || event == "gap.edits_taken";
    };
    old.on_status = [](const NodeStatus& status) {
      if (status.state == NodeState::kResyncing || status.state == NodeState::kUnusable)
        broken("needless resync", "n1 is {}: {}", name_of(status.state), status.reason);
      if (status.state == NodeState::kPrimary && status.pages.absent_bytes > 0)
        broken("mixed state", "n1 leads with a gap");
    };
    start_task("stock reader", [this](const std::stop_token&) { read_stock(); }).detach();
  }

  void start_load() {
    load_.emplace(script.shard);
    load_->read_from(old);
    start_moving();
  }

  void start_moving() {
    mover_ = start_task("mover", [this](const std::stop_token& stop) {
      while (sleep_for(dice().between(5ms, 100ms), stop)) (void)move(script.shard.primary(), kMovingRows, 10);
    });
  }

  void stop_moving() { mover_ = {}; }

  // It loses its power with writes that no other node has.
  void lose_the_primary() {
    (void)old.ask<void>(kRecoveryTime, [](Node& node) { return node.checkpoint(0s, {}); });
    for (int i = 0; i < 5; ++i) must("moving", move(old, kStockRows, 100));
    pass(dice().between(0s, 2s));
    auto client = must("connecting", Client::connect(old.config, kRecoveryTime));
    script.isolate(old, 1s);
    (void)client.query("BEGIN; UPDATE stock SET amount = amount + 1, filler = repeat('y', 700)", 400ms);
    Script::power_off(old);
    script.await("another node leads", [&] { return &script.await_primary() != &old; });
  }

  void move_meanwhile() {
    for (int i = 0; i < 10; ++i)
      script.await("goods move", [&] { return move(script.shard.primary(), kMovingRows, 50).has_value(); });
    script.sql(
        "CREATE TABLE IF NOT EXISTS papers (body text);"
        "INSERT INTO papers SELECT repeat(md5(random()::text), 220) FROM generate_series(1, 30)");
  }

  void write_meanwhile() {
    move_meanwhile();
    script.await_health();
    script.await_archive();
    pass(5s);  // The primary has seen that in the archive.
  }

  void return_with_a_gap() {
    const std::uint64_t before = leaps;
    script.start(old);
    await_reads();
    if (leaps == before || !old.has_gap()) broken("wrong outcome", "n1 serves without a gap");
  }

  void await_reads() {
    script.await("n1 serves", [&] { return old.serves(); });
    script.await("n1 answers", [&, before = reads_] { return reads_ > before + 1; });
  }

  // After a last loss of power, so that only what it has stored counts.
  void check_the_end() {
    held = false;
    script.await("n1 is whole",
                 [&] { return old.serves() && old.status->pages.absent_bytes == 0 && !old.has_gap(); });
    pass(dice().between(0s, 1s));
    old.cut_power(0s);
    script.await_health();
    stop_moving();
    if (load_) load_->stop_writing();
    script.await("n1 answers", [&, before = reads_] { return reads_ > before + 1; });
    if (load_) {
      script.await("n1 has every transfer", [&, saved = script.shard.ledger.saved()] {
        const Result<Reach> shown = load_->audit(old.config, "n1");
        return shown && covers(*shown, saved);
      });
    }
    script.watch.check_pages();
  }

  // Of a shard of three.
  [[nodiscard]] Host& whole_standby() {
    return script.node(script.shard.record().primary == "n2" ? "n3" : "n2");
  }

  // Gives the target of a rollback.
  [[nodiscard]] repo::RestoreTarget mark_this_place() {
    const Timeline timeline = script.shard.record().timeline;
    const auto mark = [](Node& node) { return node.restore_point("good", {}); };
    return {.lsn = must("a restore point", script.command("restore-point", script.await_primary(), mark)),
            .timeline = {timeline.number, repo::id_prefix_of(timeline)}};
  }

  // In a shard of four.
  void roll_back(const RollbackRequest& request) {
    Host& leader = script.node(script.shard.record().primary == "n3" ? "n4" : "n3");
    must("the rollback",
         script.command("rollback", leader, [request](Node& node) { return node.roll_back(request, {}); }));
    script.await_health();
  }

  [[nodiscard]] Load& load() { return *load_; }

  Script& script;
  Host& old;
  std::set<const Host*> leapers{&old};
  bool held = true;  // Only readers then fetch pages.
  bool reads_everything = dice().one_in(2);
  bool by_edits = dice().one_in(2);
  std::uint64_t leaps = 0;
  bool took_edits = false;

 private:
  static Result<> move(const Host& host, std::uint64_t rows, int moves) {
    std::string text = "BEGIN; LOCK stock IN EXCLUSIVE MODE;";  // Movers would deadlock.
    for (int i = 0; i < moves; ++i) {
      const std::uint64_t amount = 1 + dice().below(1000);
      text += fmt::format(
          "UPDATE stock SET amount = amount + {0} WHERE id = {1}; UPDATE stock SET amount = amount - {0} "
          "WHERE id = {2};",
          amount, dice().below(rows), dice().below(rows));
    }
    if (moves > 10 || dice().one_in(8)) {
      text += fmt::format(
          "UPDATE deeds SET seal = md5('{0}'), body = repeat(md5('{0}'), 220) WHERE id % 50 = {1};",
          dice().below(1'000'000), dice().below(50));
    }
    TRY(TRY(Client::connect(host.config, 1s)).query(text + "COMMIT", 5s));
    return {};
  }

  // Most reads take a few rows, so that pages are left to the filler too.
  void read_stock() {
    for (;; pass(dice().between(5ms, 100ms))) {
      auto client = old.up() ? Client::connect(old.config, 1s) : fail(ErrorCode::kUnavailable, "down");
      if (!client) continue;
      const bool all = reads_everything || !held || !old.has_gap();
      const auto rows =
          client->query(all ? "SELECT sum(amount), count(*) FROM stock"
                            : fmt::format("SELECT amount FROM stock WHERE id = {}", dice().below(kStockRows)),
                        10s);
      if (!rows) require_excusable(rows.error(), old);
      if (!rows) continue;
      if (all ? rows->at(0) != std::vector<std::string>{"0", std::to_string(kStockRows)} : rows->size() != 1)
        broken("mixed state", "n1 shows {} rows of stock, the first with {}", rows->size(),
               rows->empty() ? "" : rows->at(0).at(0));
      if (dice().one_in(4)) check_deeds(*client, all ? 3 : 30);
      ++reads_;
    }
  }

  void check_deeds(Client& client, std::uint64_t one_in) const {
    const auto wrong =
        client.query(fmt::format("SELECT id FROM deeds WHERE id % {} = {} AND body <> repeat(seal, 220)",
                                 one_in, dice().below(one_in)),
                     10s);
    if (!wrong) require_excusable(wrong.error(), old);
    if (wrong && !wrong->empty())
      broken("mixed state", "n1 shows another body for deed {}", wrong->at(0).at(0));
  }

  const Duration list_delay_ = dice().one_in(2) ? 0s : dice().between(0s, 2s);
  std::optional<Load> load_;
  Task mover_;
  std::uint64_t reads_ = 0;
};

// `disturb` runs while n1 serves with a gap.
void play_leap(std::size_t nodes, const std::function<void(Leap&)>& disturb) {
  play_script(shape_of(nodes), [&](Script& script) {
    Leap leap(script);
    leap.start_load();
    leap.lose_the_primary();
    leap.write_meanwhile();
    leap.return_with_a_gap();
    disturb(leap);
    leap.check_the_end();
    end_run();
  });
}

TEST(Leap, ANodeServesBeforeItIsWholeAndCanLeadAfterwards) {
  play_leap(3, [](Leap& leap) {
    Script& script = leap.script;
    const auto switch_over = [&](const std::string& to) {
      return script.command("switchover", script.await_primary(),
                            [to](Node& node) { return node.switchover(to); });
    };
    if (switch_over("n1")) broken("mixed state", "n1 took over with a gap");
    script.await_health();
    if (must("a switchover", switch_over("")) == "n1") broken("mixed state", "n1 took over with a gap");
    leap.await_reads();
    leap.held = false;
    script.await("n1 is whole", [&] { return leap.old.serves() && !leap.old.has_gap(); });
    script.await_health();
    must("a switchover", switch_over("n1"));
    leap.load().await_writes("a switchover to n1");
  });
}

TEST(Leap, ItServesFirstThoughItsPagesWouldMissTheDeadline) {
  Shape shape = shape_of(3);
  shape.adjust = [usual = shape.adjust](Config& config) {
    usual(config);
    config.rejoin_deadline = 1ms;
  };
  play_script(shape, [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    leap.write_meanwhile();
    leap.return_with_a_gap();
    leap.check_the_end();
    end_run();
  });
}

TEST(Leap, APrimaryOrAStandbyThatKeptRunningLeapsToo) {
  for (const bool leads : {true, false}) {
    SCOPED_TRACE(leads);
    play_script(shape_of(3), [leads](Script& script) {
      Leap leap(script);
      if (!leads)
        must("a switchover",
             script.command("switchover", leap.old, [](Node& node) { return node.switchover("n2"); }));
      script.await_health();
      leap.start_moving();
      pass(dice().between(0s, 2s));
      leap.stop_moving();
      script.isolate(leap.old, 60s);
      const Instant healed = now() + 60s;
      script.await("another node leads", [&] { return &script.await_primary() != &leap.old; });
      leap.move_meanwhile();
      pass(healed - now());
      leap.start_load();
      script.await("n1 leaps", [&] { return leap.leaps > 0 && leap.old.has_gap(); });
      leap.await_reads();
      leap.check_the_end();
      end_run();
    });
  }
}

TEST(Leap, TheEditsThatItMissedStandForPagesAlsoAfterALossOfPower) {
  Shape shape = shape_of(3);
  shape.adjust = [usual = shape.adjust](Config& config) {
    usual(config);
    config.edit_memory = 0;
    config.cache_size = std::max(config.cache_size, 32 * kMiB);
  };
  play_script(shape, [](Script& script) {
    Leap leap(script);
    leap.by_edits = true;
    leap.reads_everything = false;
    leap.start_load();
    leap.lose_the_primary();
    leap.write_meanwhile();
    leap.return_with_a_gap();
    script.await("n1 takes the edits", [&] { return leap.took_edits; });
    if (dice().one_in(2)) leap.old.cut_power(dice().between(0s, 1s));
    leap.check_the_end();
    end_run();
  });
}

TEST(Leap, ItLosesPowerAtAnyStep) {
  play_leap(3, [](Leap& leap) {
    for (int round = 0; round < 3; ++round) {
      constexpr std::array kSteps{
          "gap.before_list",  "gap.batch",          "pages.before_versions", "checkpoint.recorded",
          "gap.before_sync",  "gap.before_whole",   "leap.before_restart",   "log.restart.before_removal",
          "gap.pack_written", "gap.pack_installed", "gap.before_edits"};
      const std::string_view step = dice().pick(kSteps);
      Script::power_off(leap.old);
      if (!step.starts_with("gap.") || dice().one_in(2)) leap.write_meanwhile();
      const auto strikes = std::make_shared<int>(1);
      world().at_fault_point = [&leap, step, strikes,
                                usual = world().at_fault_point](std::string_view point) {
        if (point == step && Host::current() == &leap.old && std::exchange(*strikes, 0) > 0)
          leap.old.cut_power(100ms);
        return usual(point);
      };
      leap.held = dice().one_in(3);
      leap.script.start(leap.old);
      eventually(3s, [&] { return *strikes == 0; });
      *strikes = 0;
      leap.await_reads();
    }
  });
}

TEST(Leap, AnotherLeadsAfterASecondFailover) {
  for (const std::size_t nodes : {3, 5}) {
    play_leap(nodes, [](Leap& leap) {
      Host& second = leap.script.await_primary();
      if (dice().one_in(2)) {
        leap.held = false;
        pass(dice().between(0ms, 250ms));
      }
      Script::power_off(second);
      leap.load().await_writes("a second failover");
      leap.await_reads();
      leap.script.start(second);
    });
  }
}

TEST(Leap, ItNeverLeadsEvenAsTheLastNodeAndWaitsForTheOthers) {
  play_leap(3, [](Leap& leap) {
    Script& script = leap.script;
    for (const char* name : {"n2", "n3"}) Script::power_off(script.node(name));
    leap.held = false;
    script.keep("n1 does not lead", [&] { return !leap.old.is(NodeState::kPrimary); }, 10s);
    for (const char* name : {"n2", "n3"}) script.start(script.node(name));
    leap.load().await_writes("the others' return");
  });
}

TEST(Leap, ItGoesOnAsTheOnlyStandby) {
  play_leap(4, [](Leap& leap) {
    leap.held = false;
    pass(dice().between(0ms, 250ms));
    for (Host* host : leap.script.shard.members()) {
      if (host != &leap.old && host != &leap.script.shard.primary()) host->kill(5s);
    }
    leap.await_reads();
    pass(5s);
  });
}

TEST(Leap, ItWaitsWhileItsDiskIsFull) {
  play_leap(3, [](Leap& leap) {
    simulated::Disk& disk = leap.old.disk();
    disk.capacity = disk.volume.used_bytes() + dice().below(3) * kMiB;
    leap.held = false;
    pass(5s);
    leap.load().await_writes("a full disk");
    disk.capacity = simulated::Disk().capacity;
  });
}

TEST(Leap, NoBackupHoldsWhatItLacks) {
  play_leap(3, [](Leap& leap) {
    Restores restores(leap.script.shard, leap.load());
    const auto nothing_leaves = [&] {
      const auto pages = RemotePages::at(
          must("its identity", peer_identity(leap.script.shard.settings, leap.script.shard.record().id)),
          leap.old.config.peer_address);
      return !pages->begin({}) && !pages->changed_since({}) && !pages->digest({PageId{0}, 1});
    };
    if (!nothing_leaves()) broken("mixed state", "n1 hands out pages before it is whole");
    restores.back_up(leap.script.await_primary());
    const Task release = start_task("release", [&](const std::stop_token& stop) {
      if (sleep_for(1s, stop)) leap.held = false;
    });
    restores.back_up(leap.old, true);
    leap.check_the_end();
    restores.check();  // It stops the shard.
    end_run();
  });
}

TEST(Leap, ItFollowsARollbackToAnyPlaceWithoutAResync) {
  for (const int place : {0, 1, 2}) {
    SCOPED_TRACE(place);
    play_script(shape_of(4), [place](Script& script) {
      Leap leap(script);
      RollbackRequest request{.running = {"n1", "n2", "n3", "n4"}};
      const auto pass_place = [&](int passed) {
        if (passed == place) request.target = leap.mark_this_place();
      };
      leap.start_moving();
      pass_place(0);
      leap.lose_the_primary();
      leap.write_meanwhile();
      pass_place(1);
      leap.write_meanwhile();
      leap.return_with_a_gap();
      pass_place(2);
      pass(1s);
      leap.roll_back(request);
      leap.await_reads();
      leap.check_the_end();
      end_run();
    });
  }
}

// Neither its versions nor its log name those copies.
TEST(Leap, ARollbackTakesBackTheCopiesThatItWroteJustBeforeACrash) {
  play_script(shape_of(4), [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    script.await_health();
    const RollbackRequest request{.target = leap.mark_this_place(), .running = {"n2", "n3", "n4"}};
    leap.write_meanwhile();
    bool crashes = false;
    world().at_fault_point = [&, usual = world().at_fault_point](std::string_view point) {
      if (point == "pages.before_versions" && Host::current() == &leap.old && std::exchange(crashes, false))
        leap.old.kill(kUntilStarted);
      return usual(point);
    };
    leap.return_with_a_gap();
    crashes = true;
    leap.held = false;
    eventually(5s, [&] { return !leap.old.up(); });
    crashes = false;
    leap.old.kill(kUntilStarted);
    leap.roll_back(request);
    leap.old.on_report = [](std::string_view event, std::string_view message) {
      if (event == "pages.mending") broken("pages differ", "n1 is {}", message);
    };
    script.start(leap.old);
    leap.await_reads();
    leap.check_the_end();
    end_run();
  });
}

// Its replay needs pages that leave the primary only once their last changes are saved.
TEST(Leap, FarBehindAndAsTheOnlyStandbyItStillSavesWrites) {
  Shape shape = shape_of(3);
  shape.adjust = [usual = shape.adjust](Config& config) {
    usual(config);
    config.edit_memory = 8 * kKiB;
    config.redo_distance = kMiB;
  };
  play_script(shape, [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    leap.write_meanwhile();
    leap.return_with_a_gap();
    Script::power_off(leap.old);
    leap.write_meanwhile();
    script.sql("INSERT INTO papers SELECT repeat(md5(random()::text), 220) FROM generate_series(1, 800)");
    Host& other = leap.whole_standby();
    Script::power_off(other);
    const Host& primary = script.shard.primary();
    (void)Script::try_sql(primary, "UPDATE stock SET filler = repeat('z', 700)", 5s);
    simulated::Disk& disk = leap.old.disk();
    if (dice().one_in(2)) disk.capacity = disk.volume.used_bytes() + 32 * kMiB;
    leap.held = false;
    script.start(leap.old);
    script.sql("INSERT INTO papers VALUES ('saved by n1')");
    disk.capacity = simulated::Disk().capacity;
    script.start(other);
    leap.check_the_end();
    end_run();
  });
}

TEST(Leap, AsTheOnlyStandbyItLeapsAgainOverLogThatItHasNoRoomFor) {
  Shape shape = shape_of(3);
  shape.adjust = [usual = shape.adjust](Config& config) {
    usual(config);
    config.edit_memory = 8 * kKiB;
  };
  play_script(shape, [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    leap.write_meanwhile();
    leap.return_with_a_gap();
    Script::power_off(leap.old);
    leap.write_meanwhile();
    for (char filler = 'a'; filler < 'm'; ++filler)
      script.sql(fmt::format("UPDATE stock SET filler = repeat('{}', 700)", filler));
    script.await_archive();
    Host& other = leap.whole_standby();
    Script::power_off(other);
    (void)Script::try_sql(script.shard.primary(), "UPDATE stock SET amount = -amount", 5s);
    simulated::Disk& disk = leap.old.disk();
    disk.capacity = disk.volume.used_bytes() + 24 * kMiB;
    leap.held = false;
    script.start(leap.old);
    script.await("n1 saves a write", [&] {
      return Script::try_sql(script.shard.primary(), "INSERT INTO papers VALUES ('saved by n1')").has_value();
    });
    disk.capacity = simulated::Disk().capacity;
    script.start(other);
    leap.check_the_end();
    end_run();
  });
}

TEST(Leap, WritesThatOnlyItSavedOutliveThePrimarysDisk) {
  play_leap(3, [](Leap& leap) {
    Host& primary = leap.script.await_primary();
    Host& other = leap.whole_standby();
    leap.script.await("n1 may save writes", [&] { return leap.script.shard.record().is_sync("n1"); });
    leap.script.isolate(other, 5s);
    leap.load().await_writes("the other standby was cut off");
    Script::power_off(primary);
    pass(100ms);
    primary.replace_folder({});
    leap.load().await_writes("the loss of the primary's disk");
    leap.script.start(primary);
  });
}

TEST(Leap, TwoNodesWithGapsSaveTheWritesOfTheLastWholeOne) {
  play_script(shape_of(4), [](Script& script) {
    Leap leap(script);
    leap.start_load();
    leap.lose_the_primary();
    Host& second = script.node(script.shard.record().primary == "n4" ? "n3" : "n4");
    leap.leapers.insert(&second);
    script.await_health();
    Script::power_off(second);
    leap.write_meanwhile();
    script.start(second);
    script.await_health();
    script.start(leap.old);
    leap.await_reads();
    Host& primary = script.await_primary();
    Script::power_off(primary);
    leap.load().await_writes("a second failover");
    script.start(primary);
    leap.held = false;
    script.await("the other is whole", [&] { return second.serves() && !second.has_gap(); });
    leap.check_the_end();
    end_run();
  });
}

TEST(Leap, ItIsNotWholeBeforeTheLogThatItSkippedIsArchived) {
  play_script(shape_of(3), [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    leap.write_meanwhile();
    script.set_repository_away(true);
    script.sql("INSERT INTO papers VALUES ('not archived')");
    pass(2s);
    leap.held = false;
    leap.return_with_a_gap();
    script.keep("n1 is not whole", [&] { return leap.old.has_gap(); }, 10s);

    // That gives it every page, but not the log.
    leap.old.on_status = {};
    must("a resync", script.command("resync", leap.old, [](Node& node) { return node.resync({}); }));
    script.await_health();
    script.keep("n1 is not whole after a resync", [&] { return leap.old.has_gap(); }, 10s);
    script.set_repository_away(false);
    leap.check_the_end();
    end_run();
  });
}

// It would find that log neither in its own nor in the first, and leave a hole that the others could fill.
TEST(Leap, ItDoesNotArchiveToTheSecondRepositoryBeforeEitherHasTheLogThatItSkipped) {
  Shape shape = shape_of(3);
  shape.adjust = [usual = shape.adjust](Config& config) {
    usual(config);
    config.second_repo = kSecondRepo;
  };
  play_script(shape, [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    leap.write_meanwhile();
    script.set_repository_away(true);
    script.sql("INSERT INTO papers VALUES ('not archived')");
    pass(2s);
    for (const char* which : {"store", "second"}) leap.old.machine.mounts.at(which).failing_until = Time();
    leap.old.on_report = [usual = leap.old.on_report](std::string_view event, std::string_view message) {
      if (event == "archive.gap") broken("wrong outcome", "n1 finds that {}", message);
      usual(event, message);
    };
    leap.return_with_a_gap();
    pass(20s);
    script.set_repository_away(false);
    leap.check_the_end();
    script.shard.await_second();
    end_run();
  });
}

TEST(Leap, ItCatchesUpFirstIfNoOtherStandbyCouldLead) {
  play_script(shape_of(3), [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    leap.write_meanwhile();
    Script::power_off(leap.whole_standby());
    script.start(leap.old);
    leap.await_reads();
    if (leap.leaps > 0) broken("wrong outcome", "n1 leapt, and left the primary as the only whole copy");
    end_run();
  });
}

TEST(Leap, AWholeCopyStaysOutsideThePrimarysZone) {
  Shape shape = shape_of(4);
  shape.zones = {"b", "a", "a", "c"};
  play_script(shape, [](Script& script) {
    Leap leap(script);
    leap.lose_the_primary();
    script.await_health();
    Host& last = script.node("n4");
    if (&script.shard.primary() == &last)
      must("a switchover",
           script.command("switchover", last, [](Node& node) { return node.switchover("n2"); }));
    leap.write_meanwhile();
    leap.return_with_a_gap();
    Script::power_off(last);
    leap.write_meanwhile();
    leap.leapers.insert(&last);
    script.start(last);
    script.await_health();
    if (last.has_gap()) broken("wrong outcome", "n4 leapt, and left every whole copy in one zone");
    end_run();
  });
}

}  // namespace
}  // namespace tideline::simulation
