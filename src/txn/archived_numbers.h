#pragma once

#include "txn/transaction.h"

namespace tideline::txn {

// How far behind one sequence could be after the loss of all log that is not archived, and so which numbers
// its leap would then pass. Not thread-safe.
class ArchivedNumbers {
 public:
  // `start` is where this primary found the sequence. Each timeline that is lost gets a leap of its own, so
  // that counts as archived. Without it, no number is safe before a record is archived.
  explicit ArchivedNumbers(std::optional<std::int64_t> start) : least_(start) {}

  // For each record of the sequence's state, in order.
  void note_logged(const SequenceRules& rules, std::int64_t last, Lsn position, Lsn archived);

  // Without a look at the archive. False may be out of date.
  [[nodiscard]] bool is_known_safe(const SequenceRules& rules, std::int64_t number) const {
    return safe_until_ && !rules.is_past(number, *safe_until_);
  }
  // For a number that the newest record covers: that record's position, or zero if the leap passes it anyway.
  [[nodiscard]] Lsn must_archive(const LeapGuard& guard, std::int64_t number, Lsn archived);
  // The leap depends on the catalog.
  void forget_leap() { safe_until_.reset(); }

 private:
  struct Logged {
    std::int64_t last = 0;  // No later record has the sequence behind this.
    Lsn position;
  };

  void catch_up(Lsn archived);

  std::optional<std::int64_t> least_;  // Wherever the archive ends, the sequence is at least here.
  std::optional<std::int64_t> safe_until_;
  std::optional<Logged> newest_;
  // An earlier record, since under load the archive never has the newest.
  std::optional<Logged> awaited_;
};

}  // namespace tideline::txn
