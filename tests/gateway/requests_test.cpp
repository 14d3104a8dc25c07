#include "gateway/requests.h"

#include <gtest/gtest.h>

#include "pgwire/replies.h"

namespace tideline::gateway {
namespace {

Bytes request_of(std::size_t size) {
  Bytes message;
  pgwire::MessageWriter(message, 'Q').bytes(Bytes(size - 5, '\xFF'));
  return message;
}

TEST(Requests, AreKeptUntilAnswered) {
  pgwire::MemoryBudget budget = 0;
  Requests requests(budget);
  const Bytes all = request_of(10) + request_of(5) + request_of(30);
  ASSERT_TRUE(requests.append(all));
  for (const std::size_t answered : {0, 10, 15, 45}) {
    requests.forget_before(answered);
    EXPECT_EQ(requests.from(requests.begin()), all.substr(answered));
  }
  EXPECT_TRUE(requests.empty());
}

TEST(Requests, TakeAMessageWholeIfItBeginsInTheWindowHoweverItArrives) {
  for (const std::size_t piece : {1, 3, 7, 4096}) {
    pgwire::MemoryBudget budget = 8 * kMiB;
    Requests requests(budget);
    const Bytes all = request_of(9) + request_of(5) + request_of(pgwire::kRequestWindow + 100);
    for (std::size_t at = 0; at < all.size(); at += piece) {
      ASSERT_TRUE(requests.has_room()) << at;
      ASSERT_TRUE(requests.append(ByteView(all).substr(at, piece)));
    }
    EXPECT_FALSE(requests.has_room());
    requests.forget_before(all.size());
    EXPECT_TRUE(requests.has_room());
    EXPECT_EQ(budget, 8 * kMiB);
  }
}

TEST(Requests, PastTheBudgetAreRefusedAndSmallOnesNever) {
  pgwire::MemoryBudget budget = 0;
  Requests requests(budget);
  EXPECT_EQ(requests.append(request_of(kMiB)).error().code, ErrorCode::kTooLarge);
  EXPECT_TRUE(requests.append(request_of(kFreeBufferBytes)));
  EXPECT_EQ(requests.end(), kFreeBufferBytes);
  EXPECT_EQ(budget, 0);
}

}  // namespace
}  // namespace tideline::gateway
