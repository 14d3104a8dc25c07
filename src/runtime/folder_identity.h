// What a copy of a folder does not take along.
#pragma once

#include <array>
#include <optional>

#include "runtime/clock.h"
#include "runtime/file.h"

namespace tideline {

struct FolderIdentity {
  std::uint64_t inode = 0;
  std::int64_t born_ns = 0;   // Zero where the file system does not say.
  std::uint64_t machine = 0;  // A checksum of /etc/machine-id. Zero without one.
  // Checksums of the addresses of real network cards, and then zeros. A copy of whole disks gets other cards.
  std::array<std::uint32_t, 8> cards{};

  // Nothing if the folder cannot be examined.
  static std::optional<FolderIdentity> of(const Path& folder, const Path& interfaces = "/sys/class/net");
  // The same for whichever folder has that path on this machine.
  static std::optional<FolderIdentity> of_path(const Path& folder);
  // By what both know.
  [[nodiscard]] bool differs_from(const FolderIdentity& other) const;
};

// When it was last written, by the clock of whatever serves it. Nothing if it cannot be examined.
[[nodiscard]] std::optional<WallTime> written_at(const Path& file);
// False if that is not known.
[[nodiscard]] bool was_written_before_boot(const Path& file);

}  // namespace tideline
