#include "node/admin/server.h"

#include <algorithm>
#include <list>
#include <ranges>

#include "base/crypto.h"
#include "base/logging.h"
#include "node/admin/http_stream.h"
#include "node/admin/operators.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::admin {
namespace {

constexpr std::size_t kMaxConnections = 128;  // Of those that have shown a token, and as many others.
constexpr std::uint64_t kLongestRequestBytes = 64 * kKiB;
constexpr Duration kRequestLimit = 10s;
constexpr Duration kProgressInterval = 200ms;
constexpr Duration kListeningTime = 5ms;
constexpr const char* kAnswerType = "application/x-ndjson";
constexpr const char* kAccessHeader = "Access";      // Ours alone, since sift() drops a client's.
constexpr const char* kOperatorHeader = "Operator";  // Likewise.
constexpr const char* kHostHeader = "Caller-Host";

// The first two are kNone with a reason; see Credit.
enum class Access : std::uint8_t { kRevoked, kUncertified, kNone, kMonitor, kAdmin };

struct Head {
  std::string text;
  std::string authorization;
};

// The library sees only the headers that it needs here. It parses others, such as Range, with regular
// expressions that recurse for each letter.
Head sift(std::string_view whole) {
  Head head;
  for (const auto part : std::views::split(whole, std::string_view("\r\n"))) {
    const std::string_view line(part.begin(), part.end());
    const auto is = [&](std::string_view name) {
      return std::ranges::equal(line.substr(0, name.size()), name, {},
                                [](unsigned char c) { return std::tolower(c); });
    };
    if (line.contains('\n')) continue;
    if (constexpr std::string_view kName = "authorization:"; is(kName)) {
      head.authorization = line.substr(std::min(line.size(), line.find_first_not_of(" \t", kName.size())));
      head.authorization.erase(head.authorization.find_last_not_of(" \t") + 1);
    } else if (head.text.empty() || is("content-length:") || is("transfer-encoding:") || is("expect:")) {
      head.text.append(line).append("\r\n");
    }
  }
  head.text += "\r\n";
  return head;
}

void answer(httplib::Response& response, const Result<Json>& outcome) {
  response.status = outcome ? 200 : http_status_of(outcome.error().code);
  response.set_content(last_line(outcome), kAnswerType);
}

std::string_view refusal_of(Access access) {
  if (access == Access::kRevoked) return kRevokedCaller;
  if (access == Access::kUncertified) {
    return "since a node was removed, the admin token counts only beside a certificate from the shard's "
           "authority; set tls_cert_file and tls_key_file, or use an operator's token";
  }
  return "the token was refused; check admin_token_file, use TLS if the node has it, and reload the node if "
         "you "
         "changed the token";
}

Caller caller_of(const httplib::Request& request) {
  return {request.get_header_value(kOperatorHeader), request.get_header_value(kHostHeader)};
}

Result<Json> run(const Operation& operation, const std::string& body, const Caller& caller,
                 const std::stop_token& stop) try {
  constexpr int kDeepestNesting = 8;
  const auto shallow = [](int depth, Json::parse_event_t, Json&) { return depth <= kDeepestNesting; };
  return operation.run(body.empty() ? Json::object() : Json::parse(body, shallow), stop, caller);
} catch (const Json::exception& error) {
  return fail(ErrorCode::kInvalid, "malformed arguments: {}", error.what());
}

// A read shows a hang-up at once. Of the writes, only the second after it fails.
class CallerStream : public HttpStream {
 public:
  CallerStream(tideline::Stream& stream, Limits limits) : HttpStream(stream, limits), caller_(stream) {}

  // Asked only while an answer is streamed, so after the whole request was read.
  [[nodiscard]] bool is_writable() const override {
    std::array<char, 64> surplus{};
    const auto heard = caller_.read_some(surplus, now() + kListeningTime);
    return HttpStream::is_writable() && (heard || heard.error().code == ErrorCode::kTimeout);
  }

 private:
  tideline::Stream& caller_;
};

bool run_with_progress(const Operation& operation, const std::string& body, const Caller& caller,
                       httplib::DataSink& sink) {
  const auto send = [&](const std::string& line) { return sink.write(line.data(), line.size()); };
  Result<Json> outcome;
  const std::stop_source finished;
  Task worker = start_task("admin-work", [&](const std::stop_token& stop) {
    outcome = run(operation, body, caller, stop);
    finished.request_stop();
  });
  for (Instant due = now() + kProgressInterval; !finished.stop_requested();) {
    if (!sink.is_writable()) return false;  // This paces the loop.
    if (now() < due) continue;
    due = now() + kProgressInterval;
    const Progress seen = operation.progress();
    const Json fields = {{"phase", seen.phase}, {"done", seen.done_bytes}, {"total", seen.total_bytes}};
    if (!send(line_of({{"progress", fields}}))) return false;
  }
  worker.join();
  if (!send(last_line(outcome))) return false;
  sink.done();
  return true;
}

// One request a connection, so that an idle client holds no thread.
class Router : public httplib::Server {
 public:
  explicit Router(Routes routes) : routes_(std::move(routes)) {
    svr_sock_ = 0;  // The library streams no answer while it believes that it is not listening.
    set_payload_max_length(kLongestRequestBytes);
    set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      const bool is_page = routes_.pages.contains(request.path);
      const auto access = static_cast<Access>(std::stoi(request.get_header_value(kAccessHeader)));
      const Access for_page = request.path.starts_with(kHealthPrefix) ? Access::kNone : Access::kMonitor;
      if (std::max(access, Access::kNone) < (is_page ? for_page : Access::kAdmin)) {
        response.set_header("WWW-Authenticate", "Bearer");
        answer(response, fail(ErrorCode::kDenied, "{}", refusal_of(access)));
      } else if (is_page) {
        const Page page = routes_.pages.at(request.path)();
        response.status = page.status;
        response.set_content(page.body, page.content_type);
      } else if (request.method != "POST" || operation_at(request.path) == nullptr) {
        answer(response, fail(ErrorCode::kUnsupported, "this node has no such operation; is it older?"));
      } else {
        return HandlerResponse::Unhandled;
      }
      return HandlerResponse::Handled;
    });
    Post(".*", [this](const httplib::Request& request, httplib::Response& response) {
      const Operation& operation = *operation_at(request.path);
      if (!operation.progress) return answer(response, run(operation, request.body, caller_of(request), {}));
      response.set_chunked_content_provider(kAnswerType,
                                            [&operation, body = request.body, caller = caller_of(request)](
                                                std::size_t, httplib::DataSink& sink) {
                                              return run_with_progress(operation, body, caller, sink);
                                            });
    });
  }

  void serve(HttpStream& http, Access access, const Caller& caller) {
    bool closed = false;
    process_request(http, true, closed, [&](httplib::Request& request) {
      request.set_header(kAccessHeader, std::to_string(std::to_underlying(access)));
      request.set_header(kOperatorHeader, caller.name);
      request.set_header(kHostHeader, caller.host);
    });
  }

 private:
  [[nodiscard]] const Operation* operation_at(std::string_view path) const {
    if (!path.starts_with(kOperationPrefix)) return nullptr;
    const auto found = routes_.operations.find(path.substr(kOperationPrefix.size()));
    return found == routes_.operations.end() ? nullptr : &found->second;
  }

  Routes routes_;
};

class ThreadedServer : public Server {
 public:
  ThreadedServer(ServerOptions options, Routes routes, std::unique_ptr<Listener> listener)
      : options_(std::move(options)),
        router_(std::move(routes)),
        listener_(std::move(listener)),
        acceptor_(start_task("admin", [this](const std::stop_token& stop) { accept_all(stop); })) {}
  ThreadedServer(const ThreadedServer&) = delete;
  ThreadedServer& operator=(const ThreadedServer&) = delete;
  ~ThreadedServer() override { listener_->shutdown(); }

  [[nodiscard]] Address address() const override { return listener_->address(); }

  void set_tokens(std::string admin_token, std::string monitor_token) override {
    const std::scoped_lock lock(mutex_);
    options_.admin_token = std::move(admin_token);
    options_.monitor_token = std::move(monitor_token);
  }

 private:
  enum class Stage : std::uint8_t { kStranger, kAdmitted, kOver };
  struct Connection {
    std::unique_ptr<Stream> stream;
    std::string host;
    std::atomic<Stage> stage = Stage::kStranger;
    std::atomic<bool> finished = false;
    Task thread;
  };

  // A real client shows its token within moments, so the place goes to the newcomer. It is taken from the
  // host that has the most.
  static void make_room(std::list<Connection>& connections) {
    connections.remove_if([](const Connection& connection) { return connection.finished.load(); });
    std::map<std::string_view, std::size_t> held;
    std::size_t strangers = 0;
    for (const Connection& connection : connections) {
      if (connection.stage != Stage::kStranger) continue;
      ++held[connection.host];
      ++strangers;
    }
    if (strangers < kMaxConnections) return;
    const auto victim = std::ranges::max_element(connections, {}, [&](const Connection& connection) {
      return connection.stage == Stage::kStranger ? held[connection.host] : 0;
    });
    if (Stage stage = Stage::kStranger; !victim->stage.compare_exchange_strong(stage, Stage::kOver)) return;
    victim->stream->shutdown();
    connections.erase(victim);
  }

  void accept_all(const std::stop_token& stop) {
    std::list<Connection> connections;
    while (!stop.stop_requested()) {
      auto stream = listener_->accept();
      if (!stream) {
        sleep_for(100ms, stop);
        continue;
      }
      make_room(connections);
      std::string host = (*stream)->peer().host;
      Connection& connection = connections.emplace_back(*std::move(stream), std::move(host));
      connection.thread = start_task("admin-call", [this, &connection](const std::stop_token&) {
        (void)serve(connection);
        if (connection.stage.exchange(Stage::kOver) == Stage::kAdmitted) --admitted_;
        connection.stream->shutdown();
        connection.finished = true;
      });
    }
    for (const Connection& connection : connections) connection.stream->shutdown();
  }

  Result<> serve(Connection& connection) try {
    Stream& stream = *connection.stream;
    const Instant deadline = now() + kRequestLimit;
    // A plain probe may skip TLS. Its token then counts for nothing, so that nobody comes to rely on sending
    // one in the clear.
    const bool skips_tls = options_.tls && !TRY(stream.opens_with_handshake(deadline));
    const Credit credit =
        options_.tls && !skips_tls ? TRY(stream.accept_member_tls(*options_.tls, deadline)) : Credit::kGood;
    CallerStream http(stream, {kRequestLimit, deadline, kLongestRequestBytes});
    Head head = sift(TRY(http.read_head()));
    if (skips_tls) head.authorization.clear();
    Access access = access_for(head.authorization);
    const Caller caller{access == Access::kNone ? operator_with(head.authorization) : "", connection.host};
    if (access == Access::kAdmin && credit == Credit::kUncertified) access = Access::kUncertified;
    if (!caller.name.empty()) access = Access::kAdmin;
    if (credit == Credit::kRevoked) access = Access::kRevoked;
    if (access > Access::kNone) {
      Stage stage = Stage::kStranger;
      if (!connection.stage.compare_exchange_strong(stage, Stage::kAdmitted)) return {};
      if (++admitted_ > kMaxConnections) return {};
    }
    http.put_back(std::move(head.text));
    router_.serve(http, access, caller);
    return {};
  } catch (const std::exception& error) {
    report_warning("admin.bad_request", "from {}: {}", connection.host, error.what());
    return {};
  }

  // Empty for none.
  [[nodiscard]] std::string operator_with(std::string_view authorization) const {
    constexpr std::string_view kScheme = "Bearer ";
    if (options_.operators_file.empty() || !authorization.starts_with(kScheme)) return {};
    const Result<Operators> operators = read_operators(options_.operators_file);
    if (!operators) report_warning("admin.bad_operators", "{}", operators.error().message);
    const std::string digest = digest_of_token(authorization.substr(kScheme.size()));
    for (const auto& [name, known] : operators.value_or(Operators())) {
      if (same_secret(digest, known)) return name;
    }
    return {};
  }

  Access access_for(const std::string& authorization) {
    const auto is = [&](const std::string& tokens) {
      return std::ranges::any_of(std::views::split(tokens, '\n'), [&](const auto token) {
        return !token.empty() &&
               same_secret(authorization, "Bearer " + std::string(token.begin(), token.end()));
      });
    };
    const std::scoped_lock lock(mutex_);
    return is(options_.admin_token)     ? Access::kAdmin
           : is(options_.monitor_token) ? Access::kMonitor
                                        : Access::kNone;
  }

  Mutex mutex_;  // Guards the tokens.
  ServerOptions options_;
  std::atomic<std::size_t> admitted_ = 0;
  Router router_;
  const std::unique_ptr<Listener> listener_;
  Task acceptor_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(ServerOptions options, Routes routes) {
  auto listener = TRY(Listener::listen(options.listen));
  return std::make_unique<ThreadedServer>(std::move(options), std::move(routes), std::move(listener));
}

}  // namespace tideline::admin
