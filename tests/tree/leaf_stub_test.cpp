#include "tree/leaf_stub.h"

#include "pages/body_check.h"
#include "pages/pending.h"
#include "tree/fixture.h"

namespace tideline {
namespace {

constexpr TreeId kTree = make_tree_id(77, 5);
constexpr PageId kLeaf{9};

class LeafStubTest : public testing::Test {
 protected:
  void start_leaf(const std::vector<Bytes>& keys, std::size_t value_bytes) {
    NodeImage image{};
    NodeEditor editor(image);
    editor.start(kTree, 0);
    editor.set_high(random_bytes(random() % 9));
    for (const Bytes& key : keys) editor.append(key, random_bytes(value_bytes));
    page = {};
    patch_body(page.data(), 0, view_of(image));
  }
  bool describe() {
    stub.body_crc = stated_body_crc(page.data());
    stub.body_check = compute_body_check(page.data());
    return rules.describe(page_body(page.data()), stub);
  }
  Bytes random_bytes(std::size_t size) {
    Bytes bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random() % 4 == 0 ? 0 : random());
    return bytes;
  }
  std::vector<Bytes> random_keys(std::size_t count) {
    std::vector<Bytes> keys(count);
    for (Bytes& key : keys) key = random_bytes(16);
    return keys;
  }
  TreeNode leaf() { return TreeNode(page_body(page.data())); }

  const StubRules& rules = leaf_stub_rules();
  std::mt19937_64 random{1};
  alignas(8) std::array<char, kPageBytes> page{};
  Stub stub;
};

TEST_F(LeafStubTest, AnInsertionChangesThePageAsTheEditorWouldWithBothChecksums) {
  for (int round = 0; round < 300; ++round) {
    start_leaf(random_keys(1 + random() % 40), random() % 60);
    ASSERT_TRUE(describe());
    Stub follower = stub;
    Bytes pending;
    for (bool useful = true; useful;) {
      const Bytes key = random_bytes(random() % 30);
      const Bytes value = random_bytes(random() % 100);
      if (leaf().find(key)) {
        ASSERT_TRUE(LeafStub(stub).may_hold(key));
        continue;
      }
      if (!LeafStub(stub).has_room(entry_bytes(key.size(), value.size()))) break;
      auto expected = load<NodeImage>(leaf().body());
      ASSERT_TRUE(NodeEditor(expected).try_append(key, value));

      Bytes runs;
      const auto [edit, leaves_use] = LeafStub::insert(kLeaf, stub, key, value, runs);
      ASSERT_TRUE(apply_edit(page.data(), true, edit, Lsn(1))) << "a checksum is wrong";
      ASSERT_EQ(ByteView(leaf().body(), kPageBodyBytes), view_of(expected));
      useful = leaves_use;
      ASSERT_EQ(rules.advance(follower, edit), useful);
      if (!useful) break;
      ASSERT_TRUE(rules.is_true_of(leaf().body(), stub));
      ASSERT_EQ(follower.view(), stub.view());
      append_copied(pending, edit, Lsn(1));
      ASSERT_EQ(LeafStub(stub).find_in(pending, key), value);
      ASSERT_EQ(LeafStub(stub).find_in(pending, leaf().key(0)), std::nullopt);
    }
  }
}

TEST_F(LeafStubTest, ARowThatALaterEditTouchedIsNotTakenFromTheEarlierOne) {
  start_leaf(random_keys(20), 40);
  ASSERT_TRUE(describe());
  Bytes runs;
  Bytes pending;
  const Edit edit = LeafStub::insert(kLeaf, stub, "key", "value", runs).edit;
  ASSERT_TRUE(apply_edit(page.data(), true, edit, Lsn(1)));
  append_copied(pending, edit, Lsn(1));
  Bytes update;
  append_run(update, leaf().value(20).data() - leaf().body(), "V");
  append_copied(pending, {kLeaf, 0, false, update}, Lsn(2));
  EXPECT_EQ(LeafStub(stub).find_in(pending, "key"), std::nullopt);
  EXPECT_FALSE(rules.advance(stub, {kLeaf, 0, false, update}));
}

TEST_F(LeafStubTest, IsSmallAndProvesMostKeysAbsent) {
  start_leaf(random_keys(80), 50);
  ASSERT_TRUE(describe());
  EXPECT_LE(stub.size, 110);
  const auto is_doubtful = [&](const Bytes& key) { return LeafStub(stub).may_hold(key); };
  EXPECT_LT(std::ranges::count_if(random_keys(10'000), is_doubtful), 350);

  std::vector<Bytes> entries;
  for (std::uint64_t entry = 0; entry < 120; ++entry)
    entries.push_back(numbered_key(entry / 30) + numbered_key(entry % 30));
  start_leaf(entries, 20);
  ASSERT_TRUE(describe());
  EXPECT_LE(stub.size, 40);
  EXPECT_TRUE(std::ranges::all_of(entries, is_doubtful));
  for (std::uint64_t owner = 0; owner < 4; ++owner)
    EXPECT_FALSE(is_doubtful(numbered_key(owner) + numbered_key(30)));
}

TEST_F(LeafStubTest, ProvesKeysAbsentThatLieBetweenCloseOnes) {
  std::vector<Bytes> keys;
  for (std::uint64_t key = 0; key < 1000; key += 10) keys.push_back(numbered_key(key));
  start_leaf(keys, 20);
  ASSERT_TRUE(describe());
  int doubtful = 0;
  for (std::uint64_t key = 5; key < 1000; key += 10)
    doubtful += LeafStub(stub).may_hold(numbered_key(key)) ? 1 : 0;
  EXPECT_LT(doubtful, 10);
}

TEST_F(LeafStubTest, OnlyALeafWithRoomAndAGapOfZerosHasOne) {
  start_leaf(random_keys(110), 50);
  EXPECT_FALSE(describe());
  start_leaf(random_keys(20), 50);
  patch_body(page.data(), TreeNode::slot_offset(kFenceSlots + 20), "x");
  EXPECT_FALSE(describe());
}

}  // namespace
}  // namespace tideline
