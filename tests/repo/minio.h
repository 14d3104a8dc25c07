// A MinIO server on loopback, behind TLS, with the bucket `backups`.
#pragma once

#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "base/certificates.h"
#include "log/fixture.h"
#include "repo/store/s3_client.h"
#include "repo/store/store.h"
#include "runtime/curl.h"
#include "runtime/net.h"

namespace tideline::repo {

class Minio {
 public:
  // Started at the first call. Null where MinIO is not installed.
  static const Minio* shared() {
    static const Minio kServer;
    CHECK(kServer.pid_ != 0 ||
          std::getenv("TIDELINE_REQUIRE_TOOLS") == nullptr);  // NOLINT(concurrency-mt-unsafe)
    return kServer.pid_ != 0 ? &kServer : nullptr;
  }
  Minio(const Minio&) = delete;
  Minio& operator=(const Minio&) = delete;

  // A prefix that nothing has used.
  [[nodiscard]] RepositoryOptions place() const {
    return {.url = "s3://backups/some shard+/" + random_hex(4),
            .s3 = {.endpoint = "https://" + address_,
                   .access_key = "dummykey",
                   .secret_key = "dummysecret123",
                   .ca_file = dir_.path() / "authority"}};
  }

 private:
  Minio() {
    must(make_directories(dir_.path() / "data/backups"));
    must(make_directories(dir_.path() / "certs"));
    const Identity authority = must(make_authority("test"));
    const Identity server = must(issue_certificate(authority, "minio", {"127.0.0.1"}));
    must(replace_file(dir_.path() / "authority", authority.certificate));
    must(replace_file(dir_.path() / "certs/public.crt", server.certificate));
    must(replace_file(dir_.path() / "certs/private.key", server.key));
    // Another program may take the port before the server does.
    for (int attempt = 0; attempt < 5 && pid_ == 0; ++attempt) start();
  }

  void start() {
    address_ = must(Listener::listen({"127.0.0.1", 0}))->address().to_string();
    // setpriv ends the server if the test program crashes.
    std::vector<std::string> words = {"setpriv",
                                      "--pdeathsig",
                                      "KILL",
                                      "env",
                                      "MINIO_ROOT_USER=dummykey",
                                      "MINIO_ROOT_PASSWORD=dummysecret123",
                                      "MINIO_UPDATE=off",
                                      "MINIO_BROWSER=off",
                                      "MINIO_CALLHOME_ENABLE=off",
                                      "minio",
                                      "server",
                                      "--quiet",
                                      "--address",
                                      address_,
                                      "--certs-dir",
                                      dir_.path() / "certs",
                                      dir_.path() / "data"};
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    if (posix_spawnp(&pid_, arguments[0], nullptr, nullptr, arguments.data(), environ) != 0) pid_ = 0;
    RepositoryOptions options = place();
    options.s3.attempts = 1;
    const auto store = must(Store::open(options));
    CHECK(eventually([&] {
      if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) == pid_) pid_ = 0;
      return pid_ == 0 || (store->list("", {}).has_value() && is_healthy());
    }));
  }

  // It answers requests before it has loaded the settings of its buckets.
  [[nodiscard]] bool is_healthy() const {
    Curl curl;
    curl.set(CURLOPT_URL, ("https://" + address_ + "/minio/health/cluster").c_str());
    curl.set(CURLOPT_CAINFO, (dir_.path() / "authority").c_str());
    curl.set(CURLOPT_NOBODY, 1L);
    curl.set(CURLOPT_FAILONERROR, 1L);
    return curl.perform({}, {}) == CURLE_OK;
  }

  ~Minio() {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  ScratchDir dir_;
  std::string address_;
  pid_t pid_ = 0;
};

inline RepositoryOptions versioned_place(const std::string& bucket, bool locked) {
  RepositoryOptions options = Minio::shared()->place();
  options.url = "s3://" + bucket;
  const auto client = must(S3Client::open(bucket, options.s3));
  Blob reply;
  must(client->send({"PUT", "", {}, {}, false, {"x-amz-bucket-object-lock-enabled: true"}}, reply, {}));
  if (locked) {
    const std::string rule =
        "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"
        "<Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>";
    must(client->send({"PUT", "", {{"object-lock", ""}}, rule}, reply, {}));
  }
  return options;
}

}  // namespace tideline::repo
