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

// On a primary. No session draws between the look and the move, and a full disk does not refuse it.
[[nodiscard]] Result<> move_sequence(Database& database, TreeId sequence, const SequenceMove& choose,
                                     const RangePayload& payload = {});

// A sequence as it was before a change of the catalog, and as it is afterwards. The trees may be the same.
struct SequenceChange {
  TreeId earlier_tree;
  LeapGuard earlier_guard;
  TreeId tree;
  SequenceRules rules;
};

// A loss may undo the change, and then leaps by the earlier definition. So from the commit of `changer` until
// the archive has that, the sequence's guard lets no number out that lies beyond the earlier leap.
// `changer` must have changed the catalog already.
[[nodiscard]] Result<> keep_within_earlier_leap(Database& database, const Transaction& changer,
                                                const SequenceChange& change);

// A sequence's tree holds one entry, without versions: a state that no value given out is past.
// Each call raises `dependency` to the record that its answer relies on. Thread-safe.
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
  // Before a transaction that has changed the catalog gives up its locks. `commit` is zero for a rollback.
  void end_changes(Database::Parts& database, const Transaction& changer, Lsn commit);
  [[nodiscard]] Result<> move(PageCache& cache, TreeId sequence, const SequenceMove& choose,
                              const RangePayload& payload);
  [[nodiscard]] Result<std::optional<SequenceState>> read(PageCache& cache, TreeId sequence, Lsn& dependency);
  void forget(TreeId sequence);

  // What a standby, or the next primary, would go by.
  [[nodiscard]] static Result<std::optional<SequenceState>> read_logged(PageCache& cache, TreeId sequence,
                                                                        Lsn& dependency);

 private:
  struct Entry {
    Mutex mutex;
    std::optional<SequenceState> state;  // Empty until this primary has used it.
    SequenceRules rules;                 // Those that the range was logged under.
    std::uint64_t payload_version = 0;   // Likewise.
    std::uint64_t logged_values = 0;     // Left in the range.
    Lsn logged_at;
    std::optional<ArchivedNumbers> archived;  // Empty until a guard has asked.

    Result<> prepare(PageCache& cache, TreeId sequence, const SequenceRules& its_rules, bool is_guarded);
    Result<> set(PageCache& cache, TreeId sequence, SequenceState to, const RangePayload& payload,
                 bool is_beyond_leap);
  };

  struct OpenChange {
    const Transaction* changer = nullptr;
    std::shared_ptr<Entry> entry;
    SequenceRules rules;
    std::optional<std::int64_t> bound;
  };

  std::shared_ptr<Entry> entry_of(TreeId sequence);

  Latch latch_;
  std::unordered_map<TreeId, std::shared_ptr<Entry>> entries_;
  std::vector<OpenChange> open_changes_;  // The latch guards these too.
};

}  // namespace tideline::txn
