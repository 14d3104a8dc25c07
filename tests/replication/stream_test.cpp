#include <thread>

#include "replication/fixture.h"
#include "replication/stream_messages.h"
#include "runtime/fault.h"
#include "support/fuzz.h"

namespace tideline {
namespace {

bool saved_soon(Log& log, Lsn position) { return log.saved().wait(position, now() + 50ms); }

TEST(Stream, SavesOnlyWhatACountedMemberHasFlushed) {
  Primary primary;
  Standby bystander("n2");
  Standby counted("n3");
  bystander.follow(primary.server->address());
  primary.sender->count({"n3"});
  const Lsn commit = primary.commit();
  ASSERT_TRUE(primary.sender->wait_for_flush({"n2"}, commit, generously()));
  EXPECT_FALSE(saved_soon(*primary.log, commit));
  EXPECT_FALSE(saved_soon(*bystander.log, commit));

  counted.follow(primary.server->address());
  EXPECT_TRUE(primary.log->saved().wait(commit, generously()));
  EXPECT_GE(counted.log->flushed().get(), commit);
  EXPECT_TRUE(bystander.log->saved().wait(commit, generously()));

  primary.sender->count({});
  const Lsn later = primary.commit();
  ASSERT_TRUE(primary.sender->wait_for_flush({"n3"}, later, generously()));
  EXPECT_FALSE(saved_soon(*primary.log, later));
  primary.sender->count({"n2", "n3"});
  EXPECT_TRUE(primary.log->saved().wait(later, generously()));
}

TEST(Stream, AnIncarnationThatWasReplacedNeverCountsAgain) {
  Primary primary;
  Standby former("n2");
  former.self.incarnation = Incarnation{1};
  former.follow(primary.server->address());
  primary.sender->count({seat_of("n2", Incarnation{1})});
  ASSERT_TRUE(primary.log->saved().wait(primary.commit(), generously()));

  PeerIdentity heir = member("n2");
  heir.incarnation = Incarnation{3};
  const auto greeted = must(LogReceiver::connect(heir, primary.server->address(), {}, generously()));
  EXPECT_EQ(greeted->greeting().lineage, (Lineage{Incarnation{1}, Incarnation{3}}));
  const Lsn later = primary.commit();
  EXPECT_FALSE(saved_soon(*primary.log, later));

  former.follow(primary.server->address());
  const std::string new_seat = seat_of("n2", former.receiver->greeting().lineage.back());
  ASSERT_TRUE(primary.sender->wait_for_flush({new_seat}, later, generously()));
  EXPECT_FALSE(saved_soon(*primary.log, later));
  primary.sender->count({new_seat});
  EXPECT_TRUE(primary.log->saved().wait(later, generously()));
}

TEST(Stream, DoesNotSaveBeforeTheLocalFlush) {
  Primary primary;
  Standby standby("n2");
  standby.follow(primary.server->address());
  primary.sender->count({"n2"});
  ASSERT_TRUE(primary.log->saved().wait(primary.commit(), generously()));

  // With the standby away, the first flush to come is the primary's.
  standby.receiver.reset();
  Watermark released;
  std::atomic<bool> stuck = false;
  const ArmedFault slow_disk("log.sync", [&]() -> Result<> {
    if (!stuck.exchange(true)) (void)released.wait(Lsn(1));
    return {};
  });
  const Lsn commit = primary.commit();
  ASSERT_TRUE(eventually([&] { return stuck.load(); }));
  standby.follow(primary.server->address());
  EXPECT_TRUE(primary.sender->wait_for_flush({"n2"}, commit, generously()));
  EXPECT_FALSE(saved_soon(*primary.log, commit));
  released.raise(Lsn(1));
  EXPECT_TRUE(primary.log->saved().wait(commit, generously()));
}

TEST(Stream, AloneTheLocalFlushSaves) {
  Primary primary;
  primary.sender->count_only_self([](Lsn) {});
  EXPECT_TRUE(primary.log->saved().wait(primary.commit(), generously()));
  must(primary.confirm_leadership(generously()));
  primary.sender->close();
  EXPECT_FALSE(saved_soon(*primary.log, primary.commit()));
  EXPECT_TRUE(fails_with(primary.confirm_leadership(generously()), ErrorCode::kStopped));
}

TEST(Stream, AFencedStandbyAcknowledgesAndConfirmsNothing) {
  Primary primary;
  Standby standby("n2");
  primary.sender->count({"n2"});
  standby.follow(primary.server->address());
  ASSERT_TRUE(primary.log->saved().wait(primary.commit(), generously()));
  must(primary.confirm_leadership(generously()));

  standby.receiver->fence();
  const Lsn end = standby.log->end();
  EXPECT_FALSE(saved_soon(*primary.log, primary.commit()));
  EXPECT_TRUE(fails_with(primary.confirm_leadership(now() + 50ms), ErrorCode::kTimeout));
  EXPECT_EQ(standby.log->end(), end);
  EXPECT_FALSE(standby.receiver->failure());
}

TEST(Stream, FencingUnderLoadLeavesAllThatIsSavedOnTheStandby) {
  Primary primary;
  Standby standby("n2");
  primary.sender->count({"n2"});
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) (void)primary.log->flushed().wait(primary.commit());
  });
  for (int round = 0; round < 20; ++round) {
    standby.follow(primary.server->address());
    ASSERT_TRUE(primary.log->saved().wait(primary.log->end(), generously()));
    standby.receiver->fence();
    const Lsn reported = standby.log->flushed().get();
    ASSERT_TRUE(eventually([&] { return !primary.sender->standbys().at(0).connected; }));
    ASSERT_LE(primary.log->saved().get(), reported);
  }
}

TEST(Stream, OnlyCountedMembersConfirmLeadership) {
  Primary primary;
  Standby standby("n2");
  standby.follow(primary.server->address());
  EXPECT_TRUE(fails_with(primary.confirm_leadership(now() + 50ms), ErrorCode::kTimeout));
  primary.sender->count({"n2"});
  std::vector<std::jthread> readers;
  readers.reserve(8);
  for (int i = 0; i < 8; ++i) {
    readers.emplace_back([&] {
      for (int round = 0; round < 200; ++round) EXPECT_TRUE(primary.confirm_leadership(generously()));
    });
  }
}

TEST(Stream, EitherAnEchoOrAnAcknowledgementConfirmsLeadership) {
  Primary primary;
  Standby standby("n2");
  primary.sender->count({"n2"});
  standby.follow(primary.server->address());
  must(primary.confirm_leadership(generously()));
  const auto lose = [] { return fail(ErrorCode::kUnavailable, "lost"); };
  {
    const ArmedFault no_echoes("stream.before_echo", lose);
    for (int round = 0; round < 20; ++round) must(primary.confirm_leadership(generously()));
  }
  standby.follow(primary.server->address());
  must(primary.confirm_leadership(generously()));
  const ArmedFault no_acks("stream.before_ack", lose);
  const auto confirms = [&] { return primary.confirm_leadership(now() + 50ms).has_value(); };
  EXPECT_TRUE(eventually(confirms));

  primary.sender->count({"n3"});
  EXPECT_FALSE(confirms());
  primary.sender->count({"n2"});
  EXPECT_TRUE(eventually(confirms));
  standby.receiver->fence();
  EXPECT_FALSE(confirms());
}

TEST(Stream, AnEchoConfirmsOnlyQuestionsThatCameBeforeItsProbe) {
  Primary primary;
  Standby standby("n2");
  primary.sender->count({"n2"});
  standby.follow(primary.server->address());
  must(primary.confirm_leadership(generously()));
  const ArmedFault no_acks("stream.before_ack", [] { return fail(ErrorCode::kUnavailable, "lost"); });
  std::atomic<bool> echoing = false;
  const ArmedFault watch("stream.before_echo", [&]() -> Result<> {
    echoing = true;
    return {};
  });
  ASSERT_TRUE(eventually([&] { return primary.sender->ask_leadership() > 0 && echoing; }));
  standby.receiver->fence();
  EXPECT_FALSE(primary.confirm_leadership(now() + 50ms));
}

TEST(Stream, TheInheritedTailIsSavedOnlyBehindTheNewTimelinesFirstRecord) {
  Primary primary;
  Standby standby("n2");
  standby.follow(primary.server->address());
  const Lsn tail = primary.commit();
  ASSERT_TRUE(primary.sender->wait_for_flush({"n2"}, tail, generously()));
  primary.sender.reset();
  EXPECT_EQ(standby.await_failure(), ErrorCode::kUnavailable);

  const Lsn started = must(primary.log->start_timeline({2, 22}));
  primary.sender = LogSender::start(*primary.server, *primary.log, patient_sender());
  primary.sender->count({"n2"});
  Watermark released;
  const ArmedFault slow_network("stream.before_send", [&]() -> Result<> {
    (void)released.wait(Lsn(1));
    return {};
  });
  standby.follow(primary.server->address());
  EXPECT_TRUE(primary.sender->wait_for_flush({"n2"}, tail, generously()));
  EXPECT_FALSE(saved_soon(*primary.log, tail));
  released.raise(Lsn(1));
  EXPECT_TRUE(primary.log->saved().wait(started, generously()));
}

TEST(Stream, StandbysEndByteForByteEqualThroughRestarts) {
  const ArmedFault striped = stripe_early();
  Primary primary;
  Standby standby("n2");
  std::mt19937_64 random(4);
  for (std::size_t round = 0; round < 12; ++round) {
    primary.write_random(random() % (6 * kMiB), random, round % 2 == 0 ? 300 : 250'000);
    standby.follow(primary.server->address(), {.silence_limit = 60s, .conduits = 1 + round % 5});
    primary.write_random(random() % kMiB, random);
    standby.receiver.reset();
    if (round % 3 == 0) standby.reopen();
  }
  standby.follow(primary.server->address());
  EXPECT_EQ(standby.receiver->greeting().log_end, primary.log->end());
  ASSERT_TRUE(standby.log->flushed().wait(primary.log->end(), generously()));
  EXPECT_TRUE(standby.contents() == primary.contents());
}

TEST(Stream, CarriesProgressBothWays) {
  Primary primary;
  Standby standby("n2");
  standby.follow(primary.server->address());
  primary.sender->announce(Lsn(9), Lsn(3));
  ASSERT_TRUE(eventually([&] { return standby.receiver->primary().retention_floor == Lsn(3); }));
  EXPECT_EQ(standby.receiver->primary().archived, Lsn(9));
  const StandbyProgress progress = primary.sender->standbys().at(0);
  EXPECT_TRUE(progress.name == "n2" && progress.connected && progress.serving);
  EXPECT_EQ(progress.replayed, Lsn(7));
  EXPECT_EQ(progress.oldest_snapshot, Lsn(5));
}

// Stands in for the archive.
struct Borrowed final : LogSource {
  explicit Borrowed(LogSource& source) : source(source) {}
  Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) override {
    return source.read(from, limit, into);
  }
  LogSource& source;
};

struct PrimaryWithArchive {
  PrimaryWithArchive() {
    std::mt19937_64 random(5);
    archive.follow(primary.server->address());
    middle = primary.write_random(3 * kMiB, random);
    end = primary.write_random(6 * kMiB, random);
    CHECK(archive.log->flushed().wait(end));
    archive.receiver.reset();
  }

  Standby archive{"archive"};
  Primary primary{{.silence_limit = 60s, .open_archive = [this](const std::stop_token&) {
                     return std::make_unique<Borrowed>(*archive.log);
                   }}};
  Lsn middle;
  Lsn end;
};

void delete_log_before(LogNode& node, Lsn position) {
  must(node.control->update([&](ControlState& state) { state.redo = position; }));
  node.log->retention().set_archived(position);
  CHECK(eventually([&] { return node.log->start() == position; }));
}

TEST(Stream, TakesDeletedLogFromTheArchive) {
  PrimaryWithArchive shard;
  delete_log_before(shard.primary, shard.middle);
  Standby standby("n2");
  standby.follow(shard.primary.server->address());
  ASSERT_TRUE(standby.log->flushed().wait(shard.end, generously()));
  EXPECT_TRUE(standby.contents() == shard.archive.contents());
}

TEST(Stream, LooksAtTheArchiveAgainBeforeItSaysThatLogIsGone) {
  PrimaryWithArchive shard;
  delete_log_before(shard.primary, shard.middle);
  const LogNode old_copy;
  std::atomic<bool> put_right = false;
  const auto open = [&](const std::stop_token&) {
    return std::make_unique<Borrowed>(put_right.exchange(true) ? *shard.archive.log : *old_copy.log);
  };
  shard.primary.sender.reset();
  const auto sender = LogSender::start(*shard.primary.server, *shard.primary.log,
                                       {.silence_limit = 60s, .open_archive = open});
  Standby standby("n2");
  standby.follow(shard.primary.server->address());
  ASSERT_TRUE(
      eventually([&] { return standby.log->flushed().get() == shard.end || standby.receiver->failure(); }));
  EXPECT_FALSE(standby.receiver->failure());
}

TEST(Stream, TakesDamagedLogFromTheArchive) {
  PrimaryWithArchive shard;
  const Path folder = shard.primary.dir.path() / "log";
  must(must(File::open(folder / must(list_directory(folder)).front(), {.write = true}))
           .write_at(9000, "damage"));
  Standby standby("n2");
  standby.follow(shard.primary.server->address());
  EXPECT_EQ(standby.await_failure(), ErrorCode::kCorrupt);
  ASSERT_TRUE(eventually([&] {
    if (standby.receiver->failure()) standby.follow(shard.primary.server->address());
    return standby.log->flushed().get() == shard.end;
  }));
  EXPECT_TRUE(standby.contents() == shard.archive.contents());
}

TEST(Stream, SaysWhenNobodyHasTheLog) {
  Primary primary;
  std::mt19937_64 random(6);
  delete_log_before(primary, primary.write_random(3 * kMiB, random));
  Standby standby("n2");
  standby.follow(primary.server->address());
  EXPECT_EQ(standby.await_failure(), ErrorCode::kNotFound);
}

TEST(Stream, NoticesASilentPrimary) {
  Primary primary({.heartbeat = 1h, .silence_limit = 60s});
  Standby standby("n2");
  standby.follow(primary.server->address(), {.silence_limit = 500ms});
  EXPECT_EQ(standby.await_failure(), ErrorCode::kTimeout);
}

TEST(Stream, AStandbyWithAFullDiskWaitsAndCarriesOn) {
  Primary primary;
  std::mt19937_64 random(7);
  const Lsn end = primary.write_random(8 * kMiB, random);
  std::optional<ArmedFault> full;
  full.emplace("log.disk_space", []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); });
  Standby standby("n2");
  standby.follow(primary.server->address());
  EXPECT_FALSE(standby.log->flushed().wait(end, now() + 100ms));
  full.reset();
  EXPECT_TRUE(standby.log->flushed().wait(end, generously()));
}

TEST(Stream, IgnoresAStandbyThatAcknowledgesWhatWasNeverSent) {
  Primary primary;
  primary.sender->count({"n2"});
  const auto peer =
      must(PeerConnection::connect(member("n2"), primary.server->address(), Purpose::kStream, generously()));
  ASSERT_EQ(must(peer->receive(generously())).type, stream::kGreetingType);
  ASSERT_EQ(must(peer->receive(generously())).type, stream::kLineageType);
  must(peer->send(stream::kZoneType, ""));
  must(stream::send(*peer, stream::Start{}, generously()));
  must(stream::send(*peer, stream::Ack{.flushed = Lsn(kGiB)}, generously()));
  EXPECT_TRUE(fails_with(peer->receive(generously()), ErrorCode::kInvalid));
  EXPECT_FALSE(saved_soon(*primary.log, primary.commit()));
}

TEST(Stream, ArbitraryMessagesSaveNothingAndHarmNobody) {
  Primary primary;
  primary.sender->count({"n2"});
  const Lsn commit = primary.commit();
  const std::array<std::pair<MessageType, Bytes>, 3> sound{
      {{stream::Start::kType, Bytes(bytes_of(stream::Start{}))},
       {stream::Ack::kType, Bytes(bytes_of(stream::Ack{}))},
       {stream::Want::kType, Bytes(bytes_of(stream::Want{}))}}};
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    const Purpose purpose = round % 4 == 0 ? Purpose::kFeed : Purpose::kStream;
    const auto peer =
        must(PeerConnection::connect(member("n3"), primary.server->address(), purpose, generously()));
    if (purpose == Purpose::kStream) (void)peer->send(stream::kZoneType, "");
    for (const std::size_t step : {0, 1, 1}) {
      const auto& [type, body] = sound[random() % 4 == 0 ? random() % sound.size() : step];
      (void)peer->send(type, random() % 2 == 0 ? body : mutate(body, random), generously());
    }
    (void)peer->send(0x7F, "no such message", generously());
    while (peer->receive(generously())) {
    }
  }
  EXPECT_LT(primary.log->saved().get(), commit);
  Standby standby("n2");
  standby.follow(primary.server->address());
  EXPECT_TRUE(primary.log->saved().wait(commit, generously()));
}

TEST(Stream, TellsAStandbyWhatTheOthersNeed) {
  Primary primary;
  Standby standby("n2");
  standby.follow(primary.server->address());
  EXPECT_EQ(standby.receiver->greeting().needed_by_others, Lsn()) << "all of it, until that is known";
  primary.sender->set_needs({{"", Lsn(9)}, {"n2", Lsn(1)}, {"n3", Lsn(5)}});
  standby.follow(primary.server->address());
  EXPECT_EQ(standby.receiver->greeting().needed_by_others, Lsn(5));
}

TEST(Stream, AnAcknowledgementFromBeforeTheQuestionConfirmsNothing) {
  Primary primary;
  primary.sender->count({"n2"});
  const auto peer =
      must(PeerConnection::connect(member("n2"), primary.server->address(), Purpose::kStream, generously()));
  must(peer->send(stream::kZoneType, ""));
  must(stream::send(*peer, stream::Start{}, generously()));
  const std::jthread held_up_acks([&](const std::stop_token& stop) {
    while (sleep_for(1ms, stop)) must(stream::send(*peer, stream::Ack{}, generously()));
  });
  ASSERT_TRUE(eventually([&] { return !primary.sender->standbys().empty(); }));
  EXPECT_TRUE(fails_with(primary.confirm_leadership(now() + 100ms), ErrorCode::kTimeout));
}

}  // namespace
}  // namespace tideline
