// An engine whose statements are single words, so that the protocol is tested without SQL.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "base/scram.h"
#include "pgwire/requests.h"

namespace tideline::pgwire {

inline bool eventually(const std::function<bool()>& condition) {
  for (const Instant deadline = now() + 60s; now() < deadline; sleep_for(1ms)) {
    if (condition()) return true;
  }
  return false;
}

class FakeEngine final : public sql::Engine {
 public:
  std::atomic<bool> saved = true;     // While false, output is not released.
  std::atomic<bool> deposed = false;  // Fails the release.
  std::atomic<int> releases = 0;
  std::atomic<int> waiting = 0;  // Sessions in "sleep", or waiting for `saved`.
  std::atomic<int> executed = 0;
  std::atomic<int> reads = 0;
  std::atomic<int> anticipated = 0;
  std::atomic<int> bound_to_execute = 0;

  Result<> bootstrap(const std::string&, const std::string&, const std::string&) override { return {}; }
  Result<std::optional<sql::Role>> find_role(std::string_view name) override {
    static const std::string verifier = ScramVerifier::from_password("secret", "salt", 1).to_string();
    if (name == "glutton") throw std::bad_alloc();
    if (name != "ann" && name != "group" && name != "root") return std::nullopt;
    return sql::Role{.verifier = verifier, .can_login = name != "group", .superuser = name == "root"};
  }
  Outcome<std::unique_ptr<sql::Session>> connect(const sql::Login& login, sql::Client& client) override {
    for (const auto& [name, value] : login.settings) client.parameter_status(name, value);
    return std::make_unique<Session>(*this, client);
  }
  std::vector<sql::SessionInfo> sessions() override {
    const std::scoped_lock lock(mutex_);
    return std::vector<sql::SessionInfo>(sessions_.size());
  }
  bool cancel_session(std::uint32_t) override { return false; }
  bool kill_session(std::uint32_t id) override {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find(sessions_, id, &Session::id);
    if (found != sessions_.end()) (*found)->kill();
    return found != sessions_.end();
  }
  void kill_all_sessions() override {
    const std::scoped_lock lock(mutex_);
    for (Session* session : sessions_) session->kill();
  }
  std::vector<sql::DescribedWrite> describe_commit(ByteView) override { return {}; }

 private:
  class Session final : public sql::Session {
   public:
    Session(FakeEngine& engine, sql::Client& client)
        : engine_(engine), client_(client), id_(++engine.last_id_) {
      const std::scoped_lock lock(engine_.mutex_);
      engine_.sessions_.insert(this);
    }
    ~Session() override {
      const std::scoped_lock lock(engine_.mutex_);
      engine_.sessions_.erase(this);
    }
    void kill() {
      killed_ = true;
      client_.disconnect();
    }

    Outcome<> query(std::string_view text) override {
      if (text == "rows") TRY(sent(client_.row_description(columns_)));
      return run(text);
    }
    Outcome<> parse(std::string_view, std::string_view text, std::span<const std::uint32_t>) override {
      text_ = text;
      return {};
    }
    Outcome<sql::StatementDescription> describe_statement(std::string_view) override {
      return sql::StatementDescription{{25}, columns_};
    }
    Outcome<> bind(std::string_view, std::string_view, std::span<const sql::BoundParameter> parameters,
                   std::span<const sql::WireFormat>) override {
      parameter_ = parameters.empty() ? "" : parameters[0].bytes.value_or("null");
      return {};
    }
    Outcome<> bind_to_execute(std::string_view statement, std::span<const sql::BoundParameter> parameters,
                              std::span<const sql::WireFormat> formats) override {
      ++engine_.bound_to_execute;
      return bind("", statement, parameters, formats);
    }
    void anticipate(std::string_view, std::span<const sql::BoundParameter>, bool) override {
      ++engine_.anticipated;
    }
    Outcome<const std::vector<sql::ColumnDescription>*> describe_portal(std::string_view) override {
      return text_ == "echo" ? &columns_ : nullptr;
    }
    Outcome<sql::PortalState> execute(std::string_view, std::uint32_t row_limit) override {
      if (row_limit != 0) return sql::PortalState::kSuspended;
      TRY(run(text_));
      return sql::PortalState::kComplete;
    }
    void close_statement(std::string_view) override {}
    void close_portal(std::string_view) override {}
    Outcome<> sync() override { return {}; }
    void abort_transaction() override {
      if (status_ == sql::TransactionStatus::kOpen) status_ = sql::TransactionStatus::kFailed;
    }
    [[nodiscard]] sql::TransactionStatus status() const override { return status_; }
    Outcome<> release_output() override {
      ++engine_.releases;
      if (!engine_.saved) wait([&] { return engine_.saved || engine_.deposed; });
      if (engine_.saved) return {};
      return fatal("08007", "the outcome is unknown");
    }
    [[nodiscard]] Instant idle_deadline() const override {
      ++engine_.reads;
      return impatient_ ? now() : kNever;
    }
    [[nodiscard]] Diagnostic idle_timeout() const override { return fatal("25P03", "idle too long").error(); }
    void cancel() override { cancelled_ = true; }
    [[nodiscard]] std::uint32_t id() const override { return id_; }

   private:
    template <class T>
    static Outcome<T> sent(Result<T> result) {
      if (!result) return error("57014", result.error().message);
      if constexpr (std::is_void_v<T>) {
        return {};
      } else {
        return *result;
      }
    }
    void wait(const std::function<bool()>& done) {
      ++engine_.waiting;
      eventually([&] { return killed_ || done(); });
      --engine_.waiting;
    }
    Outcome<> row(ByteView value) {
      Bytes body;
      Encoder(body)
          .put(std::byteswap<std::uint16_t>(1))
          .put(std::byteswap<std::uint32_t>(value.size()))
          .put_raw(value);
      return sent(client_.data_row(body));
    }
    Outcome<> copy_back() {
      TRY(sent(client_.copy_in_start(sql::WireFormat::kText, 1)));
      Bytes all;
      while (const std::optional<ByteView> data = TRY(sent(client_.copy_in_read()))) all += *data;
      TRY(sent(client_.command_complete("COPY")));
      TRY(sent(client_.copy_out_start(sql::WireFormat::kText, 1)));
      TRY(sent(client_.copy_out_data(all)));
      return sent(client_.copy_out_done());
    }
    Outcome<> run(std::string_view text) {
      ++engine_.executed;
      if (text.empty()) return sent(client_.empty_query());
      if (text == "fail") return error("22012", "it failed");
      if (text == "gorge") throw std::bad_alloc();
      if (text == "sleep") {
        wait([&] { return cancelled_.load(); });
        return error("57014", "cancelled");
      }
      if (text == "begin") status_ = sql::TransactionStatus::kOpen;
      if (text == "commit") status_ = sql::TransactionStatus::kIdle;
      if (text == "impatient") impatient_ = true;
      if (text == "echo") TRY(row(parameter_));
      if (text == "copy") TRY(copy_back());
      for (int i = 0; text == "rows" && i < 1000; ++i) TRY(row(Bytes(1000, 'x')));
      return sent(client_.command_complete(text));
    }

    FakeEngine& engine_;
    sql::Client& client_;
    const std::uint32_t id_;
    const std::vector<sql::ColumnDescription> columns_{{.name = "value", .type_oid = 25}};
    std::string text_;
    Bytes parameter_;
    sql::TransactionStatus status_ = sql::TransactionStatus::kIdle;
    bool impatient_ = false;
    std::atomic<bool> cancelled_ = false;
    std::atomic<bool> killed_ = false;
  };

  std::atomic<std::uint32_t> last_id_ = 0;
  std::mutex mutex_;
  std::set<Session*> sessions_;
};

}  // namespace tideline::pgwire
