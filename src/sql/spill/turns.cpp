#include "sql/spill/turns.h"

#include <algorithm>
#include <mutex>

namespace tideline::sql {
namespace {

constexpr std::int64_t kBytesPerTurn = 8 * kMiB;
constexpr Duration kPatience = 100ms;

}  // namespace

Turns::Turns(const MemoryBudget& budget)
    : free_(std::max<std::int64_t>(budget.spilling_mark() / kBytesPerTurn, 1)) {}

void Turns::enter(Overseer& session) {
  if (session.memory->payer().turn_users_++ > 0) return;
  take(session);
  session.memory->payer().has_turn_ = true;
}

void Turns::leave(MemoryAccount& session) noexcept {
  if (--session.turn_users_ > 0 || !session.has_turn_.exchange(false)) return;
  const std::scoped_lock lock(mutex_);
  ++free_;
  if (!line_.empty()) serve_first();
}

void Turns::serve_first() {
  --free_;
  moved_at_ = now();
  line_.front()->served = true;
  line_.front()->wake.notify_one();
  line_.pop_front();
}

void Turns::take(Overseer& session) {
  Waiter self;
  std::unique_lock lock(mutex_);
  if (line_.empty()) moved_at_ = now();
  const auto place = line_.insert(line_.end(), &self);
  if (free_ > 0) serve_first();
  while (!self.wake.wait_for(lock, kPatience, [&] { return self.served; })) {
    if (now() - moved_at_ >= kPatience) serve_first();
    lock.unlock();
    try {
      session.check_interrupts();
    } catch (...) {
      lock.lock();
      if (!self.served) line_.erase(place);
      session.memory->payer().has_turn_ = self.served;
      throw;
    }
    lock.lock();
  }
}

}  // namespace tideline::sql
