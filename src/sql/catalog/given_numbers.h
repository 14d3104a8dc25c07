// Which numbers sequences gave out in a stretch of the log. A history that leaves that stretch out must not
// give them again.
#pragma once

#include <map>

#include "sql/catalog/store.h"
#include "sql/catalog/unnamed_ranges.h"

namespace tideline::sql {

// For the log record that lets `sequence` give the numbers from `first` to `last`. It names the sequence,
// since neither its tree nor the sequence itself need be in the other history.
[[nodiscard]] txn::RangePayload range_payload(const Catalog& catalog, const Sequence& sequence);
// For a record that gives no number. Without a payload it would pass for one of 0.4.0.
[[nodiscard]] txn::RangePayload names_payload(const Catalog& catalog, const Sequence& sequence);
// Logs each sequence that has another name or column than before: what it gave counts for those too.
void log_new_sequence_names(txn::Database& database, const Catalog& before, const Catalog& after);

class GivenNumbers {
 public:
  struct Span {
    std::int64_t lowest = 0;
    std::int64_t highest = 0;
    std::int64_t latest = 0;
  };
  using Spans = std::map<std::pair<std::string, Oid>, Span>;  // By the sequence's qualified name and id.

  // Takes every record in log order, one history after another.
  [[nodiscard]] Result<> add(const Record& record);
  // Takes only the new names that a record gives to sequences which have been met.
  [[nodiscard]] Result<> add_names(const Record& record);
  // `earlier` is of the log before this one's.
  void add_earlier(const GivenNumbers& earlier);
  void note_missing() { misses_some_ = true; }
  // Whether pass() may leave numbers out, such as those that log of 0.4.0 or earlier assigns to no sequence.
  [[nodiscard]] bool misses_some() const { return misses_some_ || unnamed_.misses_some(); }
  [[nodiscard]] Spans spans() const { return with_latest(spans_); }

  // Moves each sequence past the numbers that were given under its id, its name or its column's name. One
  // that has wrapped round goes on from the latest, unless sessions may have drawn from it since. Repeating
  // this changes nothing. On a primary; it waits for no flush.
  enum class Drawn : bool { kNothingSince, kMaybeSince };
  [[nodiscard]] Result<> pass(txn::Database& database, Drawn drawn = Drawn::kNothingSince) const;

  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static Result<GivenNumbers> decode(ByteView bytes);

 private:
  template <class Visit>
  [[nodiscard]] Result<> read_spans(ByteView payload, Visit adjust);
  [[nodiscard]] Spans with_latest(Spans spans) const;

  Spans spans_;
  Spans by_owner_;  // By the name of the column that owns the sequence, for a table that was swapped for a
                    // copy.
  std::map<Oid, std::int64_t> latest_;  // Under whichever name.
  UnnamedRanges unnamed_;
  std::map<Oid, Span> in_history_;  // Only of the one being read, since another may reuse an id.
  Lsn read_until_;
  bool misses_some_ = false;
};

// On every start as primary, before a client is in. `loss` is the number of the newest timeline that gave up
// log which nobody could read, or zero. Sequences leap once for each: see leaps.h.
// In a database that has no note of this yet, they do so only if the loss `is_new`.
// They first repeat the `lost_leaps`, which that log may hold.
[[nodiscard]] Result<> leap_past_lost_numbers(txn::Database& database, std::uint64_t loss, bool is_new,
                                              std::uint64_t lost_leaps);

// What a transaction drew after it changed the catalog. It may have given those sequences new trees, whose
// ranges count for nothing at a target before its end. So it logs them again once it has ended.
class DrawnNumbers {
 public:
  void note(CatalogPtr catalog, Oid sequence, std::int64_t number);
  [[nodiscard]] bool empty() const { return drawn_.empty(); }
  // Just before a commit, with the catalog that it makes.
  void prepare_commit(txn::Database& database, const CatalogPtr& catalog);
  // The transaction's answer then waits for those records too.
  void log(txn::Database& database, txn::Transaction& transaction);

 private:
  struct Drawn {
    GivenNumbers::Span span;
    CatalogPtr at_first;  // These two name the sequence.
    CatalogPtr at_last;
    bool is_up_to_date = false;
  };
  std::map<Oid, Drawn> drawn_;
};

}  // namespace tideline::sql
