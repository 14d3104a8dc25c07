#include "changes/subscriber/publisher_link.h"

#include <libpq-fe.h>

#include <algorithm>

#include "runtime/foreign_socket.h"
#include "runtime/promise.h"
#include "sql/exec/runtime.h"
#include "sql/types/text.h"

namespace tideline::changes {
namespace {

using sql::SqlError;

constexpr Duration kStopCheckGap = 20ms;

std::string one_line(const char* text) {
  std::string line;
  for (const char letter : std::string_view(text != nullptr ? text : "")) {
    if (letter != '\t') line += letter == '\n' ? ' ' : letter;
  }
  if (line.ends_with(' ')) line.pop_back();
  try {
    sql::check_utf8(line);
  } catch (const SqlError&) {  // A refused login comes in the server's encoding.
    std::ranges::replace_if(line, [](unsigned char letter) { return letter > '~'; }, '?');
  }
  return line;
}

std::shared_ptr<PGconn> connect(const std::string& conninfo, const std::string& application, bool replicates,
                                const PublisherLink::Host& host) {
  // The user's text overrides what comes before it, and not what follows. An empty value is ignored.
  const std::vector<std::pair<const char*, const char*>> options{
      {"connect_timeout", "10"},
      {"keepalives_idle", "30"},
      {"keepalives_interval", "10"},
      {"keepalives_count", "3"},
      {"fallback_application_name", application.c_str()},
      {"dbname", conninfo.c_str()},
      {"host", host.name.c_str()},
      {"hostaddr", host.address.c_str()},
      {"port", host.port.c_str()},
      {"replication", replicates ? "database" : "false"},
      {"client_encoding", "UTF8"},
      {nullptr, nullptr}};
  std::vector<const char*> keys;
  std::vector<const char*> values;
  for (const auto& [key, value] : options) {
    keys.push_back(key);
    values.push_back(value);
  }
  return {PQconnectdbParams(keys.data(), values.data(), 1), PQfinish};
}

std::string option_of(PGconn* connection, std::string_view name) {
  const std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)> all(PQconninfo(connection),
                                                                           PQconninfoFree);
  for (const PQconninfoOption* option = all.get(); option != nullptr && option->keyword != nullptr;
       ++option) {
    if (option->keyword == name && option->val != nullptr) return option->val;
  }
  return {};
}

// Nothing interrupts libpq's lookup of a name, and only its blocking calls give each host a time limit.
template <class Call>
auto abandonable(const std::stop_token& stop, Call call) {
  const Promise<decltype(call())> outcome;
  start_task("sub-connect", [=](const std::stop_token& /*stop*/) { outcome.keep(call()); }).detach();
  while (!outcome.wait_until(now() + kStopCheckGap)) {
    if (stop.stop_requested()) throw sql::terminated();
  }
  return outcome.get();
}

// A publisher only warns of a publication that did not exist when a change was made, and goes on.
// PostgreSQL uses the same code while it merely waits for a standby. No locale changes the function's name.
void note_omission(void* omission, const PGresult* notice) {
  const auto field = [&](int code) { return one_line(PQresultErrorField(notice, code)); };
  if (field(PG_DIAG_SQLSTATE) == sql::sqlstate::kNotInPrerequisiteState &&
      field(PG_DIAG_SOURCE_FUNCTION) != "StandbySlotsHaveCaughtup")
    *static_cast<std::string*>(omission) = field(PG_DIAG_MESSAGE_PRIMARY);
}

}  // namespace

void check_conninfo_syntax(const std::string& conninfo) {
  char* complaint = nullptr;
  PQconninfoOption* options = PQconninfoParse(conninfo.c_str(), &complaint);
  if (options != nullptr) return PQconninfoFree(options);
  const std::string text = one_line(complaint);
  PQfreemem(complaint);
  throw SqlError(sql::sqlstate::kSyntaxError, "invalid connection string syntax: {}", text);
}

PublisherLink::PublisherLink(const std::string& conninfo, const std::string& application, Kind kind,
                             std::stop_token stop, const Host& host)
    : stop_(std::move(stop)), message_(nullptr, PQfreemem) {
  connection_ =
      abandonable(stop_, [=] { return connect(conninfo, application, kind == Kind::kReplication, host); });
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    throw SqlError(kConnectionFailure, "could not connect to the publisher: {}",
                   one_line(PQerrorMessage(connection_.get())));
  }
  silence_before_probe_ =
      1s * std::max(1L, std::strtol(option_of(connection_.get(), "keepalives_idle").c_str(), nullptr, 10));
  PQsetNoticeReceiver(connection_.get(), note_omission, omission_.get());
  // Values must come exactly and in forms that are read here. Without row_security, a policy that would hide
  // rows is an error.
  query(
      "SET search_path = ''; SET DateStyle = ISO; SET IntervalStyle = postgres; SET extra_float_digits = 3;"
      "SET bytea_output = hex; SET row_security = off; SET statement_timeout = 0; SET lock_timeout = 0;"
      "SET idle_in_transaction_session_timeout = 0; SET client_min_messages = notice");
  if (major_version() >= 14) query("SET idle_session_timeout = 0");
  if (major_version() >= 17) query("SET transaction_timeout = 0");
  // While PostgreSQL passes over a commit's unwanted rows, it hears questions only once in half that time.
  if (kind == Kind::kReplication)
    longest_silence_ = std::max(longest_silence_, time_limit("wal_sender_timeout"));
}

Duration PublisherLink::time_limit(std::string_view setting) {
  if (is_tideline()) return {};
  const Rows rows = query(
      "SELECT setting::int8 * CASE unit WHEN 'min' THEN 60000 WHEN 's' THEN 1000 ELSE 1 END"
      " FROM pg_settings WHERE name = " +
          sql::quote_literal(setting),
      1);
  return 1ms * (rows.empty() ? 0 : std::stoll(rows[0][0]));
}

PublisherLink::Host PublisherLink::host() const {
  // A socket in a folder has no address that could override the user's list of those.
  if (*PQhostaddr(connection_.get()) == '\0' && !option_of(connection_.get(), "hostaddr").empty()) return {};
  const std::string port = PQport(connection_.get());  // A list may leave it out.
  return {PQhost(connection_.get()), PQhostaddr(connection_.get()), port.empty() ? "5432" : port};
}

int PublisherLink::major_version() const { return PQserverVersion(connection_.get()) / 10000; }

std::string_view PublisherLink::parameter(const char* name) const {
  const char* value = PQparameterStatus(connection_.get(), name);
  return value != nullptr ? value : "";
}

SqlError PublisherLink::broken() const {
  return {kConnectionFailure, "lost the connection to the publisher: {}",
          one_line(PQerrorMessage(connection_.get()))};
}

void PublisherLink::exchange(Duration patience) {
  if (stop_.stop_requested()) throw sql::terminated();
  const int unsent = PQflush(connection_.get());
  if (unsent < 0) throw broken();
  const bool is_silent =
      patience > Duration() && !await_foreign_socket(PQsocket(connection_.get()), unsent > 0, patience);
  silence_ = is_silent ? silence_ + patience : Duration();
  if (!streams_ && silence_ >= silence_before_probe_) require_alive();
  if (PQconsumeInput(connection_.get()) == 0) throw broken();
}

// A lock or a filter may keep a sound publisher silent for hours, and a paused one's kernel answers TCP's
// probes. A new connection tells them apart. Even a refusal is a sign of life.
void PublisherLink::require_alive() {
  constexpr int kProbes = 3;
  PGconn* own = connection_.get();
  const std::array<std::string, 6> settings{PQhost(own), PQhostaddr(own), PQport(own),
                                            PQuser(own), PQdb(own),       option_of(own, "connect_timeout")};
  const auto answers = [settings] {
    const std::array<const char*, 7> keys{"host", "hostaddr", "port", "user", "dbname", "connect_timeout"};
    std::array<const char*, 7> values{};
    std::ranges::transform(settings, values.begin(), &std::string::c_str);
    return PQpingParams(keys.data(), values.data(), 0) != PQPING_NO_RESPONSE;
  };
  silence_ = {};
  for (int probe = 0; probe < kProbes; ++probe) {
    if (abandonable(stop_, answers) || await_foreign_socket(PQsocket(own), false, {})) return;
  }
  throw SqlError(kConnectionFailure, "the publisher has stopped answering");
}

PublisherLink::Answer PublisherLink::next_answer() {
  while (PQisBusy(connection_.get()) != 0) exchange(kStopCheckGap);
  Answer answer(PQgetResult(connection_.get()), PQclear);
  if (!answer || PQresultStatus(answer.get()) != PGRES_FATAL_ERROR) return answer;
  const auto field = [&](int code) { return one_line(PQresultErrorField(answer.get(), code)); };
  if (field(PG_DIAG_SQLSTATE).empty()) throw broken();
  SqlError error(kConnectionFailure, "the publisher says: {}", field(PG_DIAG_MESSAGE_PRIMARY));
  // Those of class 57 would say that this node is stopping.
  if (!field(PG_DIAG_SQLSTATE).starts_with("57")) error.set_own_state(field(PG_DIAG_SQLSTATE));
  throw std::move(error).with_detail(field(PG_DIAG_MESSAGE_DETAIL));
}

PublisherLink::Rows PublisherLink::query(const std::string& text, int columns) {
  if (PQsetnonblocking(connection_.get(), 1) != 0 || PQsendQuery(connection_.get(), text.c_str()) == 0)
    throw broken();
  Rows rows;
  while (const Answer answer = next_answer()) {
    if (PQnfields(answer.get()) < columns)
      throw SqlError(sql::sqlstate::kProtocolViolation, "the publisher's answer has too few columns");
    rows.assign(PQntuples(answer.get()), {});
    for (int row = 0; std::cmp_less(row, rows.size()); ++row) {
      for (int column = 0; column < columns; ++column)
        rows[row].emplace_back(PQgetvalue(answer.get(), row, column));
    }
  }
  return rows;
}

std::vector<std::string> PublisherLink::query_row(const std::string& text, int columns) {
  Rows rows = query(text, columns);
  if (rows.size() != 1)
    throw SqlError(sql::sqlstate::kProtocolViolation, "the publisher did not answer with one row");
  return std::move(rows[0]);
}

void PublisherLink::start_copy(const std::string& text) {
  if (PQsendQuery(connection_.get(), text.c_str()) == 0) throw broken();
  const ExecStatusType status = PQresultStatus(next_answer().get());
  streams_ = status == PGRES_COPY_BOTH;
  if (status != PGRES_COPY_OUT && !streams_)
    throw SqlError(sql::sqlstate::kProtocolViolation, "the publisher did not start to send");
}

std::optional<ByteView> PublisherLink::receive(Duration patience) {
  char* data = nullptr;
  int size = PQgetCopyData(connection_.get(), &data, 1);
  if (size == 0) {
    exchange(std::min(patience, kStopCheckGap));
    size = PQgetCopyData(connection_.get(), &data, 1);
  }
  message_.reset(data);
  if (!omission_->empty()) {
    throw SqlError(sql::sqlstate::kNotInPrerequisiteState, "changes would be missed: the publisher says: {}",
                   *omission_)
        .with_hint(
            "If a publication is new, follow the earlier ones until the subscription has caught up. "
            "Otherwise drop the subscription, empty its tables, and create it again.");
  }
  if (size >= 0) return ByteView(data, size);
  if (size != -1) throw broken();
  while (next_answer()) {  // Only these say whether the end is a failure.
  }
  return std::nullopt;
}

void PublisherLink::send(ByteView message) {
  if (PQputCopyData(connection_.get(), message.data(), static_cast<int>(message.size())) < 0 ||
      PQflush(connection_.get()) < 0)
    throw broken();
}

}  // namespace tideline::changes
