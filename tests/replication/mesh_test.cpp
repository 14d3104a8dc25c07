// Standbys that pass shares of the log on to each other.

#include <algorithm>
#include <list>

#include "replication/fixture.h"
#include "replication/routes.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// The way to a node's feed. It counts what the node sends, and can hold that up.
class Wire {
 public:
  explicit Wire(Address to) : to_(std::move(to)) {}
  Wire(const Wire&) = delete;
  Wire& operator=(const Wire&) = delete;
  ~Wire() { listener_->shutdown(); }

  [[nodiscard]] Address address() const { return listener_->address(); }

  std::atomic<std::uint64_t> sent = 0;
  std::atomic<bool> stuck = false;
  std::atomic<bool> garbles = false;
  std::atomic<Duration> pause_for_each_read{};

 private:
  void accept_all() {
    std::list<Task> pumps;
    while (auto accepted = listener_->accept()) {
      auto dialled = Stream::connect(to_, generously());
      if (!dialled) continue;
      const std::shared_ptr<Stream> asker = *std::move(accepted);
      const std::shared_ptr<Stream> feed = *std::move(dialled);
      pumps.push_back(
          start_task("wire", [=, this](const std::stop_token& stop) { pump(*asker, *feed, false, stop); }));
      pumps.push_back(
          start_task("wire", [=, this](const std::stop_token& stop) { pump(*feed, *asker, true, stop); }));
    }
  }
  void pump(Stream& from, Stream& to, bool from_feed, const std::stop_token& stop) {
    const OnStop on_stop(stop, [&] { from.shutdown(); });
    Bytes buffer(4 * kKiB, '\0');
    while (const auto size = from.read_some(buffer)) {
      while (from_feed && stuck && sleep_for(1ms, stop)) {
      }
      if (from_feed) sleep_for(pause_for_each_read.load(), stop);
      if (from_feed) sent += *size;
      if (from_feed && garbles && *size == buffer.size()) buffer[*size / 2] ^= 1;
      if (!to.write(ByteView(buffer).substr(0, *size))) break;
    }
    to.shutdown();
  }

  const Address to_;
  const std::unique_ptr<Listener> listener_ = must(Listener::listen({"127.0.0.1", 0}));
  Task acceptor_ = start_task("wire", [this](const std::stop_token&) { accept_all(); });
};

struct Member {
  explicit Member(const std::string& name) : server(start_server(member(name))), standby(name) {}

  std::unique_ptr<PeerServer> server;
  Wire wire{server->address()};
  Standby standby;
};

// a and b are the sync set, and d archives.
struct Mesh : testing::Test {
  explicit Mesh(SenderOptions options = patient_sender()) : primary(std::move(options)) {}

  void start(Duration patience) {
    primary.sender->count({"a", "b"});
    primary.sender->spare_from_relaying({"d"});
    for (const char* name : {"a", "b", "c", "d"}) members.try_emplace(name, name);
    for (auto& [name, member] : members) follow(member, patience);
    ASSERT_TRUE(eventually([&] { return feeds() == std::vector<std::size_t>{3, 3, 3, 0}; }));
  }
  void follow(Member& member, Duration patience) {
    const auto locate = [this](const std::string& name) { return members.at(name).wire.address(); };
    member.standby.follow(
        primary.server->address(),
        {.silence_limit = 60s, .feeder_patience = patience, .server = member.server.get(), .locate = locate});
  }
  void TearDown() override {
    for (auto& [name, member] : members) member.standby.receiver.reset();
  }

  std::vector<std::size_t> feeds() const {
    std::vector<std::size_t> counts;
    for (const StandbyProgress& standby : primary.sender->standbys()) counts.push_back(standby.feeds);
    return counts;
  }
  void expect_all_get(std::size_t bytes) {
    const Lsn end = primary.write_random(bytes, random);
    ASSERT_TRUE(primary.log->saved().wait(end, generously()));
    for (auto& [name, member] : members) {
      ASSERT_TRUE(member.standby.log->flushed().wait(end, generously())) << name;
      EXPECT_TRUE(member.standby.contents() == primary.contents()) << name;
      EXPECT_FALSE(member.standby.receiver->failure()) << name;
    }
  }

  std::mt19937_64 random{1};
  ArmedFault full_links{"routes.links_have_room", [] { return fail(ErrorCode::kUnavailable, "full"); }};
  Primary primary;
  std::map<std::string, Member> members;
};

TEST_F(Mesh, EachRelayPassesItsShareOnAndTheArchiverNone) {
  start(60s);
  EXPECT_TRUE(eventually([&] {
    for (auto& [name, member] : members) member.wire.sent = 0;
    expect_all_get(kMiB);
    const auto passed_on = [&](const char* name) { return members.at(name).wire.sent > 3 * kMiB / 4; };
    return passed_on("a") && passed_on("b") && passed_on("c") && members.at("d").wire.sent == 0;
  }));
}

TEST_F(Mesh, NoCommitNeedsARelay) {
  start(50ms);
  expect_all_get(kMiB);
  for (auto& [name, member] : members) member.wire.stuck = true;
  expect_all_get(kMiB);
  for (auto& [name, member] : members) member.wire.stuck = false;
  const std::uint64_t before = members.at("c").wire.sent;
  EXPECT_TRUE(eventually([&] {
    expect_all_get(100 * kKiB);
    return members.at("c").wire.sent > before + kMiB;
  })) << "a relay is tried again";
}

TEST_F(Mesh, ARelayThatTricklesIsOvertaken) {
  start(800ms);
  expect_all_get(kMiB);
  // Never silent for long, it would take minutes.
  members.at("c").wire.pause_for_each_read = 40ms;
  const std::uint64_t before = members.at("c").wire.sent;
  expect_all_get(24 * kMiB);
  EXPECT_LT(members.at("c").wire.sent - before, 12 * kMiB);
}

TEST_F(Mesh, DamageInARelayedShareReachesNoLog) {
  start(60s);
  expect_all_get(kMiB);
  members.at("c").wire.garbles = true;
  Member& victim = members.at("d");
  ASSERT_TRUE(eventually([&] {
    // They get the same damage, and without them there is no mesh.
    for (const char* name : {"a", "b"}) {
      if (members.at(name).standby.receiver->failure()) follow(members.at(name), 60s);
    }
    (void)primary.log->saved().wait(primary.write_random(256 * kKiB, random), now() + 100ms);
    return victim.standby.receiver->failure().has_value();
  }));
  EXPECT_EQ(victim.standby.await_failure(), ErrorCode::kCorrupt);
  members.at("c").wire.garbles = false;
  for (auto& [name, member] : members) member.standby.receiver.reset();
  for (auto& [name, member] : members) follow(member, 60s);
  expect_all_get(kMiB);
}

TEST_F(Mesh, MembersMayComeAndGoAndChangeRolesAtAnyMoment) {
  start(20ms);
  const std::array<std::string, 4> names{"a", "b", "c", "d"};
  for (int round = 0; round < 40; ++round) {
    Member& chosen = members.at(names[random() % 4]);
    primary.sender->count({names[random() % 4], names[random() % 4]});
    primary.sender->spare_from_relaying({names[random() % 4]});
    chosen.wire.stuck = random() % 4 == 0;
    if (random() % 4 == 0) follow(chosen, 20ms);
    primary.write_random(random() % (256 * kKiB), random);
    sleep_for(10ms);
  }
  expect_all_get(kMiB);
}

TEST_F(Mesh, OneThatMissedMoreThanItsWindowDrawsOnAllAndJoinsAgain) {
  start(60s);
  Member& away = members.at("c");
  const std::array helpers{"a", "b", "d"};
  const auto helped = [&](const char* name) { return members.at(name).wire.sent > 256 * kKiB; };
  // Each helper's share follows its speed, so one that stalls has none that time.
  for (int absence = 0; absence == 0 || (absence < 5 && !std::ranges::all_of(helpers, helped)); ++absence) {
    away.standby.receiver.reset();
    const Lsn end = primary.write_random(72 * kMiB, random, 200'000);
    for (const char* name : helpers)
      ASSERT_TRUE(members.at(name).standby.log->flushed().wait(end, generously()));
    EXPECT_TRUE(eventually([&] { return feeds() == std::vector<std::size_t>{2, 2, 0, 0}; }));
    for (auto& [name, member] : members) member.wire.sent = 0;
    follow(away, 60s);
    ASSERT_TRUE(away.standby.log->flushed().wait(end, generously()));
  }
  for (const char* name : helpers) EXPECT_TRUE(helped(name)) << name;
  EXPECT_TRUE(eventually([&] { return feeds() == std::vector<std::size_t>{3, 3, 3, 0}; }));
  expect_all_get(kMiB);
}

// A standby counts as starved after the lag limit.
struct WatchfulMesh : Mesh {
  WatchfulMesh() : Mesh({.silence_limit = 60s}) {}
};

TEST_F(WatchfulMesh, OneThatItsHelpersLeaveBehindDrawsOnThePrimaryThoughThereIsNoMesh) {
  start(60s);
  for (const char* name : {"b", "c"}) members.at(name).standby.receiver.reset();
  const Lsn end = primary.write_random(72 * kMiB, random, 200'000);
  for (const char* name : {"a", "d"}) {
    ASSERT_TRUE(members.at(name).standby.log->flushed().wait(end, generously()));
    members.at(name).wire.stuck = true;
  }
  follow(members.at("c"), 60s);
  // Before it would have given up on them.
  EXPECT_TRUE(members.at("c").standby.log->flushed().wait(Lsn(end.offset() - kOldBytes), now() + 50s));
}

}  // namespace
}  // namespace tideline
