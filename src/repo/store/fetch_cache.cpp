#include "repo/store/fetch_cache.h"

namespace tideline::repo {

std::shared_ptr<const void> FetchCache::find_any(const std::string& key) {
  const MutexLock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end()) return nullptr;
  const Entry& entry = *found->second;
  if (!entry.outcome) return nullptr;
  by_use_.splice(by_use_.end(), by_use_, entry.use);
  return (*entry.outcome)->thing;
}

void FetchCache::forget(const std::string& key) {
  const MutexLock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || !found->second->outcome) return;
  bytes_ -= found->second->use->bytes;
  by_use_.erase(found->second->use);
  entries_.erase(found);
}

Result<FetchCache::Value> FetchCache::get_any(const std::string& key,
                                              const std::function<Result<Value>()>& fetch,
                                              const std::stop_token& stop) {
  MutexLock lock(mutex_);
  for (auto found = entries_.find(key); found != entries_.end(); found = entries_.find(key)) {
    const std::shared_ptr<Entry> entry = found->second;
    if (entry->outcome) by_use_.splice(by_use_.end(), by_use_, entry->use);
    (void)fetched_.wait(lock, stop, [&] { return entry->outcome.has_value(); });
    const std::optional<Result<Value>>& outcome = entry->outcome;
    if (!outcome) return fail(ErrorCode::kStopped, "stopped");
    // Another's stop is not this caller's.
    if (*outcome || outcome->error().code != ErrorCode::kStopped) return *outcome;
  }
  const std::shared_ptr<Entry> entry = entries_[key] = std::make_shared<Entry>();
  lock.unlock();
  Result<Value> outcome = fetch();
  lock.lock();
  entry->outcome = outcome;
  fetched_.notify_all();
  if (!outcome) {
    entries_.erase(key);
    return outcome;
  }
  entry->use = by_use_.insert(by_use_.end(), {key, outcome->bytes});
  for (bytes_ += outcome->bytes; bytes_ > most_bytes_; by_use_.pop_front()) {
    bytes_ -= by_use_.front().bytes;
    entries_.erase(by_use_.front().key);
  }
  return outcome;
}

}  // namespace tideline::repo
