#include "repo/store/s3_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <pugixml.hpp>

#include "base/checksum.h"
#include "base/crypto.h"
#include "base/error_cause.h"
#include "base/ids.h"
#include "repo/store/crypto.h"
#include "runtime/curl.h"
#include "runtime/fault.h"
#include "runtime/net.h"

namespace tideline::repo {
namespace {

constexpr Duration kFirstRetry = 100ms;
constexpr long kSocketBufferBytes = 512 * kKiB;
constexpr std::size_t kMaxIdleConnections = 64;

std::string percent_encode(std::string_view text, std::string_view kept) {
  std::string encoded;
  for (const char c : text) {
    const bool plain = is_plain({&c, 1}, "-._~") || kept.contains(c);
    encoded += plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<unsigned char>(c));
  }
  return encoded;
}

// As from a load balancer that has no server behind it.
std::unexpected<Error> not_from_s3(long status) {
  return fail(ErrorCode::kUnavailable, "HTTP {}, in an answer that is not S3's; check s3_endpoint", status);
}

// These can fail after the status line has gone out.
bool is_answered_in_xml(const S3Request& request) {
  return std::string_view(request.method) == "POST" || !request.copy_of.empty();
}

// Whether a success has the form that S3 gives it. The store checks those that are XML, and what a GET gives.
bool has_form_of_s3(const S3Request& request, const S3Answer& answer, ByteView reply) {
  const std::string_view method = request.method;
  if (request.key.empty() || is_answered_in_xml(request)) return true;
  if (method == "GET") return !answer.etag.empty() && !answer.content_type.starts_with("text/html");
  return reply.empty() && (method == "DELETE" || !answer.etag.empty());
}

ErrorCause cause_of_denial(long status, std::string_view name) {
  if (status == 403 && name == "AccessDenied") return ErrorCause::kRightLacking;
  // AWS says the first two of lapsed credentials, and MinIO one of the others.
  const bool has_lapsed = name == "ExpiredToken" || name == "TokenRefreshRequired" ||
                          name.starts_with("InvalidToken") || name == "InvalidAccessKeyId";
  return has_lapsed ? ErrorCause::kCredentialsLapsed : ErrorCause::kNone;
}

// Nothing for success. kUnavailable is worth another attempt.
Result<> judge(long status, const S3Request& request, ByteView reply) {
  pugi::xml_document document;
  if (status >= 300 || is_answered_in_xml(request)) document.load_buffer(reply.data(), reply.size());
  const pugi::xml_node error = document.child("Error");
  if (status / 100 == 2 && !error) return {};
  const std::string_view name = error.child_value("Code");
  const std::string said = fmt::format("HTTP {} {} {}", status, name, error.child_value("Message"));
  if ((status == 412 && error) || name == "PreconditionFailed") return fail(ErrorCode::kExists, "{}", said);
  if (name == "NoSuchKey" && request.key.empty()) return not_from_s3(status);
  // The answer to HEAD has no body to name its error.
  if (name == "NoSuchKey" || (status == 404 && std::string_view(request.method) == "HEAD"))
    return fail(ErrorCode::kNotFound, "{}", said);
  // Like damage, it spoils this object alone.
  if (name == "InvalidObjectState")
    return fail(ErrorCode::kCorrupt, ErrorCause::kColdStorage, "{}: it {}", said, kInColdStorage);
  if (name == "InvalidRange") return fail(ErrorCode::kTooLarge, "{}", said);
  if (name == "NoSuchBucket") return fail(ErrorCode::kInvalid, "{}; create the bucket first", said);
  if (status == 507 || name.contains("QuotaExceeded")) return fail(ErrorCode::kDiskFull, "{}", said);
  if (status == 401 || status == 403 || name == "ExpiredToken" || name == "InvalidToken" ||
      name == "TokenRefreshRequired") {
    return fail(ErrorCode::kDenied, cause_of_denial(status, name),
                "{}; check the S3 credentials, their rights and this machine's clock", said);
  }
  const bool passing = status / 100 == 2 || (status >= 500 && status != 501) || status == 408 ||
                       status == 409 || status == 429 || name == "RequestTimeout" || name == "BadDigest" ||
                       name == "IncompleteBody" || name.ends_with("Mismatch") || name == "NoSuchUpload" ||
                       name == "TemporaryRedirect";
  if (passing) return fail(ErrorCode::kUnavailable, "{}", said);
  if (!error && status != 405 && status != 501) return not_from_s3(status);
  return fail(ErrorCode::kInvalid, "{}; check s3_endpoint and s3_region", said);
}

}  // namespace

std::string crc32c_text(ByteView body) {
  const std::uint32_t big_endian = std::byteswap(crc32c(body));
  return to_base64(bytes_of(big_endian));
}

class S3Client::Connection {
 public:
  explicit Connection(std::string bucket) : bucket_(std::move(bucket)) {}

  // Gives the HTTP status.
  Result<long> exchange(const std::string& url, const S3Request& request, const S3Options& options,
                        const S3Key& key, bool retrying, Blob& reply, const std::stop_token& stop) {
    curl_.reset();
    set_connection_options(url, options);
    // Waiting for leave to send a large body costs a round trip. But a server that refuses one may hang up
    // while it is sent, and then its reason is lost.
    if (!retrying) curl_.set(CURLOPT_EXPECT_100_TIMEOUT_MS, 0L);
    curl_.set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options.region).c_str());
    curl_.set(CURLOPT_USERNAME, key.id.c_str());
    curl_.set(CURLOPT_PASSWORD, key.secret.c_str());

    unsent_ = request.body;
    const std::string_view method = request.method;
    if (method == "PUT" || method == "POST") {
      curl_.set(CURLOPT_UPLOAD, 1L);
      curl_.set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      curl_.set(CURLOPT_READFUNCTION, &send_part);
      curl_.set(CURLOPT_READDATA, this);
    }
    if (method == "HEAD") curl_.set(CURLOPT_NOBODY, 1L);
    curl_.set(CURLOPT_CUSTOMREQUEST, request.method);
    reply_ = &reply;
    reply.resize(0);
    curl_.set(CURLOPT_WRITEFUNCTION, &receive_part);
    curl_.set(CURLOPT_WRITEDATA, this);

    TRY(perform(headers_for(request, key), stop));
    long status = 0;
    curl_easy_getinfo(curl_.easy(), CURLINFO_RESPONSE_CODE, &status);
    return status;
  }

  [[nodiscard]] std::string header(const char* name) const {
    curl_header* found = nullptr;
    return curl_easy_header(curl_.easy(), name, 0, CURLH_HEADER, -1, &found) == CURLHE_OK ? found->value : "";
  }

 private:
  void set_connection_options(const std::string& url, const S3Options& options) {
    const long seconds = std::chrono::ceil<std::chrono::seconds>(options.timeout).count();
    curl_.set(CURLOPT_URL, url.c_str());
    curl_.set(CURLOPT_CONNECTTIMEOUT, seconds);
    curl_.set(CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_.set(CURLOPT_LOW_SPEED_TIME, seconds);
    curl_.set(CURLOPT_BUFFERSIZE, kSocketBufferBytes);
    curl_.set(CURLOPT_UPLOAD_BUFFERSIZE, kSocketBufferBytes);
    curl_.set(CURLOPT_ERRORBUFFER, error_.data());
    error_.front() = '\0';
    if (!options.ca_file.empty()) curl_.set(CURLOPT_CAINFO, options.ca_file.c_str());
  }

  [[nodiscard]] std::vector<std::string> headers_for(const S3Request& request, const S3Key& key) const {
    std::vector<std::string> lines = request.headers;
    if (!request.copy_of.empty())
      lines.push_back(
          fmt::format("x-amz-copy-source: /{}/{}", bucket_, percent_encode(request.copy_of, "/")));
    // S3 checks an upload against a CRC, at a fraction of the cost of SHA-256. Object Lock insists on one.
    const bool uploads = std::string_view(request.method) == "PUT" && request.copy_of.empty();
    lines.push_back("x-amz-content-sha256: " + (uploads ? "UNSIGNED-PAYLOAD" : sha256_hex(request.body)));
    if (uploads) lines.push_back("x-amz-checksum-crc32c: " + request.crc32c);
    if (uploads) lines.emplace_back("x-amz-sdk-checksum-algorithm: CRC32C");
    if (request.only_if_absent) lines.emplace_back("If-None-Match: *");
    if (!key.session_token.empty()) lines.push_back("x-amz-security-token: " + key.session_token);
    return lines;
  }

  Result<> perform(std::span<const std::string> headers, const std::stop_token& stop) {
    const CURLcode code = curl_.perform(headers, stop);
    if (code == CURLE_OK) return {};
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    const char* why = error_.front() != '\0' ? error_.data() : curl_easy_strerror(code);
    if (code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE) {
      return fail(ErrorCode::kDenied, "{}; name the server's authority in s3_ca_file", why);
    }
    return fail(ErrorCode::kUnavailable, "{}", why);
  }

  static std::size_t send_part(char* into, std::size_t size, std::size_t count, void* self) {
    ByteView& unsent = static_cast<Connection*>(self)->unsent_;
    const std::size_t taken = unsent.copy(into, size * count);
    unsent.remove_prefix(taken);
    return taken;
  }

  static std::size_t receive_part(char* from, std::size_t size, std::size_t count, void* self) {
    const auto& connection = *static_cast<Connection*>(self);
    Blob& reply = *connection.reply_;
    curl_off_t promised = 0;
    curl_easy_getinfo(connection.curl_.easy(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &promised);
    const std::uint64_t expected = std::max<curl_off_t>(promised, 0);
    if (std::max<std::uint64_t>(expected, reply.size() + size * count) > kMaxObjectBytes) return 0;
    if (reply.size() == 0) reply.reserve(expected);
    reply.append({from, size * count});
    return size * count;
  }

  const std::string bucket_;
  Curl curl_;
  std::array<char, CURL_ERROR_SIZE> error_{};
  ByteView unsent_;
  Blob* reply_ = nullptr;
};

Result<std::unique_ptr<S3Client>> S3Client::open(std::string bucket, S3Options options) {
  if (options.endpoint.empty()) options.endpoint = from_environment("AWS_ENDPOINT_URL");
  if (options.region.empty()) options.region = from_environment("AWS_REGION");
  if (options.region.empty()) options.region = "us-east-1";
  while (options.endpoint.ends_with('/')) options.endpoint.pop_back();
  const std::string scheme = options.endpoint.starts_with("http://") ? "http://" : "https://";
  const std::string host = options.endpoint.starts_with(scheme) ? options.endpoint.substr(scheme.size()) : "";
  if (host.empty() || !is_plain(host, ".-_:[]")) {
    return fail(ErrorCode::kInvalid,
                "an S3 repository needs s3_endpoint, as https://HOST or https://HOST:PORT");
  }
  if (scheme == "http://" && !Address::parse(host).value_or(Address{host}).is_loopback()) {
    return fail(ErrorCode::kInvalid, "s3_endpoint must use https, unless it is on loopback");
  }
  if (bucket.empty() || !is_plain(bucket, ".-_") || !is_plain(options.region, "-_")) {
    return fail(ErrorCode::kInvalid, "the S3 bucket's name or s3_region is malformed");
  }
  TRY(S3Credentials::check(options));
  std::string base_url = options.virtual_hosted ? fmt::format("{}{}.{}/", scheme, bucket, host)
                                                : fmt::format("{}{}/{}/", scheme, host, bucket);
  return std::make_unique<S3Client>(std::move(bucket), std::move(options), std::move(base_url));
}

S3Client::S3Client(std::string bucket, S3Options options, std::string base_url)
    : bucket_(std::move(bucket)),
      options_(std::move(options)),
      base_url_(std::move(base_url)),
      credentials_(options_) {}

S3Client::~S3Client() = default;

Result<S3Answer> S3Client::send(const S3Request& request, Blob& reply, const std::stop_token& stop) {
  // libcurl signs the query as it stands, so it must be sorted and encoded already.
  std::string url = base_url_ + percent_encode(request.key, "/");
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, percent_encode(value, ""));
  }
  std::unique_ptr<Connection> connection;
  if (const std::lock_guard lock(mutex_); !idle_.empty()) {
    connection = std::move(idle_.back());
    idle_.pop_back();
  }
  if (!connection) connection = std::make_unique<Connection>(bucket_);
  bool retrying = false;
  const auto attempt_with = [&](const S3Key& key) -> Result<S3Answer> {
    TRY(fault_point("repo.s3.request"));
    const long status = TRY(connection->exchange(url, request, options_, key, retrying, reply, stop));
    TRY(judge(status, request, reply.view()));
    S3Answer answer{connection->header("ETag"),
                    connection->header("x-amz-checksum-crc32c"),
                    connection->header("x-amz-delete-marker") == "true",
                    connection->header("Content-Type"),
                    connection->header("Content-Range"),
                    !connection->header("x-amz-archive-status").empty()};
    if (!has_form_of_s3(request, answer, reply.view())) return not_from_s3(status);
    return answer;
  };
  const auto attempt = [&]() -> Result<S3Answer> {
    const S3Key key = TRY(credentials_.current(stop));
    auto answer = attempt_with(key);
    if (answer || answer.error().code != ErrorCode::kDenied) return answer;
    const S3Key renewed = TRY(credentials_.current(stop, &key));
    if (renewed != key) answer = attempt_with(renewed);
    // Whatever renews them may be a little late, so this is an outage and no refusal.
    if (failed_for(ErrorCause::kCredentialsLapsed, answer) && credentials_.are_renewed())
      answer.error().code = ErrorCode::kUnavailable;
    return answer;
  };

  auto outcome = attempt();
  for (int retry = 0; retry + 1 < options_.attempts; ++retry) {
    if (outcome || outcome.error().code != ErrorCode::kUnavailable) break;
    const Duration pause = kFirstRetry * (1 << std::min(retry, 6));
    if (!sleep_for(pause / 2 + Duration(random_id() % pause.count()), stop)) {
      return fail(ErrorCode::kStopped, "stopped");
    }
    retrying = true;
    outcome = attempt();
  }
  if (const std::lock_guard lock(mutex_); idle_.size() < kMaxIdleConnections)
    idle_.push_back(std::move(connection));
  if (outcome) return outcome;
  return fail(outcome.error().context(fmt::format("{} s3://{}/{}", request.method, bucket_, request.key)));
}

}  // namespace tideline::repo
