// The compiled routines of an engine.
#pragma once

#include "runtime/sync.h"
#include "runtime/task.h"
#include "sql/routine/program.h"

namespace tideline::sql::routine {

// Thread-safe. Those that nobody is running hold about a sixteenth of the budget at most.
class Programs {
 public:
  explicit Programs(MemoryBudget& budget) : account(budget), limit_(budget.limit() / 16) {}

  // The routine as the session's present catalog, role and settings have it. Compiles it if need be.
  [[nodiscard]] std::shared_ptr<const Program> get(Runtime& runtime, const Routine& routine,
                                                   Oid trigger_table, TypeId settled);
  [[nodiscard]] bool is_full() const { return account.held() > limit_; }

  MemoryAccount account;

 private:
  using Key = std::pair<Oid, Oid>;

  struct alignas(64) Shelf {
    [[nodiscard]] std::shared_ptr<const Program> find(const Runtime& runtime, Key key);

    Mutex mutex;
    std::multimap<Key, std::shared_ptr<const Program>> programs GUARDED_BY(mutex);
  };

  void add(Key key, std::shared_ptr<const Program> program);

  const std::int64_t limit_;
  Shelf all_;
  // The same programs with counts of their own, so that a call passes no memory between processors.
  std::vector<Shelf> by_thread_ = std::vector<Shelf>(2 * cpu_count());
};

}  // namespace tideline::sql::routine
