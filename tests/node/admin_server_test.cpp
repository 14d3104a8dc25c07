#include <gmock/gmock.h>

#include <latch>

#include "node/admin/client.h"
#include "node/admin/server.h"

namespace tideline::admin {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class AdminServerTest : public testing::Test {
 protected:
  AdminServerTest() {
    Routes routes;
    routes.operations["echo"].run = [this](const Json& given, const std::stop_token&,
                                           const Caller&) -> Result<Json> {
      ++calls_;
      return given.at("text");
    };
    routes.operations["refuse"].run = [](const Json&, const std::stop_token&, const Caller&) -> Result<Json> {
      return fail(ErrorCode::kConflict, "not now");
    };
    routes.operations["endless"] = {
        [this](const Json&, const std::stop_token& stop, const Caller&) -> Result<Json> {
          sleep_for(1h, stop);
          endless_stopped_.count_down();
          return Json();
        },
        [] { return Progress{"working", 1, 2}; }};
    routes.pages["/metrics"] = [] { return Page{.body = "figures"}; };
    server_ = Server::start({.listen = {"127.0.0.1", 0}, .admin_token = "admin", .monitor_token = "monitor"},
                            routes)
                  .value();
  }

  Result<Json> run(std::string_view operation, const Json& given, const std::string& token = "admin",
                   const CallOptions& options = {}) {
    return call(server_->address(), {token}, operation, given, options);
  }

  std::string exchange(std::string_view request) {
    const auto stream = Stream::connect(server_->address(), kNever).value();
    (void)stream->write(request);
    std::string answer;
    std::array<char, kKiB> buffer{};
    while (const auto size = stream->read_some(buffer)) answer.append(buffer.data(), *size);
    return answer;
  }

  std::atomic<int> calls_ = 0;
  std::latch endless_stopped_{1};
  std::unique_ptr<Server> server_;
};

TEST_F(AdminServerTest, CarriesResultsAndErrors) {
  EXPECT_EQ(run("echo", {{"text", "a\nb"}}).value(), "a\nb");
  const Error refused = run("refuse", Json::object()).error();
  EXPECT_EQ(refused.code, ErrorCode::kConflict);
  EXPECT_EQ(refused.message, "not now");
  EXPECT_EQ(run("echo", Json::array()).error().code, ErrorCode::kInvalid);
}

TEST_F(AdminServerTest, EachTokenOpensOnlyItsOwn) {
  for (const char* token : {"", "monitor", "admi", "admin2"}) {
    EXPECT_EQ(run("echo", {{"text", "x"}}, token).error().code, ErrorCode::kDenied) << token;
  }
  EXPECT_EQ(calls_, 0);
  EXPECT_THAT(exchange("GET /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 401"));
  EXPECT_THAT(exchange("GET /metrics HTTP/1.1\r\nAuthorization: Bearer monitor\r\n\r\n"),
              HasSubstr("figures"));
}

TEST_F(AdminServerTest, LongWorkReportsProgressAndStopsWhenTheCallerLeaves) {
  std::stop_source leave;
  const auto on_progress = [&](std::string_view phase, std::uint64_t done, std::uint64_t total) {
    EXPECT_EQ(fmt::format("{} {}/{}", phase, done, total), "working 1/2");
    leave.request_stop();
  };
  const auto outcome =
      run("endless", Json::object(), "admin", {.on_progress = on_progress, .stop = leave.get_token()});
  EXPECT_EQ(outcome.error().code, ErrorCode::kCancelled);
  endless_stopped_.wait();
}

TEST(AdminServer, AHangUpIsNoticedWithoutAnotherWrite) {
  std::stop_source leave;
  std::atomic<int> reports = 0;
  std::latch stopped{1};
  Routes routes;
  routes.operations["endless"] = {
      [&](const Json&, const std::stop_token& stop, const Caller&) -> Result<Json> {
        sleep_for(1h, stop);
        stopped.count_down();
        return Json();
      },
      [&] {
        ++reports;
        leave.request_stop();
        return Progress{"working", 1, 2};
      }};
  const auto server = Server::start({.listen = {"127.0.0.1", 0}, .admin_token = "admin"}, routes).value();
  EXPECT_FALSE(call(server->address(), {"admin"}, "endless", Json::object(), {.stop = leave.get_token()}));
  stopped.wait();
  EXPECT_EQ(reports, 1);
}

TEST_F(AdminServerTest, SurvivesMalformedAndOversizedRequests) {
  const std::string head = "POST /v1/echo HTTP/1.1\r\nAuthorization: Bearer admin\r\n";
  EXPECT_THAT(exchange("nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange(head + "Content-Length: 50000\r\n\r\n" + std::string(50000, '[')),
              StartsWith("HTTP/1.1 400"));
  EXPECT_FALSE(run("echo", {{"text", std::string(kMiB, 'x')}}));
  EXPECT_EQ(calls_, 0);
  EXPECT_TRUE(run("echo", {{"text", "still here"}}));
}

TEST_F(AdminServerTest, SilentConnectionsShutNobodyOut) {
  std::vector<std::unique_ptr<Stream>> silent(300);
  for (auto& stream : silent) stream = Stream::connect(server_->address(), kNever).value();
  EXPECT_EQ(run("echo", {{"text", "heard"}}).value(), "heard");
}

TEST_F(AdminServerTest, HeadersOfNoUseAreNeverParsed) {
  for (const std::string& header : {"Range: bytes=" + std::string(8100, '1') + "-", std::string("range: x"),
                                    std::string("Expect: x\nRange: x"), std::string("Access: 2")}) {
    const std::string head = "GET /metrics HTTP/1.1\r\n" + header + "\r\n";
    EXPECT_THAT(exchange(head + "\r\n"), StartsWith("HTTP/1.1 401"));
    EXPECT_THAT(exchange(head + "authorization:  Bearer monitor\r\n\r\n"), HasSubstr("figures"));
  }
}

TEST_F(AdminServerTest, APortIsNeverShared) {
  EXPECT_FALSE(Server::start({.listen = server_->address(), .admin_token = "other"}, {}));
}

}  // namespace
}  // namespace tideline::admin
