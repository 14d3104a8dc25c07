// The compiled routines of an engine.
#pragma once

#include "runtime/sync.h"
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

  std::shared_ptr<const Program> find(const Runtime& runtime, Key key);
  void add(Key key, std::shared_ptr<const Program> program);

  const std::int64_t limit_;
  Mutex mutex_;
  std::multimap<Key, std::shared_ptr<const Program>> all_ GUARDED_BY(mutex_);
};

}  // namespace tideline::sql::routine
