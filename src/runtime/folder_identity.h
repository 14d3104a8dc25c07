// What a copy of a folder does not take along.
#pragma once

#include <optional>

#include "runtime/file.h"

namespace tideline {

struct FolderIdentity {
  std::uint64_t inode = 0;
  std::int64_t born_ns = 0;   // Zero where the file system does not say.
  std::uint64_t machine = 0;  // A checksum of /etc/machine-id. Zero without one.

  // Nothing if the folder cannot be examined.
  static std::optional<FolderIdentity> of(const Path& folder);
  // By what both know.
  [[nodiscard]] bool differs_from(const FolderIdentity& other) const;
};

}  // namespace tideline
