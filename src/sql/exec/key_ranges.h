// Which keys of a tree a scan reads.
#pragma once

#include <functional>
#include <optional>

#include "sql/exec/execution.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {

// Its expressions are evaluated when the scan opens.
struct AccessPath {
  struct Part {
    enum Kind : std::uint8_t {
      kEqual,
      kIsNull,
      kAnyOf,  // `value` is the whole `= ANY`, over an array or a subquery.
      kEach,   // Every value that the tree has there.
    };

    [[nodiscard]] bool is_single() const { return kind <= kIsNull; }

    Kind kind;
    ExprPtr value;
  };
  // A condition by which an inverted index finds rows. It may find too many.
  struct Search {
    enum Kind : std::uint8_t {
      kContains,
      kOverlaps,
      kWithin,
      kEquals,
      kHasKey,
      kHasAnyKey,
      kHasAllKeys,
      kPathExists,
      kPathMatches
    };
    Kind kind;
    std::size_t part;
    ExprPtr value;
    ExprPtr condition;
  };
  struct Bound {
    ExprPtr value;
    bool inclusive = false;
  };

  // The key of an entry that need not be unique goes on with the row's primary key.
  [[nodiscard]] const KeyPart& key_part(std::size_t number) const;
  // How many of the first parts have a single value.
  [[nodiscard]] std::size_t single_parts() const;
  [[nodiscard]] bool has_one_range() const { return single_parts() == parts.size(); }
  [[nodiscard]] bool has_bounds() const { return lower.value || upper.value || pattern; }
  [[nodiscard]] bool is_secondary() const { return index != nullptr && !index->primary; }
  [[nodiscard]] TreeId tree() const { return is_secondary() ? index->tree : table->tree; }
  [[nodiscard]] bool all_values(const std::function<bool(const ExprPtr&)>& test) const;

  const Table* table = nullptr;
  const Index* index = nullptr;  // Null for a table without a primary key.
  std::vector<Part> parts;       // For the first parts of the key.
  // For the part after those: a range, or else the texts that start as a LIKE pattern does.
  Bound lower;
  Bound upper;
  ExprPtr pattern;
  std::vector<Search> searches;  // Only these restrict an inverted index.

  Direction direction = Direction::kForward;  // Backward only with one range.
  bool whole_keys = false;                    // Each key is complete, and so has at most one row.
  bool index_only = false;                    // The index's entries hold every wanted column.
  bool is_sample = false;  // `table` stands for all the partitions whose indexes are like its own.
  double most_skips = 0;   // For the planner: with more values in a part of the kind kEach, it is of no use.
};

// The ranges of a path, in rising order.
class KeyRanges {
 public:
  // Gives the first key in a range, for a part of the kind kEach.
  using Seek = std::function<std::optional<Bytes>(txn::KeyRange)>;

  KeyRanges(Slots& slots, const AccessPath& path, Seek seek);

  void open();
  // Must not be called again once it has returned false.
  bool next();
  void close() noexcept;

  // With whole keys, only this is set.
  [[nodiscard]] const Bytes& from() const { return from_; }
  [[nodiscard]] const Bytes& until() const { return until_; }

 private:
  // A part from the first on that has several values.
  struct Level {
    std::size_t start = 0;  // In `prefix_`.
    Bytes single;
    std::unique_ptr<Sorter> list;
  };

  bool append_single(std::size_t part, Bytes& key);
  bool append_value(std::size_t part, const Expr& expr, Bytes& key);
  void list_values(std::size_t part, Sorter& list);
  bool evaluate_bounds();
  void evaluate_pattern(Value pattern);
  bool next_prefix();
  bool advance(std::size_t level, bool first);

  Slots& slots_;
  const AccessPath& path_;
  Seek seek_;
  std::size_t single_parts_;
  std::vector<Level> levels_;
  Bytes prefix_;
  Bytes low_;  // What follows each prefix.
  Bytes high_;
  Bytes from_;
  Bytes until_;
  bool empty_ = true;
  bool started_ = false;
};

}  // namespace tideline::sql
