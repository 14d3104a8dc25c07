// What a SERIALIZABLE transaction has read, and as of when (X13).
#pragma once

#include <set>
#include <vector>

#include "runtime/sync.h"
#include "txn/transaction.h"

namespace tideline::txn {

struct Read {
  [[nodiscard]] static Read of_key(TreeId tree, ByteView key, Lsn position, Columns columns);
  [[nodiscard]] static Read of_range(TreeId tree, KeyRange range, Lsn position, Columns columns);

  [[nodiscard]] KeyRange range() const;
  [[nodiscard]] bool covers(ByteView key) const { return from <= key && key < until; }

  TreeId tree{};
  Bytes from;
  Bytes until;  // Exclusive. Longer than any key if there is no bound.
  Lsn position;
  Columns columns = kAllColumns;
  bool is_one_key = false;
  // Any new version counts, even an equal one. So it is for a merged read, since a row may have changed and
  // changed back between those that it stands for.
  bool is_strict = false;
  std::set<Bytes, std::less<>> read_again;  // These keys have later reads in this one's place.

  std::uint64_t serial = 0;
  std::uint64_t locked_in_round = 0;  // See ReadSet::note_key_lock().
};

// Thread-safe, since helpers read for a session.
class ReadSet {
 public:
  // All sets share `budget`, for what they hold beyond a little each. Without it, they merge sooner.
  explicit ReadSet(std::atomic<std::int64_t>& budget) : budget_(budget) {}
  ReadSet(const ReadSet&) = delete;
  ReadSet& operator=(const ReadSet&) = delete;
  ~ReadSet();

  // Gives the number by which a Row or a cursor refers to it. Zero is none.
  std::uint64_t add(Read read);
  std::uint64_t add_keys(TreeId tree, std::span<const ByteView> keys, Lsn position, Columns columns);

  // For a cursor that was abandoned at `last_key`. Until then, all of its range counts.
  void cut_short(std::uint64_t serial, Direction direction, ByteView last_key);

  // The reader has dropped what that read showed of the key, and goes on from its version at `position`.
  // Gives the read that now stands for that.
  [[nodiscard]] std::uint64_t read_again(std::uint64_t serial, TreeId tree, ByteView key, Lsn position);
  // The version that was read is still the newest, and the transaction now holds the row.
  void note_hold(std::uint64_t serial, TreeId tree, ByteView key);
  // The same for a lock that only keeps the row from going, until note_key_locks_released().
  void note_key_lock(std::uint64_t serial, TreeId tree, ByteView key);
  void note_key_locks_released();

  // Those that others could have made untrue, in the order of their trees and keys.
  [[nodiscard]] std::vector<Read> unprotected() const;

 private:
  static constexpr std::size_t kMostBytes = 4 * kMiB;
  static constexpr std::size_t kStepBytes = 64 * kKiB;

  bool has_room() REQUIRES(mutex_);
  std::uint64_t append(Read read) REQUIRES(mutex_);
  void merge_if_large() REQUIRES(mutex_);
  Read* find(std::uint64_t serial, TreeId tree, ByteView key) REQUIRES(mutex_);

  std::atomic<std::int64_t>& budget_;
  mutable Mutex mutex_;
  std::vector<Read> reads_ GUARDED_BY(mutex_);  // By serial.
  std::uint64_t serial_ GUARDED_BY(mutex_) = 0;
  std::uint64_t round_ GUARDED_BY(mutex_) = 1;
  std::size_t bytes_ GUARDED_BY(mutex_) = 0;  // Added since the last merge.
  std::size_t allowed_bytes_ GUARDED_BY(mutex_) = kStepBytes;
};

}  // namespace tideline::txn
