#pragma once

#include <future>
#include <map>

#include "support/storage.h"
#include "tree/leaf_stub.h"
#include "txn/parts.h"
#include "txn/transaction.h"

namespace tideline::txn {

using Contents = std::map<Bytes, Bytes>;

inline Bytes numbered_key(std::uint64_t number) { return Bytes(bytes_of(std::byteswap(number))); }

// A node whose clean-up runs only when the test says so, unless the options differ.
class TestNode {
 public:
  explicit TestNode(DatabaseOptions options = {.background_clean_up = false},
                    std::uint64_t cache_bytes = 16 * kMiB)
      : TestNode(std::move(options), {.cache_bytes = cache_bytes, .stub_rules = &leaf_stub_rules()}) {}
  TestNode(DatabaseOptions options, const PageOptions& pages) : storage(pages), options_(std::move(options)) {
    database.emplace(*storage.cache, options_);
  }

  void lead() {
    storage.lead();
    must(database->start_writing());
  }
  void restart() {
    database.reset();
    storage.crash();
    database.emplace(*storage.cache, options_);
    lead();
  }
  // Goes on until even what clean-up itself logged has been saved and cleaned up after.
  void clean_up() {
    for (Lsn end = Lsn::max(); end != storage.log->end();) {
      end = storage.log->end();
      CHECK(storage.log->saved().wait(end));
      must(database->clean_up());
    }
  }
  // Apart from the one page that each lane keeps.
  std::uint64_t used_pages() {
    const Primary& primary = *database->parts().primary.load();
    std::uint64_t used = must(primary.space->used_pages());
    for (std::size_t lane = 0; lane < primary.lanes->count(); ++lane) {
      if ((*primary.lanes)[lane].first_page != 0) --used;
    }
    return used;
  }

  TestStorage storage;
  std::optional<Database> database;

 private:
  DatabaseOptions options_;
};

inline Result<Contents> read_all(Transaction& txn, const Snapshot& snapshot, TreeId tree,
                                 Direction direction = Direction::kForward) {
  Contents contents;
  Cursor cursor = txn.scan(snapshot, tree, {}, direction);
  while (const Row* row = TRY(cursor.next())) CHECK(contents.emplace(row->key, row->value).second);
  return contents;
}

// A Transaction with one-line statements, which begins when it is first used.
class Client {
 public:
  explicit Client(TestNode& node, Isolation isolation = Isolation::kReadCommitted, std::uint64_t session = 0)
      : txn(*node.database, session), isolation_(isolation) {}

  Transaction& open() {
    if (!txn.open()) txn.begin(isolation_);
    return txn;
  }
  Snapshot statement() { return must(open().snapshot()); }
  void commit() { must(txn.commit()); }

  TreeId create() { return must(open().create_tree()); }
  Contents all(TreeId tree) { return must(read_all(txn, statement(), tree)); }
  std::optional<Bytes> get(TreeId tree, ByteView key) {
    Row row;
    return must(txn.get(statement(), tree, key, row)) ? std::optional<Bytes>(row.value) : std::nullopt;
  }
  Result<bool> insert(TreeId tree, ByteView key, ByteView value) {
    return txn.insert(statement(), tree, key, value);
  }
  Result<bool> erase(TreeId tree, ByteView key) { return txn.erase_key(statement(), tree, key); }

  // Sets the value to `next(value)`. False if there is no such row.
  template <class Next>
  Result<bool> change(TreeId tree, ByteView key, Next next) {
    const Snapshot snapshot = statement();
    Row row;
    if (!TRY(txn.get(snapshot, tree, key, row))) return false;
    Outcome outcome = Outcome::kChanged;
    while (outcome == Outcome::kChanged) outcome = TRY(txn.update(snapshot, tree, row, next(row.value)));
    return outcome == Outcome::kDone;
  }
  Result<bool> set(TreeId tree, ByteView key, ByteView value) {
    return change(tree, key, [&](ByteView) { return value; });
  }
  Result<bool> append(TreeId tree, ByteView key, ByteView tail) {
    return change(tree, key, [&](ByteView value) { return Bytes(value).append(tail); });
  }

  Transaction txn;

 private:
  Isolation isolation_;
};

// A primary with one table, of the rows a=1 and b=2.
class TransactionTest : public testing::Test {
 protected:
  // So patient that a slow machine does not change the order in which table locks are granted.
  explicit TransactionTest(Duration table_lock_patience = 24h)
      : node({.table_lock_patience = table_lock_patience, .background_clean_up = false}) {
    node.lead();
    Client setup(node);
    table = setup.create();
    must(setup.insert(table, "a", "1"));
    must(setup.insert(table, "b", "2"));
    setup.commit();
  }

  std::size_t waiting_sessions() const {
    return std::ranges::count_if(node.database->activity(),
                                 [](const Activity& one) { return !one.waits_for.empty(); });
  }

  // Starts `work` on another thread, and returns once it is waiting for a lock.
  template <class Work>
  auto blocked(Work work) {
    const std::size_t before = waiting_sessions();
    auto future = std::async(std::launch::async, std::move(work));
    while (waiting_sessions() <= before) {
      if (future.wait_for(100us) == std::future_status::ready) panic("it did not wait");
    }
    return future;
  }

  TestNode node;
  TreeId table{};
};

}  // namespace tideline::txn
