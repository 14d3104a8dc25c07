// What a real server seldom does, from a scripted one.
#include <gmock/gmock.h>

#include <ranges>

#include "repo/fixture.h"
#include "repo/minio.h"
#include "repo/store/s3_client.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

constexpr std::string_view kAskedType = "<the type that was asked for>";

// As S3 does it.
std::string with_asked_type(std::string reply, const std::string& request) {
  constexpr std::string_view kAsking = "response-content-type=application%2F";
  const std::size_t place = reply.find(kAskedType);
  if (place == std::string::npos || !request.contains(kAsking)) return reply;
  const std::size_t from = request.find(kAsking) + kAsking.size();
  return reply.replace(place, kAskedType.size(),
                       "application/" + request.substr(from, request.find(' ', from) - from));
}

// Gives each connection the next reply. An empty one is silence.
class ScriptedServer {
 public:
  explicit ScriptedServer(std::vector<std::string> replies)
      : thread_([this, replies = std::move(replies)] {
          for (const std::string& reply : replies) {
            auto stream = listener_->accept();
            if (!stream) return;
            std::string request;
            for (std::array<char, 4096> buffer{}; !request.contains("\r\n\r\n");) {
              const std::size_t size = (*stream)->read_some(buffer).value_or(0);
              if (size == 0) break;  // The client has run out of time.
              request.append(buffer.data(), size);
            }
            ++requests;
            (void)(*stream)->write(with_asked_type(reply, request));
            // Closing with a body unread would reset the connection.
            if (reply.empty() || !request.starts_with("GET")) open_.push_back(*std::move(stream));
          }
        }) {}
  ScriptedServer(const ScriptedServer&) = delete;
  ScriptedServer& operator=(const ScriptedServer&) = delete;
  ~ScriptedServer() { listener_->shutdown(); }

  [[nodiscard]] RepositoryOptions place(int attempts, Duration timeout = 60s) const {
    return {.url = "s3://bucket",
            .s3 = {.endpoint = "http://" + listener_->address().to_string(),
                   .access_key = "a",
                   .secret_key = "b",
                   .timeout = timeout,
                   .attempts = attempts}};
  }
  [[nodiscard]] std::unique_ptr<Store> store(int attempts, Duration timeout = 60s) const {
    return must(Store::open(place(attempts, timeout)));
  }

  std::atomic<int> requests = 0;

 private:
  std::unique_ptr<Listener> listener_ = must(Listener::listen({"127.0.0.1", 0}));
  std::vector<std::unique_ptr<Stream>> open_;
  std::jthread thread_;
};

std::string reply(int status, std::string_view body, std::size_t missing_bytes = 0,
                  std::string_view headers = fmt::format("ETag: \"tag\"\r\nContent-Type: {}\r\n",
                                                         kAskedType)) {
  return fmt::format("HTTP/1.1 {} X\r\nConnection: close\r\nContent-Length: {}\r\n{}\r\n{}", status,
                     body.size() + missing_bytes, headers, body);
}

std::string receipt_for(ByteView contents) {
  return reply(200, "", 0,
               fmt::format("ETag: \"tag\"\r\nx-amz-checksum-crc32c: {}\r\n", crc32c_text(contents)));
}

TEST(S3, RetriesOverloadAndABrokenReply) {
  const ScriptedServer server(
      {reply(503, "<Error><Code>SlowDown</Code></Error>"), reply(200, "who", 2), reply(200, "whole")});
  Blob blob;
  must(server.store(3)->get("key", blob, {}));
  EXPECT_EQ(blob.view(), "whole");
}

TEST(S3, RetriesATemporaryRedirect) {
  const ScriptedServer server(
      {reply(307, "<Error><Code>TemporaryRedirect</Code></Error>"), reply(200, "whole")});
  Blob blob;
  EXPECT_TRUE(server.store(2)->get("key", blob, {}));
}

TEST(S3, TakesATokenThatMustBeRefreshedForAMatterOfCredentials) {
  const ScriptedServer server({reply(400, "<Error><Code>TokenRefreshRequired</Code></Error>")});
  Blob blob;
  EXPECT_TRUE(fails_with(server.store(1)->get("key", blob, {}), ErrorCode::kDenied));
}

TEST(S3, RetriesSilence) {
  constexpr int kAttempts = 20;  // On a slow machine a reply may seem silent too.
  std::vector<std::string> replies(kAttempts, reply(200, "whole"));
  replies.front().clear();
  const ScriptedServer server(replies);
  Blob blob;
  must(server.store(kAttempts, 1s)->get("key", blob, {}));
  EXPECT_EQ(blob.view(), "whole");
}

TEST(S3, NeverTakesAFailureForAbsence) {
  const ScriptedServer server(
      {reply(500, ""), reply(404, "a proxy's page"), reply(403, ""), reply(200, "<html/>"),
       reply(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")});
  const auto store = server.store(1);
  Blob blob;
  EXPECT_TRUE(fails_with(store->get("key", blob, {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(store->get("key", blob, {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(store->get("key", blob, {}), ErrorCode::kDenied));
  EXPECT_TRUE(fails_with(store->list("", {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(store->list("", {}), ErrorCode::kUnavailable));
}

TEST(S3, TakesNoStrangersPageForSuccess) {
  const std::string page =
      reply(200, "<html>Back soon</html>", 0, "ETag: \"page\"\r\nContent-Type: text/html\r\n");
  const std::string blank = reply(200, "", 0, "");
  const ScriptedServer server({page, blank, page, blank, page});
  const auto store = server.store(1);
  Blob blob;
  for (int i = 0; i < 2; ++i)
    EXPECT_TRUE(fails_with(store->put("key", Blob("x"), {}), ErrorCode::kUnavailable));
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(fails_with(store->get("key", blob, {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(store->remove("key", {}), ErrorCode::kUnavailable));
}

std::string listing_of(std::string_view prefix, std::string_view contents = "") {
  return reply(200,
               fmt::format("<ListBucketResult><Prefix>{}</Prefix>{}</ListBucketResult>", prefix, contents));
}

TEST(S3, OnlyItsOwnAnswerSaysThatAnObjectExists) {
  const std::string notice = reply(200, "{}", 0, "ETag: \"notice\"\r\nContent-Type: application/json\r\n");
  const auto object = [](std::string_view tag) {
    return listing_of(
        "key", fmt::format("<Contents><Key>key</Key><Size>2</Size><ETag>\"{}\"</ETag></Contents>", tag));
  };
  const ScriptedServer server({notice, notice, notice, object("other"), notice, listing_of("key"), notice,
                               object("notice"), reply(412, "")});
  const auto store = server.store(1);
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(fails_with(store->has("key", {}), ErrorCode::kUnavailable));
  EXPECT_FALSE(must(store->has("key", {})));
  EXPECT_TRUE(must(store->has("key", {})));  // From a server that ignores the wish for a type.
  EXPECT_TRUE(fails_with(store->put("key", Blob("x"), {}), ErrorCode::kUnavailable));
}

// A notice of maintenance is often served from another bucket.
TEST(S3, OnlyItsOwnAnswerSaysThatAnObjectIsAbsent) {
  const std::string absent = reply(404, "<Error><Code>NoSuchKey</Code><Key>bucket/key</Key></Error>");
  const ScriptedServer server(
      {absent, absent, absent, listing_of(""), listing_of(""), absent, listing_of("key")});
  const auto store = server.store(1);
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(fails_with(store->has("key", {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(store->list("log", {}), ErrorCode::kUnavailable));
  EXPECT_FALSE(must(store->has("key", {})));
}

TEST(S3, ACopyCountsOnlyWithItsResultAndNeedsNoCondition) {
  const ScriptedServer server({reply(200, ""), reply(200, "<Error><Code>InternalError</Code></Error>"),
                               reply(501, "<Error><Code>NotImplemented</Code></Error>"),
                               reply(200, "<CopyObjectResult/>")});
  const auto store = server.store(1);
  for (int i = 0; i < 2; ++i)
    EXPECT_TRUE(fails_with(store->put_beside("a", "b", Blob("x"), {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(store->put_beside("a", "b", Blob("x"), {}));
}

TEST(S3, AnObjectIsStoredOnlyWhenTheServerVouchesForItsBytes) {
  const std::string by_md5 = reply(200, "", 0, "ETag: \"9dd4e461268c8034f5c8564e155c67a6\"\r\n");
  const ScriptedServer server({receipt_for("x"), by_md5, reply(200, ""), reply(200, "x"), receipt_for("y"),
                               reply(200, "y"), reply(200, ""),
                               reply(404, "<Error><Code>NoSuchKey</Code><Key>key</Key></Error>")});
  const auto store = server.store(1);
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(store->put("key", Blob("x"), {}));
  for (int i = 0; i < 2; ++i)
    EXPECT_TRUE(fails_with(store->put("key", Blob("x"), {}), ErrorCode::kUnavailable));
}

TEST(S3, KeepsDeleteMarkersWhenAListingOfVersionsIsCut) {
  const ScriptedServer server(
      {reply(204, "", 0, "x-amz-delete-marker: true\r\n"),
       reply(200,
             "<ListVersionsResult><IsTruncated>true</IsTruncated><DeleteMarker><Key>key"
             "</Key><VersionId>2</VersionId></DeleteMarker></ListVersionsResult>"),
       reply(200, "<DeleteResult/>")});
  EXPECT_GT(must(server.store(1)->remove_all(std::array{std::string("key")}, {})), 0);
  EXPECT_EQ(server.requests, 2);
}

TEST(S3, FollowsAListingThroughEmptyPages) {
  const auto page = [](std::string_view inside) {
    return reply(200, fmt::format("<ListBucketResult>{}</ListBucketResult>", inside));
  };
  const ScriptedServer server(
      {page("<IsTruncated>true</IsTruncated><NextContinuationToken>1</NextContinuationToken>"),
       page("<NextContinuationToken>2</NextContinuationToken>"),
       page("<IsTruncated>false</IsTruncated><Contents><Key>last</Key><Size>1</Size></Contents>")});
  EXPECT_EQ(must(server.store(1)->list("", {})).objects.size(), 1);
}

TEST(S3, SweepsOnlyItsOwnUploads) {
  std::string uploads;
  for (const char* key : {"videos/holiday", "backups/b/pages/0",
                          "backups/b/pages/0000000000000000-0000000000000001-0000000000000002"}) {
    uploads +=
        fmt::format("<Upload><Key>{}</Key><UploadId>1</UploadId><Initiated>2001</Initiated></Upload>", key);
  }
  const ScriptedServer server(
      {reply(200, "<ListMultipartUploadsResult>" + uploads + "</ListMultipartUploadsResult>"), reply(204, ""),
       reply(204, "")});
  must(server.store(1)->sweep(wall_now(), {}));
  EXPECT_EQ(server.requests, 2);
}

TEST(S3, StopsWhileTheServerHangs) {
  const ScriptedServer server({""});
  const auto store = server.store(1, 24h);
  const std::jthread caller([&](const std::stop_token& stop) {
    EXPECT_TRUE(fails_with(store->put("key", Blob("x"), stop), ErrorCode::kStopped));
  });
  ASSERT_TRUE(eventually([&] { return server.requests == 1; }));
}

TEST(S3, InsistsOnTlsThatItCanVerify) {
  const S3Options plain{.endpoint = "http://s3.invalid", .access_key = "a", .secret_key = "b"};
  EXPECT_TRUE(fails_with(Store::open({.url = "s3://bucket", .s3 = plain}), ErrorCode::kInvalid));
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  RepositoryOptions options = Minio::shared()->place();
  options.s3.ca_file.clear();
  EXPECT_TRUE(fails_with(must(Store::open(options))->list("", {}), ErrorCode::kDenied));
}

TEST(S3, NamesWrongCredentialsAndAMissingBucket) {
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  RepositoryOptions options = Minio::shared()->place();
  options.url = "s3://absent";
  EXPECT_THAT(must(Repository::open(options))->connect({}).error().message,
              testing::HasSubstr("create the bucket"));
  options = Minio::shared()->place();
  options.s3.secret_key = "not-the-secret";
  const auto refused = must(Repository::open(options))->connect({});
  ASSERT_TRUE(fails_with(refused, ErrorCode::kDenied));
  EXPECT_THAT(refused.error().message, testing::Not(testing::HasSubstr("not-the-secret")));
}

// Gives how many versions and delete markers are left after one small and one large object were removed.
std::size_t versions_left(const std::string& bucket, bool locked) {
  const RepositoryOptions options = versioned_place(bucket, locked);
  const auto client = must(S3Client::open(bucket, options.s3));
  Blob reply;
  const auto store = must(Store::open(options));
  const std::vector<std::string> keys = {"log/large", "log/small"};
  must(store->put(keys[0], Blob(Bytes(17 * kMiB, 'x')), {}));
  for (const char* key : {"log/small", "log/small-stays", "single"}) must(store->put(key, Blob("x"), {}));
  EXPECT_EQ(must(store->remove_all(keys, {})), locked ? 17 * kMiB + 1 : 0);
  must(store->remove("single", {}));
  EXPECT_EQ(must(store->list("log", {})).objects.size(), 1);
  must(client->send({"GET", "", {{"versions", ""}}}, reply, {}));
  std::size_t left = 0;
  for (std::size_t at = 0; (at = reply.view().find("<VersionId>", at + 1)) != ByteView::npos;) ++left;
  return left;
}

TEST(S3, FreesOldVersionsOrSaysThatTheyAreLocked) {
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  EXPECT_EQ(versions_left("versioned", false), 1);
  EXPECT_EQ(versions_left("locked", true), 7);
}

TEST(S3, ARemovalThatIsCutShortHidesNoVersionFromTheNext) {
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  const std::string bucket = "cut-" + random_hex(4);
  const RepositoryOptions options = versioned_place(bucket, false);
  const auto store = must(Store::open(options));
  for (const char* key : {"plan", "piece"}) must(store->put(key, Blob("x"), {}));
  must(store->remove("plan", {}));
  {
    std::atomic<int> requests = 0;
    const ArmedFault cut("repo.s3.request", [&]() -> Result<> {
      return ++requests > 1 ? fail(ErrorCode::kStopped, "injected") : Result<>();
    });
    EXPECT_FALSE(store->remove("piece", {}));
  }
  if (must(store->has("piece", {}))) must(store->remove("piece", {}));
  Blob versions;
  must(must(S3Client::open(bucket, options.s3))->send({"GET", "", {{"versions", ""}}}, versions, {}));
  EXPECT_FALSE(versions.view().contains("<Version>"));
}

TEST(S3, TellsLapsedCredentialsFromABodyDamagedOnItsWay) {
  const ScriptedServer server({reply(400, "<Error><Code>IncompleteBody</Code></Error>"),
                               reply(400, "<Error><Code>XAmzContentSHA256Mismatch</Code></Error>"),
                               reply(400, "<Error><Code>ExpiredToken</Code></Error>")});
  EXPECT_TRUE(fails_with(server.store(4)->put("key", Blob("x"), {}), ErrorCode::kDenied));
  EXPECT_EQ(server.requests, 3);
}

TEST(S3, WaitsForCredentialsThatAreRenewedLate) {
  const ScratchDir dir;
  const ScriptedServer server({reply(400, "<Error><Code>ExpiredToken</Code></Error>"),
                               reply(403, "<Error><Code>AccessDenied</Code></Error>")});
  RepositoryOptions options = server.place(1);
  options.s3.access_key = options.s3.secret_key = "";
  options.s3.credentials_file = dir.path() / "key";
  must(replace_file(options.s3.credentials_file, R"({"AccessKeyId": "a", "SecretAccessKey": "b"})"));
  const auto store = must(Store::open(options));
  EXPECT_TRUE(fails_with(store->put("key", Blob("x"), {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(store->put("key", Blob("x"), {}), ErrorCode::kDenied));
}

TEST(S3, SignsWithTheDefaultOrTheOnlyProfile) {
  const auto profile = [](std::string_view name) {
    return fmt::format("[{0}]\r\naws_access_key_id = {0}\r\naws_secret_access_key = s\r\n", name);
  };
  const std::string other = profile("other") + "aws_session_token = theirs\n";
  EXPECT_EQ(must(S3Key::parse(other + profile("default"))), (S3Key{"default", "s"}));
  EXPECT_EQ(must(S3Key::parse(profile("default") + other)), (S3Key{"default", "s"}));
  EXPECT_EQ(must(S3Key::parse(other)).id, "other");
  EXPECT_TRUE(fails_with(S3Key::parse(other + profile("third")), ErrorCode::kInvalid));
}

TEST(S3, UnderObjectLockNothingPilesUpInOneFolder) {
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  const RepositoryOptions options = versioned_place("piles", true);
  Shard shard(options);
  const auto versions_under = [client =
                                   must(S3Client::open("piles", options.s3))](const std::string& prefix) {
    Blob reply;
    must(client->send({"GET", "", {{"versions", ""}, {"prefix", prefix}}}, reply, {}));
    return std::ranges::distance(std::views::split(reply.view(), std::string_view("<Version>"))) - 1;
  };
  Pulse pulse{.history = shard.first.log->history(), .interval = 1ms, .admitted = true};
  for (const std::uint64_t count : {1, 2, 3, 127, 128, 129, 16'383, 16'384, 16'385}) {
    pulse.count = count;
    must(store_pulse(*shard.repository, pulse, {}));
    if (count == 2) continue;  // Its removal of the first one shows the lock.
    ASSERT_EQ(must(read_pulses(*must(Repository::open(options)), {})).at(0).count, count);
  }
  EXPECT_EQ(versions_under("pulses/"), 2);
  EXPECT_EQ(versions_under("pulses-0/"), 2);
  must(remove_pulses(*shard.repository, pulse.timeline(), {}));
  EXPECT_TRUE(must(read_pulses(*shard.repository, {})).empty());

  shard.back_up();
  shard.commit_many(1);
  shard.back_up();
  ASSERT_EQ(must(expire(*shard.repository, 1, false, {})).removed.size(), 1);
  const auto before = versions_under("backups/");
  must(expire(*shard.repository, 1, false, {}));
  EXPECT_EQ(versions_under("backups/"), before);
}

TEST(S3, RefusesToWriteToAServerThatOverwrites) {
  const Shard shard;
  const std::string identity = reply(200, must(read_file(shard.root() / "repository")));
  const ScriptedServer server({identity, reply(503, ""), identity,
                               receipt_for(must(read_file(shard.root() / "repository"))), identity,
                               reply(412, "<Error><Code>PreconditionFailed</Code></Error>")});
  const auto repository = must(Repository::open(server.place(1)));
  EXPECT_TRUE(fails_with(repository->connect_to_write({}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(repository->connect_to_write({}), ErrorCode::kUnsupported));
  EXPECT_TRUE(repository->connect_to_write({}));
}

}  // namespace
}  // namespace tideline::repo
