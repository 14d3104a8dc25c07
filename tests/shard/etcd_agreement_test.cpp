// The shard's own etcd, with members that answer as the test says.
#include "shard/etcd_agreement.h"

#include <gmock/gmock.h>

#include "runtime/task.h"
#include "support/support.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

enum class Manner : std::uint8_t { kAnswers, kRefuses, kIsSilent };

struct FakeMember {
  Bytes value = "agreed";
  std::int64_t revision = 7;
  Manner manner = Manner::kAnswers;
};
using FakeMembers = std::map<std::string, FakeMember>;  // By endpoint.

// It talks to its first endpoint. A write changes nothing, and succeeds.
class FakeGateway final : public EtcdGateway {
 public:
  FakeGateway(FakeMembers all, std::string url) : all_(std::move(all)), url_(std::move(url)) {}

  Result<EtcdReading> read(const KeyRange& keys, const std::stop_token& stop) override {
    const FakeMember& self = all_.at(url_);
    if (self.manner == Manner::kIsSilent) sleep_for(24h, stop);
    if (self.manner != Manner::kAnswers) return fail(ErrorCode::kUnavailable, "no answer");
    return EtcdReading{url_, self.revision, {{keys.from, self.value, 5}}};
  }
  Result<std::vector<EtcdMember>> members(const std::stop_token& /*stop*/) override {
    std::vector<EtcdMember> members;
    for (const auto& [url, member] : all_) members.push_back({.id = url, .client_url = url});
    return members;
  }
  Result<std::int64_t> swap(const std::string& /*key*/, std::int64_t /*expected*/, ByteView /*value*/,
                            const std::stop_token& /*stop*/) override {
    return 99;
  }
  std::vector<std::string> troubles(const std::string& /*key*/, const std::stop_token& /*stop*/) override {
    return {};
  }

  void set_password(std::string /*password*/) override {}
  Result<EtcdEntry> get(const std::string& /*key*/, const std::stop_token& /*stop*/) override {
    return unused();
  }
  Result<std::vector<EtcdEntry>> list(const std::string& /*prefix*/) override { return unused(); }
  EtcdProcesses processes(const std::stop_token& /*stop*/) override { return {}; }
  Result<> add_member(const std::string& /*peer_url*/) override { return unused(); }
  Result<> remove_member(const EtcdMember& /*member*/) override { return unused(); }

 private:
  static std::unexpected<Error> unused() { return fail(ErrorCode::kUnsupported, "not asked for"); }

  const FakeMembers all_;
  const std::string url_;
};

std::unique_ptr<Etcd> etcd_of(const FakeMembers& members) {
  return connect_with_agreement({.endpoints = {"a", "b", "c"}, .timeout = 50ms}, [=](EtcdOptions options) {
    FakeMembers all = members;
    const std::string& url = options.endpoints.front();
    all.try_emplace(url, FakeMember{.manner = Manner::kRefuses});
    return std::make_unique<FakeGateway>(std::move(all), url);
  });
}

TEST(OwnEtcd, TakesNothingFromAnOutvotedMember) {
  const auto etcd = etcd_of({{"a", {.value = "its own"}}, {"b", {}}, {"c", {}}});
  EXPECT_EQ(must(etcd->get("key")).value, "agreed");
  EXPECT_EQ(must(etcd->list("key")).front().value, "agreed");
  EXPECT_TRUE(fails_with(etcd->swap("key", 4, "its own"), ErrorCode::kConflict));
  EXPECT_EQ(must(etcd->swap("key", 4, "agreed")), 5);
  EXPECT_THAT(etcd->troubles("key"), ElementsAre(HasSubstr("hold different data")));
}

TEST(OwnEtcd, GivesNoRecordUnlessTwoMembersAgree) {
  const auto disputed = etcd_of({{"a", {.value = "its own"}}, {"b", {}}})->get("key");
  ASSERT_TRUE(fails_with(disputed, ErrorCode::kUnavailable));
  EXPECT_THAT(disputed.error().message, HasSubstr("recover-etcd"));
  const FakeMember away{.manner = Manner::kRefuses};
  EXPECT_TRUE(
      fails_with(etcd_of({{"a", {}}, {"b", away}, {"c", away}})->get("key"), ErrorCode::kUnavailable));
}

TEST(OwnEtcd, NoticesAMemberWhoseOtherKeysDifferOrThatAnswersNoRead) {
  EXPECT_THAT(etcd_of({{"a", {}}, {"b", {}}, {"c", {}}})->troubles("key"), testing::IsEmpty());
  EXPECT_THAT(etcd_of({{"a", {}}, {"b", {}}, {"c", {.revision = 8}}})->troubles("key"),
              ElementsAre(HasSubstr("at a and c hold different data")));
  EXPECT_THAT(etcd_of({{"a", {}}, {"b", {}}})->troubles("key"), ElementsAre(HasSubstr("c runs, but")));
}

TEST(OwnEtcd, DoesNotWaitForASilentMember) {
  must(etcd_of({{"a", {.manner = Manner::kIsSilent}}, {"b", {}}, {"c", {}}})->get("key"));
}

TEST(OwnEtcd, FindsAMemberThatTheSettingsLack) {
  must(etcd_of({{"a", {}}, {"b", {.manner = Manner::kIsSilent}}, {"new", {}}})->get("key"));
}

TEST(OwnEtcd, BelievesItsOnlyMember) { must(etcd_of({{"b", {}}})->get("key")); }

}  // namespace
}  // namespace tideline
