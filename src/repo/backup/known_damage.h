// What verifications have found that names and sizes do not show.
#pragma once

#include <span>

#include "repo/backup/manifest.h"
#include "repo/backup/verify_record.h"

namespace tideline::repo {

struct KnownDamage {
  std::vector<Finding> findings;
  std::set<std::string> objects;  // Those that they name, and that are still damaged.

  static Result<KnownDamage> read(Repository& repository, const std::stop_token& stop);
  // kCorrupt if one of these backups is in doubt. Nothing may then build on it, or be removed in its favour.
  [[nodiscard]] Result<> spares(std::span<const BackupLink> chain) const;
};

}  // namespace tideline::repo
