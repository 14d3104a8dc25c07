// What pg_stat_statements shows. Each thread counts by itself, so a statement writes no shared cache line.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>
#include <vector>

#include "runtime/sync.h"
#include "sql/types/type.h"

namespace tideline::sql {

// The same for texts that differ only in literals, spacing, comments, the case of words, and the lengths of
// lists after IN. Never zero.
[[nodiscard]] std::uint64_t statement_id(std::string_view text);

// One for each engine. Thread-safe.
class StatementTotals {
 public:
  static constexpr std::size_t kMostStatements = 5000;

  struct Counts {
    void add(const Counts& other);

    std::uint64_t calls = 0;
    std::uint64_t rows = 0;
    // In milliseconds.
    double time = 0;
    double squared_time = 0;
    double least_time = std::numeric_limits<double>::infinity();
    double most_time = 0;
  };
  using Key = std::pair<std::uint64_t, Oid>;  // A statement_id(), and the role.
  struct Entry {
    Key key;
    std::string text;
    Counts counts;
  };

  StatementTotals();

  void add(Key key, std::string_view text, Duration took, std::uint64_t rows);
  [[nodiscard]] std::vector<Entry> list();
  // Zero matches all.
  void reset(Key which);

 private:
  struct alignas(64) Shelf {
    Mutex mutex;
    boost::unordered_flat_map<Key, Counts> counts GUARDED_BY(mutex);
  };

  Shelf& own_shelf();
  void add_first(Key key, std::string_view text, const Counts& call);
  [[nodiscard]] boost::unordered_flat_map<Key, Counts> sum() REQUIRES(mutex_);
  void forget(const std::vector<Key>& keys) REQUIRES(mutex_);
  void forget_rarest() REQUIRES(mutex_);

  std::vector<Shelf> shelves_;
  Mutex mutex_;  // Taken before a shelf's. Each key of a shelf has a text.
  std::map<Key, std::string> texts_ GUARDED_BY(mutex_);
};

}  // namespace tideline::sql
