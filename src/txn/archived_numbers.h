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
  // `start` is where this primary found the sequence. Each timeline that is lost gets a leap of its own, so
  // that counts as archived, if it may_be_inherited(). Without it, no number is safe before a record is
  // archived.
  explicit ArchivedNumbers(std::optional<std::int64_t> start) : least_(start) {}

  // For each record of the sequence's state, in order.
  void note_logged(const SequenceRules& rules, std::int64_t last, Lsn position, Lsn archived);

  // Until the archive has `commit`, a loss would bring back a definition whose leap ends at `bound`.
  void note_change(const SequenceRules& rules, std::optional<std::int64_t> bound, Lsn commit, Lsn archived);

  // How far a leap would go at least. It need not tell more than whether that reaches `wanted`.
  [[nodiscard]] std::optional<std::int64_t> reach(const LeapGuard& guard, std::int64_t wanted, Lsn archived);
  // Whether the next primary may go a leap from a record with this number, before that is archived.
  [[nodiscard]] bool may_be_inherited(const LeapGuard& guard, std::int64_t last, Lsn archived);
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
  bool is_within_leap(const LeapGuard& guard, std::int64_t number, Lsn archived);

  std::optional<std::int64_t> least_;  // Wherever the archive ends, the sequence is at least here.
  std::optional<std::int64_t> safe_until_;
  std::optional<Logged> newest_;
  // An earlier record, since under load the archive never has the newest.
  std::optional<Logged> awaited_;
  std::optional<Change> change_;  // Empty once it is archived.
};

}  // namespace tideline::txn
