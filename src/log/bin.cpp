#include "log/bin.h"

#include <algorithm>

#include "base/ids.h"
#include "runtime/device.h"

namespace tideline {
namespace {
constexpr std::string_view kSuffix = ".retired";
constexpr std::size_t kNameDigits = 16;
}  // namespace

bool Bin::holds(std::string_view name) {
  return name.size() == kNameDigits + kSuffix.size() && name.ends_with(kSuffix) &&
         name.find_first_not_of("0123456789abcdef") == kNameDigits;
}

Result<> Bin::discard(const Path& file) {
  if (const MutexLock lock(mutex_); std::ranges::count(items_, file, &Item::path) != 0) return {};
  const auto opened = File::open(file);
  if (!opened) return opened.error().code == ErrorCode::kNotFound ? Result<>() : fail(opened.error());
  in_memory_ = opened->device().in_memory();
  const Item item{folder_ / (random_hex(kNameDigits / 2) + std::string(kSuffix)), TRY(opened->size())};
  if (!rename_file(file, item.path)) return remove_file(file);  // A full disk may have no room for a name.
  renames_unsynced_ = true;
  const MutexLock lock(mutex_);
  items_.push_back(item);
  bytes_ += item.size;
  return {};
}

Result<> Bin::empty(std::uint64_t bytes) {
  MutexLock lock(mutex_);
  for (; bytes > 0 && !items_.empty() && !is_read(); lock.lock()) {
    const std::uint64_t slice = std::min(bytes, items_.front().size);
    items_.front().size -= slice;
    const Item item = items_.front();
    if (item.size == 0) items_.pop_front();
    bytes_ -= slice;
    bytes -= slice;
    lock.unlock();
    TRY(item.size == 0 ? remove_file(item.path) : shorten(item));
  }
  return {};
}

std::optional<Path> Bin::take(std::uint64_t least_bytes) {
  return take_best([&](std::uint64_t size) { return size > least_bytes ? size : 0; });
}

std::optional<Path> Bin::take_near(std::uint64_t bytes, std::uint64_t most_bytes) {
  return take_best([&](std::uint64_t size) -> std::uint64_t {
    if (size > most_bytes) return 0;
    return size >= bytes ? UINT64_MAX - size : size;
  });
}

// The oldest is left, since empty() may be shortening it.
std::optional<Path> Bin::take_best(const std::function<std::uint64_t(std::uint64_t)>& merit) {
  MutexLock lock(mutex_);
  if (items_.size() < 2 || is_read()) return std::nullopt;
  const auto found = std::ranges::max_element(items_.begin() + 1, items_.end(), {},
                                              [&](const Item& item) { return merit(item.size); });
  if (merit(found->size) == 0) return std::nullopt;
  const Item item = std::move(*found);
  items_.erase(found);
  bytes_ -= item.size;
  lock.unlock();
  if (sync_renames()) return item.path;
  (void)discard(item.path);
  return std::nullopt;
}

// A power loss could otherwise undo the rename alone, and leave a changed segment in the chain.
Result<> Bin::sync_renames() {
  const std::lock_guard lock(sync_mutex_);
  if (!renames_unsynced_.exchange(false)) return {};
  Result<> synced = sync_directory(folder_);
  if (!synced) renames_unsynced_ = true;
  return synced;
}

Result<> Bin::shorten(const Item& item) {
  TRY(sync_renames());
  return TRY(File::open(item.path, {.write = true})).truncate(item.size);
}

std::uint64_t Bin::bytes() const {
  const MutexLock lock(mutex_);
  return bytes_;
}

}  // namespace tideline
