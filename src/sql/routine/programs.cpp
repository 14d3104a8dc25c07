#include "sql/routine/programs.h"

#include "sql/catalog/polymorphism.h"
#include "sql/exec/runtime.h"

namespace tideline::sql::routine {

std::shared_ptr<Programs> make_programs(MemoryBudget& budget) { return std::make_shared<Programs>(budget); }

std::shared_ptr<const Program> Programs::get(Runtime& runtime, const Routine& routine, Oid trigger_table,
                                             TypeId settled) {
  constexpr std::size_t kMostRemembered = 256;
  const Key key(routine.oid, trigger_table != 0 ? trigger_table : static_cast<Oid>(settled));
  if (runtime.recent_programs.size() > kMostRemembered) runtime.recent_programs.clear();
  std::shared_ptr<const Program> program = runtime.recent_programs[key].lock();
  if (program && program->meaning.holds_for(runtime)) [[likely]]
    return program;
  program = find(runtime, key);
  if (!program) {
    std::shared_ptr<Program> made = compile(runtime, instance_of(routine, settled), trigger_table);
    if (std::cmp_greater(made->memory.bytes(), limit_)) return made;
    add(key, made);
    made->memory.move_to(&account);
    program = std::move(made);
  }
  runtime.recent_programs[key] = program;
  return program;
}

std::shared_ptr<const Program> Programs::find(const Runtime& runtime, Key key) {
  const MutexLock lock(mutex_);
  for (auto [at, end] = all_.equal_range(key); at != end; ++at) {
    if (at->second->meaning.holds_for(runtime)) return at->second;
  }
  return nullptr;
}

void Programs::add(Key key, std::shared_ptr<const Program> program) {
  const MutexLock lock(mutex_);
  std::erase_if(all_, [](const auto& entry) { return entry.second->meaning.is_obsolete(); });
  if (is_full()) all_.clear();
  all_.emplace(key, std::move(program));
}

}  // namespace tideline::sql::routine
