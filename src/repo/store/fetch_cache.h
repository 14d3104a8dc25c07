#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <unordered_map>

#include "base/result.h"
#include "runtime/sync.h"

namespace tideline::repo {

// Keeps what was lately fetched, by its object's key. Those who want the same thing at once share one fetch.
// Thread-safe.
class FetchCache {
 public:
  explicit FetchCache(std::uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // A key always has the same T, which has memory_bytes().
  template <class T>
  Result<std::shared_ptr<const T>> get(const std::string& key, const std::function<Result<T>()>& fetch,
                                       const std::stop_token& stop) {
    const auto fetch_any = [&]() -> Result<Value> {
      auto value = std::make_shared<const T>(TRY(fetch()));
      return Value{value->memory_bytes(), std::move(value)};
    };
    return std::static_pointer_cast<const T>(TRY(get_any(key, fetch_any, stop)).thing);
  }
  // Null unless it is there now.
  template <class T>
  std::shared_ptr<const T> find(const std::string& key) {
    return std::static_pointer_cast<const T>(find_any(key));
  }
  void forget(const std::string& key);

 private:
  struct Value {
    std::size_t bytes;
    std::shared_ptr<const void> thing;
  };
  struct Use {
    std::string key;
    std::size_t bytes;
  };
  struct Entry {
    std::optional<Result<Value>> outcome;
    std::list<Use>::iterator use;
  };

  std::shared_ptr<const void> find_any(const std::string& key);
  Result<Value> get_any(const std::string& key, const std::function<Result<Value>()>& fetch,
                        const std::stop_token& stop);

  const std::uint64_t most_bytes_;
  Mutex mutex_;
  CondVar fetched_;
  std::unordered_map<std::string, std::shared_ptr<Entry>> entries_ GUARDED_BY(mutex_);
  std::list<Use> by_use_ GUARDED_BY(mutex_);
  std::uint64_t bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace tideline::repo
