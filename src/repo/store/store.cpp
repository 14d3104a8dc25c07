#include "repo/store/store.h"

#include "base/error_cause.h"
#include "repo/store/folder_store.h"
#include "repo/store/s3_client.h"
#include "repo/store/s3_store.h"

namespace tideline::repo {

bool lacks_right(const Error& error) { return error.cause == ErrorCause::kRightLacking; }

Result<std::unique_ptr<Store>> Store::open(const RepositoryOptions& options) {
  constexpr std::string_view kFile = "file://";
  constexpr std::string_view kS3 = "s3://";
  std::string_view url = options.url;
  if (url.starts_with(kS3)) return open_s3_store(url.substr(kS3.size()), options.s3);
  if (url.starts_with("file:///")) url.remove_prefix(kFile.size());
  if (url.empty() || url.contains("://")) {
    return fail(ErrorCode::kInvalid, "\"{}\" is no repository; give a folder or s3://BUCKET/PREFIX", url);
  }
  std::error_code error;
  const Path root = std::filesystem::absolute(url, error);
  if (error) return fail(file_error(error.value(), "finding", url));
  return open_folder_store(root, options.read_urgency);
}

Result<std::optional<std::uint64_t>> Store::find_size(const std::string& key, const std::stop_token& stop) {
  Blob contents;
  const Result<> found = get(key, contents, stop);
  if (!found && found.error().code != ErrorCode::kNotFound) return fail(found.error());
  return found ? std::optional(contents.size()) : std::nullopt;
}

Result<Removal> Store::tidy(std::span<const std::string> keys, const std::stop_token& stop) {
  constexpr Duration kDenialLasts = 1min;
  if (keys.empty()) return Removal::kGone;
  if (now() < denied_until_.load()) return Removal::kDenied;
  const Result<std::uint64_t> retained = remove_all(keys, stop);
  if (retained) return *retained == 0 ? Removal::kGone : Removal::kHidden;
  if (!lacks_right(retained.error())) return fail(retained.error());
  denied_until_ = now() + kDenialLasts;
  return Removal::kDenied;
}

}  // namespace tideline::repo
