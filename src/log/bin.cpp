#include "log/bin.h"

#include <algorithm>

#include "base/ids.h"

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
  if (const std::lock_guard lock(mutex_); std::ranges::count(items_, file, &Item::path) != 0) return {};
  const auto opened = File::open(file);
  if (!opened) return opened.error().code == ErrorCode::kNotFound ? Result<>() : fail(opened.error());
  const Item item{folder_ / (random_hex(kNameDigits / 2) + std::string(kSuffix)), TRY(opened->size())};
  if (!rename_file(file, item.path)) return remove_file(file);  // A full disk may have no room for a name.
  renames_unsynced_ = true;
  const std::lock_guard lock(mutex_);
  items_.push_back(item);
  bytes_ += item.size;
  return {};
}

Result<> Bin::empty(std::uint64_t bytes) {
  for (std::unique_lock lock(mutex_); bytes > 0 && !items_.empty(); lock.lock()) {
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

// A power loss could otherwise undo the rename alone, and leave a short segment in the chain.
Result<> Bin::shorten(const Item& item) {
  if (renames_unsynced_.exchange(false)) {
    if (auto synced = sync_directory(folder_); !synced) {
      renames_unsynced_ = true;
      return synced;
    }
  }
  return TRY(File::open(item.path, {.write = true})).truncate(item.size);
}

std::uint64_t Bin::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

}  // namespace tideline
