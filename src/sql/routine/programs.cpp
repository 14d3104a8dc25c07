#include "sql/routine/programs.h"

#include "sql/catalog/polymorphism.h"
#include "sql/exec/runtime.h"

namespace tideline::sql::routine {

std::shared_ptr<Programs> make_programs(MemoryBudget& budget) { return std::make_shared<Programs>(budget); }

std::shared_ptr<const Program> Programs::get(Runtime& runtime, const Routine& routine, Oid trigger_table,
                                             TypeId settled) {
  const Key key(routine.oid, trigger_table != 0 ? trigger_table : static_cast<Oid>(settled));
  Shelf& own = by_thread_[thread_number() % by_thread_.size()];
  if (std::shared_ptr<const Program> known = own.find(runtime, key)) [[likely]]
    return known;
  std::shared_ptr<const Program> program = all_.find(runtime, key);
  if (!program) {
    std::shared_ptr<Program> made = compile(runtime, instance_of(routine, settled), trigger_table);
    if (std::cmp_greater(made->memory.bytes(), limit_)) return made;
    add(key, made);
    made->memory.move_to(&account);
    return made;
  }
  const MutexLock lock(own.mutex);
  return own.programs.emplace(key, with_own_count(program))->second;
}

std::shared_ptr<const Program> Programs::Shelf::find(const Runtime& runtime, Key key) {
  const MutexLock lock(mutex);
  for (auto at = programs.lower_bound(key); at != programs.end() && at->first == key; ++at) {
    if (at->second->meaning.holds_for(runtime)) return at->second;
  }
  return nullptr;
}

void Programs::add(Key key, std::shared_ptr<const Program> program) {
  // Or they would keep what is dropped below.
  for (Shelf& shelf : by_thread_) {
    const MutexLock lock(shelf.mutex);
    shelf.programs.clear();
  }
  const MutexLock lock(all_.mutex);
  std::erase_if(all_.programs, [](const auto& entry) { return entry.second->meaning.is_obsolete(); });
  if (is_full()) all_.programs.clear();
  all_.programs.emplace(key, std::move(program));
}

}  // namespace tideline::sql::routine
