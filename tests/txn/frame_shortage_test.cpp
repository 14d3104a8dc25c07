// Transactions in a cache that has few frames left, or none.
#include <list>

#include "base/error_cause.h"
#include "runtime/fault.h"
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

TEST(ATinyShareOfFrames, AdmitsFewerWriters) {
  TestNode primary({.background_clean_up = false}, 64 * kMiB);
  primary.lead();
  Client creator(primary);
  const TreeId table = creator.create();
  creator.commit();
  // Each page gets one edit and nothing is merged, so the edits' memory only grows.
  const ArmedFault stuck("pages.merge", [] { return Result<>(fail(ErrorCode::kDiskFull, "full")); });
  TestNode next;
  next.storage.follow(primary.storage);
  for (std::size_t number = 10'000;
       next.storage.cache->usable_pages() > next.storage.cache->capacity_pages() / 3;) {
    for (int edit = 0; edit < 50; ++edit) {
      const PagePin pin = must(primary.storage.cache->pin(PageId{number++}));
      const WriteLatch page(pin);
      Change change(*primary.storage.cache);
      change.write(page, 0, Bytes(900, 'x'));
      change.commit();
    }
    next.storage.catch_up_with(primary.storage);
  }

  next.lead();
  const std::size_t usable = next.storage.cache->usable_pages();
  ASSERT_LT(usable, next.storage.cache->capacity_pages() * 2 / 5);
  std::list<Client> writers;
  Result<> written;
  while (written) {
    const Bytes key = numbered_key(writers.size());
    if (const auto inserted = writers.emplace_back(next).insert(table, key, ""); !inserted)
      written = fail(inserted.error());
  }
  EXPECT_TRUE(failed_for(ErrorCause::kNodeBusy, written));
  EXPECT_TRUE(written.error().message.starts_with("too many transactions")) << "the frames ran out first";
  EXPECT_LT(writers.size(), next.storage.cache->capacity_pages() / 9);
}

TEST(AWaitForAFrame, EndsWhenItsStatementIsCancelled) {
  TestNode node({.background_clean_up = false}, 2 * kMiB);
  node.lead();
  Client client(node);
  const TreeId table = client.create();
  client.commit();
  PageCache& cache = *node.storage.cache;
  std::vector<PagePin> pins;
  while (pins.size() < cache.usable_pages()) pins.push_back(must(cache.pin(PageId{5000 + pins.size()})));

  Transaction& txn = client.open();
  txn.set_limits({});
  txn.cancel();
  EXPECT_TRUE(fails_with(cache.pin(PageId{4999}), ErrorCode::kCancelled));
  txn.set_limits({.deadline = now()});
  EXPECT_TRUE(fails_with(cache.pin(PageId{4999}), ErrorCode::kTimeout));
  txn.set_limits({});
  EXPECT_TRUE(fails_with(client.insert(table, "key", "value"), ErrorCode::kTooLarge));
}

}  // namespace
}  // namespace tideline::txn
