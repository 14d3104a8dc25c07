#include "repair/page_comparison.h"

#include <gmock/gmock.h>

#include "pages/page.h"

namespace tideline {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kPages = 3000;
constexpr PageId kOddPage{2500};

// All its pages were written at position 10, except one, which a test scripts.
class ScriptedNode : public PageSource {
 public:
  struct Version {
    std::uint64_t position;
    char content;
  };
  // Given how far the node has been asked to apply the log.
  std::function<Version(std::uint64_t applied)> odd_page = [](std::uint64_t) { return Version{10, 'a'}; };
  std::optional<Error> failure;

  Result<CopyStart> begin(Lsn at_least) override {
    applied_ = std::max(applied_.load(), at_least.offset());
    return CopyStart{Lsn(applied_), kPages, {}};
  }
  Result<std::vector<PageRange>> changed_since(Lsn /*since*/) override { return {}; }
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override {
    for (std::size_t i = 0; i < pages.size(); ++i) make(pages[i], &into[i * kPageBytes]);
    return Lsn(applied_);
  }
  Result<std::vector<Digest>> digest(PageRange range) override {
    if (failure) return fail(*failure);
    std::vector<Digest> digests;
    std::array<char, kPageBytes> page{};
    for (std::uint64_t i = 0; i < range.count; ++i) {
      make(range.first + i, page.data());
      digests.push_back(Digest::of(page.data()));
    }
    return digests;
  }

 private:
  void make(PageId id, char* page) {
    const Version version = id == kOddPage ? odd_page(applied_) : Version{10, 'a'};
    clear_page(page);
    patch_body(page, 0, {&version.content, 1});
    store(page, Lsn(version.position));
    seal_page(id, page);
  }

  std::atomic<std::uint64_t> applied_ = 100;
};

class PageComparisonTest : public testing::Test {
 protected:
  using Version = ScriptedNode::Version;

  void fix(std::size_t node, Version version) {
    nodes_.at(node).odd_page = [=](std::uint64_t) { return version; };
  }
  Result<PageComparison> compare() {
    const std::vector<ComparedNode> named = {
        {"n1", &nodes_.at(0)}, {"n2", &nodes_.at(1)}, {"n3", &nodes_.at(2)}};
    return compare_pages(named, [](std::uint64_t, std::uint64_t) {});
  }
  std::string findings() {
    std::string text;
    const PageComparison comparison = compare().value();
    for (const auto& [node, what, page] : comparison.differences) text += fmt::format("{}: {};", node, what);
    return text;
  }

  std::array<ScriptedNode, 3> nodes_;
};

TEST_F(PageComparisonTest, EqualNodesPass) {
  EXPECT_EQ(findings(), "");
  EXPECT_EQ(compare()->pages, kPages);
}

TEST_F(PageComparisonTest, OtherContentAtOnePositionIsLaidOnTheMinorityEvenIfItIsThePrimary) {
  fix(0, {10, 'b'});
  EXPECT_EQ(findings(), "n1: page 2500 at 0/A differs from n2's;");
}

TEST_F(PageComparisonTest, ALostWriteIsFound) {
  fix(1, {5, 'z'});
  EXPECT_EQ(findings(), "n2: page 2500 is at 0/5 and lacks the change at 0/A;");
}

TEST_F(PageComparisonTest, APageOfAnAbandonedTimelineIsLaidOnItsNode) {
  fix(0, {50, 'z'});
  EXPECT_EQ(findings(), "n1: page 2500 has a change at 0/32 that most nodes do not;");
  EXPECT_FALSE(compare()->differences.at(0).page);
}

TEST_F(PageComparisonTest, ALaggingNodeIsReadAgain) {
  fix(0, {150, 'b'});
  fix(1, {150, 'b'});
  nodes_[2].odd_page = [](std::uint64_t applied) {
    return applied < 150 ? Version{10, 'a'} : Version{150, 'b'};
  };
  EXPECT_EQ(findings(), "");
}

TEST_F(PageComparisonTest, AWrongCopyThatFirstLaggedIsFound) {
  fix(0, {150, 'b'});
  fix(1, {150, 'b'});
  nodes_[2].odd_page = [](std::uint64_t applied) {
    return applied < 150 ? Version{10, 'a'} : Version{150, 'c'};
  };
  EXPECT_EQ(findings(), "n3: page 2500 at 0/96 differs from n1's;");
}

TEST_F(PageComparisonTest, ABusyPageIsDecidedButCannotHideANodeThatMissesItsChanges) {
  nodes_[0].odd_page = [](std::uint64_t applied) { return Version{applied + 7, 'x'}; };
  for (const std::size_t node : {1, 2}) {
    nodes_.at(node).odd_page = [](std::uint64_t applied) { return Version{applied, 'y'}; };
  }
  const PageComparison busy = compare().value();
  EXPECT_EQ(busy.difference_count, 0U);
  EXPECT_EQ(busy.busy_pages, 1U);

  fix(1, {10, 'a'});
  fix(2, {10, 'a'});
  EXPECT_THAT(findings(), HasSubstr("n3: page 2500 is at 0/A and lacks"));
}

TEST_F(PageComparisonTest, DamageIsAFindingButSilenceIsNoVerdict) {
  nodes_[1].failure = Error{ErrorCode::kCorrupt, "page 7 is damaged"};
  EXPECT_THAT(findings(), HasSubstr("n2: page 7 is damaged"));
  nodes_[1].failure = Error{ErrorCode::kUnavailable, "gone"};
  EXPECT_EQ(compare().error().message, "n2: gone");
}

}  // namespace
}  // namespace tideline
