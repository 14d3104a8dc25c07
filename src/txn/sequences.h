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

// For a new tree of an altered sequence, whose leap the archive's catalog would measure otherwise. Its guard
// then lets no number out before the archive has one that was drawn from this tree.
void withhold_until_archived(Database& database, TreeId sequence);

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
  void withhold(TreeId sequence);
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
    Result<> set(PageCache& cache, TreeId sequence, SequenceState to, const RangePayload& payload);
  };

  std::shared_ptr<Entry> entry_of(TreeId sequence);

  Latch latch_;
  std::unordered_map<TreeId, std::shared_ptr<Entry>> entries_;
};

}  // namespace tideline::txn
