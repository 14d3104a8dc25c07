#pragma once

#include "txn/transaction.h"

namespace tideline::txn {

// Of two bounds of a sequence, the one that it reaches first. An empty one lets no number out.
[[nodiscard]] std::optional<std::int64_t> nearer_bound(const SequenceRules& rules,
                                                       std::optional<std::int64_t> one,
                                                       std::optional<std::int64_t> other);

// How far behind one sequence could be after the loss of all log that is not archived, and so which numbers
// its leap would then pass. Not thread-safe.
class ArchivedNumbers {
 public:
  // What each record of the sequence tells the next primary, which is then held to the same numbers.
  struct Limits {
    std::int64_t least = 0;
    bool is_changed = false;  // Then `bound` holds too.
    std::optional<std::int64_t> bound;
  };

  // For a sequence that has no record with limits yet.
  explicit ArchivedNumbers(std::int64_t start) : least_(start) {}
  // They hold until the archive has `position`, where the sequence is at `last`.
  ArchivedNumbers(const Limits& inherited, std::int64_t last, Lsn position);

  // For a record that puts the sequence at `last`.
  [[nodiscard]] Limits limits(const SequenceRules& rules, std::int64_t last, Lsn archived);

  // After a loss. One that gives this leap up repeats it.
  void note_leap(const std::function<std::optional<std::int64_t>(std::int64_t)>& end_from, Lsn archived);

  // For each record of the sequence's state, in order.
  void note_logged(const SequenceRules& rules, std::int64_t last, Lsn position, Lsn archived);

  // Until the archive has `commit`, a loss would bring back a definition whose leap ends at `bound`.
  void note_change(const SequenceRules& rules, std::optional<std::int64_t> bound, Lsn commit, Lsn archived);

  // How far a leap would go at least. It need not tell more than whether that reaches `wanted`.
  [[nodiscard]] std::optional<std::int64_t> reach(const LeapGuard& guard, std::int64_t wanted, Lsn archived);
  // Without a look at the archive. False may be out of date.
  [[nodiscard]] bool is_known_safe(const SequenceRules& rules, std::int64_t number) const {
    return safe_until_ && !rules.is_past(number, *safe_until_);
  }
  // For a number that the newest record covers: how far the log must be archived first, or zero.
  [[nodiscard]] Lsn must_archive(const LeapGuard& guard, std::int64_t number, Lsn archived);
  // The leap depends on the catalog.
  void forget_leap() { safe_until_.reset(); }

 private:
  struct Logged {
    std::int64_t last = 0;  // No later record has the sequence behind this.
    Lsn position;
  };

  struct Change {
    std::optional<std::int64_t> bound;
    Lsn commit;
  };

  void catch_up(Lsn archived);

  std::int64_t least_;  // Wherever the archive ends, the sequence is at least here.
  std::optional<std::int64_t> safe_until_;
  std::optional<Logged> newest_;
  // An earlier record, since under load the archive never has the newest.
  std::optional<Logged> awaited_;
  std::optional<Change> change_;  // Empty once it is archived.
};

}  // namespace tideline::txn
