#include "txn/receipts.h"

#include <gtest/gtest.h>

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

class ReceiptPages : public testing::Test {
 protected:
  static constexpr Receipts::Key kKey{'k'};
  static constexpr Receipts::Key kOtherKey{'o'};

  ReceiptPages() { node.lead(); }

  Receipts& receipts() { return *node.database->parts().primary.load()->receipts; }
  PageNumber claim(const Receipts::Key& key) {
    return must(receipts().claim(key, 7, [] {})).page;
  }
  Result<Receipts::Held> take_over(PageNumber page, const Receipts::Key& key) {
    return receipts().take_over(page, key, [] {}, now());
  }
  void write_with(PageNumber page, ByteView receipt, bool commits) {
    Client client(node);
    (void)client.create();
    must(client.txn.commit_with_receipt(page, receipt));
    commits ? client.commit() : client.txn.rollback();
    (void)client.create();
    client.commit();  // It has no receipt of its own, and must not store the last.
  }

  TestNode node;
};

TEST_F(ReceiptPages, HoldWhatTheLastCommitStoredAcrossACrash) {
  const PageNumber page = claim(kKey);
  write_with(page, "a long first one", true);
  write_with(page, "second", true);
  write_with(page, "rolled back", false);
  node.clean_up();
  node.restart();
  const Receipts::Held held = must(take_over(page, kKey));
  EXPECT_EQ(held.receipt, "second");
  EXPECT_EQ(held.role, 7U);
}

TEST_F(ReceiptPages, OpenOnlyToTheirKeyAndShowTheNextHolderNothing) {
  const PageNumber page = claim(kKey);
  write_with(page, "private", true);
  receipts().leave(page);
  EXPECT_EQ(take_over(page, kOtherKey).error().code, ErrorCode::kNotFound);
  for (const PageNumber other : {0U, 1U, page + 1, page + Space::kExtentPages, UINT32_MAX})
    EXPECT_EQ(take_over(other, kKey).error().code, ErrorCode::kNotFound) << other;
  must(take_over(page, kKey));
  receipts().wipe(page);
  const PagePin pin = must(node.storage.cache->pin(page_id(page)));
  EXPECT_FALSE(ByteView(ReadLatch(pin).body(), kPageBodyBytes).contains("private"));
  EXPECT_EQ(take_over(page, kKey).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(claim(kOtherKey), page);
  receipts().leave(page);
  EXPECT_EQ(must(take_over(page, kOtherKey)).receipt, "");
}

TEST_F(ReceiptPages, AreNotTakenOverUntilTheirSessionHasEnded) {
  int evictions = 0;
  const PageNumber page = must(receipts().claim(kKey, 7, [&] { ++evictions; })).page;
  const auto attempt = [&] { return receipts().take_over(page, kKey, [] {}, now() + 1s); };
  EXPECT_EQ(attempt().error().code, ErrorCode::kTimeout);
  EXPECT_GT(evictions, 0);
  receipts().leave(page);
  EXPECT_TRUE(attempt());
}

TEST_F(ReceiptPages, ThatNobodyResumesAreWipedAndUsedAgain) {
  const PageNumber abandoned = claim(kKey);
  const PageNumber resumed = claim(kOtherKey);
  node.clean_up();
  node.restart();
  must(take_over(resumed, kOtherKey));
  while (must(receipts().sweep(now()))) {
  }
  EXPECT_NE(claim(kKey), abandoned);
  while (must(receipts().sweep(now() + Receipts::kKeptFor))) {
  }
  EXPECT_EQ(take_over(abandoned, kKey).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(claim(kKey), abandoned);
  receipts().leave(resumed);
  EXPECT_TRUE(take_over(resumed, kOtherKey));
}

}  // namespace
}  // namespace tideline::txn
