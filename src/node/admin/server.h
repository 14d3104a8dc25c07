// The admin port's HTTP server: credentials, limits and progress. It knows nothing of what it serves.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "node/admin/protocol.h"
#include "runtime/net.h"

namespace tideline::admin {

struct Progress {
  std::string phase;
  std::uint64_t done_bytes = 0;
  std::uint64_t total_bytes = 0;
};

struct Operation {
  // Malformed arguments may throw Json::exception. The stop comes when the caller hangs up.
  std::function<Result<Json>(const Json& arguments, const std::stop_token& stop)> run;
  // For an operation that can take long: its answer streams what this gives.
  std::function<Progress()> progress;
};

struct Page {
  int status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

struct Routes {
  std::map<std::string, Operation, std::less<>> operations;  // By name. They need the admin token.
  // By path. Either token opens them, and those under kHealthPrefix need none.
  std::map<std::string, std::function<Page()>, std::less<>> pages;
};

struct ServerOptions {
  Address listen;
  std::shared_ptr<TlsContext> tls;
  std::string admin_token;
  std::string monitor_token;  // May be empty.
};

// Destruction cuts every connection and waits for running operations, so end those first.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start(ServerOptions options, Routes routes);
  virtual ~Server() = default;
  [[nodiscard]] virtual Address address() const = 0;
  virtual void set_tokens(std::string admin_token, std::string monitor_token) = 0;
};

}  // namespace tideline::admin
