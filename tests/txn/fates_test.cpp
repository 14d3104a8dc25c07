#include "txn/fates.h"

#include <gtest/gtest.h>

#include "txn/fixture.h"
#include "txn/meta.h"

namespace tideline::txn {
namespace {

class TransactionFates : public testing::Test {
 protected:
  TransactionFates() { node.lead(); }

  static std::uint64_t tell(Client& client) { return number_of(must(client.open().tell_id())); }
  std::uint64_t run(bool commits) {
    Client client(node);
    const std::uint64_t number = tell(client);
    if (commits) client.commit();
    return number;
  }
  Fate fate_of(std::uint64_t number) { return must(Client(node).open().fate_of(number)); }
  void go_on_from(std::uint64_t number) {
    must(update_meta(*node.storage.cache, [&](Meta& meta) { meta.transaction_count = number; }));
    node.clean_up();
    node.restart();
  }

  TestNode node;
};

TEST_F(TransactionFates, OutlastCleanUpAndACrash) {
  std::map<std::uint64_t, Fate> fates;
  for (int i = 0; i < 200; ++i) fates[run(i % 3 != 0)] = i % 3 != 0 ? Fate::kCommitted : Fate::kAborted;
  {
    Client untold(node);
    fates[number_of(must(untold.open().claim_id()))] = Fate::kUnknown;
    untold.commit();
    const std::uint64_t open = tell(untold);
    EXPECT_EQ(fate_of(open), Fate::kOpen);
    EXPECT_EQ(fate_of(open + 1), Fate::kNotBegun);
    fates[open] = Fate::kAborted;
  }
  node.clean_up();
  node.restart();
  for (const auto& [number, fate] : fates) EXPECT_EQ(fate_of(number), fate) << number;
}

TEST_F(TransactionFates, AreForgottenAfterARoundAndNeverTakenForAnothers) {
  const std::uint64_t first = run(true);
  go_on_from(first + Fates::kNumbersKept);
  EXPECT_EQ(fate_of(first), Fate::kCommitted);
  ASSERT_EQ(run(false), first + Fates::kNumbersKept);
  EXPECT_EQ(fate_of(first), Fate::kUnknown);
  EXPECT_EQ(fate_of(first + Fates::kNumbersKept), Fate::kAborted);
}

TEST_F(TransactionFates, OfALaterRoundIgnoreATransactionThatWasOpenAllThatTime) {
  Client slow(node);
  const std::uint64_t later = tell(slow) + Fates::kNumbersKept;
  const PagePin page = must(node.database->parts().primary.load()->fates->store_told(later));
  slow.commit();
  EXPECT_EQ(fate_of(later - Fates::kNumbersKept), Fate::kUnknown);
  EXPECT_EQ(ReadLatch(page).body()[16], 1);  // Told, and not committed.
}

}  // namespace
}  // namespace tideline::txn
