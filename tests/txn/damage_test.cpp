// Pages that a disk gives back wrong, and seeded fuzzing of what this folder decodes.
#include "support/fuzz.h"
#include "support/page_load.h"
#include "txn/fixture.h"
#include "txn/versions.h"

namespace tideline::txn {
namespace {

class DamageTest : public testing::Test {
 protected:
  // A tree of two levels with some large values, and writes that never committed.
  DamageTest() {
    node.lead();
    Client client(node);
    table = client.create();
    for (std::uint64_t row = 0; row < 200; ++row) {
      rows[numbered_key(row)] = Bytes(row % 100 == 0 ? 20'000 : 200, static_cast<char>('a' + row % 26));
      must(client.insert(table, numbered_key(row), rows[numbered_key(row)]));
    }
    client.commit();
    node.clean_up();
    for (std::uint64_t row = 0; row < 200; row += 30) must(client.set(table, numbered_key(row), "aborted"));
    CHECK(node.storage.log->saved().wait(node.storage.log->end()));
    must(node.storage.cache->checkpoint());
    sound_file = must(read_file(first_page_file(node.storage)));
  }

  void copy_with(TestNode& copy, ByteView page_file) const {
    copy.database.reset();
    copy.storage.close();
    must(remove_tree(copy.storage.dir.path()));
    std::filesystem::copy(closed.path(), copy.storage.dir.path(), std::filesystem::copy_options::recursive);
    must(replace_file(first_page_file(copy.storage), page_file));
    copy.storage.open();
    copy.database.emplace(*copy.storage.cache, DatabaseOptions{.background_clean_up = false});
    copy.storage.lead();
  }

  void close() {
    node.database.reset();
    node.storage.close();
    std::filesystem::copy(node.storage.dir.path(), closed.path(), std::filesystem::copy_options::recursive);
  }

  // Takes new pages and cleans up, which is what would spread damage, and then reads.
  Result<Contents> use(TestNode& copy) const {
    TRY(copy.database->start_writing());
    Transaction txn(*copy.database);
    txn.begin();
    TRY(txn.insert(TRY(txn.snapshot()), TRY(txn.create_tree()), "key", Bytes(100'000, 'x')));
    CHECK(copy.storage.log->saved().wait(TRY(txn.commit())));
    TRY(copy.database->clean_up());
    txn.begin();
    return read_all(txn, TRY(txn.snapshot()), table);
  }

  TestNode node;
  ScratchDir closed;
  TreeId table{};
  Contents rows;
  Bytes sound_file;
};

TEST_F(DamageTest, AnyPageZeroedGarbledOrMisplacedGivesAnErrorOrTheRightRows) {
  close();
  std::mt19937_64 random(1);
  int noticed = 0;
  for (std::size_t at = 0; at < sound_file.size(); at += kPageBytes) {
    if (page_position(&sound_file[at]) == Lsn()) continue;
    Bytes garbled = mutate(sound_file.substr(at, kPageBytes), random);
    garbled.resize(kPageBytes);
    for (const Bytes& page :
         {Bytes(kPageBytes, 0), random() % 4 == 0 ? sound_file.substr(0, kPageBytes) : garbled}) {
      TestNode copy;
      copy_with(copy, Bytes(sound_file).replace(at, kPageBytes, page));
      const Result<Contents> found = use(copy);
      EXPECT_TRUE(found ? *found == rows : found.error().code == ErrorCode::kCorrupt)
          << "page " << at / kPageBytes << ": " << (found ? "wrong rows" : found.error().message);
      noticed += found ? 0 : 1;
    }
  }
  EXPECT_GT(noticed, 20);
}

TEST_F(DamageTest, AStoreWhoseFirstPagesReadAsZerosIsNotFormattedAnew) {
  close();
  TestNode copy;
  const std::size_t wiped = Space::kExtentPages * kPageBytes;
  copy_with(copy, Bytes(sound_file).replace(0, wiped, wiped, 0));
  const Lsn end = copy.storage.log->end();
  EXPECT_TRUE(fails_with(copy.database->start_writing(), ErrorCode::kCorrupt));
  EXPECT_EQ(copy.storage.log->end(), end);
  EXPECT_TRUE(copy.storage.cache->damage());
}

TEST(Fuzz, ARowRecordThatDecodesStaysWithinItsBytes) {
  RowRecord sound{.write_number = 3, .key = "key"};
  const Bytes old = Bytes(bytes_of(RowHeader())) + "the old value";
  sound.previous = EarlierVersion::between(old, "the new value");
  Bytes encoded;
  sound.encode(RecordType::kRow, encoded);
  std::mt19937_64 random(2);
  int undone = 0;
  for (int round = 0; round < 50'000; ++round) {
    const Bytes bytes = mutate(encoded, random);
    const auto record = RowRecord::decode(bytes);
    Bytes stored = Bytes(bytes_of(RowHeader())) + "the new value";
    if (!record || !record->previous || !record->previous->restore(stored)) continue;
    ASSERT_LE(stored.size(), sizeof(RowHeader) + 13 + bytes.size());
    ++undone;
  }
  EXPECT_GT(undone, 100);
}

TEST(Fuzz, ACommitSummaryThatDecodesIsWithinItsLimits) {
  SummaryBuilder builder;
  for (int write = 0; write < 20; ++write) builder.add({}, Operation::kUpdate, "key");
  const Bytes encoded(builder.finish());
  std::mt19937_64 random(3);
  for (int round = 0; round < 50'000; ++round) {
    const auto summary = CommitSummary::decode(mutate(encoded, random));
    if (!summary) continue;
    ASSERT_LE(summary->writes.size(), CommitSummary::kMaxWrites);
  }
}

}  // namespace
}  // namespace tideline::txn
