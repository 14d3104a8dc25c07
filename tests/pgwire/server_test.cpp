// The server as libpq sees it.
#include "pgwire/server.h"

#include <gmock/gmock.h>
#include <libpq-fe.h>
#include <linux/filter.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <future>

#include "base/certificates.h"
#include "pgwire/fake_engine.h"
#include "support/support.h"

namespace tideline::pgwire {
namespace {

using ::testing::HasSubstr;
using Connection = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using Answer = std::unique_ptr<PGresult, decltype(&PQclear)>;

// libpq turns an error that arrives between statements into a notice.
thread_local std::string notices;

// The command tag, or else the error.
std::string run(const Connection& connection, const char* text) {
  const Answer answer(PQexec(connection.get(), text), PQclear);
  return PQresultStatus(answer.get()) == PGRES_COMMAND_OK
             ? PQcmdStatus(answer.get())
             : std::exchange(notices, {}) + PQerrorMessage(connection.get());
}

std::future<std::string> start(const Connection& connection, const char* text) {
  return std::async(std::launch::async, [&connection, text] { return run(connection, text); });
}

class ServerTest : public ::testing::Test {
 protected:
  void SetUp() override { restart({}); }

  void restart(ServerOptions options) {
    options.listen = {"127.0.0.1", 0};
    server = must(Server::start(std::move(options)));
    server->attach(engine);
  }
  // Gives what a client needs to verify it.
  std::string restart_with_tls(ServerOptions options) {
    const Identity authority = must(make_authority("authority"));
    const Identity node = must(issue_certificate(authority, "n1", {"127.0.0.1"}));
    const TlsFiles files{dir.path() / "ca", dir.path() / "certificate", dir.path() / "key"};
    must(replace_file(files.authority, authority.certificate));
    must(replace_file(files.certificate, node.certificate));
    must(replace_file(files.key, node.key));
    options.tls = must(TlsContext::load(files));
    restart(std::move(options));
    return "sslmode=verify-full sslrootcert=" + files.authority.string();
  }
  [[nodiscard]] Connection connect(const std::string& more = "") const {
    const std::string info =
        fmt::format("host=127.0.0.1 port={} user=ann password=secret gssencmode=disable {}",
                    server->address().port, more);
    Connection connection(PQconnectdb(info.c_str()), PQfinish);
    PQsetErrorVerbosity(connection.get(), PQERRORS_VERBOSE);
    PQsetNoticeProcessor(connection.get(), [](void*, const char* text) { notices += text; }, nullptr);
    return connection;
  }
  [[nodiscard]] std::string login_error(const std::string& more = "") const {
    return PQerrorMessage(connect(more).get());
  }
  bool someone_waits() {
    return eventually([&] { return engine.waiting == 1; });
  }

  const ScratchDir dir;
  FakeEngine engine;
  std::unique_ptr<Server> server;
};

TEST_F(ServerTest, LogsInAndCarriesParameters) {
  const Connection client = connect("application_name=till");
  EXPECT_STREQ(PQparameterStatus(client.get(), "application_name"), "till");
  const Bytes large(16 * kMiB, 'x');
  const char* value = large.c_str();
  const Answer answer(PQexecParams(client.get(), "echo", 1, nullptr, &value, nullptr, nullptr, 0), PQclear);
  ASSERT_EQ(PQntuples(answer.get()), 1);
  EXPECT_TRUE(PQgetvalue(answer.get(), 0, 0) == large);
  EXPECT_THAT(run(client, "fail"), HasSubstr("22012: it failed"));
}

TEST_F(ServerTest, TreatsAnUnknownUserLikeAWrongPassword) {
  EXPECT_THAT(login_error("password=wrong"), HasSubstr("password authentication failed for user \"ann\""));
  EXPECT_THAT(login_error("user=bob"), HasSubstr("password authentication failed for user \"bob\""));
  EXPECT_THAT(login_error("user=group"), HasSubstr("not permitted to log in"));
  EXPECT_EQ(server->stats().failed_logins, 2);
  EXPECT_EQ(server->stats().logins, 0);
}

TEST_F(ServerTest, SpeaksVerifiedTls) {
  const std::string verified = restart_with_tls({});
  EXPECT_EQ(run(connect(verified), "hello"), "hello");
}

TEST_F(ServerTest, ClientsThatStallInTheirHandshakesDelayNoOtherLogin) {
  const std::string verified = restart_with_tls({.login_timeout = 1h});
  std::vector<std::unique_ptr<Stream>> stalled;
  for (int count = 0; count < 100; ++count) {
    Stream& stream = *stalled.emplace_back(must(Stream::connect(server->address(), kNever)));
    must(stream.write(bytes_of(std::array{std::byteswap(8U), std::byteswap(kTlsRequest)})));
    std::array<char, 1> answer{};
    must(stream.read_exactly(answer));
    if (count % 2 == 0) must(stream.write("\x16\x03"));
  }
  std::vector<std::future<std::string>> crowd(20);
  for (auto& client : crowd)
    client = std::async(std::launch::async, [&] { return run(connect(verified), "hello"); });
  for (auto& client : crowd) EXPECT_EQ(client.get(), "hello");
}

TEST_F(ServerTest, CancelsAStatement) {
  const Connection client = connect();
  const std::unique_ptr<PGcancel, decltype(&PQfreeCancel)> key(PQgetCancel(client.get()), PQfreeCancel);
  auto answer = start(client, "sleep");
  ASSERT_TRUE(someone_waits());
  std::array<char, 256> why{};
  ASSERT_EQ(PQcancel(key.get(), why.data(), why.size()), 1);
  EXPECT_THAT(answer.get(), HasSubstr("57014"));
  EXPECT_EQ(run(client, "hello"), "hello");
}

TEST_F(ServerTest, NeverAcknowledgesWhatWasNotSaved) {
  const Connection client = connect();
  engine.saved = false;
  auto answer = start(client, "commit");
  ASSERT_TRUE(someone_waits());
  engine.deposed = true;
  EXPECT_THAT(answer.get(), HasSubstr("08007"));
}

TEST_F(ServerTest, DetachEndsEverySessionAndGivesTheReason) {
  const Connection idle = connect();
  ASSERT_TRUE(eventually([&] { return engine.reads == 1; }));
  const Connection committing = connect();
  engine.saved = false;
  auto answer = start(committing, "commit");
  ASSERT_TRUE(someone_waits());
  server->detach("n1 is rewinding");
  EXPECT_TRUE(engine.sessions().empty());
  EXPECT_NE(answer.get(), "commit");
  EXPECT_THAT(run(idle, "hello"), HasSubstr("n1 is rewinding"));
  EXPECT_THAT(login_error(), HasSubstr("n1 is rewinding"));
  engine.saved = true;
  server->attach(engine);
  EXPECT_EQ(run(connect(), "hello"), "hello");
}

TEST_F(ServerTest, DrainLetsOpenTransactionsFinish) {
  const Connection idle = connect();
  const Connection open = connect();
  run(open, "begin");
  auto drained = std::async(std::launch::async, [&] { return server->drain("switchover", now() + 1h); });
  ASSERT_TRUE(eventually([&] { return server->stats().sessions == 1; }));
  EXPECT_THAT(run(idle, "hello"), HasSubstr("57P01"));
  EXPECT_EQ(run(open, "commit"), "commit");
  EXPECT_TRUE(drained.get());
}

TEST_F(ServerTest, DrainPastItsDeadlineRollsBackButStillAnswersCommits) {
  const Connection open = connect();
  const Connection committing = connect();
  run(open, "begin");
  engine.saved = false;
  auto answer = start(committing, "commit");
  ASSERT_TRUE(someone_waits());
  EXPECT_FALSE(server->drain("switchover", now()));
  EXPECT_THAT(run(open, "commit"), HasSubstr("57P01"));
  engine.saved = true;
  EXPECT_EQ(answer.get(), "commit");
}

TEST_F(ServerTest, AStatementThatADrainCutsShortIsToldToConnectAgain) {
  const Connection client = connect();
  auto answer = start(client, "sleep");
  ASSERT_TRUE(someone_waits());
  std::ignore = server->drain("switchover", now());
  EXPECT_THAT(answer.get(), testing::AllOf(HasSubstr("57P01"), testing::Not(HasSubstr("57014"))));
}

TEST_F(ServerTest, DrainUnderLoadAnswersExactlyWhatItRan) {
  std::vector<std::future<int>> clients;
  clients.reserve(8);
  for (int i = 0; i < 8; ++i) {
    clients.push_back(std::async(std::launch::async, [client = connect()] {
      int answered = 0;
      while (run(client, "commit") == "commit") ++answered;
      return answered;
    }));
  }
  ASSERT_TRUE(eventually([&] { return engine.executed > 1000; }));
  EXPECT_TRUE(server->drain("switchover", now() + 1h));
  int answered = 0;
  for (auto& client : clients) answered += client.get();
  EXPECT_EQ(answered, engine.executed);
}

TEST_F(ServerTest, EndsIdleSessionsAndSlowLogins) {
  const Connection client = connect();
  run(client, "impatient");
  ASSERT_TRUE(eventually([&] { return server->stats().sessions == 0; }));
  EXPECT_THAT(run(client, "hello"), HasSubstr("25P03"));

  restart({.login_timeout = 1ms});
  Bytes reply(200, '\0');
  must(must(Stream::connect(server->address(), kNever))->read_some(reply));
  EXPECT_THAT(reply, HasSubstr("not completed in time"));
}

TEST_F(ServerTest, ServesAsManyConnectionsAsAllowedAndRefusesTheNext) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  const std::size_t limit = std::min<std::size_t>(2000, (files.rlim_cur - 256) / 2);
  restart({.max_connections = limit});
  std::vector<Connection> clients;
  while (clients.size() < limit) clients.push_back(connect("sslmode=disable"));
  EXPECT_THAT(login_error(), HasSubstr("too many clients"));
  for (const Connection& client : clients) ASSERT_EQ(run(client, "hello"), "hello");
  clients.pop_back();
  ASSERT_TRUE(eventually([&] { return server->stats().sessions < limit; }));
  EXPECT_EQ(login_error(), "");
}

TEST_F(ServerTest, KeepsRoomForSuperusersWhenDescriptorsAreFew) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const rlimit few{.rlim_cur = 101, .rlim_max = files.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  restart({.max_connections = 60});
  setrlimit(RLIMIT_NOFILE, &files);
  std::vector<Connection> clients;
  while (clients.size() < 53)
    clients.push_back(connect(clients.size() < 50 ? "sslmode=disable" : "sslmode=disable user=root"));
  for (const Connection& client : clients) ASSERT_EQ(run(client, "hello"), "hello");
  clients.pop_back();
  ASSERT_TRUE(eventually([&] { return server->stats().sessions == 52; }));
  EXPECT_THAT(login_error("sslmode=disable"), HasSubstr("the limit is 50"));
}

TEST_F(ServerTest, LackOfMemoryEndsOnlyItsConnection) {
  EXPECT_NE(login_error("user=glutton"), "");
  EXPECT_THAT(run(connect(), "gorge"), HasSubstr("server closed the connection"));
  EXPECT_TRUE(eventually([&] { return server->stats().sessions == 0; }));
  EXPECT_EQ(run(connect(), "hello"), "hello");
}

TEST_F(ServerTest, StrangersLeaveDescriptorsForFilesAndGiveWayToClients) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const rlimit few{.rlim_cur = 200, .rlim_max = files.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  restart({.login_timeout = 1h});
  setrlimit(RLIMIT_NOFILE, &files);
  std::vector<std::unique_ptr<Stream>> strangers;
  while (server->stats().refused == 0 && strangers.size() < 300)
    strangers.push_back(must(Stream::connect(server->address(), kNever)));
  EXPECT_TRUE(eventually([&] { return server->stats().refused > 0; }));
  EXPECT_TRUE(eventually([&] { return login_error().empty(); }));
}

TEST_F(ServerTest, EndsOnlyTheWaitingSessionsWhoseClientsHaveHungUp) {
  const Connection patient = connect();
  Connection in_statement = connect();
  Connection in_commit = connect();
  engine.saved = false;
  ASSERT_EQ(PQsendQuery(patient.get(), "commit"), 1);
  ASSERT_EQ(PQsendQuery(in_statement.get(), "sleep"), 1);
  ASSERT_EQ(PQsendQuery(in_commit.get(), "commit"), 1);
  ASSERT_TRUE(eventually([&] { return engine.waiting == 3; }));
  in_statement.reset();
  in_commit.reset();
  EXPECT_TRUE(eventually([&] { return server->stats().sessions == 1; }));
  engine.saved = true;
  EXPECT_STREQ(PQcmdStatus(Answer(PQgetResult(patient.get()), PQclear).get()), "commit");
}

TEST_F(ServerTest, EndsTheSessionOfAClientThatVanishesBeforeItsAnswer) {
  restart({.silence_limit = 300ms});
  const Connection paused = connect();
  ASSERT_EQ(PQsendQuery(paused.get(), "rows"), 1);

  const Connection client = connect();
  engine.saved = false;
  ASSERT_EQ(PQsendQuery(client.get(), "begin"), 1);
  ASSERT_TRUE(eventually([&] { return engine.executed == 2; }));
  sock_filter drop_all{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(setsockopt(PQsocket(client.get()), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  engine.saved = true;
  EXPECT_TRUE(eventually([&] { return server->stats().sessions == 1; }));
  EXPECT_EQ(PQntuples(Answer(PQgetResult(paused.get()), PQclear).get()), 1000);
  EXPECT_EQ(PQstatus(paused.get()), CONNECTION_OK);
}

}  // namespace
}  // namespace tideline::pgwire
