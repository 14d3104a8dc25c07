#include "repo/store/s3_credentials.h"

#include <re2/re2.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "runtime/shell.h"

namespace tideline::repo {
namespace {

// Temporary credentials last 15 minutes or more.
constexpr Duration kRenewal = 5min;
constexpr Duration kSoonestRenewal = 1s;
constexpr Duration kCommandPatience = 30s;

Result<S3Key> checked(S3Key key) {
  if (key.id.empty() || key.secret.empty()) {
    return fail(ErrorCode::kInvalid,
                "S3 needs credentials: set s3_access_key and s3_secret_key_file, or "
                "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment");
  }
  if (is_plain(key.id + key.session_token, "+/=-_.@")) return key;
  return fail(ErrorCode::kInvalid,
              "the S3 access key or session token holds a character that it cannot have");
}

Result<S3Key> fixed_key(const S3Options& options) {
  if (!options.access_key.empty() || !options.secret_key.empty()) {
    return checked({options.access_key, options.secret_key, options.session_token});
  }
  return checked({from_environment("AWS_ACCESS_KEY_ID"), from_environment("AWS_SECRET_ACCESS_KEY"),
                  from_environment("AWS_SESSION_TOKEN")});
}

// As AWS's tools choose, but a file's only profile may have any name.
Result<std::string> profile_in(const std::string& file) {
  std::string profile;
  if (RE2::PartialMatch(file, R"((?ms)^(?:\x{FEFF})?[ \t]*\[[ \t]*default[ \t]*\](.*?)(?:^[ \t]*\[|\z))",
                        &profile))
    return profile;
  if (!RE2::PartialMatch(file, R"((?ims)^[ \t]*aws_access_key_id.*^[ \t]*aws_access_key_id)")) return file;
  return fail(ErrorCode::kInvalid, "it has several profiles, and none is [default]");
}

Result<S3Key> fetch(const S3Options& options, const std::stop_token& stop) {
  const bool from_file = !options.credentials_file.empty();
  if (!from_file && options.credentials_command.empty()) return fixed_key(options);
  const auto text = from_file ? read_file(options.credentials_file)
                              : output_of_shell(options.credentials_command, now() + kCommandPatience, stop);
  const auto key = text ? S3Key::parse(*text) : fail(text.error());
  if (key || key.error().code == ErrorCode::kStopped) return key;
  // Whatever renews them may be at work.
  return fail(ErrorCode::kUnavailable, "{}: {}", from_file ? "s3_credentials_file" : "s3_credentials_command",
              key.error().message);
}

}  // namespace

std::string from_environment(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "";
}

bool is_plain(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](unsigned char c) {
    return std::isalnum(c) != 0 || punctuation.contains(static_cast<char>(c));
  });
}

Result<S3Key> S3Key::parse(std::string_view text) {
  auto json = nlohmann::json::parse(text, nullptr, false);
  if (json.contains("Credentials")) json = nlohmann::json(json["Credentials"]);  // As `aws sts` prints them.
  const std::string profile = json.is_object() ? "" : TRY(profile_in(std::string(text)));
  const auto field = [&](const char* json_name, const char* file_name) {
    if (json.contains(json_name) && json[json_name].is_string()) return json[json_name].get<std::string>();
    std::string value;
    RE2::PartialMatch(profile, fmt::format(R"((?im)^[ \t]*{}[ \t]*=[ \t]*(\S+))", file_name), &value);
    return value;
  };
  S3Key key{field("AccessKeyId", "aws_access_key_id"), field("SecretAccessKey", "aws_secret_access_key"),
            field("SessionToken", "aws_session_token")};
  if (!key.id.empty() && !key.secret.empty()) return checked(std::move(key));
  return fail(ErrorCode::kInvalid,
              "it gives neither JSON with AccessKeyId and SecretAccessKey, nor an AWS credentials file");
}

Result<> S3Credentials::check(const S3Options& options) {
  const auto sources =
      std::ranges::count(std::array{options.access_key.empty(), options.credentials_file.empty(),
                                    options.credentials_command.empty()},
                         false);
  if (sources > 1) {
    return fail(ErrorCode::kInvalid,
                "set only one of s3_access_key, s3_credentials_file and s3_credentials_command");
  }
  if (options.credentials_file.empty() && options.credentials_command.empty()) TRY(fixed_key(options));
  return {};
}

Result<S3Key> S3Credentials::current(const std::stop_token& stop, const S3Key* refused) {
  std::unique_lock lock(mutex_);
  const auto usable = [&] { return key_ && (refused == nullptr || *key_ != *refused); };
  if (!fetched_.wait(lock, stop, [&] { return !fetching_ || usable(); }))
    return fail(ErrorCode::kStopped, "stopped");
  if (key_ && (fetching_ || now() < fetched_at_ + (usable() ? kRenewal : kSoonestRenewal))) return *key_;
  fetching_ = true;
  const S3Options options = options_;
  lock.unlock();
  auto key = fetch(options, stop);
  lock.lock();
  fetching_ = false;
  fetched_.notify_all();
  if (!key && !usable()) return key;
  if (key) key_ = *key;
  fetched_at_ = now();
  return *key_;
}

bool S3Credentials::are_renewed() {
  const std::lock_guard lock(mutex_);
  return !options_.credentials_file.empty() || !options_.credentials_command.empty();
}

void S3Credentials::replace(const S3Options& options) {
  const std::lock_guard lock(mutex_);
  if (!check(options)) return;
  options_ = options;
  key_.reset();
}

}  // namespace tideline::repo
