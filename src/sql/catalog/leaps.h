// After an accepted loss, nobody knows which numbers the lost log gave. So each sequence leaps. That is safe
// because a primary gives no number beyond the leap from where the archive, or its own start, has a sequence.
#pragma once

#include "sql/catalog/schema.h"
#include "txn/database.h"

namespace tideline::sql {

// Where a leap of so many steps ends. It takes no more than a hundredth of what the sequence has left, and
// is empty if that is nothing, or if the sequence cycles.
[[nodiscard]] std::optional<std::int64_t> leap_by(std::int64_t most_steps, std::int64_t from,
                                                  const txn::SequenceRules& rules);

// Those of all a catalog's sequences. Finding them takes a look at every column.
class Leaps {
 public:
  explicit Leaps(const Catalog& catalog);

  // Whether it feeds only columns that take any `bigint`.
  [[nodiscard]] bool is_long(Oid sequence) const;
  [[nodiscard]] std::optional<std::int64_t> end_of(const Sequence& sequence, std::int64_t from) const;

 private:
  std::map<Oid, bool> feeds_only_bigints_;
};

// Holds numbers back that lie beyond the sequence's leap. Both arguments must outlive it.
[[nodiscard]] txn::LeapGuard guard_of(const Catalog& catalog, const Sequence& sequence);

// Once `changer` has stored a sequence that it has altered or restarted. See txn::keep_within_earlier_leap().
void guard_change(txn::Database& database, const txn::Transaction& changer, const Catalog& before,
                  const Sequence& changed);

// The same for each sequence whose leap has become long, through a change of the columns that it feeds.
void guard_lengthened_leaps(txn::Database& database, const txn::Transaction& changer, const Catalog& before,
                            const Catalog& after);

}  // namespace tideline::sql
