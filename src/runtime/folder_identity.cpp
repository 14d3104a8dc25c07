#include "runtime/folder_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>

#include "base/checksum.h"

namespace tideline {
namespace {

// Not a container's interfaces, nor addresses that were drawn or set: those may change at each start.
decltype(FolderIdentity::cards) cards_among(const Path& interfaces) {
  decltype(FolderIdentity::cards) cards{};
  std::size_t count = 0;
  for (const std::string& name : list_directory(interfaces).value_or(std::vector<std::string>())) {
    const Path card = interfaces / name;
    if (count == cards.size() || !examine(card / "device")) continue;
    if (!read_file(card / "addr_assign_type").value_or("").starts_with('0')) continue;
    if (const auto address = read_file(card / "address"); address && !address->empty())
      cards[count++] = crc32c(*address);
  }
  return cards;
}

}  // namespace

std::optional<FolderIdentity> FolderIdentity::of(const Path& folder, const Path& interfaces) {
  struct statx facts{};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0) return std::nullopt;
  FolderIdentity identity{.inode = facts.stx_ino};
  if ((facts.stx_mask & STATX_BTIME) != 0)
    identity.born_ns = facts.stx_btime.tv_sec * 1'000'000'000 + facts.stx_btime.tv_nsec;
  if (const auto id = read_file("/etc/machine-id"); id && !id->empty()) identity.machine = crc32c(*id);
  identity.cards = cards_among(interfaces);
  return identity;
}

std::optional<FolderIdentity> FolderIdentity::of_path(const Path& folder) {
  std::optional<FolderIdentity> identity = of(folder);
  if (!identity) return std::nullopt;
  std::error_code ignored;
  identity->inode = std::uint64_t{crc32c(std::filesystem::weakly_canonical(folder, ignored).string())} + 1;
  identity->born_ns = 0;
  return identity;
}

bool FolderIdentity::differs_from(const FolderIdentity& other) const {
  const auto known_to_differ = [](auto one, auto another) {
    return one != 0 && another != 0 && one != another;
  };
  const auto is_shared = [&](std::uint32_t card) {
    return card != 0 && std::ranges::count(other.cards, card) != 0;
  };
  const bool other_cards = cards[0] != 0 && other.cards[0] != 0 && std::ranges::none_of(cards, is_shared);
  return other_cards || inode != other.inode || known_to_differ(born_ns, other.born_ns) ||
         known_to_differ(machine, other.machine);
}

std::optional<WallTime> written_at(const Path& file) {
  struct statx facts{};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_MTIME, &facts) != 0) return std::nullopt;
  return WallTime(std::chrono::seconds(facts.stx_mtime.tv_sec) +
                  std::chrono::microseconds(facts.stx_mtime.tv_nsec / 1000));
}

bool was_written_before_boot(const Path& file) {
  timespec up{};
  const std::optional<WallTime> written = written_at(file);
  return written && clock_gettime(CLOCK_BOOTTIME, &up) == 0 &&
         *written < wall_now() - std::chrono::seconds(up.tv_sec);
}

}  // namespace tideline
