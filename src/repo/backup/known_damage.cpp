#include "repo/backup/known_damage.h"

namespace tideline::repo {

Result<KnownDamage> KnownDamage::read(Repository& repository, const std::stop_token& stop) {
  KnownDamage known{TRY(read_findings(repository, stop))};
  known.objects = TRY(still_damaged(repository, damaged_objects(known.findings), stop));
  return known;
}

Result<> KnownDamage::spares(std::span<const BackupLink> chain) const {
  for (const BackupLink& link : chain) {
    if (const auto key = damaged_in_backup(objects, link.id))
      return fail(ErrorCode::kCorrupt, "{} is damaged", *key);
    for (const auto& [key, report, check] : findings) {
      if ((check.kind == Check::Kind::kRestore && check.subject == link.id) ||
          (check.kind == Check::Kind::kIncrementals && !link.plan.parent.empty())) {
        return fail(ErrorCode::kCorrupt, "backup {} is in doubt after {}", link.id, report);
      }
    }
  }
  return {};
}

}  // namespace tideline::repo
