// Which numbers sequences gave out in a stretch of the log. A history that leaves that stretch out must not
// give them again.
#pragma once

#include <map>

#include "sql/catalog/schema.h"

namespace tideline::sql {

// For the log record that lets `sequence` give the numbers from `first` to `last`. It names the sequence,
// since neither its tree nor the sequence itself need be in the other history.
[[nodiscard]] txn::RangePayload range_payload(const Catalog& catalog, const Sequence& sequence);

class GivenNumbers {
 public:
  struct Span {
    std::int64_t lowest = 0;
    std::int64_t highest = 0;
    std::int64_t latest = 0;
  };
  using Spans = std::map<std::pair<std::string, Oid>, Span>;  // By the sequence's qualified name and id.

  // Takes the payloads of RecordKind::kPages, in log order.
  [[nodiscard]] Result<> add(ByteView payload);
  [[nodiscard]] Spans spans() const { return with_latest(spans_); }

  // Moves each sequence past the numbers that were given under its id, its name or its column's name. One
  // that cycles goes on from the latest. Repeating this changes nothing. On a primary; it waits for no flush.
  [[nodiscard]] Result<> pass(txn::Database& database) const;

  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static Result<GivenNumbers> decode(ByteView bytes);

 private:
  [[nodiscard]] Spans with_latest(Spans spans) const;

  Spans spans_;
  Spans by_owner_;  // By the name of the column that owns the sequence, for a table that was swapped for a
                    // copy.
  std::map<Oid, std::int64_t> latest_;  // Under whichever name.
};

}  // namespace tideline::sql
