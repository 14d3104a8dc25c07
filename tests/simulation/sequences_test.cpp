// Scripted scenarios in which the log is lost that gave a sequence's numbers.
#include "shard/stored_breaks.h"
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr Duration kShortWait = 5s;

std::int64_t number_in(const Client::Rows& rows) { return std::stoll(rows.at(0).at(0)); }

// From here on, only n1 and n2 have what is written.
void leave_n3_and_the_archive_behind(Script& script) {
  script.await_archive();
  script.await_health();
  Script::power_off(script.node("n3"));
  script.await("n2 alone saves", [&] { return script.shard.record().sync_set == Names{"n2"}; });
  script.set_repository_away(true);
}

// n1 keeps its disk, and stays off.
void go_on_with_n3_and_a_new_n2(Script& script, const Names& lost = {"n1", "n2"}) {
  Script::power_off(script.node("n1"));
  Script::put_back(script.node("n2"), {});
  script.set_repository_away(false);
  script.start(script.node("n3"));
  const auto accept_loss = [lost](Node& node) { return node.failover(Losses{.members = lost}, {}); };
  script.await("the loss is accepted",
               [&] { return script.command("failover", script.node("n3"), accept_loss).has_value(); });
  script.start(script.node("n2"));
  script.await_health();
}

void require_next_past(Script& script, std::int64_t given) {
  if (const std::int64_t next = number_in(script.sql("SELECT nextval('s')")); next <= given)
    broken("sequence value reused", "it gives {}, and gave {} before", next, given);
}

// It repeats `draw` until that waits, and then loses all of that log.
void draw_until_it_waits(const char* draw, const char* change = "SELECT 1") {
  SCOPED_TRACE(draw);
  play_script({}, [=](Script& script) {
    script.sql("CREATE SEQUENCE s MAXVALUE 999999");
    std::int64_t given = number_in(script.sql("SELECT nextval('s')"));
    leave_n3_and_the_archive_behind(script);
    script.sql(change);
    for (int times = 0; times < 30; ++times) {
      const Result<Client::Rows> rows = Script::try_sql(script.node("n1"), draw, kShortWait);
      if (!rows) break;
      given = number_in(*rows);
    }
    go_on_with_n3_and_a_new_n2(script);
    require_next_past(script, given);
  });
}

TEST(Sequences, GiveNoNumberBeyondTheirLeapBeforeItIsArchived) {
  draw_until_it_waits("SELECT max(nextval('s')) FROM generate_series(1, 900)");
  draw_until_it_waits("SELECT setval('s', nextval('s') + 900)");
  draw_until_it_waits("SELECT nextval('s')", "ALTER SEQUENCE s RESTART WITH 500000");
  draw_until_it_waits("SELECT max(nextval('s')) FROM generate_series(1, 900)",
                      "ALTER SEQUENCE s NO MAXVALUE");
}

TEST(Sequences, PassWhatTheTransactionThatChangedThemHasDrawn) {
  draw_until_it_waits("ALTER SEQUENCE s RESTART WITH 500000; SELECT nextval('s')");
  draw_until_it_waits("ALTER SEQUENCE s INCREMENT 20000; ALTER SEQUENCE s CACHE 2; SELECT nextval('s')");

  // The archive has the reservation, and not the commit.
  play_script({}, [](Script& script) {
    script.sql("CREATE SEQUENCE s MAXVALUE 999999");
    script.await_health();
    Script::power_off(script.node("n3"));
    script.await("n2 alone saves", [&] { return script.shard.record().sync_set == Names{"n2"}; });
    script.faults.set_trap("sequences.reserved", [&](Host&) { script.set_repository_away(true); });
    const std::int64_t given = number_in(script.sql("ALTER SEQUENCE s RESTART 500000; SELECT nextval('s')"));
    go_on_with_n3_and_a_new_n2(script);
    require_next_past(script, given);
  });
}

// The restarted primary finds the sequence wherever the record of a statement that waited has put it.
void draw_before_and_after_a_restart(const char* first) {
  SCOPED_TRACE(first);
  play_script({.zones = {"", "", "", ""}}, [=](Script& script) {
    script.sql("CREATE SEQUENCE s AS smallint");
    std::int64_t given = number_in(script.sql("SELECT nextval('s')"));
    script.await_archive();
    script.await_health();
    Script::power_off(script.node("n3"));
    script.await("n3 saves nothing", [&] { return !script.shard.record().is_sync("n3"); });
    script.set_repository_away(true);
    const auto draw = [&](const char* text) {
      const Result<Client::Rows> rows = Script::try_sql(script.await_primary(), text, kShortWait);
      if (rows && !rows->empty()) given = std::max(given, number_in(*rows));
    };
    draw(first);
    script.node("n1").kill(0s);
    script.await_health();
    draw("SELECT max(nextval('s')) FROM generate_series(1, 100)");

    Script::power_off(script.node("n1"));
    Script::power_off(script.node("n4"));
    go_on_with_n3_and_a_new_n2(script, {"n1", "n2", "n4"});
    require_next_past(script, given);
  });
}

TEST(Sequences, GiveNoNumberBeyondTheirLeapsAfterAChangeOfPrimary) {
  draw_before_and_after_a_restart("SELECT max(nextval('s')) FROM generate_series(1, 1100)");
  draw_before_and_after_a_restart("SELECT setval('s', 20000)");
  draw_before_and_after_a_restart("SELECT setval('s', 20000, false) * 0");
}

TEST(Sequences, KeepToTheirEarlierLeapUnderAPrimaryThatDidNotSeeTheChange) {
  draw_before_and_after_a_restart("ALTER SEQUENCE s START 20000 RESTART");
  draw_before_and_after_a_restart("ALTER SEQUENCE s AS bigint INCREMENT 1000");
}

TEST(Sequences, StayWithinOneLeapHoweverManyPrimariesAreLost) {
  play_script({.zones = {"", "", "", ""}}, [](Script& script) {
    script.sql("CREATE SEQUENCE s MAXVALUE 999999");
    std::int64_t given = number_in(script.sql("SELECT nextval('s')"));
    script.await_archive();
    script.await_health();
    Script::power_off(script.node("n3"));
    script.await("n3 saves nothing", [&] { return !script.shard.record().is_sync("n3"); });
    script.set_repository_away(true);
    for (int tenure = 0; tenure < 16; ++tenure) {
      const auto rows =
          Script::try_sql(script.await_primary(), "SELECT setval('s', nextval('s') + 7000)", kShortWait);
      if (rows) given = number_in(*rows);
      script.await_primary().kill(0s);
      script.await_health();
    }
    Script::power_off(script.node("n4"));
    go_on_with_n3_and_a_new_n2(script, {"n1", "n2", "n4"});
    require_next_past(script, given);
  });
}

TEST(Sequences, GoOnFromWhatIsArchivedAfterEveryNodeHasRestartedWithoutTheRepository) {
  play_script({}, [](Script& script) {
    script.sql("CREATE SEQUENCE s AS smallint");
    script.sql("SELECT nextval('s')");
    script.await_archive();
    pass(1min);  // Nodes store how far the archive reaches only now and then.
    script.set_repository_away(true);
    for (const char* name : {"n1", "n2", "n3"}) script.node(name).kill(0s);
    script.await_health();
    script.sql("SELECT nextval('s')");
  });
}

TEST(Sequences, GoAsFarAsTheirLeapWithoutTheArchiveAndOnOnceItIsBack) {
  play_script({}, [](Script& script) {
    script.sql("CREATE SEQUENCE s MAXVALUE 999999; CREATE TABLE payments (id bigserial)");
    script.await_archive();
    script.set_repository_away(true);
    script.sql("SELECT count(nextval('s')) FROM generate_series(1, 10000)");
    script.sql("SELECT setval('payments_id_seq', 1000000000000); INSERT INTO payments DEFAULT VALUES");
    if (Script::try_sql(script.node("n1"), "SELECT nextval('s')", kShortWait))
      broken("wrong outcome", "a number beyond the leap did not wait");
    script.set_repository_away(false);
    script.sql("SELECT count(nextval('s')) FROM generate_series(1, 30000)");
  });
}

TEST(Sequences, GoOnAfterTheirLeapWithoutTheArchive) {
  play_script({}, [](Script& script) {
    script.sql("CREATE SEQUENCE s; SELECT setval('s', 5000000000)");
    script.await_archive();
    pass(1min);  // Nodes store how far the archive reaches only now and then.
    leave_n3_and_the_archive_behind(script);
    const std::int64_t given = number_in(script.sql("SELECT nextval('s')"));
    script.faults.set_trap("promotion.before_bootstrap", [&](Host&) { script.set_repository_away(true); });
    go_on_with_n3_and_a_new_n2(script);
    require_next_past(script, given);
  });
}

// The archive gets none of these losses' leaps, and n3 comes to each with the same old disk.
class RepeatedLosses {
 public:
  enum class Repository : bool { kGivenUp, kAnswersTheCommand };

  explicit RepeatedLosses(Script& script, Repository repository = Repository::kGivenUp)
      : script_(script),
        left_(script.node("n3")),
        losses_{.members = {"n1", "n2"}, .repository = repository == Repository::kGivenUp} {
    script.sql("CREATE SEQUENCE s");
    script.sql("SELECT nextval('s')");
    pass(1min);  // Nodes store how far the archive reaches only now and then.
    leave_n3_and_the_archive_behind(script);
    old_ = Script::copy_of(left_);
    for (const char* name : {"n1", "n2"}) Script::power_off(script.node(name));
  }

  void by_failover() {
    accept([losses = losses_](Node& node) -> Result<> {
      TRY(node.failover(losses, {}));
      return {};
    });
  }

  void with_etcd() {
    script_.shard.etcd.go_back_to({});
    accept([losses = losses_](Node& node) -> Result<> {
      TRY(node.recover_record(losses, true));
      return {};
    });
  }

 private:
  void accept(const std::function<Result<>(Node&)>& command) {
    if (!losses_.repository) {
      script_.set_repository_away(false);
      script_.faults.set_trap("promotion.timeline_started",
                              [this](Host&) { script_.set_repository_away(true); });
    }
    Script::put_back(left_, {old_.disk.copy(), old_.marks.copy()});
    script_.start(left_);
    script_.await("the loss is accepted",
                  [&] { return script_.command("loss", left_, command).has_value(); });
    Host& newcomer = script_.node("n2");
    if (script_.shard.record().member("n2") != nullptr) {
      Script::put_back(newcomer, {});
      script_.start(newcomer);
    }
    require_next_past(script_, given_);
    given_ = number_in(script_.sql("SELECT nextval('s')"));
    Script::power_off(left_);
    Script::power_off(newcomer);
  }

  Script& script_;
  Host& left_;
  const Losses losses_;
  MachineCopy old_;
  std::int64_t given_ = 0;
};

TEST(Sequences, PassTheLeapOfALossThatEtcdAndEveryNodeHaveForgotten) {
  play_script({}, [](Script& script) {
    RepeatedLosses losses(script);
    losses.by_failover();
    losses.with_etcd();
  });
}

TEST(Sequences, PassTheLeapsOfLossesThatOnlyTheRepositoryRecalls) {
  play_script({}, [](Script& script) {
    RepeatedLosses losses(script, RepeatedLosses::Repository::kAnswersTheCommand);
    const auto earlier = script.shard.etcd.entries;
    losses.by_failover();
    script.shard.etcd.go_back_to(earlier);
    losses.by_failover();
    losses.with_etcd();
    losses.with_etcd();
  });
}

// The nodes start without etcd, so only their disks tell them of earlier timelines.
Result<ShardRecord> recover_after_power_cut(Script& script) {
  for (Host& host : script.shard.hosts) Script::power_off(host);
  script.shard.etcd.go_back_to({});
  script.set_repository_away(false);
  for (Host& host : script.shard.hosts) script.start(host);
  pass(kShortWait);
  Result<ShardRecord> outcome;
  for (Host& host : script.shard.hosts) {
    outcome = script.command("recover-etcd", host, [](Node& node) { return node.recover_record({}, false); });
    if (outcome || !outcome.error().message.contains("a newer list of members")) break;
  }
  return outcome;
}

TEST(LossNotes, DoNotStopARecoveryByNodesThatKnowOfTheLoss) {
  play_script({}, [](Script& script) {
    leave_n3_and_the_archive_behind(script);
    go_on_with_n3_and_a_new_n2(script);
    script.start(script.node("n1"));
    script.await_health();
    script.await_archive();
    must("recovering", recover_after_power_cut(script));
    script.await_health();
  });
}

TEST(LossNotes, StopARecoveryByNodesThatHaveAllForgottenTheLoss) {
  play_script({}, [](Script& script) {
    RepeatedLosses losses(script, RepeatedLosses::Repository::kAnswersTheCommand);
    const MachineCopy n2 = Script::copy_of(script.node("n2"));
    const MachineCopy n3 = Script::copy_of(script.node("n3"));
    losses.by_failover();
    Script::put_back(script.node("n2"), {n2.disk.copy(), n2.marks.copy()});
    Script::put_back(script.node("n3"), {n3.disk.copy(), n3.marks.copy()});
    const Result<ShardRecord> recovered = recover_after_power_cut(script);
    if (recovered || !recovered.error().message.contains("recalls an accepted loss"))
      broken("lost write", "recover-etcd said: {}", recovered ? "done" : recovered.error().message);
  });
}

TEST(Sequences, DoNotLeapForARollbackThat040Recorded) {
  play_script({}, [](Script& script) {
    script.sql("CREATE SEQUENCE s");
    for (auto& [key, entry] : script.shard.etcd.entries) {
      Result<ShardRecord> record = ShardRecord::decode(entry.value);
      if (!record) continue;
      const std::uint64_t number = record->timeline.number;
      record->breaks = breaks_of_0_6({{"lossy_timeline", number}, {"restored_timeline", number}});
      entry.value = record->encode();
      entry.revision = ++script.shard.etcd.revision;
    }
    Script::power_off(script.node("n1"));
    script.await_health();
    if (script.shard.record().last_restore() == 0) broken("wrong script", "the record has no rollback");
    if (const std::int64_t first = number_in(script.sql("SELECT nextval('s')")); first != 1)
      broken("wrong outcome", "the sequence has leapt to {}", first);
  });
}

TEST(Sequences, PassTheNumbersOfLostLogThoughAFailoverUndoesTheMove) {
  play_script({}, [](Script& script) {
    Host& returning = script.node("n1");
    const auto set_paused = [&](bool paused) {
      const auto set = [paused](Node& node) { return node.set_paused(paused); };
      must("pausing", script.command("pause", script.node("n2"), set));
    };
    script.sql("CREATE SEQUENCE s");
    leave_n3_and_the_archive_behind(script);
    script.sql("DROP SEQUENCE s; CREATE SEQUENCE s START 5000000000");
    const std::int64_t given = number_in(script.sql("SELECT nextval('s')"));
    go_on_with_n3_and_a_new_n2(script);

    // It is rewound, wins before it could hand its numbers over, and fails while the move is on its disk
    // alone.
    set_paused(true);
    script.faults.set_trap("follow.before_stream", [&](Host&) { Script::power_off(script.node("n3")); });
    script.faults.set_trap("promotion.before_bootstrap", [&](Host&) { script.isolate(returning, 10s); });
    script.faults.set_trap("promotion.writable", [&](Host&) {
      pass(2s);
      Script::power_off(returning);
    });
    script.start(returning);
    script.await("n1 has lost its primary", [&] { return returning.status->reason.contains("paused"); });
    (void)script.command("failover", returning, [](Node& node) { return node.failover(std::nullopt, {}); });
    script.await("n1 has failed", [&] { return !returning.up(); });
    script.start(script.node("n3"));
    set_paused(false);
    script.await_health();

    script.start(returning);
    script.await_health();
    require_next_past(script, given);
  });
}

}  // namespace
}  // namespace tideline::simulation
