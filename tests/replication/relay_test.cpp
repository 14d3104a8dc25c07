// Standbys that feed standbys.

#include <algorithm>

#include "replication/assembler.h"
#include "replication/feed.h"
#include "replication/fixture.h"
#include "replication/striping.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// Stands between a standby and its feeder's log, and counts what it is asked for. Each stripe of a
// subscription counts as a request, and one that goes unanswered silences the rest.
struct Tap {
  enum class Mood : std::uint8_t { kHonest, kSilent, kBroken, kGarbling, kLosingOne };

  explicit Tap(Log& log) : feed(*unused, log, {}) {
    service = server->serve(Purpose::kFeed, std::bind_front(&Tap::serve, this));
  }

  Result<> serve(PeerConnection& conduit, const std::stop_token& stop) {
    Bytes buffer(stream::kChunkBytes, 'x');
    const auto answer = [&](const stream::Want& want) -> Result<bool> {
      ++asked;
      if (mood == Mood::kBroken) return fail(ErrorCode::kIo, "broken");
      if (mood == Mood::kGarbling)
        TRY(stream::send(conduit, stream::Chunk{want.from, 1}, kNever, Bytes(99, 'x')));
      if (Mood losing = Mood::kLosingOne; mood.compare_exchange_strong(losing, Mood::kHonest)) return false;
      if (mood != Mood::kHonest) return false;
      TRY(feed.send(conduit, want, buffer, stop));
      sent += want.until.bytes_since(want.from);
      return true;
    };
    while (true) {
      const Message request = TRY(conduit.receive());
      if (request.type != stream::Subscribe::kType) {
        TRY(answer(TRY(stream::decode<stream::Want>(request))));
        continue;
      }
      const auto asked_for = TRY(stream::decode<stream::Subscribe>(request));
      const stream::Share share = asked_for.share;
      shares = share.count;
      Lsn from = share.first_from(asked_for.from);
      while (TRY(answer({asked_for.timeline, from, share.stripe_end(from), 0})))
        from = share.first_from(share.stripe_end(from));
    }
  }

  std::atomic<Mood> mood = Mood::kHonest;
  std::atomic<std::uint64_t> asked = 0;
  std::atomic<std::uint64_t> sent = 0;
  std::atomic<std::uint32_t> shares = 0;  // Of the latest subscription.
  std::unique_ptr<PeerServer> unused = start_server();
  Feed feed;
  std::unique_ptr<PeerServer> server = start_server(member("tap"));
  std::unique_ptr<PeerService> service;
};

// a and b are the sync set.
struct Relay : testing::Test {
  Relay() {
    primary.sender->count({"a", "b"});
    for (Standby* standby : {&a, &b}) {
      standby->follow(primary.server->address());
      taps.try_emplace(standby->self.name, *standby->log);
    }
    await_fitness();
  }

  void await_fitness() {
    ASSERT_TRUE(eventually([&] { return progress("a").keeps_up && progress("b").keeps_up; }));
  }
  StandbyProgress progress(const std::string& name) const {
    const auto all = primary.sender->standbys();
    const auto found = std::ranges::find(all, name, &StandbyProgress::name);
    return found == all.end() ? StandbyProgress{} : *found;
  }
  void start_c(Duration patience = 60s) {
    const auto locate = [this](const std::string& name) { return taps.at(name).server->address(); };
    c.follow(primary.server->address(),
             {.silence_limit = 60s, .feeder_patience = patience, .locate = locate});
  }
  void expect_c_gets(std::size_t bytes) {
    ASSERT_TRUE(c.log->flushed().wait(primary.write_random(bytes, random), generously()));
    EXPECT_TRUE(c.contents() == primary.contents());
  }
  void set_moods(Tap::Mood mood) {
    for (auto& [name, tap] : taps) tap.mood = mood;
  }
  std::uint64_t asked() const { return taps.at("a").asked + taps.at("b").asked; }

  std::unique_ptr<const ArmedFault> striped{new ArmedFault(stripe_early())};
  std::mt19937_64 random{1};
  Primary primary;
  Standby a{"a"};
  Standby b{"b"};
  std::map<std::string, Tap> taps;
  Standby c{"c"};
};

TEST_F(Relay, AThirdStandbyIsFedByAnother) {
  start_c();
  // Until its subscriptions stand, it fetches from any helper.
  EXPECT_TRUE(eventually([&] {
    taps.at("a").sent = 0;
    expect_c_gets(3 * kMiB);
    return taps.at("a").sent >= 5 * kMiB / 2;
  }));
  EXPECT_TRUE(c.log->saved().wait(primary.log->end(), generously()));
}

TEST_F(Relay, ThePrimaryStandsInForASilentFeeder) {
  set_moods(Tap::Mood::kSilent);
  start_c(20ms);
  expect_c_gets(3 * kMiB);
  // A feeder may be passed over before it has heard the question.
  EXPECT_TRUE(eventually([&] {
    (void)c.log->flushed().wait(primary.write_random(10 * kKiB, random), generously());
    return asked() > 0;
  }));
  EXPECT_FALSE(c.receiver->failure());

  set_moods(Tap::Mood::kHonest);
  EXPECT_TRUE(eventually([&] {
    (void)c.log->flushed().wait(primary.write_random(100 * kKiB, random), generously());
    return taps.at("a").sent + taps.at("b").sent > 0;
  })) << "a feeder is tried again";
  expect_c_gets(kMiB);
}

TEST_F(Relay, ThePrimaryStandsInForABrokenFeeder) {
  start_c();
  expect_c_gets(kMiB);
  set_moods(Tap::Mood::kBroken);
  expect_c_gets(12 * kMiB);
  EXPECT_FALSE(c.receiver->failure());
}

TEST_F(Relay, AStripeThatNeverComesIsAskedForAgain) {
  start_c(50ms);
  expect_c_gets(kMiB);
  set_moods(Tap::Mood::kLosingOne);
  expect_c_gets(20 * kMiB);
  EXPECT_FALSE(c.receiver->failure());
}

TEST_F(Relay, TheLogIsStripedOnlyWhileOneConduitIsTooBusy) {
  striped.reset();
  start_c();
  const auto comes_in_shares = [&](std::uint32_t count, std::size_t bytes) {
    return eventually([&] {
      (void)c.log->flushed().wait(primary.write_random(bytes, random), generously());
      return taps.at("a").shares == count;
    });
  };
  EXPECT_TRUE(comes_in_shares(1, kKiB));
  {
    const ArmedFault slow_intake("stream.threads_by_size", []() -> Result<> {
      sleep_for(50ms);
      return {};
    });
    EXPECT_TRUE(comes_in_shares(ReceiverOptions().conduits, 4 * kMiB));
  }
  EXPECT_TRUE(comes_in_shares(1, kKiB));
  expect_c_gets(kMiB);
}

TEST(Striping, BeginsWithLittleTimeToSpareAndEndsAfterACalm) {
  Striping striping;
  const auto pass = [&](Duration time, int busy_percent, Duration lag = {}) {
    for (; time > Duration(); time -= 10ms) {
      striping.note_chunk(busy_percent * 100us);
      striping.review(10ms, lag);
    }
    return striping.wanted();
  };
  EXPECT_FALSE(pass(10s, 60));
  EXPECT_TRUE(pass(400ms, 90));
  EXPECT_TRUE(pass(10s, 40));
  EXPECT_TRUE(pass(1s, 10));
  EXPECT_FALSE(pass(2s, 10));
  EXPECT_TRUE(pass(10s, 0, 1s)) << "no chunk ends on a slow link";
}

TEST_F(Relay, DamageFromAFeederIsRefusedAndReplacedByThePrimary) {
  set_moods(Tap::Mood::kGarbling);
  start_c();
  EXPECT_EQ(c.await_failure(), ErrorCode::kCorrupt);
  EXPECT_EQ(c.log->end(), Lsn());
  const Lsn end = primary.log->end();
  ASSERT_TRUE(eventually([&] { return !progress("c").connected; }));
  ASSERT_TRUE(eventually([&] {
    if (c.receiver->failure()) start_c();
    return c.log->flushed().get() == end;
  }));
}

TEST_F(Relay, ANewMemberOfTheSyncSetTurnsToThePrimary) {
  set_moods(Tap::Mood::kSilent);
  start_c();
  ASSERT_TRUE(eventually([&] { return asked() > 0; }));
  primary.sender->count({"c"});
  EXPECT_TRUE(primary.log->saved().wait(primary.commit(), generously()));
}

TEST_F(Relay, MissedLogComesFromSeveralStandbys) {
  const Lsn end = primary.write_random(80 * kMiB, random, 200'000);
  ASSERT_TRUE(a.log->flushed().wait(end, generously()) && b.log->flushed().wait(end, generously()));
  await_fitness();
  // With one silent, the other can bring its share only by standing in for it.
  taps.at("a").mood = Tap::Mood::kSilent;
  start_c(20s);
  expect_c_gets(kMiB);
  EXPECT_TRUE(eventually([&] { return taps.at("a").asked > 0; }));
  EXPECT_GT(taps.at("b").sent, 16 * kMiB);
}

// c is far behind, and has stopped at its horizon.
struct Horizon : Relay {
  void SetUp() override {
    end = primary.write_random(80 * kMiB, random, 200'000);
    ASSERT_TRUE(a.log->flushed().wait(end, generously()) && b.log->flushed().wait(end, generously()));
    await_fitness();
    c.horizon = [this] { return ++looks, horizon.load(); };
    start_c();
    expect_c_stops();
  }
  void TearDown() override { c.receiver.reset(); }

  void expect_c_stops() {
    ASSERT_TRUE(c.log->flushed().wait(Lsn(horizon.load().offset() - kMaxRecordBytes), generously()));
    ASSERT_TRUE(eventually([&, before = looks.load()] { return looks > before + 50; }));
    EXPECT_LE(c.log->end(), horizon.load());
  }

  Lsn end;
  std::atomic<Lsn> horizon = Lsn(4 * kMiB);
  std::atomic<int> looks = 0;
};

TEST_F(Horizon, HoldsMissedLogBackUntilItMoves) {
  horizon = Lsn(8 * kMiB);
  expect_c_stops();
  horizon = end;
  expect_c_gets(kMiB);
}

TEST_F(Horizon, GivesWayWhenCommitsWaitForThisStandby) {
  primary.sender->count({"c"});
  EXPECT_TRUE(primary.log->saved().wait(primary.commit(), generously()));
}

// The others may be barred, or in the primary's zone. This one then joins the sync set once it has the log.
TEST_F(Horizon, GivesWayWhenCommitsWaitThoughOthersKeepUp) {
  primary.sender->count({"a node that is gone"});
  EXPECT_TRUE(c.log->flushed().wait(primary.commit(), generously()));
}

TEST_F(Horizon, GivesWayWhenOnlyOneOtherStandbyIsLeft) {
  b.receiver.reset();
  EXPECT_TRUE(c.log->flushed().wait(end, generously()));
}

TEST_F(Relay, MissedLogComesThoughNoneOfItIsSaved) {
  primary.sender->count({"a node that is gone"});
  const Lsn end = primary.write_random(2 * kMiB, random);
  ASSERT_TRUE(a.log->flushed().wait(end, generously()) && b.log->flushed().wait(end, generously()));
  await_fitness();
  start_c();
  EXPECT_TRUE(c.log->flushed().wait(end, generously()));
}

TEST_F(Relay, RoutesMayChangeAtAnyMoment) {
  start_c(5ms);
  const std::vector<std::vector<std::string>> sets{{"a", "b"}, {"a", "c"}, {"b"}, {}, {"a", "b"}};
  for (int round = 0; round < 60; ++round) {
    primary.sender->count(sets[random() % sets.size()]);
    set_moods(static_cast<Tap::Mood>(random() % 8 == 0 ? 1 + random() % 2 : 0));
    primary.write_random(random() % (512 * kKiB), random);
  }
  expect_c_gets(kMiB);
  EXPECT_FALSE(c.receiver->failure());
}

TEST(Feed, RefusesAStandbyOfAnotherTimeline) {
  const Primary primary;
  const auto conduit =
      must(PeerConnection::connect(member("n2"), primary.server->address(), Purpose::kFeed, generously()));
  must(stream::send(*conduit, stream::Want{{1, 12}, Lsn(), Lsn(kMiB), 0}, generously()));
  EXPECT_TRUE(fails_with(conduit->receive(generously()), ErrorCode::kUnavailable));
}

TEST(Feed, RefusesAShareOfAnotherTimelineOrOfNoShape) {
  const Primary primary;
  const auto refuses = [&](Timeline timeline, stream::Share share, ErrorCode code) {
    const auto conduit =
        must(PeerConnection::connect(member("n2"), primary.server->address(), Purpose::kFeed, generously()));
    must(stream::send(*conduit, stream::Subscribe{timeline, Lsn(), share, 1}, generously()));
    return fails_with(conduit->receive(generously()), code);
  };
  EXPECT_TRUE(refuses({1, 12}, {kKiB, 0, 1}, ErrorCode::kUnavailable));
  for (const stream::Share share : {stream::Share{0, 0, 1}, {kKiB, 0, 0}, {kKiB, 2, 2}, {kGiB, 0, 1}})
    EXPECT_TRUE(refuses({1, 11}, share, ErrorCode::kInvalid));
}

TEST(Assembler, TakesChunksInAnyOrderAndTwice) {
  std::mt19937_64 random(2);
  const Primary primary;
  const Lsn end = primary.write_random(2 * kMiB, random, 100'000);
  const Bytes all = primary.contents();
  std::vector<std::pair<std::size_t, std::size_t>> chunks;
  for (int copy = 0; copy < 2; ++copy) {
    for (std::size_t at = 0; at < all.size(); at += chunks.back().second)
      chunks.emplace_back(at, std::min<std::size_t>(1 + random() % 70'000, all.size() - at));
  }
  std::ranges::shuffle(chunks, random);

  const Standby standby("n2");
  must(standby.log->adopt(primary.log->history()));
  Assembler assembler(*standby.log);
  must(parallel_for("deliver", 4, chunks.size(), [&](std::size_t index) {
    const auto [at, size] = chunks[index];
    return assembler.deliver({Lsn(at), 0}, ByteView(all).substr(at, size), {});
  }));
  EXPECT_EQ(standby.flush(), end);
  EXPECT_TRUE(standby.contents() == all);
}

// The first chunk comes last, so the log gets all at once, and verifies it on several threads.
TEST(Assembler, AppendsALongStretchUpToItsFirstDamage) {
  std::mt19937_64 random(5);
  const Primary primary;
  primary.write_random(11 * kMiB, random, 20'000);
  const Bytes sound = primary.contents();
  for (std::size_t mib = 0; mib <= 12; ++mib) {
    Bytes sent = sound;
    const std::size_t intact = whole_prefix(ByteView(sound).substr(0, mib * kMiB));
    if (intact < sent.size()) sent[intact + mib % 8] ^= 1;  // In the checksum, or in a length.
    Standby standby("n2");
    standby.options.buffer_bytes = 128 * kMiB;
    standby.reopen();
    must(standby.log->adopt(primary.log->history()));
    Assembler assembler(*standby.log);
    must(assembler.deliver({Lsn(1), 1}, ByteView(sent).substr(1), {}));
    EXPECT_EQ(assembler.deliver({Lsn(0), 0}, ByteView(sent).substr(0, 1), {}).has_value(), sent == sound);
    EXPECT_EQ(standby.flush(), Lsn(intact));
    EXPECT_TRUE(standby.contents() == sound.substr(0, intact));
  }
}

TEST(Assembler, GoesRoundItsWindowWhileChunksWait) {
  std::mt19937_64 random(4);
  const Primary primary;
  const Lsn end = primary.write_random(Assembler::kWindowBytes + 4 * kMiB, random, 250'000);
  const Bytes all = primary.contents();
  const Standby standby("n2");
  must(standby.log->adopt(primary.log->history()));
  Assembler assembler(*standby.log);
  const auto deliver = [&](std::size_t at, std::size_t size) {
    if (at < all.size()) must(assembler.deliver({Lsn(at), 0}, ByteView(all).substr(at, size), {}));
  };
  constexpr std::size_t kStep = 300'000;
  Bytes passed_on(10, '\0');
  for (std::size_t at = 0; at < all.size(); at += kStep) {
    const std::size_t early = std::min(at + 40 * kStep + 7, all.size() - passed_on.size());
    deliver(early, passed_on.size());
    ASSERT_EQ(assembler.copy_out(Lsn(early), passed_on), passed_on.size());
    ASSERT_EQ(passed_on, all.substr(early, passed_on.size()));
    deliver(at, kStep);
  }
  EXPECT_EQ(standby.flush(), end);
  EXPECT_TRUE(standby.contents() == all);
}

TEST(Intake, AFenceDoesNotWaitForTheDisk) {
  Watermark released;  // Outlives the standby, whose flusher waits on it.
  std::atomic<bool> stuck = false;
  Primary primary;
  Standby standby("n2");
  std::mt19937_64 random(3);
  const Lsn end = primary.write_random(12 * kMiB, random);
  must(standby.log->adopt(primary.log->history()));
  const ArmedFault hung_disk("log.sync", [&]() -> Result<> {
    stuck = true;
    (void)released.wait(Lsn(1));
    return {};
  });
  standby.follow(primary.server->address());
  ASSERT_TRUE(eventually([&] { return stuck && standby.log->end() > Lsn(kMiB); }));
  primary.sender.reset();
  EXPECT_EQ(standby.await_failure(), ErrorCode::kUnavailable);
  standby.receiver->fence();
  EXPECT_LT(standby.log->flushed().get(), end);
  released.raise(Lsn(1));
}

}  // namespace
}  // namespace tideline
