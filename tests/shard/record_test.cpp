// The shard record, by itself and in a real etcd.
#include "shard/record.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "runtime/task.h"
#include "shard/stored_breaks.h"
#include "support/support.h"

namespace tideline {
namespace {

Member member(const std::string& name, std::uint16_t port) {
  return {name, "zone", {"127.0.0.1", port}, {"::1", 5432}, {"localhost", 8080}};
}

ShardRecord two_nodes(std::string name = "main") {
  return ShardRecord::fresh(std::move(name), {member("n1", 1), member("n2", 2)});
}

TEST(ShardRecord, SurvivesEncoding) {
  ShardRecord record = two_nodes();
  record.claimed = {7, ~std::uint64_t{0}};
  record.sync_set = {"n2"};
  record.paused = true;
  record.breaks.add(
      {.kind = Break::Kind::kRestore, .timeline = {2, 22}, .fork = Lsn(9), .all_read_of = Timeline{1, 11}});
  record.breaks.add({.kind = Break::Kind::kAbandonment, .timeline = {3, 33}});
  record.closed_at = {{6, 66}, Lsn(100)};
  record.departed = 1;
  record.departed_lost = true;
  EXPECT_EQ(must(ShardRecord::decode(record.encode())), record);
}

TEST(ShardRecord, RefusesEveryAlteredByteAndAnotherVersion) {
  const Bytes encoded = two_nodes().encode();
  for (std::size_t i = 0; i < encoded.size(); ++i) {
    Bytes altered = encoded;
    altered[i] = static_cast<char>(altered[i] ^ 1);
    EXPECT_FALSE(ShardRecord::decode(altered)) << altered;
  }
  EXPECT_TRUE(fails_with(ShardRecord::decode(R"({"version": 4})"), ErrorCode::kUnsupported));
}

TEST(ShardRecord, IsReadableOnlyByProgramsThatSupportItsLevel) {
  ShardRecord record = two_nodes();
  EXPECT_TRUE(record.encode().contains(R"("version":3)"));
  record.level = FeatureLevel::kRelease6;
  EXPECT_TRUE(record.encode().contains(R"("version":2)"));
  EXPECT_EQ(must(ShardRecord::decode(record.encode())), record);
  record.level = FeatureLevel{std::to_underlying(kOwnLevel) + 1};
  EXPECT_TRUE(fails_with(ShardRecord::decode(record.encode()), ErrorCode::kUnsupported));
}

TEST(ShardRecord, AnAbandonmentHidesNoLossBeforeOrAfterIt) {
  ShardRecord record = two_nodes();
  record.breaks.add({.kind = Break::Kind::kLoss, .timeline = {4, 44}});
  record.breaks.add({.kind = Break::Kind::kAbandonment, .timeline = {5, 55}});
  EXPECT_EQ(record.last_loss(), 4);
  EXPECT_EQ(record.last_cut(), 5);
  record.breaks.add({.kind = Break::Kind::kLoss, .timeline = {6, 66}});
  EXPECT_EQ(record.last_loss(), 6);
}

TEST(ShardRecord, HasTheNumbersOf060OnlyWhileThatMayRun) {
  ShardRecord record = two_nodes();
  record.breaks.add({.kind = Break::Kind::kRestore, .timeline = {4, 44}});
  EXPECT_FALSE(record.encode().contains("lossy_timeline"));
  record.level = FeatureLevel::kRelease6;
  for (const char* field : {R"("lossy_timeline":4)", R"("rollback_timeline":4)", R"("restored_timeline":4)"})
    EXPECT_TRUE(record.encode().contains(field)) << field;
  EXPECT_EQ(must(ShardRecord::decode(record.encode())), record);
}

TEST(ShardRecord, AnswersAlikeOnce060HasDroppedItsBreaks) {
  const auto answers = [](const Breaks& breaks) {
    return std::array{breaks.last_cut().timeline.number, breaks.last_loss().timeline.number,
                      breaks.last_rollback().timeline.number, breaks.last_restore().timeline.number};
  };
  constexpr std::uint64_t kKinds = 5;
  for (std::uint64_t series = 0; series < kKinds * kKinds * kKinds * kKinds; ++series) {
    Breaks breaks;
    for (std::uint64_t number = 2, rest = series; number < 6; ++number, rest /= kKinds) {
      breaks.add({.kind = static_cast<Break::Kind>(rest % kKinds), .timeline = {number, 7}});
      const Breaks read = breaks_of_0_6(numbers_for_0_6(breaks));
      EXPECT_EQ(answers(read), answers(breaks)) << to_json(breaks);
      EXPECT_EQ(numbers_for_0_6(read), numbers_for_0_6(breaks));
    }
  }
}

TEST(ShardRecord, ASkippedNumberOf060SaysThatARollbackLeftLogUnread) {
  const Breaks breaks = breaks_of_0_6({{"lossy_timeline", 5}, {"rollback_timeline", 5}});
  EXPECT_FALSE(breaks.left_unread({4, 44}, {4, 44}));
  EXPECT_TRUE(breaks.left_unread({3, 33}, {3, 33}));
}

TEST(ShardRecord, GuardsItsMembers) {
  ShardRecord record = two_nodes();
  record.sync_set = {"n2"};
  EXPECT_TRUE(fails_with(record.add_member(member("n2", 9)), ErrorCode::kExists));
  EXPECT_TRUE(fails_with(record.add_member(member("n3", 2)), ErrorCode::kExists));
  EXPECT_TRUE(fails_with(record.remove_member("n1"), ErrorCode::kInvalid));
  EXPECT_TRUE(fails_with(record.remove_member("n2"), ErrorCode::kConflict));
  must(record.add_member(member("n3", 3)));
  must(record.remove_member("n3"));
  EXPECT_EQ(record.members.size(), 2);
}

std::string url_of(const Listener& listener) { return "http://" + listener.address().to_string(); }
std::unique_ptr<Listener> any_port() { return must(Listener::listen({"127.0.0.1", 0})); }

class InEtcd : public testing::Test {
 protected:
  // A port that was free a moment ago may have been taken, and etcd then ends.
  void SetUp() override {
    for (const Instant deadline = now() + 60s; now() < deadline; sleep_for(20ms)) {
      if (process_ == 0) {
        ASSERT_NO_FATAL_FAILURE(start_etcd());
      }
      if (ShardStore(EtcdOptions{.endpoints = options_.endpoints}).list()) return;
      if (waitpid(process_, nullptr, WNOHANG) == process_) process_ = 0;
    }
    FAIL() << "etcd does not start";
  }
  void start_etcd() {
    // Both are held at once, or they could be the same.
    std::array held{any_port(), any_port()};
    const std::string peers = url_of(*held[0]);
    options_.endpoints = {url_of(*held[1])};
    held = {};
    std::vector<std::string> words = {"etcd",
                                      "--data-dir=" + (folder_.path() / "etcd").string(),
                                      "--quota-backend-bytes=4000000",
                                      "--listen-client-urls=" + options_.endpoints[0],
                                      "--advertise-client-urls=" + options_.endpoints[0],
                                      "--listen-peer-urls=" + peers,
                                      "--initial-advertise-peer-urls=" + peers,
                                      "--initial-cluster=default=" + peers,
                                      "--heartbeat-interval=10",
                                      "--election-timeout=100",
                                      "--unsafe-no-fsync",  // It fails a write that takes five seconds.
                                      "--bcrypt-cost=4"};
    std::vector<char*> arguments;
    arguments.reserve(words.size() + 1);
    for (std::string& word : words) arguments.push_back(word.data());
    arguments.push_back(nullptr);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
    ASSERT_EQ(posix_spawnp(&process_, "etcd", &actions, nullptr, arguments.data(), environ), 0);
    posix_spawn_file_actions_destroy(&actions);
  }
  void TearDown() override {
    if (process_ == 0) return;
    kill(process_, SIGKILL);
    waitpid(process_, nullptr, 0);
  }

  void administer(const std::string& method, const std::string& body) {
    const Address address = must(Address::parse(options_.endpoints[0].substr(std::strlen("http://"))));
    const auto stream = must(Stream::connect(address, kNever));
    must(stream->write(fmt::format("POST /v3/{} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n\r\n{}", method,
                                   address.to_string(), body.size(), body)));
    std::string status(std::strlen("HTTP/1.1 200"), ' ');
    must(stream->read_exactly(status));
    ASSERT_EQ(status, "HTTP/1.1 200");
  }

  ScratchDir folder_;
  EtcdOptions options_{.timeout = 20s};
  pid_t process_ = 0;
};

TEST_F(InEtcd, CreatesReadsAndListsShards) {
  ShardStore store(options_);
  EXPECT_TRUE(fails_with(store.read("a"), ErrorCode::kNotFound));
  const ShardRecord first = must(store.create(two_nodes("a")));
  must(store.create(two_nodes("b")));
  EXPECT_TRUE(fails_with(store.create(two_nodes("a")), ErrorCode::kExists));
  EXPECT_EQ(must(store.read("a")), first);
  EXPECT_EQ(must(store.list()).size(), 2);
  options_.prefix = "/tide";
  EXPECT_TRUE(must(ShardStore(options_).list()).empty());
}

TEST_F(InEtcd, OneOfManySwapsWins) {
  ShardStore store(options_);
  const ShardRecord record = must(store.create(two_nodes()));
  std::atomic<int> winners = 0;
  must(parallel_for("swap", 8, 8, [&](std::size_t index) -> Result<> {
    ShardRecord claim = record;
    claim.claimed = {1, index};
    const auto swapped = store.swap(claim);
    if (!swapped && swapped.error().code != ErrorCode::kConflict) return fail(swapped.error());
    winners += static_cast<int>(swapped.has_value());
    return {};
  }));
  EXPECT_EQ(winners, 1);
  EXPECT_EQ(must(store.read("main")).generation, record.generation + 1);
}

TEST_F(InEtcd, ARepeatedSwapSucceedsOnce) {
  ShardStore store(options_);
  ShardRecord record = must(store.create(two_nodes()));
  record.paused = true;
  const ShardRecord first = must(store.swap(record));
  EXPECT_EQ(must(store.swap(record)), first);
}

TEST_F(InEtcd, AnAgreedSwapSucceedsAlthoughTheNextFollowsAtOnce) {
  options_.needs_agreement = true;
  const auto etcd = Etcd::connect(options_);
  std::atomic<int> succeeded = 0;
  const auto count_up = [&](const std::string& writer) {
    for (int tries = 0; tries < 50; ++tries) {
      const EtcdEntry present = etcd->get("key").value_or(EtcdEntry());
      if (etcd->swap("key", present.revision, present.value + writer)) ++succeeded;
    }
  };
  std::vector<Task> writers;
  for (const char* name : {"a", "b", "c", "d"})
    writers.push_back(start_task(name, [&, name](const std::stop_token&) { count_up(name); }));
  writers.clear();
  EXPECT_EQ(must(etcd->get("key")).value.size(), succeeded.load());
}

TEST_F(InEtcd, DoesNotWaitOutASilentEndpoint) {
  const auto silent = any_port();
  options_.endpoints.insert(options_.endpoints.begin(), url_of(*silent));
  options_.timeout = 24h;
  must(ShardStore(options_).create(two_nodes()));
}

TEST_F(InEtcd, CountsAConnectionOnceHoweverOftenItIsUsed) {
  for (const bool needs_agreement : {false, true}) {
    options_.needs_agreement = needs_agreement;
    const auto etcd = Etcd::connect(options_);
    const auto connections_for_reads = [&] {
      const std::uint64_t before = etcd->connections();
      for (int left = 5; left > 0; --left) EXPECT_TRUE(fails_with(etcd->get("key"), ErrorCode::kNotFound));
      return etcd->connections() - before;
    };
    EXPECT_EQ(connections_for_reads(), 1);
    EXPECT_EQ(connections_for_reads(), 0);
    etcd->set_password("");  // That closes them.
    EXPECT_EQ(connections_for_reads(), 1);
  }
}

TEST_F(InEtcd, TriesTheNextEndpoint) {
  const auto rude = any_port();
  const Task hang_up = start_task("rude", [&](const std::stop_token& stop) {
    const std::stop_callback close(stop, [&] { rude->shutdown(); });
    while (rude->accept()) {
    }
  });
  options_.endpoints.insert(options_.endpoints.begin(), url_of(*rude));
  must(ShardStore(options_).create(two_nodes()));
}

// Answers every request as etcd's gateway does with an error.
class FailingMember {
 public:
  FailingMember(int code, const std::string& message)
      : thread_(start_task("failing", [this, code, message](const std::stop_token& stop) {
          const std::stop_callback close(stop, [&] { listener_->shutdown(); });
          const std::string body = fmt::format(R"({{"code": {}, "message": {:?}}})", code, message);
          while (const auto stream = listener_->accept()) {
            std::string byte(1, ' ');
            if (!(*stream)->read_exactly(byte)) continue;
            (void)(*stream)->write(fmt::format(
                "HTTP/1.1 503 No\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
            while ((*stream)->read_exactly(byte)) {
            }
          }
        })) {}
  [[nodiscard]] std::string url() const { return url_of(*listener_); }

 private:
  const std::unique_ptr<Listener> listener_ = any_port();
  Task thread_;
};

TEST_F(InEtcd, OneMembersErrorStopsNothing) {
  constexpr int kUnavailable = 14;
  const std::string sound = options_.endpoints[0];
  int keys = 0;
  for (const auto& [code, message] : std::vector<std::pair<int, std::string>>{
           {kUnavailable, "transport: authentication handshake failed: remote error: tls: bad certificate"},
           {kUnavailable, "upstream said: database space exceeded"},
           {16, "etcdserver: invalid auth token"},
           {9, "etcdserver: not capable"}}) {
    const FailingMember failing(code, message);
    options_.endpoints = {failing.url(), sound};
    const std::string key = fmt::format("key{}", ++keys);
    EXPECT_TRUE(fails_with(Etcd::connect(options_)->get(key), ErrorCode::kNotFound)) << message;
    // A refused write is reported as such, and the next goes elsewhere.
    const auto etcd = Etcd::connect(options_);
    EXPECT_TRUE(etcd->swap(key, 0, "value") || (code != kUnavailable && etcd->swap(key, 0, "value")))
        << message;
  }
}

TEST_F(InEtcd, AFullQuotaIsATroubleAlthoughReadsWork) {
  const auto etcd = Etcd::connect(options_);
  EXPECT_THAT(etcd->troubles("probed"), testing::IsEmpty());
  int stored = 0;
  while (stored < 100 && etcd->swap(fmt::format("key{}", stored), 0, Bytes(kMiB, 'x'))) ++stored;
  must(etcd->get("key0"));
  EXPECT_THAT(etcd->troubles("probed"), testing::ElementsAre(testing::HasSubstr("NOSPACE")));
}

TEST_F(InEtcd, LogsInOnceCredentialsAreRequired) {
  EtcdOptions with_user = options_;
  with_user.user = "root";
  with_user.password = "a \"quoted\" password";
  ShardStore store(with_user);
  must(store.create(two_nodes()));
  administer("auth/role/add", R"({"name": "root"})");
  administer("auth/user/add", R"({"name": "root", "password": "a \"quoted\" password"})");
  administer("auth/user/grant", R"({"user": "root", "role": "root"})");
  administer("auth/enable", "{}");
  must(store.read("main"));
  EXPECT_TRUE(fails_with(ShardStore(options_).read("main"), ErrorCode::kDenied));
  with_user.password = "wrong";
  EXPECT_TRUE(fails_with(ShardStore(with_user).read("main"), ErrorCode::kDenied));
}

TEST(Etcd, AStopEndsACallToASilentServer) {
  const auto silent = any_port();
  const auto etcd = Etcd::connect({.endpoints = {url_of(*silent)}, .timeout = 1h});
  std::stop_source stop;
  std::unique_ptr<Stream> held;
  const Task stopper = start_task("stopper", [&](const std::stop_token&) {
    held = must(silent->accept());
    stop.request_stop();
  });
  EXPECT_TRUE(fails_with(etcd->get("key", stop.get_token()), ErrorCode::kStopped));
}

}  // namespace
}  // namespace tideline
