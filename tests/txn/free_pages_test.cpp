#include "txn/fixture.h"

namespace tideline::txn {
namespace {

TEST_F(TransactionTest, CleanUpBelievesNothingThatAFreePageHolds) {
  std::optional<Client> held(node);
  Client& client = *held;
  const TreeId staging = client.create();
  for (int row = 0; row < 2000; ++row) must(client.insert(staging, numbered_key(row), Bytes(200, 's')));
  client.commit();
  node.clean_up();
  // While it is open nothing later settles, so a restart repeats the clean-up.
  std::optional<Client> batch(node);
  must(batch->insert(table, "c", "3"));
  for (int row = 3; row < 2000; ++row) must(client.erase(staging, numbered_key(row)));
  client.commit();

  std::map<PageNumber, Bytes> alive;
  for (PageNumber page = Space::kExtentPages; page < 1000; ++page) {
    if (!must(Space::owns(*node.storage.cache, serial_of(staging), page))) continue;
    const PagePin pin = must(node.storage.cache->pin(page_id(page)));
    alive[page] = ByteView(ReadLatch(pin).body(), kPageBodyBytes);
  }
  ASSERT_TRUE(alive.contains(root_of(staging)));
  must(client.open().drop_tree(staging));
  client.commit();
  node.clean_up();

  Lsn revived;
  for (const auto& [page, body] : alive) {
    const PagePin pin = must(node.storage.cache->pin(page_id(page)));
    const WriteLatch latch(pin);
    Change change(*node.storage.cache);
    change.write(latch, 0, body);
    revived = change.commit();
  }
  ASSERT_TRUE(node.storage.log->saved().wait(revived));
  batch.reset();
  held.reset();
  node.restart();
  node.clean_up();
  for (const auto& [page, body] : alive) {
    const PagePin pin = must(node.storage.cache->pin(page_id(page)));
    ASSERT_LE(ReadLatch(pin).position(), revived) << "free page " << page << " was edited";
  }
}

}  // namespace
}  // namespace tideline::txn
