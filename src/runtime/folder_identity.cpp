#include "runtime/folder_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/checksum.h"

namespace tideline {

std::optional<FolderIdentity> FolderIdentity::of(const Path& folder) {
  struct statx facts{};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0) return std::nullopt;
  FolderIdentity identity{.inode = facts.stx_ino};
  if ((facts.stx_mask & STATX_BTIME) != 0)
    identity.born_ns = facts.stx_btime.tv_sec * 1'000'000'000 + facts.stx_btime.tv_nsec;
  if (const auto id = read_file("/etc/machine-id"); id && !id->empty()) identity.machine = crc32c(*id);
  return identity;
}

bool FolderIdentity::differs_from(const FolderIdentity& other) const {
  const auto known_to_differ = [](auto one, auto another) {
    return one != 0 && another != 0 && one != another;
  };
  return inode != other.inode || known_to_differ(born_ns, other.born_ns) ||
         known_to_differ(machine, other.machine);
}

}  // namespace tideline
