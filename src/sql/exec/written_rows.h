// How many rows of each table this node's sessions have inserted, updated and deleted, rolled back or not.
// Each plan counts by itself, so that the writers of one table share no cache line.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <memory>

#include "runtime/sync.h"
#include "sql/catalog/schema.h"

namespace tideline::sql {

enum class RowWrite : std::uint8_t { kInsert, kUpdate, kDelete };
using WriteCounts = std::array<std::uint64_t, 3>;  // By RowWrite.

// Thread-safe.
class WrittenRows {
  struct Live {
    Oid table = 0;
    std::array<std::atomic<std::uint64_t>, 3> rows{};
  };
  struct alignas(64) Stripe {
    Mutex mutex;
    std::list<Live> live GUARDED_BY(mutex);
    std::map<Oid, WriteCounts> ended GUARDED_BY(mutex);
  };

 public:
  // For one task at a time.
  class Counter {
   public:
    // Counts of tables that `catalog` lacks may be forgotten.
    Counter(std::shared_ptr<WrittenRows> all, const Catalog& catalog, Oid table);
    Counter(const Counter&) = delete;
    Counter& operator=(const Counter&) = delete;
    ~Counter();

    void add(RowWrite write, std::uint64_t rows = 1) {
      std::atomic<std::uint64_t>& count = own_->rows[std::to_underlying(write)];
      count.store(count.load(std::memory_order_relaxed) + rows, std::memory_order_relaxed);
    }

   private:
    const std::shared_ptr<WrittenRows> all_;  // An idle plan may outlast the engine's other parts.
    Stripe& stripe_;
    std::list<Live>::iterator own_;
  };

  [[nodiscard]] std::map<Oid, WriteCounts> by_table();

  const WallTime since = wall_now();

 private:
  std::array<Stripe, 32> stripes_;
};

}  // namespace tideline::sql
