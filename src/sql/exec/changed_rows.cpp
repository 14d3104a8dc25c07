#include "sql/exec/changed_rows.h"

#include <algorithm>

namespace tideline::sql {
namespace {

constexpr std::size_t kMostRecent = 200'000;  // About 2 MiB.

}  // namespace

void ChangedRows::add(std::size_t name) {
  if (recent_.size() == kMostRecent) store_recent();
  recent_.insert(name);
  memory_.resize(recent_.bucket_count() * (sizeof name + 1));
}

bool ChangedRows::contains(std::size_t name) {
  return recent_.contains(name) || std::ranges::any_of(earlier_, [&name](const auto& store) {
           if (!store) return false;
           store->find(bytes_of(name));
           return store->next_match().has_value();
         });
}

void ChangedRows::store_recent() {
  auto merged = std::make_unique<KeyedStore>(execution_.runtime().services.workspace, execution_.overseer());
  for (const std::size_t name : recent_) merged->add(bytes_of(name), {});
  recent_.clear();
  std::size_t level = 0;
  for (; level < earlier_.size() && earlier_[level]; ++level)
    std::exchange(earlier_[level], nullptr)->for_each_key([&](ByteView name) { merged->add(name, {}); });
  merged->finish_on_disk();
  if (level == earlier_.size()) earlier_.emplace_back();
  earlier_[level] = std::move(merged);
}

}  // namespace tideline::sql
