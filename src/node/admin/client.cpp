#include "node/admin/client.h"

#include "node/admin/http_stream.h"
#include "node/admin/protocol.h"
#include "runtime/sync.h"

namespace tideline::admin {
namespace {

constexpr Duration kConnectLimit = 2s;
constexpr std::uint64_t kLongestAnswerBytes = 4 * kGiB;

class Exchange : public httplib::ClientImpl {
 public:
  using ClientImpl::ClientImpl;
  using ClientImpl::process_request;
};

class AnswerReader {
 public:
  explicit AnswerReader(const CallOptions& options) : options_(options) {}

  // False when the bytes are not an answer of ours.
  bool take(ByteView bytes) {
    for (std::size_t end = bytes.find('\n'); end != ByteView::npos; end = bytes.find('\n')) {
      if (!take_line(std::exchange(partial_, {}).append(bytes.substr(0, end)))) return false;
      bytes.remove_prefix(end + 1);
    }
    partial_.append(bytes);
    return true;
  }

  [[nodiscard]] std::optional<Result<Json>>& outcome() { return outcome_; }

 private:
  bool take_line(const std::string& text) try {
    const Json line = Json::parse(text);
    if (!line.contains("progress")) {
      outcome_ = outcome_of(line);
    } else if (const Json& progress = line.at("progress"); options_.on_progress) {
      options_.on_progress(progress.at("phase").get<std::string>(), progress.at("done"),
                           progress.at("total"));
    }
    return true;
  } catch (const Json::exception&) {
    return false;
  }

  const CallOptions& options_;
  Bytes partial_;
  std::optional<Result<Json>> outcome_;
};

}  // namespace

Result<Json> call(const Address& node, const Credentials& credentials, std::string_view operation,
                  const Json& arguments, const CallOptions& options) {
  const auto stream = TRY(Stream::connect(node, now() + std::min(kConnectLimit, options.silence_limit)));
  const OnStop hang_up(options.stop, [&] { stream->shutdown(); });
  if (credentials.tls)
    TRY(stream->start_tls_client(*credentials.tls, node.host, now() + options.silence_limit));

  AnswerReader reader(options);
  httplib::Request request;
  request.method = "POST";
  request.path = fmt::format("{}{}", kOperationPrefix, operation);
  request.set_header("Authorization", "Bearer " + credentials.token.substr(0, credentials.token.find('\n')));
  request.set_header("Content-Type", "application/json");
  request.body = line_of(arguments);
  request.content_receiver = [&](const char* bytes, std::size_t size, std::uint64_t, std::uint64_t) {
    return reader.take({bytes, size});
  };

  HttpStream http(*stream, {.silence = options.silence_limit, .read_bytes = kLongestAnswerBytes});
  httplib::Response response;
  auto error = httplib::Error::Success;
  Exchange(node.host, node.port).process_request(http, request, response, true, error);

  if (reader.outcome()) return *std::move(reader.outcome());
  if (options.stop.stop_requested()) return fail(ErrorCode::kCancelled, "interrupted");
  if (http.failure()) return fail(http.failure()->context("no answer from " + node.to_string()));
  return fail(ErrorCode::kUnavailable, "{} did not answer as a node's admin port does; check admin_address",
              node.to_string());
}

Result<bool> probe(const Address& node, std::string_view check, Duration patience) {
  const Instant deadline = now() + patience;
  const auto stream = TRY(Stream::connect(node, deadline));
  HttpStream http(*stream, {.silence = patience, .read_deadline = deadline, .read_bytes = 64 * kKiB});
  httplib::Request request;
  request.method = "GET";
  request.path = fmt::format("{}{}", kHealthPrefix, check);
  httplib::Response response;
  auto error = httplib::Error::Success;
  Exchange(node.host, node.port).process_request(http, request, response, true, error);
  if (response.status == 200 || response.status == 503) return response.status == 200;
  if (http.failure() && http.failure()->code == ErrorCode::kTimeout) return fail(*http.failure());
  return fail(ErrorCode::kDenied, "{} does not answer a plain health check", node.to_string());
}

}  // namespace tideline::admin
