// After an accepted loss, nobody knows which numbers the lost log gave. So each sequence leaps. That is safe
// because a primary gives no number beyond the leap from where the archive, or its own start, has a sequence.
#pragma once

#include "sql/catalog/schema.h"

namespace tideline::sql {

// Where a leap of so many steps ends. It takes no more than a hundredth of what the sequence has left, and
// is empty if that is nothing, or if the sequence cycles.
[[nodiscard]] std::optional<std::int64_t> leap_by(std::int64_t most_steps, std::int64_t from,
                                                  const txn::SequenceRules& rules);

[[nodiscard]] std::optional<std::int64_t> leap_of(const Catalog& catalog, const Sequence& sequence,
                                                  std::int64_t from);

// Holds numbers back that lie beyond leap_of(). Both arguments must outlive it.
[[nodiscard]] txn::LeapGuard guard_of(const Catalog& catalog, const Sequence& sequence);

}  // namespace tideline::sql
