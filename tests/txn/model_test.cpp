// Random transactions against a model, with old snapshots, savepoints, clean-up and crashes.
#include <random>

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

using Tables = std::map<TreeId, Contents>;

class Workload {
 public:
  Workload(TestNode& node, std::uint64_t seed) : node_(node), random_(seed) {}

  void run_transaction() {
    Client client(node_);
    client.open();
    Tables working = committed;
    std::vector<std::pair<Savepoint, Tables>> savepoints;
    for (std::size_t steps = below(8) == 0 ? 300 : below(12); steps > 0; --steps) {
      const std::size_t choice = below(200);
      if (working.empty() || (choice == 0 && working.size() < 3)) {
        const TreeId tree = client.create();
        write_batch(client, tree, working[tree], BatchWrite::kLoad);
      } else if (choice == 1 && below(4) == 0) {
        must(client.txn.drop_tree(working.begin()->first));
        working.erase(working.begin());
      } else if (choice < 8) {
        savepoints.emplace_back(client.txn.savepoint(), working);
      } else if (choice < 12 && !savepoints.empty()) {
        savepoints.resize(1 + below(savepoints.size()));
        must(client.txn.rollback_to(savepoints.back().first));
        working = savepoints.back().second;
      } else if (choice < 16) {
        must(node_.database->clean_up());
      } else {
        auto& [tree, contents] = *std::next(working.begin(), static_cast<int>(below(working.size())));
        choice < 20 ? write_batch(client, tree, contents, BatchWrite::kInsert)
                    : write(client, tree, contents);
      }
    }
    for (const auto& [tree, contents] : working) CHECK(client.all(tree) == contents);
    if (below(4) == 0) return;
    const bool wrote = client.txn.has_written();
    const Lsn position = must(client.txn.commit());
    committed = working;
    if (wrote && keep_history) history[position] = committed;
  }

  std::size_t below(std::size_t limit) { return random_() % limit; }

  Tables committed;
  bool keep_history = false;
  std::map<Lsn, Tables> history;

 private:
  Bytes random_value(const Bytes& old) {
    Bytes value = old;
    if (below(2) == 0) {
      const std::size_t size = below(12) == 0 ? below(20000) : below(400);
      value.resize(size, static_cast<char>(random_()));
    }
    if (!value.empty()) value[below(value.size())] = static_cast<char>(random_());
    return value;
  }

  void write(Client& client, TreeId tree, Contents& contents) {
    const std::size_t number = below(150);
    const Bytes key = numbered_key(number) + Bytes(number % 50 == 0 ? kMaxKeyBytes - 8 : 0, 'k');
    const Snapshot snapshot = client.statement();
    Row row;
    const bool exists = must(client.txn.get(snapshot, tree, key, row));
    CHECK(exists == contents.contains(key) && (!exists || row.value == contents[key]));
    const Bytes value = random_value(exists ? contents[key] : Bytes());
    const std::size_t choice = below(8);
    if (!exists || choice == 0) {
      CHECK(must(client.txn.insert(snapshot, tree, key, value)) == !exists);
      contents.emplace(key, value);
      return;
    }
    if (choice % 2 == 1) CHECK(must(client.txn.lock(snapshot, tree, row)) == Outcome::kDone);
    if (choice >= 5) {
      const auto moved_to = choice == 5 ? std::optional<ByteView>("elsewhere") : std::nullopt;
      CHECK(must(client.txn.erase(snapshot, tree, row, moved_to)) == Outcome::kDone);
      contents.erase(key);
    } else if (choice >= 2) {
      CHECK(must(client.txn.update(snapshot, tree, row, value)) == Outcome::kDone);
      contents[key] = value;
    }
  }

  // Whatever the batch leaves out stays unwritten.
  void write_batch(Client& client, TreeId tree, Contents& contents, BatchWrite::Action if_absent) {
    Contents wanted;
    for (std::size_t left = below(120); left > 0; --left) wanted[numbered_key(below(150))] = random_value({});
    std::vector<BatchWrite> writes;
    for (const auto& [key, value] : wanted) {
      const BatchWrite::Action action = below(2) == 0 ? BatchWrite::kUpdate : BatchWrite::kErase;
      const bool fits = contents.contains(key) == (below(20) != 0);
      writes.push_back(
          {fits ? action : if_absent, key, fits && action == BatchWrite::kErase ? ByteView() : value});
    }
    if (below(4) == 0) std::ranges::shuffle(writes, random_);
    const Snapshot snapshot = client.statement();
    for (std::span<const BatchWrite> rest = writes; !rest.empty();) {
      const std::size_t done = must(client.txn.write_batch(snapshot, tree, rest));
      for (const BatchWrite& write : rest.first(done)) {
        CHECK((contents.erase(Bytes(write.key)) == 0) == (write.action == if_absent));
        if (write.action != BatchWrite::kErase) contents[Bytes(write.key)] = write.value;
      }
      rest = rest.subspan(std::min(done + 1, rest.size()));
    }
  }

  TestNode& node_;
  std::mt19937_64 random_;
};

void expect_tables(Client& client, const Tables& tables) {
  for (const auto& [tree, contents] : tables) {
    EXPECT_TRUE(client.all(tree) == contents);
    EXPECT_TRUE(must(read_all(client.txn, client.statement(), tree, Direction::kBackward)) == contents);
  }
}

// Erasing all rows must leave only the roots, and dropping those nothing.
void expect_no_leak(TestNode& node, const Tables& tables) {
  Client client(node);
  for (const auto& [tree, contents] : tables) {
    for (const auto& entry : contents) EXPECT_TRUE(must(client.erase(tree, entry.first)));
  }
  client.commit();
  node.clean_up();
  EXPECT_EQ(node.used_pages(), tables.size());
  for (const auto& entry : tables) must(client.open().drop_tree(entry.first));
  client.commit();
  node.clean_up();
  EXPECT_EQ(node.used_pages(), 0);
}

class ModelTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ModelTest, EverySnapshotKeepsItsContentsAndNoPageLeaks) {
  TestNode node({.background_clean_up = GetParam() % 2 == 0}, 2 * kMiB);
  node.lead();
  Workload workload(node, GetParam());
  for (int life = 0; life < 3; ++life) {
    std::list<std::pair<Client, Tables>> readers;
    for (int round = 0; round < 120; ++round) {
      workload.run_transaction();
      if (workload.below(10) == 0) {
        readers.emplace_back(std::piecewise_construct,
                             std::forward_as_tuple(node, Isolation::kRepeatableRead),
                             std::tie(workload.committed));
        (void)readers.back().first.statement();
      }
      if (workload.below(6) == 0 && !readers.empty()) {
        expect_tables(readers.front().first, readers.front().second);
        readers.pop_front();
      }
      if (workload.below(10) == 0) node.clean_up();
    }
    readers.clear();
    node.restart();
  }
  expect_no_leak(node, workload.committed);
}

TEST_P(ModelTest, AnyPrefixOfTheLogIsExactlyItsCommits) {
  TestNode primary;
  primary.lead();
  Workload workload(primary, GetParam());
  workload.keep_history = true;
  workload.history[Lsn()] = {};
  for (int round = 0; round < 60; ++round) {
    workload.run_transaction();
    if (round % 3 == 0) primary.clean_up();
  }
  primary.clean_up();
  Log& log = *primary.storage.log;
  const AlignedBuffer buffer(kMiB);

  for (int trial = 0; trial < 8; ++trial) {
    const Lsn limit(workload.below(trial == 0 ? 600 : log.end().offset()));
    TestNode successor;
    Log& prefix = *successor.storage.log;
    must(prefix.adopt(log.history()));
    while (const std::size_t size = must(log.read(prefix.end(), limit, buffer.span()))) {
      must(prefix.receive(prefix.end(), {buffer.data(), size}));
    }
    const Tables& expected = std::prev(workload.history.upper_bound(prefix.end()))->second;
    successor.lead();
    {
      Client client(successor);
      expect_tables(client, expected);
    }
    expect_no_leak(successor, expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace tideline::txn
