// An engine over one node's storage, and sessions that give their answers as text.
#pragma once

#include <deque>
#include <future>

#include "sql/engine.h"
#include "support/storage.h"
#include "txn/database.h"

namespace tideline::sql_test {

using namespace sql;  // NOLINT(google-build-using-namespace)

class TestNode {
 public:
  explicit TestNode(EngineOptions options = {}, txn::DatabaseOptions store = {})
      : options_(std::move(options)), store_(std::move(store)) {
    options_.temporary_dir = storage.dir.path() / "temporary";
    open();
  }
  TestNode(const TestNode&) = delete;
  TestNode& operator=(const TestNode&) = delete;
  ~TestNode() = default;

  void lead(const std::string& shard = "shard") {
    storage.lead();
    tideline::must(database->start_writing());
    tideline::must(engine->bootstrap("admin", "verifier of " + shard, shard));
  }
  void restart(const std::string& shard = "shard") {
    engine.reset();
    database.reset();
    storage.crash();
    open();
    lead(shard);
  }

  TestStorage storage;
  std::optional<txn::Database> database;
  std::unique_ptr<Engine> engine;

 private:
  void open() {
    database.emplace(*storage.cache, store_);
    engine = tideline::must(Engine::open(*database, options_));
  }

  EngineOptions options_;
  txn::DatabaseOptions store_;
};

// An answer is its rows, as "1|a;2|NULL"; without rows, its last tag; or else its SQLSTATE.
class TestSession final : public Client {
 public:
  explicit TestSession(TestNode& node, const std::string& user = "admin") {
    auto connected = node.engine->connect({.user = user, .database = "ledger"}, *this);
    if (!connected) panic(connected.error().message);
    session = *std::move(connected);
  }

  std::string operator()(std::string_view text) { return answer(session->query(text)); }

  // Binds and runs a prepared statement, without a Sync.
  std::string execute(std::string_view statement, const std::vector<std::string>& values = {}) {
    std::vector<BoundParameter> parameters;
    parameters.reserve(values.size());
    for (const std::string& value : values) parameters.push_back({value});
    if (const auto bound = session->bind("", statement, parameters, {}); !bound) return answer(bound);
    return answer(session->execute("", 0));
  }

  template <class T>
  std::string answer(const Outcome<T>& outcome) {
    std::string rows = std::exchange(rows_, {});
    const bool has_rows = std::exchange(has_rows_, false);
    if (!outcome) error = outcome.error();
    if (!outcome) return error.sqlstate;
    return has_rows ? rows : tag;
  }

  Result<> row_description(std::span<const ColumnDescription> described) override {
    columns.assign(described.begin(), described.end());
    has_rows_ = true;
    rows_.clear();
    return {};
  }
  Result<> data_row(ByteView body) override {
    Decoder in(body);
    has_rows_ = true;
    if (!rows_.empty()) rows_ += ';';
    for (int left = std::byteswap(in.get<std::int16_t>()); left > 0; --left) {
      const std::int32_t size = std::byteswap(in.get<std::int32_t>());
      rows_.append(size < 0 ? "NULL" : in.get_raw(size)).append(left > 1 ? "|" : "");
    }
    CHECK(in.finished());
    return {};
  }
  Result<> command_complete(std::string_view text) override {
    tag = text;
    return {};
  }
  Result<> empty_query() override { return command_complete("(empty)"); }
  void notice(const Diagnostic& notice) override {
    notices.push_back(notice.message);
    if (const auto action = on_notice) action();
  }
  void parameter_status(std::string_view name, std::string_view value) override {
    reported[std::string(name)] = value;
  }
  Result<> copy_in_start(WireFormat /*format*/, std::size_t /*columns*/) override { return {}; }
  Result<std::optional<ByteView>> copy_in_read() override {
    if (copy_input.empty()) return std::nullopt;
    piece_ = copy_input.front();
    copy_input.pop_front();
    return piece_;
  }
  Result<> copy_out_start(WireFormat /*format*/, std::size_t /*columns*/) override {
    copy_output.clear();
    return {};
  }
  Result<> copy_out_data(ByteView data) override {
    copy_output += data;
    return {};
  }
  Result<> copy_out_done() override { return {}; }
  [[nodiscard]] std::uint64_t arrivals() const override { return pipelines ? arrivals_ : ++arrivals_; }
  void disconnect() override { disconnected = true; }

  std::string tag;
  Diagnostic error;
  std::vector<ColumnDescription> columns;
  std::vector<std::string> notices;
  std::function<void()> on_notice;
  std::map<std::string, std::string> reported;
  std::deque<Bytes> copy_input;
  Bytes copy_output;
  bool pipelines = false;  // While set, requests count as having come with the one before.
  std::atomic<bool> disconnected = false;
  std::unique_ptr<Session> session;

 private:
  std::string rows_;
  bool has_rows_ = false;
  Bytes piece_;
  mutable std::uint64_t arrivals_ = 1;
};

class EngineTest : public testing::Test {
 protected:
  explicit EngineTest(EngineOptions options = {}, txn::DatabaseOptions store = {})
      : node(std::move(options), std::move(store)), sql((node.lead(), node)) {}

  // Runs statements that must succeed.
  void given(std::string_view text) {
    const auto outcome = sql.session->query(text);
    if (!outcome) FAIL() << text << ": " << outcome.error().message;
    sql.answer(outcome);
  }

  // Each statement in turn, with the answer that it must give.
  void expect(std::initializer_list<std::pair<std::string_view, std::string_view>> script) {
    for (const auto& [text, expected] : script) {
      sql.error = {};
      EXPECT_EQ(sql(text), expected) << text << '\n' << sql.error.message;
    }
  }

  // Starts a statement on another thread, and returns once it is waiting for a lock.
  std::future<std::string> blocked(TestSession& waiter, std::string text) {
    auto answer = std::async(std::launch::async, [&waiter, text = std::move(text)] { return waiter(text); });
    const auto waits = [&](const SessionInfo& info) {
      return info.id == waiter.session->id() && !info.blockers.empty();
    };
    while (std::ranges::none_of(node.engine->sessions(), waits)) {
      if (answer.wait_for(100us) == std::future_status::ready) panic("it did not wait: " + answer.get());
    }
    return answer;
  }

  TestNode node;
  TestSession sql;
};

}  // namespace tideline::sql_test
