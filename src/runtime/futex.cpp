#include "runtime/futex.h"

#include <array>
#include <boost/intrusive/list.hpp>
#include <mutex>
#include <utility>

#include "runtime/worker.h"

namespace tideline {

struct Sleeper : boost::intrusive::list_base_hook<> {
  const void* word = nullptr;
  Strand* strand = nullptr;
  Sleeper* next_woken = nullptr;
};

namespace {

struct alignas(64) Bucket {
  std::mutex mutex;  // Never held across a wait.
  boost::intrusive::list<Sleeper, boost::intrusive::constant_time_size<false>> sleepers;
};

Bucket& bucket_of(const void* word) {
  constexpr int kBits = 11;
  static auto* const buckets = new std::array<Bucket, 1U << kBits>;
  return (*buckets)[reinterpret_cast<std::uintptr_t>(word) * 0x9E3779B97F4A7C15 >> (64 - kBits)];
}

// In the order in which they were chosen. A sleeper may be gone once it is unparked.
void wake_chosen(Strand& waker) {
  Sleeper* first = nullptr;
  while (Sleeper* const sleeper = waker.to_wake) {
    waker.to_wake = std::exchange(sleeper->next_woken, first);
    first = sleeper;
  }
  WorkerBells bells;
  while (first != nullptr) {
    Strand& strand = *std::exchange(first, first->next_woken)->strand;
    LightStrand* const light = strand.light();
    light != nullptr ? light->unpark(bells) : strand.unpark();
  }
}

}  // namespace

WakeBatch::WakeBatch() { ++Strand::current().wake_batches; }

WakeBatch::~WakeBatch() {
  if (Strand& self = Strand::current(); --self.wake_batches == 0) wake_chosen(self);
}

void futex_wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Instant deadline) {
  Bucket& bucket = bucket_of(&word);
  Sleeper self;
  self.word = &word;
  self.strand = &Strand::current();
  wake_chosen(*self.strand);  // One of them may be the one to wake this task.
  std::unique_lock lock(bucket.mutex);
  if (word.load() != expected) return;
  bucket.sleepers.push_back(self);
  lock.unlock();
  if (self.strand->park(deadline)) return;
  lock.lock();
  if (self.is_linked()) return void(bucket.sleepers.erase(bucket.sleepers.iterator_to(self)));
  lock.unlock();
  self.strand->park(kNever);  // Somebody has chosen to wake it, and still uses `self`.
}

void futex_wake(const std::atomic<std::uint32_t>* word, int count) {
  Bucket& bucket = bucket_of(word);
  Strand& self = Strand::current();
  {
    const std::lock_guard lock(bucket.mutex);
    for (auto next = bucket.sleepers.begin(); next != bucket.sleepers.end() && count > 0;) {
      Sleeper& sleeper = *next++;
      if (sleeper.word != word) continue;
      bucket.sleepers.erase(bucket.sleepers.iterator_to(sleeper));
      sleeper.next_woken = std::exchange(self.to_wake, &sleeper);
      --count;
    }
  }
  if (self.wake_batches == 0) wake_chosen(self);
}

}  // namespace tideline
