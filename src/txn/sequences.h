#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>

#include "runtime/latch.h"
#include "runtime/sync.h"
#include "tree/space.h"
#include "txn/archived_numbers.h"
#include "txn/database.h"
#include "txn/transaction.h"

namespace tideline::txn {

// From a sequence's state, which is empty before its first use: the value to count as given. Empty leaves it.
using SequenceMove = std::function<std::optional<std::int64_t>(std::optional<SequenceState>)>;

// For a sequence whose draws have a LeapGuard.
struct GuardedMove {
  const SequenceRules* rules = nullptr;
  bool is_leap = false;
};

// On a primary. No session draws between the look and the move, and a full disk does not refuse it.
[[nodiscard]] Result<> move_sequence(Database& database, TreeId sequence, const SequenceMove& choose,
                                     const RangePayload& payload = {}, GuardedMove guarded = {});

// A sequence as it was before a change of the catalog, and as it is afterwards. The trees may be the same.
struct SequenceChange {
  TreeId earlier_tree;
  LeapGuard earlier_guard;
  TreeId tree;
  SequenceRules rules;
  Bytes payload;  // For records that give no number.
};

// A loss may undo the change, and then leaps by the earlier definition. So from the commit of `changer` until
// the archive has that, the sequence's guard lets no number out that lies beyond the earlier leap.
// `changer` must have changed the catalog already.
[[nodiscard]] Result<> keep_within_earlier_leap(Database& database, const Transaction& changer,
                                                const SequenceChange& change);

// Just before `changer` commits. It cannot wait for the archive to have that commit, so what it drew after
// its changes is reserved under the earlier definitions, whose leaps then begin there. Gives how far the log
// must be archived first, or zero.
[[nodiscard]] Result<Lsn> reserve_drawn_numbers(Database& database, const Transaction& changer);

// A sequence's tree has no versions. Its first entry is a state that no value given out is past. A guarded
// one has its limits in a second. Each call raises `dependency` to the record that its answer relies on.
// Thread-safe.
class Sequences {
 public:
  static constexpr std::uint64_t kValuesPerRange = 1024;  // One record lets a sequence give so many.

  // For these two, `guard` may be null.
  [[nodiscard]] Result<std::optional<std::int64_t>> next(Database::Parts& database, TreeId sequence,
                                                         const SequenceRules& rules,
                                                         const RangePayload& payload, LeapGuard* guard,
                                                         Lsn& dependency);
  [[nodiscard]] Result<> set(Database::Parts& database, TreeId sequence, SequenceState state,
                             const RangePayload& payload, LeapGuard* guard, Lsn& dependency);
  [[nodiscard]] Result<> note_change(Database::Parts& database, const Transaction& changer,
                                     const SequenceChange& change);
  [[nodiscard]] Result<Lsn> reserve_drawn(Database::Parts& database, const Transaction& changer);
  // Before a transaction that has changed the catalog gives up its locks. `commit` is zero for a rollback.
  void end_changes(Database::Parts& database, const Transaction& changer, Lsn commit);
  [[nodiscard]] Result<> move(Database::Parts& database, TreeId sequence, const SequenceMove& choose,
                              const RangePayload& payload, GuardedMove guarded);
  [[nodiscard]] Result<std::optional<SequenceState>> read(PageCache& cache, TreeId sequence, Lsn& dependency);
  void forget(TreeId sequence);

  // What a standby, or the next primary, would go by.
  [[nodiscard]] static Result<std::optional<SequenceState>> read_logged(PageCache& cache, TreeId sequence,
                                                                        Lsn& dependency);

 private:
  struct Entry;

  struct OpenChange {
    const Transaction* changer = nullptr;
    std::shared_ptr<Entry> entry;
    SequenceRules rules;
    std::optional<std::int64_t> bound;
    Bytes payload;

    // The sequence that a loss would bring back, and how far that would leap.
    struct Earlier {
      std::shared_ptr<Entry> entry;  // Null if it has no guard.
      SequenceRules rules;
      std::optional<std::int64_t> reach;
    } earlier;
  };

  std::shared_ptr<Entry> entry_of(TreeId sequence);
  std::vector<OpenChange> changes_of(const Transaction& changer);

  Latch latch_;
  std::unordered_map<TreeId, std::shared_ptr<Entry>> entries_;
  std::vector<OpenChange> open_changes_;  // The latch guards these too.
};

}  // namespace tideline::txn
