// The admin port's HTTP server: credentials, limits and progress. It knows nothing of what it serves.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "node/admin/protocol.h"
#include "runtime/file.h"
#include "runtime/net.h"

namespace tideline::admin {

struct Progress {
  std::string phase;
  std::uint64_t done_bytes = 0;
  std::uint64_t total_bytes = 0;
};

struct Caller {
  std::string name;  // Of the operator whose token it showed. Empty for the shard's own admin token.
  std::string host;
};

struct Operation {
  // Malformed arguments may throw Json::exception. The stop comes when the caller hangs up.
  std::function<Result<Json>(const Json& arguments, const std::stop_token& stop, const Caller& caller)> run;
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
  Path operators_file;        // May be empty. It is read for each request, so a revocation needs no reload.
};

// Destruction cuts every connection and waits for running operations, so end those first.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start(ServerOptions options, Routes routes);
  virtual ~Server() = default;
  [[nodiscard]] virtual Address address() const = 0;
  // Each may have two lines, which both count, so that a token can be replaced without an outage.
  virtual void set_tokens(std::string admin_token, std::string monitor_token) = 0;
};

}  // namespace tideline::admin
