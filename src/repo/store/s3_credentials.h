// The key that S3 requests are signed with: fixed, or renewed from a file or a command.
#pragma once

#include <optional>
#include <stop_token>
#include <string>

#include "repo/store/options.h"
#include "runtime/sync.h"

namespace tideline::repo {

[[nodiscard]] std::string from_environment(const char* name);
// Whether it has only letters, digits and `punctuation`.
[[nodiscard]] bool is_plain(std::string_view text, std::string_view punctuation);

struct S3Key {
  std::string id;
  std::string secret;
  std::string session_token;
  bool operator==(const S3Key&) const = default;

  // Takes the JSON of an AWS `credential_process`, or the [default] or only profile of an AWS credentials
  // file.
  static Result<S3Key> parse(std::string_view text);
};

// Thread-safe.
class S3Credentials {
 public:
  // It neither reads the file nor runs the command: a node must start before these work.
  static Result<> check(const S3Options& options);
  explicit S3Credentials(S3Options options) : options_(std::move(options)) {}

  // Asks its source again now and then, and when the key is the one that a server has just `refused`.
  [[nodiscard]] Result<S3Key> current(const std::stop_token& stop, const S3Key* refused = nullptr);
  [[nodiscard]] bool are_renewed();
  void replace(const S3Options& options);

 private:
  Mutex mutex_;  // Guards all below.
  S3Options options_;
  std::optional<S3Key> key_;
  Instant fetched_at_;
  bool fetching_ = false;
  CondVar fetched_;
};

}  // namespace tideline::repo
