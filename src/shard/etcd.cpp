#include "shard/etcd.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "base/crypto.h"
#include "runtime/curl.h"
#include "runtime/sync.h"
#include "shard/etcd_agreement.h"
#include "shard/etcd_tls.h"

namespace tideline {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxAnswerBytes = 64 * kMiB;
constexpr const char* kWriteMethod = "kv/txn";

// gRPC status codes, as the gateway reports them.
constexpr int kUnknown = 2;
constexpr int kInvalidArgument = 3;
constexpr int kPermissionDenied = 7;
constexpr int kResourceExhausted = 8;
constexpr int kFailedPrecondition = 9;
constexpr int kUnauthenticated = 16;

// Where one code covers several of etcd's errors, their fixed texts tell them apart. No text counts without
// its code, since an error of the transport can quote anything.
constexpr std::string_view kNoSpace = "etcdserver: mvcc: database space exceeded";
constexpr std::string_view kAuthOff = "etcdserver: authentication is not enabled";
constexpr std::string_view kForLearner = "etcdserver: rpc not supported for learner";
constexpr std::string_view kNoRight = ": permission denied";
constexpr std::string_view kOfAuthStore = "auth: ";  // 3.4 gives some of these no code of their own.

ErrorCode meaning_of(int code, std::string_view message) {
  switch (code) {
    case kUnauthenticated:
    case kPermissionDenied:
    case kInvalidArgument:
      return ErrorCode::kDenied;
    case kUnknown:
      return message.starts_with(kOfAuthStore) ? ErrorCode::kDenied : ErrorCode::kUnavailable;
    case kResourceExhausted:
      return message == kNoSpace ? ErrorCode::kDiskFull : ErrorCode::kUnavailable;
    case kFailedPrecondition:
      return message == kForLearner ? ErrorCode::kUnavailable : ErrorCode::kInvalid;
    default:
      return ErrorCode::kUnavailable;
  }
}

Bytes bytes_in(const Json& entry, const char* field) {
  return from_base64(entry.value(field, "")).value_or("");
}

// A member that is lost, or whose leader is, does not answer at all. Asking the next is then quicker than
// waiting, and every request here is safe to repeat. But giving up costs etcd a new handshake, so patience
// follows how slow it has lately been.
constexpr Duration kLeastPatience = 300ms;
constexpr Duration kPatienceForMetrics = 2s;
constexpr std::string_view kStartTimeMetric = "process_start_time_seconds ";
// A login costs etcd much more than a request, so one slow answer must not bring on another.
constexpr int kTimeoutsForAToken = 3;

struct Login {
  std::string token;
  int timeouts = 0;  // In a row.
};

// One request to one endpoint.
struct Attempt {
  std::size_t endpoint;
  Duration patience;
  std::stop_token stop;
};

// One HTTP connection, kept open between requests.
class Connection {
 public:
  explicit Connection(EtcdTls::Texts tls) {
    curl_.set(CURLOPT_WRITEFUNCTION, &collect);
    const auto set_text = [this](CURLoption option, std::string& text) {
      curl_blob blob{text.data(), text.size(), CURL_BLOB_COPY};
      curl_.set(option, &blob);
    };
    if (!tls.authority.empty()) {
      set_text(CURLOPT_CAINFO_BLOB, tls.authority);
      curl_.set(CURLOPT_CAINFO, nullptr);
      curl_.set(CURLOPT_CAPATH, nullptr);
    }
    if (!tls.certificate.empty()) {
      set_text(CURLOPT_SSLCERT_BLOB, tls.certificate);
      set_text(CURLOPT_SSLKEY_BLOB, tls.key);
    }
  }

  // A POST, unless `body` is empty.
  Result<std::string> send(const std::string& url, const std::string& token, const std::string& body,
                           const Attempt& attempt) {
    const std::stop_token& stop = attempt.stop;
    std::string answer;
    std::vector<std::string> headers = {"Expect:"};
    if (!token.empty()) headers.push_back("Authorization: " + token);
    curl_.set(CURLOPT_TIMEOUT_MS, static_cast<long>(attempt.patience / 1ms));
    curl_.set(CURLOPT_URL, url.c_str());
    body.empty() ? curl_.set(CURLOPT_HTTPGET, 1L) : curl_.set(CURLOPT_POSTFIELDS, body.c_str());
    curl_.set(CURLOPT_WRITEDATA, &answer);
    const CURLcode outcome = curl_.perform(headers, stop);
    if (outcome == CURLE_OK) return answer;
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped while waiting for etcd");
    return fail(outcome == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "{}",
                curl_easy_strerror(outcome));
  }

  // Whether the last request had to connect first.
  [[nodiscard]] bool was_new() const {
    long connects = 0;
    curl_easy_getinfo(curl_.easy(), CURLINFO_NUM_CONNECTS, &connects);
    return connects > 0;
  }

 private:
  static std::size_t collect(char* bytes, std::size_t /*one*/, std::size_t size, void* into) {
    auto& answer = *static_cast<std::string*>(into);
    if (answer.size() + size > kMaxAnswerBytes) return 0;
    answer.append(bytes, size);
    return size;
  }

  Curl curl_;
};

// The gateway's answer, or the error that it describes.
Result<Json> parse_answer(const std::string& text) {
  Json json = Json::parse(text, nullptr, false);
  if (json.is_object() && json.contains("header")) return json;
  if (text.starts_with("CommonName of client")) {
    return fail(ErrorCode::kInvalid,
                "an etcd with users refuses a client certificate that has a common name; give etcd_cert_file "
                "one without");
  }
  if (text.starts_with("404 page not found")) {
    return fail(ErrorCode::kUnavailable,
                "its JSON gateway is off; add `enable-grpc-gateway: true` to etcd's configuration file");
  }
  // That is how `serve-etcd` answers in a member's place.
  if (json.is_object() && json["error"].is_object())
    return fail(ErrorCode::kUnavailable, "this member has no data, and waits for the others");
  if (!json.is_object() || !json["code"].is_number_integer() || !json["message"].is_string()) {
    return fail(ErrorCode::kUnavailable, "unexpected answer: {:?}", text.substr(0, 200));
  }
  const std::string message = json["message"];
  return fail(meaning_of(json["code"], message), "{}", message);
}

template <class Read>
auto read_fields(const Read& read) -> Result<decltype(read())> {
  try {
    return read();
  } catch (const std::exception& error) {
    return fail(ErrorCode::kUnavailable, "etcd sent a malformed answer: {}", error.what());
  }
}

EtcdReading reading_of(const Json& header, const Json& range) {
  EtcdReading reading{header.value("member_id", ""), std::stoll(header.value("revision", "0"))};
  for (const Json& entry : range.value("kvs", Json::array())) {
    reading.entries.push_back({bytes_in(entry, "key"), bytes_in(entry, "value"),
                               std::stoll(entry.at("mod_revision").get<std::string>())});
  }
  return reading;
}

// What follows the name in the first sample of that metric.
std::string_view sample_of(std::string_view metrics, std::string_view name) {
  const std::size_t line = metrics.find(fmt::format("\n{}", name));
  if (line == std::string_view::npos) return {};
  metrics.remove_prefix(line + 1 + name.size());
  return metrics.substr(0, metrics.find('\n'));
}

// The metrics give a member's id in hexadecimal, and the gateway in decimal.
std::string decimal_of(std::string_view hexadecimal) {
  std::uint64_t id = 0;
  std::from_chars(hexadecimal.data(), hexadecimal.data() + hexadecimal.size(), id, 16);
  return std::to_string(id);
}

class Gateway final : public EtcdGateway {
 public:
  explicit Gateway(EtcdOptions options)
      : options_(std::move(options)),
        tls_(options_.loaded_tls ? options_.loaded_tls : std::make_shared<EtcdTls>(options_.tls)),
        password_(options_.password),
        logins_(options_.endpoints.size()) {}

  void set_password(std::string password) override {
    const MutexLock lock(mutex_);
    password_ = std::move(password);
    idle_.clear();
  }

  Result<EtcdEntry> get(const std::string& key, const std::stop_token& stop) override {
    return TRY(read({key}, stop)).entry_of(key);
  }

  Result<std::vector<EtcdEntry>> list(const std::string& prefix) override {
    return TRY(read(KeyRange::under(prefix), {})).entries;
  }

  Result<EtcdReading> read(const KeyRange& keys, const std::stop_token& stop) override {
    Json request = {{"key", to_base64(keys.from)}};
    if (!keys.until.empty()) request["range_end"] = to_base64(keys.until);
    if (keys.as_of != 0) request["revision"] = std::to_string(keys.as_of);
    const Json answer = TRY(call("kv/range", request, stop));
    return read_fields([&] { return reading_of(answer.at("header"), answer); });
  }

  Result<std::int64_t> swap(const std::string& key, std::int64_t expected, ByteView value,
                            const std::stop_token& stop) override {
    const Json unchanged = {{"key", to_base64(key)},
                            {"target", "MOD"},
                            {"result", "EQUAL"},
                            {"mod_revision", std::to_string(expected)}};
    const Json put = {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(value)}}}};
    const Json look = {{"request_range", {{"key", to_base64(key)}}}};
    const Json request = {{"compare", Json::array({unchanged})},
                          {"success", Json::array({put, look})},
                          {"failure", Json::array({look})}};
    const Json answer = TRY(call(kWriteMethod, request, stop));
    const EtcdReading present = TRY(read_fields(
        [&] { return reading_of(answer.at("header"), answer.at("responses").back().at("response_range")); }));
    return present.outcome_of_swap(key, value);
  }

  std::vector<std::string> troubles(const std::string& key, const std::stop_token& stop) override {
    std::set<std::string> found;
    for (std::size_t endpoint = 0; endpoint < options_.endpoints.size(); ++endpoint) {
      const auto status =
          call_logged_in("maintenance/status", Json::object(), {endpoint, options_.timeout, stop});
      // A refusal is an answer: some versions show their status to root alone.
      if (!status && status.error().code != ErrorCode::kDenied) {
        found.insert(fmt::format("its member at {} does not answer", options_.endpoints[endpoint]));
      }
      if (status && status->value("isLearner", Json()) == true) {
        found.insert(
            fmt::format("its member at {} is a learner, and has no vote", options_.endpoints[endpoint]));
      }
      // A late answer proves nothing.
      if (const auto metrics = status ? read_metrics(endpoint, stop) : fail(status.error());
          metrics && sample_of(*metrics, kStartTimeMetric).empty()) {
        found.insert(
            fmt::format("its member at {} does not serve /metrics there, so a failover needs the repository",
                        options_.endpoints[endpoint]));
      }
      for (const Json& error : status ? status->value("errors", Json::array()) : Json::array()) {
        if (error.is_string()) found.insert(fmt::format("it reports {:?}", error.get<std::string>()));
      }
    }
    if (found.empty()) {
      // No key has that revision, so this stores nothing. But etcd checks rights and alarms first.
      const ErrorCode refusal = [&] {
        const auto tried = swap(key, -1, "probe", stop);
        return tried ? ErrorCode::kConflict : tried.error().code;
      }();
      if (refusal == ErrorCode::kDiskFull) found.insert("it takes no writes, because of alarm:NOSPACE");
      if (refusal == ErrorCode::kDenied) found.insert(fmt::format("it does not let this user write {}", key));
    }
    return {found.begin(), found.end()};
  }

  EtcdProcesses processes(const std::stop_token& stop) override {
    const auto listed = members(stop);
    if (!listed) return {};
    std::set<std::string> running;
    std::map<std::string, std::string> by_member;
    for (std::size_t endpoint = 0; endpoint < options_.endpoints.size(); ++endpoint) {
      const std::string metrics = read_metrics(endpoint, stop).value_or("");
      const std::string_view label = sample_of(metrics, "etcd_server_id{server_id=\"");
      const std::string_view id = label.substr(0, label.find('"'));
      const std::string_view started = sample_of(metrics, kStartTimeMetric);
      if (id.empty() || started.empty() || sample_of(metrics, "etcd_server_is_learner ") == "1") continue;
      const std::string process = fmt::format("{} since {}", id, started);
      running.insert(process);
      const auto member = std::ranges::find(*listed, decimal_of(id), &EtcdMember::id);
      if (member != listed->end()) by_member[member->name] = process;
    }
    return {listed->size(), {running.begin(), running.end()}, std::move(by_member)};
  }
  std::uint64_t connections() const override { return connections_; }

  Result<std::vector<EtcdMember>> members(const std::stop_token& stop) override {
    const Json answer = TRY(call("cluster/member/list", Json::object(), stop));
    return read_fields([&] {
      std::vector<EtcdMember> members;
      for (const Json& member : answer.at("members")) {
        members.push_back({member.at("ID"), member.at("peerURLs").at(0), member.contains("name"),
                           member.value("name", ""), member.value("/clientURLs/0"_json_pointer, ""),
                           member.value("isLearner", false)});
      }
      return members;
    });
  }

  Result<> add_member(const std::string& peer_url) override {
    TRY(call("cluster/member/add", {{"peerURLs", Json::array({peer_url})}}, {}));
    return {};
  }

  Result<> remove_member(const EtcdMember& member) override {
    TRY(call("cluster/member/remove", {{"ID", member.id}}, {}));
    return {};
  }

 private:
  // Starts at the endpoint that answered last, and goes round again while any is silent. An error is only
  // that member's word, so the others are asked too. But a refused write ends the call, which a later silence
  // would leave in doubt.
  Result<Json> call(const std::string& method, const Json& request, const std::stop_token& stop) {
    const std::size_t count = options_.endpoints.size();
    const std::size_t first = preferred_;
    const Instant give_up_at = now() + options_.timeout;
    Error last{ErrorCode::kInvalid, "no etcd endpoint is configured"};
    std::map<std::size_t, Error> objections;  // By endpoint. Asking again would change nothing.
    bool unanswered = false;
    for (bool any_silent = true; std::exchange(any_silent, false) && now() < give_up_at;) {
      for (std::size_t i = 0; i < count; ++i) {
        const std::size_t endpoint = (first + i) % count;
        if (objections.contains(endpoint)) continue;
        const Instant began = now();
        const Duration patience = count > 1 ? std::min(patience_.load(), options_.timeout) : options_.timeout;
        auto answer = call_logged_in(method, request, {endpoint, patience, stop});
        if (answer) {
          preferred_ = endpoint;
          patience_ = std::max({kLeastPatience, patience * 3 / 4, (now() - began) * 4});
          return answer;
        }
        last = answer.error().context("etcd at " + options_.endpoints[endpoint]);
        if (last.code == ErrorCode::kStopped) return fail(last);
        if (method == kWriteMethod && is_refusal(last)) {
          if (last.code == ErrorCode::kDenied) preferred_ = (endpoint + 1) % count;
          if (unanswered) last.code = ErrorCode::kUnavailable;  // It says nothing of the earlier try.
          return fail(last);
        }
        if (last.code == ErrorCode::kTimeout) {
          patience_ = patience * 3 / 2;
          any_silent = true;
          last.code = ErrorCode::kUnavailable;
        }
        if (last.code == ErrorCode::kUnavailable) {
          unanswered = true;
        } else {
          objections.emplace(endpoint, last);
        }
      }
    }
    return fail(objections.empty() ? last : objections.begin()->second);
  }

  // A token lapses when it is idle or etcd restarts, and is then refused. But an etcd that has lost its data
  // waits until it is as far as it was when it gave that token, and never answers.
  Result<Json> call_logged_in(const std::string& method, const Json& request, const Attempt& attempt) {
    MutexLock lock(mutex_);
    Login& login = logins_[attempt.endpoint];
    std::string token = login.timeouts < kTimeoutsForAToken ? login.token : "";
    lock.unlock();
    if (!token.empty() || options_.user.empty()) {
      auto answer = post(method, token, request, attempt);
      lock.lock();
      if (answer) login.timeouts = 0;
      if (!answer && answer.error().code == ErrorCode::kTimeout && !token.empty()) ++login.timeouts;
      lock.unlock();
      if (answer || answer.error().code != ErrorCode::kDenied || options_.user.empty()) return answer;
      if (answer.error().message.ends_with(kNoRight)) return answer;  // The token was good.
    }
    token = TRY(log_in(attempt));
    lock.lock();
    login = {token};
    lock.unlock();
    return post(method, token, request, attempt);
  }

  Result<std::string> log_in(const Attempt& attempt) {
    MutexLock lock(mutex_);
    const Json login = {{"name", options_.user}, {"password", password_}};
    lock.unlock();
    const auto answer = post("auth/authenticate", "", login, attempt);
    if (!answer && answer.error().code == ErrorCode::kInvalid && answer.error().message == kAuthOff)
      return "";
    if (!answer) return fail(answer.error());
    return read_fields([&] { return answer->at("token").get<std::string>(); });
  }

  Result<Json> post(const std::string& method, const std::string& token, const Json& request,
                    const Attempt& attempt) {
    const std::string body = request.dump(-1, ' ', false, Json::error_handler_t::replace);
    return parse_answer(TRY(send("/v3/" + method, token, body, attempt)));
  }

  Result<std::string> read_metrics(std::size_t endpoint, const std::stop_token& stop) {
    return send("/metrics", "", "", {endpoint, kPatienceForMetrics, stop});
  }

  Result<std::string> send(const std::string& path, const std::string& token, const std::string& body,
                           const Attempt& attempt) {
    std::unique_ptr<Connection> connection = take_idle_connection();
    if (!connection) {
      auto tls = tls_->texts();
      // Any other code would pass for an answer of etcd's.
      if (!tls) return fail(ErrorCode::kUnavailable, "{}", tls.error().message);
      connection = std::make_unique<Connection>(*std::move(tls));
    }
    std::string url = options_.endpoints[attempt.endpoint];
    if (url.ends_with('/')) url.pop_back();
    std::string answer = TRY(connection->send(url + path, token, body, attempt));
    if (connection->was_new()) ++connections_;
    const MutexLock lock(mutex_);
    idle_.push_back(std::move(connection));
    return answer;
  }

  std::unique_ptr<Connection> take_idle_connection() {
    const MutexLock lock(mutex_);
    if (idle_.empty()) return nullptr;
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }

  const EtcdOptions options_;
  const std::shared_ptr<EtcdTls> tls_;
  std::atomic<std::size_t> preferred_ = 0;
  std::atomic<Duration> patience_ = kLeastPatience;
  std::atomic<std::uint64_t> connections_ = 0;
  Mutex mutex_;
  std::string password_ GUARDED_BY(mutex_);
  std::vector<Login> logins_ GUARDED_BY(mutex_);  // By endpoint.
  std::vector<std::unique_ptr<Connection>> idle_ GUARDED_BY(mutex_);
};

}  // namespace

Result<std::vector<EtcdMember>> Etcd::members_known_to(const std::string& peer_url, const TlsFiles& tls,
                                                       Duration patience) {
  Connection connection(TRY(EtcdTls::read(tls)));
  const std::string answer = TRY(connection.send(peer_url + "/members", "", "", {0, patience, {}}));
  return read_fields([&] {
    std::vector<EtcdMember> members;
    for (const Json& member : Json::parse(answer))
      members.push_back({member.at("id").dump(), member.at("peerURLs").at(0), member.contains("clientURLs")});
    return members;
  });
}

std::unique_ptr<Etcd> Etcd::connect(EtcdOptions options) {
  if (stand_in != nullptr) return stand_in(options);
  const auto open = [](EtcdOptions chosen) { return std::make_unique<Gateway>(std::move(chosen)); };
  if (options.needs_agreement && !options.endpoints.empty())
    return connect_with_agreement(std::move(options), open);
  return open(std::move(options));
}

}  // namespace tideline
