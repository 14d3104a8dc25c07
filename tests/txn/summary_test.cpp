#include "txn/summary.h"

#include <gmock/gmock.h>

#include "support/storage.h"

namespace tideline::txn {
namespace {

using Write = CommitSummary::Write;

TreeId tree(std::uint32_t serial) { return make_tree_id(serial, 1); }

TEST(Summary, NamesEveryTreeThatStaysWrittenHoweverLate) {
  SummaryBuilder builder;
  for (int row = 0; row < 20; ++row) builder.add(tree(100), Operation::kInsert, "key");
  const SummaryBuilder::Mark savepoint = builder.mark();
  builder.add(tree(101), Operation::kUpdate, "undone");
  builder.add(tree(100), Operation::kInsert, "undone");
  builder.truncate(savepoint);
  builder.add(tree(102), Operation::kErase, "key");
  builder.add(tree(103), Operation::kDropTree, "orders");
  const ByteView encoded = builder.finish();
  const CommitSummary summary = must(CommitSummary::decode(encoded));
  EXPECT_TRUE(summary.names_every_tree && CommitSummary::is_large(encoded));
  EXPECT_THAT(summary.later_kinds,
              testing::ElementsAre(Write{100, Operation::kInsert}, Write{102, Operation::kErase},
                                   Write{103, Operation::kDropTree, "orders"}));
}

TEST(Summary, SaysWhenItMayNotNameEveryTree) {
  const std::vector<Write> first(CommitSummary::kMaxWrites, Write{100, Operation::kInsert, "key"});
  EXPECT_TRUE(must(CommitSummary::decode(CommitSummary::encode(first))).names_every_tree);
  const Bytes as_030_wrote = CommitSummary::encode(first) + '\x28';
  EXPECT_FALSE(must(CommitSummary::decode(as_030_wrote)).names_every_tree);

  SummaryBuilder builder;
  for (std::uint32_t serial = 100; serial < 2000; ++serial) builder.add(tree(serial), Operation::kInsert, {});
  EXPECT_FALSE(must(CommitSummary::decode(builder.finish())).names_every_tree);
}

}  // namespace
}  // namespace tideline::txn
