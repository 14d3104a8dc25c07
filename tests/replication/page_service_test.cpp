#include "replication/page_service.h"

#include "base/memory.h"
#include "pages/page.h"
#include "pages/vacant.h"
#include "replication/fixture.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// Page N is at position N + 1 and is otherwise zeros. From kMixed on, a third are vacant and a third
// unwritten.
struct NumberedPages final : PageSource {
  static constexpr PageId kMixed{900'000};
  static constexpr PageId kGarbled{666'666};
  static constexpr PageId kDamaged{777'777};

  Result<CopyStart> begin(Lsn at_least) override {
    if (!reached.wait(at_least)) return fail(ErrorCode::kStopped, "interrupted");
    return CopyStart{at_least, 42, History().branch({1, 11}, {})};
  }
  Result<std::vector<PageRange>> changed_since(Lsn since) override {
    return std::vector<PageRange>{{PageId{since.offset()}, 2}, {PageId{90}, 1}};
  }
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override {
    Lsn newest;
    for (std::size_t i = 0; i < pages.size(); ++i) {
      if (pages[i] == kDamaged) return fail(ErrorCode::kCorrupt, "damaged on disk");
      char* page = &into[i * kPageBytes];
      std::memset(page, 0, kPageBytes);
      store(page, Lsn(number_of(pages[i]) + 1));
      seal_page(pages[i], page);
      if (pages[i] >= kMixed && number_of(pages[i]) % 3 == 1)
        make_vacant(pages[i], page, page_position(page));
      if (pages[i] >= kMixed && number_of(pages[i]) % 3 == 2) clear_page(page);
      if (pages[i] == kGarbled) page[100] = 1;
      newest = std::max(newest, page_position(page));
    }
    return newest;
  }
  Result<std::vector<Digest>> digest(PageRange range) override {
    std::vector<Digest> digests(range.count);
    for (std::uint64_t i = 0; i < range.count; ++i) digests[i].hash = number_of(range.first + i);
    return digests;
  }

  Watermark reached{Lsn(100)};
};

struct PageService : testing::Test {
  Result<Lsn> read_one(PageId page) const {
    return remote->read({&page, 1}, AlignedBuffer(kPageBytes).span());
  }

  NumberedPages source;
  std::unique_ptr<PeerServer> server = start_server();
  std::unique_ptr<PeerService> service = serve_pages(*server, source);
  std::unique_ptr<RemotePages> remote = RemotePages::at(member("n2"), server->address());
};

TEST_F(PageService, AnswersAsItsSourceDoes) {
  const CopyStart start = must(remote->begin(Lsn(50)));
  EXPECT_TRUE(start.replay_start == Lsn(50) && start.page_count == 42 && start.history.newest().id == 11);
  EXPECT_EQ(must(remote->changed_since(Lsn(7))), must(source.changed_since(Lsn(7))));
  const PageRange range{PageId{5}, 40'000};
  EXPECT_TRUE(must(remote->digest(range)) == must(source.digest(range)));

  must(parallel_for("reader", 3, 3, [&](std::size_t reader) -> Result<> {
    std::vector<PageId> pages(1100);
    for (std::size_t i = 0; i < pages.size(); ++i) pages[i] = PageId{3 * i + reader};
    const AlignedBuffer buffer(pages.size() * kPageBytes);
    EXPECT_EQ(TRY(remote->read(pages, buffer.span())), Lsn(number_of(pages.back()) + 1));
    for (std::size_t i = 0; i < pages.size(); ++i) {
      EXPECT_EQ(page_position(buffer.data() + i * kPageBytes), Lsn(number_of(pages[i]) + 1));
    }
    return {};
  }));
}

TEST_F(PageService, EmptyPagesComeOutTheSameThroughTheirBriefForm) {
  std::vector<PageId> pages(1100);
  for (std::size_t i = 0; i < pages.size(); ++i) pages[i] = NumberedPages::kMixed + (i * i / 7);
  const AlignedBuffer expected(pages.size() * kPageBytes);
  const Lsn newest = must(source.read(pages, expected.span()));
  const AlignedBuffer buffer(expected.size());
  std::ranges::fill(buffer.span(), 'x');
  EXPECT_EQ(must(RemotePages::at(member("n2"), server->address())->read(pages, buffer.span())), newest);
  EXPECT_TRUE(view_of(buffer.span()) == view_of(expected.span()));
}

TEST_F(PageService, EmptyPagesAreNotSent) {
  constexpr MessageType kReadInBrief = 6;
  const PageId first = NumberedPages::kMixed;
  const std::array request{PageId{0}, first, first + 1, first + 2};  // It begins with the service's id.
  const auto peer =
      must(PeerConnection::connect(member("n2"), server->address(), Purpose::kPages, generously()));
  must(peer->send(kReadInBrief, bytes_of(request)));
  const AlignedBuffer buffer(3 * kPageBytes);
  ByteSpan sent = buffer.span();
  must(peer->receive_with_bulk(sent, generously()));
  EXPECT_EQ(sent.size(), kPageBytes);
}

TEST_F(PageService, TheSourcesDamageIsNotTheCallers) {
  EXPECT_TRUE(fails_with(read_one(NumberedPages::kGarbled), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(read_one(NumberedPages::kDamaged), ErrorCode::kUnavailable));
  EXPECT_TRUE(read_one(PageId{1}));
}

TEST_F(PageService, ASourceThatRestartedMustBeBegunAgain) {
  must(remote->begin({}));
  service.reset();
  service = serve_pages(*server, source);
  for (int attempt = 0; attempt < 3; ++attempt)
    EXPECT_TRUE(fails_with(read_one(PageId{1}), ErrorCode::kUnavailable));
  must(remote->begin({}));
  EXPECT_TRUE(read_one(PageId{1}));
}

TEST_F(PageService, AWaitCanBeInterrupted) {
  std::jthread waiter([&] { EXPECT_TRUE(fails_with(remote->begin(Lsn(200)), ErrorCode::kStopped)); });
  sleep_for(20ms);
  remote->interrupt();
  waiter.join();
  source.reached.close();
}

TEST_F(PageService, SurvivesArbitraryRequests) {
  std::mt19937_64 random(1);
  source.reached.raise(Lsn::max());
  for (int i = 0; i < 300; ++i) {
    Bytes request(8 + random() % 3 * 8 + random() % 2, '\0');
    for (std::size_t at = 8; at < request.size(); ++at) request[at] = static_cast<char>(random());
    const auto peer =
        must(PeerConnection::connect(member("n2"), server->address(), Purpose::kPages, generously()));
    const auto reply = peer->call(random() % 6, request, generously());
    EXPECT_TRUE(reply || reply.error().code == ErrorCode::kInvalid ||
                reply.error().code == ErrorCode::kTooLarge);
  }
  EXPECT_TRUE(read_one(PageId{1}));
}

}  // namespace
}  // namespace tideline
