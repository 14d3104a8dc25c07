// What a Transaction is made of.
#pragma once

#include "txn/draft.h"
#include "txn/leaf_hints.h"
#include "txn/notes.h"
#include "txn/parts.h"
#include "txn/reader.h"
#include "txn/transaction.h"

namespace tideline::txn {

class TransactionState {
 public:
  explicit TransactionState(Database::Parts& its_database)
      : database(its_database), reader(its_database.cache) {}

  // Snapshots.
  [[nodiscard]] Result<Snapshot::View> view_of_now();
  void hold(Lsn position);
  void let_go(Lsn position);
  void publish_oldest_snapshot();

  // Sets the row's key, leaf and stored bytes to the newest version. False if the leaf has none.
  [[nodiscard]] Result<bool> copy_newest(const Snapshot::View& view, TreeId tree, ByteView key,
                                         PageNumber hint, Row& row);

  // Writing.
  [[nodiscard]] Result<Primary*> primary();
  // Admits a write to the tree, and takes a lane for the first.
  [[nodiscard]] Result<> prepare_write(TreeId tree, bool frees_space);
  // Waits until clean-up, replay, checkpoints and the archive can take more from this session.
  void wait_for_turn(Primary& writable);
  // Logs the claim, if any, in the same Change; as an empty root, if the record is for a whole tree.
  [[nodiscard]] Result<> append(const SpaceRecord& space_record, Space::Claim* claim = nullptr);
  [[nodiscard]] Savepoint savepoint() const;
  [[nodiscard]] Result<> undo_since(const Savepoint& since);
  // Bars a commit, until a rollback to this savepoint or an earlier one.
  void spoil_since(const Savepoint& savepoint) { spoiled_since = std::min(spoiled_since, savepoint.writes); }
  Lsn log_commit();
  void end(Lsn commit_or_aborted);

  // SERIALIZABLE. The first four are called only if there are `reads`, and mostly only if this holds.
  [[nodiscard]] bool records(const Snapshot::View& view, TreeId tree) const {
    return view.records_reads && reads && !is_catalog_tree(tree);
  }
  struct Attempt {  // To write or lock a row, as things stood before it.
    Bytes key;
    std::uint64_t writes = 0;
    RowLock mode{};
  };
  void note_key_read(const Snapshot::View& view, TreeId tree, ByteView key, Columns columns, Row& row,
                     bool is_found);
  void note_key_met(const Snapshot::View& view, TreeId tree, ByteView key);  // By a write that was not made.
  void note_outcome(const Snapshot::View& view, TreeId tree, const Attempt& attempt, Row& row,
                    Outcome outcome);
  void note_given_up(TreeId tree, ByteView key);  // While it still holds the row.
  [[nodiscard]] Result<> check_reads_so_far();
  [[nodiscard]] Result<> pass_line();
  void leave_line();

  static constexpr std::uint64_t kUnspoiled = UINT64_MAX;

  Database::Parts& database;
  Waiter waiter;
  VersionReader reader;
  LeafHints hints;

  bool looked = false;  // See Transaction::take_look().
  bool open = false;
  std::uint64_t writes_for_id = 0;                  // By Transaction::claim_id().
  Isolation isolation = Isolation::kReadCommitted;  // Never kSerializable, which `reads` stands for.
  std::shared_ptr<ReadSet> reads;
  ReadJudge* judge = nullptr;
  std::shared_ptr<CommitLine::Place> place;
  std::optional<Snapshot::View>
      first_view;  // Held. After a move, it keeps the versions that the check needs.
  std::vector<Lsn> held_positions;

  LaneWriter lane;
  SharedRows::Held shared_rows;
  PagePin meta_page;     // Pinned once the catalog has been written, so that the commit cannot fail.
  PagePin receipt_page;  // Likewise, by Transaction::commit_with_receipt().
  ByteView receipt;
  PagePin fates_page;  // Likewise, by Transaction::tell_id().
  SummaryBuilder summary;
  NoteWriter notes{database.cache.log(), lane};
  TreeId noted_tree{};  // See Transaction::note_large_values_of().
  std::uint64_t spoiled_since = kUnspoiled;
  std::uint64_t writes_since_turn = 0;
  Duration backlog_patience = ChoreQueue::kFirstPatience;
  bool is_vital = false;
  bool has_dropped =
      false;  // Then its changes of the catalog count as freeing space, as those of TRUNCATE do.
  unsigned lost_races = 0;  // Outcome::kChanged in a row.

  // Kept only so that they are not allocated again.
  VersionDraft draft;
  Bytes commit_payload;
  Bytes author;
  Bytes large_reference;
  std::vector<PageNumber> large_pages;
};

}  // namespace tideline::txn
