// Reading and writing a Database.
//
//   txn.begin(Isolation::kReadCommitted);
//   Snapshot snapshot = TRY(txn.snapshot());                  // One for each statement.
//   Row row;
//   if (TRY(txn.get(snapshot, tree, key, row))) {
//     while (qualifies(row) && TRY(txn.update(snapshot, tree, row, next(row))) == Outcome::kChanged) {}
//   }
//   TRY(txn.commit());                                        // Then wait until dependency() is saved.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "txn/advisory_lock.h"
#include "txn/database.h"
#include "txn/row.h"
#include "txn/summary.h"

namespace tideline::txn {

// kSerializable is kRepeatableRead until move_to_present(), and then kReadCommitted. It commits a write only
// if all that it has read through snapshot() is still true (X13).
enum class Isolation : std::uint8_t { kReadCommitted, kRepeatableRead, kSerializable };

// The parts of a value that a reader uses. A change to the others leaves its read true.
using Columns = std::uint64_t;
inline constexpr Columns kNoColumns = 0;
inline constexpr Columns kAllColumns = UINT64_MAX;
constexpr Columns column_bit(std::size_t column) { return Columns{1} << column % 64; }

// What the check of reads asks of whoever knows their meaning.
class ReadJudge {
 public:
  virtual bool are_alike(TreeId tree, Columns columns, ByteView one, ByteView other) = 0;
  // Reads of the catalog's trees are not recorded. kConflict if what was taken from them has changed.
  virtual Result<> check_definitions() = 0;
  virtual std::string place_of(TreeId tree) = 0;  // The end of a message.

  ReadJudge() = default;
  ReadJudge(const ReadJudge&) = delete;
  ReadJudge& operator=(const ReadJudge&) = delete;
  virtual ~ReadJudge() = default;
};

// kKeys leaves Row::value empty, and so never reads a large value.
enum class Fetch : std::uint8_t { kValues, kKeys };

enum class Outcome : std::uint8_t {
  kDone,
  // READ COMMITTED only; REPEATABLE READ fails with kConflict instead of these two.
  kChanged,   // Nothing was written. The row now holds a newer version, perhaps under a new key.
  kGone,      // Erased by another transaction.
  kOwnWrite,  // Nothing was written: this transaction has changed the row since the snapshot.
  kHeld,      // Only from try_lock(): another transaction holds the row.
};

enum class Insertion : std::uint8_t {
  kDone,
  kTaken,  // The key has a row.
  kHeld,   // Another open transaction has written the key, so its outcome decides.
};

// PostgreSQL's ACCESS SHARE, ROW SHARE, ROW EXCLUSIVE, SHARE, EXCLUSIVE and ACCESS EXCLUSIVE. The first three
// are cheap.
enum class LockMode : std::uint8_t { kRead, kLockRows, kWrite, kBlockWrites, kBlockRowLocks, kExclusive };
constexpr bool is_strong(LockMode mode) { return mode >= LockMode::kBlockWrites; }

// kUnknown if no client was told the transaction's id, or that was long ago.
enum class Fate : std::uint8_t { kUnknown, kNotBegun, kOpen, kCommitted, kAborted };

struct ListedTableLock {
  std::uint64_t session = 0;
  std::uint64_t table = 0;
  LockMode mode{};
  bool granted = false;
};

// PostgreSQL's four. An erasure takes the last, and so should an update that changes a unique column.
enum class RowLock : std::uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate };

// The longest that a request for a strong table lock holds others up, however often it tries.
inline constexpr Duration kMostPatience = std::chrono::seconds(1);

// For erase()'s `moved_to`. Writers that would follow the row fail with kConflict instead.
inline constexpr ByteView kAnotherTree = "\xFF\xFF another tree";

struct WaitLimits {
  Duration lock_timeout{};    // For each wait, then kLockTimeout. Zero is no limit.
  Instant deadline = kNever;  // Then kTimeout.
};

struct KeyRange {
  ByteView from;                  // Inclusive.
  std::optional<ByteView> until;  // Exclusive.
};

// A plain value that costs nothing to take or to forget.
struct Savepoint {
  std::uint64_t writes = 0;
  VersionRef next_version;
  std::size_t table_locks = 0;
  std::size_t advisory_locks = 0;
  SummaryBuilder::Mark summary;
  std::size_t shared_rows = 0;
  std::uint64_t note_bytes = 0;
};

struct SequenceRules {
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t min = 1;
  std::int64_t max = INT64_MAX;
  bool cycle = false;
  bool operator==(const SequenceRules&) const = default;

  [[nodiscard]] bool is_past(std::int64_t one, std::int64_t other) const {
    return increment > 0 ? one > other : one < other;
  }
};

// Gives the payload for a log record that lets a sequence give these numbers.
struct RangePayload {
  std::function<Bytes(std::int64_t first, std::int64_t last)> encode;
  std::uint64_t version = 0;  // Of the names in it. A higher one begins a new range.
};

// Keeps a sequence within the leap that it would make if the log that is not archived were lost.
struct LeapGuard {
  const SequenceRules* rules = nullptr;  // Null guards nothing.
  // How far the leap from `from` goes at least. It need not tell more than whether that reaches `wanted`.
  std::function<std::optional<std::int64_t>(std::int64_t from, std::int64_t wanted)> reach;
  Lsn must_archive;  // The answer: the number may be given only once the log is archived up to here.
};

struct SequenceState {
  std::int64_t last = 0;
  bool called = false;  // Whether `last` has been given out.
};

// One of the writes of Transaction::write_batch().
struct BatchWrite {
  enum Action : std::uint8_t {
    kInsert = static_cast<std::uint8_t>(Operation::kInsert),
    kUpdate = static_cast<std::uint8_t>(Operation::kUpdate),
    kErase = static_cast<std::uint8_t>(Operation::kErase),
    // Inserts a row that has no versions, so that no snapshot misses it and no rollback removes it.
    // Only for a tree that was created after the last savepoint, and that nobody can find yet; or
    // for a row that is true whatever becomes of the transaction.
    kLoad,
  };

  Action action = kInsert;
  ByteView key;
  ByteView value;                     // Empty for kErase.
  std::optional<RowHeader> replaces;  // The version that was read; without one, whichever is newest.
};

class TransactionState;

// The commits up to a log position, and its own transaction's writes up to when it was taken. It
// holds clean-up back while it lives. It is useless after its transaction ends, and must be
// destroyed before the Transaction object.
class Snapshot {
 public:
  struct View {
    Lsn position;
    TransactionId decided{};    // Rows of earlier transactions are visible without asking,
    TransactionId unstarted{};  // and those of this one or later ones are not.
    std::uint64_t own_writes = 0;
    std::uint64_t catalog_version = 0;
    Lsn decided_at = Lsn::max();    // If `decided` is that of an earlier position.
    bool may_be_overtaken = false;  // Taken on a standby, whose clean-up is another node's.
    bool records_reads = false;

    // The horizon must not pass this.
    [[nodiscard]] Lsn oldest() const { return std::min(position, decided_at); }
  };

  Snapshot() = default;
  Snapshot(TransactionState& owner, const View& view);
  Snapshot(Snapshot&& other) noexcept;
  Snapshot& operator=(Snapshot&& other) noexcept;
  ~Snapshot();

  explicit operator bool() const { return owner_ != nullptr; }
  [[nodiscard]] Lsn position() const { return view_.position; }
  // Equal versions mean equal committed contents of the catalog trees.
  [[nodiscard]] std::uint64_t catalog_version() const { return view_.catalog_version; }
  [[nodiscard]] const View& view() const { return view_; }

 private:
  TransactionState* owner_ = nullptr;
  View view_;
};

// Holds no latch or pin between calls, so its transaction may write meanwhile.
class Cursor {
 public:
  struct State;
  explicit Cursor(std::unique_ptr<State> state);
  Cursor(Cursor&& other) noexcept;
  Cursor& operator=(Cursor&& other) noexcept;
  ~Cursor();

  // Null at the end. The row is valid until the next call, and may be passed to update() and its kin.
  [[nodiscard]] Result<Row*> next();

  // Old versions that have left the cache cost less for each row, the more rows are read in one go.
  // So a cursor that will not be abandoned may read far ahead at once, and whoever splits a scan
  // should make the parts long once they meet such versions.
  void expect_to_read_all();
  [[nodiscard]] bool met_versions_on_disk() const;

 private:
  std::unique_ptr<State> state_;
};

// One session's transactions, one after another. One thread at a time, except for cancel().
//
// Writes fail with kReadOnly on a standby, kTooLarge, kDiskFull, kConflict, kDeadlock, or as
// WaitLimits and check_interrupt() say. After any failed write, roll back, at least to a savepoint.
class Transaction {
 public:
  explicit Transaction(Database& database, std::uint64_t session = 0);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();  // Rolls back.

  void begin(Isolation isolation = Isolation::kReadCommitted);
  void set_isolation(Isolation isolation);  // Before the first snapshot().
  [[nodiscard]] bool open() const;
  // Logs the commit, if anything was written, and releases all locks without waiting for it to be
  // saved. Gives dependency(). Fails, having rolled back, after a failed rollback_to() or as the next does.
  [[nodiscard]] Result<Lsn> commit();
  // The record of this transaction's commit will also store these bytes in a page of Receipts (receipts.h).
  // They must stay as they are until it ends.
  [[nodiscard]] Result<> commit_with_receipt(PageNumber page, ByteView receipt);
  // The part of commit() that may wait for other commits, for a caller that takes a mutex around the rest.
  // Nothing may be written afterwards. Fails, having rolled back, with kConflict or as check_interrupt()
  // does.
  [[nodiscard]] Result<> prepare_commit();
  void rollback();  // Takes constant time. Harmless when nothing is open.
  [[nodiscard]] Savepoint savepoint() const;
  // Undoes later writes and releases later locks. The savepoint stays usable; later ones do not.
  [[nodiscard]] Result<> rollback_to(const Savepoint& savepoint);

  // These three are for kSerializable. The judge must outlive its use.
  void judge_reads_by(ReadJudge& judge);
  // Before the first write or lock takes its snapshot, so that it queues for busy rows. It checks the reads.
  [[nodiscard]] Result<> move_to_present();
  // kConflict if it has moved, and its reads are not all true of the present.
  [[nodiscard]] Result<> check_reads();

  // The newest commit or sequence range that this session has seen or made. Nothing derived from
  // it may leave the server until this position is saved (I7). It never falls.
  [[nodiscard]] Lsn dependency() const;
  // Whether, since the last call, the session has looked at the present: taken a new snapshot, written,
  // locked, or used a sequence. What it learnt holds only if this node was still the primary (I11).
  [[nodiscard]] bool take_look();
  [[nodiscard]] bool has_written() const;
  // The same, but claim_id() alone does not count.
  [[nodiscard]] bool has_written_data() const;
  // Whether the version is this transaction's, which then holds its row.
  [[nodiscard]] bool wrote(const RowHeader& version) const;

  // For a statement: as of now, or under REPEATABLE READ as of the transaction's first one.
  [[nodiscard]] Result<Snapshot> snapshot();
  // As of now under either isolation: for the catalog and for building an index. A snapshot older
  // than an index sees none of its entries, so use an index only if the snapshot sees its catalog row.
  // Reads through it are not recorded, unless it is shared.
  [[nodiscard]] Result<Snapshot> latest_snapshot();
  // Makes another transaction's snapshot, which must live through the call, the first of this one. Only under
  // REPEATABLE READ, and before any snapshot().
  [[nodiscard]] Result<> adopt(const Snapshot& exported);
  // Makes an earlier moment the snapshot of the whole transaction, which must not write. Before any
  // snapshot(). kInvalid if this node cannot show exactly that moment.
  [[nodiscard]] Result<> go_back_to(const Moment& moment);
  // Lets this object, which is never begun, read on another thread what `snapshot` of `owner` sees.
  // Call it on the owner's thread. While this reads, the owner must keep the snapshot and not roll
  // back, and may write only if it had already written since the snapshot. Afterwards it must
  // depend_on() this object's dependency(). With itself as the owner, a transaction just copies a snapshot.
  [[nodiscard]] Snapshot share(const Transaction& owner, const Snapshot& snapshot);
  void depend_on(Lsn position);
  // That of a latest_snapshot(), cheaply. Ask after lock_table(). While changed_catalog(), this
  // transaction sees more than the version says.
  [[nodiscard]] Result<std::uint64_t> catalog_version();
  [[nodiscard]] bool changed_catalog() const;

  // False when absent. `key` may be the row's own.
  [[nodiscard]] Result<bool> get(const Snapshot& snapshot, TreeId tree, ByteView key, Row& row,
                                 Fetch fetch = Fetch::kValues, Columns used = kAllColumns);
  // Starts loading its own state into the processor's cache.
  void warm() const;
  // For a reader that uses the row's header: under kSerializable any later version makes its read untrue.
  void note_version_read(const Snapshot& snapshot, TreeId tree, ByteView key);
  // Whether a later write, committed or not, gave the row that the snapshot sees another key.
  [[nodiscard]] Result<bool> was_moved_since(const Snapshot& snapshot, TreeId tree, const Row& seen);
  // How often it was updated since, committed or not, before anyone erased it. Nothing if that cannot be
  // told.
  [[nodiscard]] Result<std::optional<std::uint64_t>> updates_since(const Snapshot& snapshot, TreeId tree,
                                                                   const Row& seen);
  // Gives the rows of these keys that exist, in that order, and waits for the disk less than get() would.
  // It holds them all in memory, except for large values.
  [[nodiscard]] Result<Cursor> get_many(const Snapshot& snapshot, TreeId tree, std::span<const ByteView> keys,
                                        Fetch fetch = Fetch::kValues, Columns used = kAllColumns);
  // Only bring the keys' leaves into memory, all at once. They need no snapshot, and the tree may have been
  // dropped.
  // The real key begins with `known_bytes` of this one.
  void expect(TreeId tree, ByteView key, std::size_t known_bytes);
  void read_expected();
  // Whether this task has waited for the disk lately.
  [[nodiscard]] static bool prefetching_pays();
  // Copies the range. The snapshot must outlive the cursor's use.
  [[nodiscard]] Cursor scan(const Snapshot& snapshot, TreeId tree, KeyRange range = {},
                            Direction direction = Direction::kForward, Fetch fetch = Fetch::kValues,
                            Columns used = kAllColumns);
  // For splitting a scan: a key that lies about so many leaves further on, if there is one.
  [[nodiscard]] Result<std::optional<Bytes>> key_after(TreeId tree, ByteView key, std::size_t leaves);

  // Waits for any writer of the key, but not for a mere lock(). False if the key is taken, whether or
  // not the snapshot sees that; `existing` then gets the newest version. REPEATABLE READ fails with
  // kConflict if the key is free but the snapshot still sees a row there. Of `existing`, only that it exists
  // counts as read, so lock it before its value is used.
  [[nodiscard]] Result<bool> insert(const Snapshot& snapshot, TreeId tree, ByteView key, ByteView value,
                                    Row* existing = nullptr);
  // The same without the wait.
  [[nodiscard]] Result<Insertion> try_insert(const Snapshot& snapshot, TreeId tree, ByteView key,
                                             ByteView value, Row* existing = nullptr);
  // Waits and gives `row` as insert() gives `existing`, but writes nothing. False if the key is free.
  [[nodiscard]] Result<bool> get_newest(const Snapshot& snapshot, TreeId tree, ByteView key, Row& row);
  // These wait for any writer of the row, and act if `row` is still its newest version. They go
  // straight to the leaf that the row was read from. After lock() the row can be passed on to the others.
  // After Outcome::kChanged, the caller must drop all that it took from the earlier version.
  [[nodiscard]] Result<Outcome> update(const Snapshot& snapshot, TreeId tree, Row& row, ByteView value,
                                       RowLock mode = RowLock::kNoKeyUpdate);
  // kKeyShare neither waits for nor reports an update that keeps the keys, and leaves `row` as it was.
  [[nodiscard]] Result<Outcome> lock(const Snapshot& snapshot, TreeId tree, Row& row,
                                     RowLock mode = RowLock::kNoKeyUpdate);
  // Never waits.
  [[nodiscard]] Result<Outcome> try_lock(const Snapshot& snapshot, TreeId tree, Row& row,
                                         RowLock mode = RowLock::kNoKeyUpdate);
  // To change a key, erase with `moved_to` and then insert there: waiting writers follow the row.
  [[nodiscard]] Result<Outcome> erase(const Snapshot& snapshot, TreeId tree, Row& row,
                                      std::optional<ByteView> moved_to = {});
  // Erases the newest version whatever it is, as for an index entry. False when there is none.
  [[nodiscard]] Result<bool> erase_key(const Snapshot& snapshot, TreeId tree, ByteView key);
  // Makes these writes in order, far more cheaply where neighbours share a leaf, and gives how many
  // it made. It never waits: the write at which it stops needs one of the calls above.
  [[nodiscard]] Result<std::size_t> write_batch(const Snapshot& snapshot, TreeId tree,
                                                std::span<const BatchWrite> writes);

  // Whether every snapshot, on any node, sees this version or a later one.
  [[nodiscard]] Result<bool> is_settled(const RowHeader& version) const;
  // Stores a value that is no longer, and that means the same to every reader, in place of the row's. That
  // makes no version, takes no lock and is never rolled back. False if the row is large, or its version is
  // not both the newest and settled.
  [[nodiscard]] Result<bool> overwrite_settled(TreeId tree, const Row& row, ByteView value);

  // This session's commits will not list their writes to the tree, which follow from others, as an index's
  // do.
  void leave_out_of_summaries(TreeId tree);
  // The CommitPayload::author of this session's commits from now on.
  void set_author(Bytes author);
  // Lists of commits leave this one out, if it wrote only to such trees.
  void mark_as_unlisted();
  // For a few small writes that must go on while others are refused. They pass the log's limit, and may use
  // as much of the disk's reserve as deletions.
  void mark_as_vital();

  // Counts as a write, so that no other transaction ever has the id, and a commit is logged.
  [[nodiscard]] Result<TransactionId> claim_id();
  // The same for an id that a client gets, whose fate is then kept. It may leave once dependency() is saved.
  [[nodiscard]] Result<TransactionId> tell_id();
  [[nodiscard]] bool has_told_id() const;
  [[nodiscard]] Result<Fate> fate_of(std::uint64_t number);
  // Leaves these two parts as one note (notes.h), which shares the fate of the write that it must follow.
  [[nodiscard]] Result<> note(ByteView head, ByteView rest = {});
  // Until the next call or the transaction's end, a value that is_large() and is written to this tree joins
  // the notes. Its bytes are still logged only once, but it shares no page with the value that it replaces.
  void note_large_values_of(TreeId tree);
  [[nodiscard]] static bool is_large(ByteView value);
  // Stores a row that is not large and is true for ever, unless its key is taken. Every snapshot sees it, no
  // rollback removes it, and it changes no catalog version.
  [[nodiscard]] Result<> put_fact(TreeId tree, ByteView key, ByteView value);

  // Space comes back once the creation is rolled back or the drop committed, and no snapshot is
  // older. Keep other writers away from a dropped tree with lock_table().
  [[nodiscard]] Result<TreeId> create_tree(ByteView label = {});  // The label is for the commit's summary.
  [[nodiscard]] Result<> drop_tree(TreeId tree, std::string_view name = {});
  // Held to the end of the transaction. `table` is any number that the caller chooses.
  // A strong request first holds newcomers back for `patience`, by default that of DatabaseOptions.
  [[nodiscard]] Result<> lock_table(std::uint64_t table, LockMode mode, Duration patience = {});
  // The same, but false in a deadlock, which the caller must end by freeing locks.
  [[nodiscard]] Result<bool> lock_table_or_give_way(std::uint64_t table, LockMode mode,
                                                    Duration patience = {});
  // Also false once its patience is over.
  [[nodiscard]] Result<bool> try_lock_table(std::uint64_t table, LockMode mode, Duration patience = {});
  // False if it would have to wait, and may not. kTooLarge past kMaxAdvisoryLocks.
  [[nodiscard]] Result<bool> lock_advisory(const AdvisoryLock& lock, bool waits);
  // These two are for the session's locks. False if it did not hold this one.
  bool unlock_advisory(const AdvisoryLock& lock);
  void unlock_all_advisory();
  [[nodiscard]] bool holds_session_locks() const;
  [[nodiscard]] std::vector<ListedAdvisoryLock> all_advisory_locks() const;  // Of all sessions.
  [[nodiscard]] std::vector<ListedTableLock> all_table_locks() const;        // Likewise.

  // A sequence is a tree, created or well-known, that is used for nothing else. Its values ignore
  // rollbacks, and a failover may skip some. Empty when the sequence is exhausted.
  [[nodiscard]] Result<std::optional<std::int64_t>> next_value(TreeId sequence, const SequenceRules& rules,
                                                               const RangePayload& payload = {},
                                                               LeapGuard* guard = nullptr);
  [[nodiscard]] Result<> set_sequence(TreeId sequence, SequenceState state, const RangePayload& payload = {},
                                      LeapGuard* guard = nullptr);
  // Empty if never used or set. A standby gives the end of the logged range.
  [[nodiscard]] Result<std::optional<SequenceState>> read_sequence(TreeId sequence);

  // Call at the start of each statement. Forgets an earlier cancel().
  void set_limits(const WaitLimits& limits);
  void set_lock_timeout(Duration timeout);  // That alone.
  // Calls `action` now and then during a long wait for a lock.
  void on_delay(std::function<void()> action);
  void cancel();  // From any thread.
  // kCancelled, kTimeout or kStopped. Cursors ask at each leaf; other long loops should ask too.
  [[nodiscard]] Result<> check_interrupt() const;

 private:
  std::unique_ptr<TransactionState> state_;
  std::shared_ptr<const std::function<Result<>()>> check_interrupt_;  // For waits in the page cache.
};

}  // namespace tideline::txn
