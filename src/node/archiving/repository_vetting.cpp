#include "node/archiving/repository_vetting.h"

#include "base/logging.h"
#include "log/pages_vetted.h"
#include "repo/upkeep/vetting.h"
#include "runtime/backoff.h"
#include "runtime/either_stop.h"

namespace tideline {
namespace {

constexpr Duration kLookGap = 1s;
constexpr Duration kSlowestRetry = 1min;

}  // namespace

Task start_repository_vetting(Links& links, Service& service, WhichRepo which) {
  if ((which == WhichRepo::kFirst ? links.config.repo : links.config.second_repo).empty()) return {};
  return start_task("repo-vetting", [&links, &service, which](const std::stop_token& stop) {
    Backoff retry(kLookGap, kSlowestRetry);
    for (Duration pause = kLookGap; sleep_for(pause, stop);) {
      pause = kLookGap;
      const auto instance = service.serving.borrow();
      if (!instance || !instance->promoted() || !links.repo.one(which)) continue;
      const ShardRecord record = *links.records.known();
      // Until then a node of an earlier release may add to it.
      if (record.level < FeatureLevel::kRelease7) continue;
      const bool was_rolled_back = record.last_rollback() != 0;
      // If this node lacks the same changes as a backup, that backup would pass for good.
      if (was_rolled_back && pages_vetted(links.config.data_dir) != kAllPages) continue;
      const Result<> vetted =
          repo::vet_repository(*links.repo.one(which), instance->cache().source(), was_rolled_back,
                               EitherStop(stop, instance.recalled()).token());
      if (vetted) return;
      pause = retry.next();
      if (pause > kSlowestRetry / 2) report_warning("repository.unvetted", "{}", vetted.error().message);
    }
  });
}

}  // namespace tideline
