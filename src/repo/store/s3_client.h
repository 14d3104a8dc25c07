// Signed requests to one bucket, with time-outs and retries.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "repo/store/s3_credentials.h"
#include "repo/store/store.h"
#include "runtime/sync.h"

namespace tideline::repo {

// As S3 writes it.
[[nodiscard]] std::string crc32c_text(ByteView body);

struct S3Request {
  const char* method;
  std::string key;  // Empty for the bucket itself.
  std::map<std::string, std::string> query;
  ByteView body;
  bool only_if_absent = false;
  std::vector<std::string> headers;
  std::string copy_of;  // For a PUT without a body: the key whose contents it takes.
  std::string crc32c = crc32c_text(body);
};

struct S3Answer {
  std::string etag;
  std::string crc32c;  // Of what it has stored, if it says.
  bool left_delete_marker = false;
  std::string content_type;
  std::string content_range;
  bool in_archive_tier = false;  // Of Intelligent-Tiering. Only HEAD tells.
};

// Thread-safe.
class S3Client {
 public:
  static Result<std::unique_ptr<S3Client>> open(std::string bucket, S3Options options);
  S3Client(std::string bucket, S3Options options, std::string base_url);
  ~S3Client();

  // A missing key is kNotFound, a failed condition kExists, a range past the end kTooLarge, and a server that
  // has not answered by the last attempt kUnavailable.
  [[nodiscard]] Result<S3Answer> send(const S3Request& request, Blob& reply, const std::stop_token& stop);
  [[nodiscard]] S3Credentials& credentials() { return credentials_; }

 private:
  class Connection;

  const std::string bucket_;
  const S3Options options_;
  const std::string base_url_;
  S3Credentials credentials_;
  Mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_;  // Guarded by mutex_.
};

}  // namespace tideline::repo
