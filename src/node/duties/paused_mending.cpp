#include "node/duties/paused_mending.h"

#include "base/logging.h"
#include "node/duties/mending.h"
#include "node/parts/repairs.h"
#include "runtime/backoff.h"

namespace tideline {

bool PausedMending::applies() const { return primary_mends_itself(*links_.records.known()); }

void PausedMending::mend(PageCache& cache, const std::stop_token& stop) const {
  for (Backoff pause(100ms, 5s); applies() && !cache.damage_beyond_pages() && !stop.stop_requested();) {
    const std::optional<PageId> page = cache.first_damaged();
    if (!page) return;
    if (mend_in_place(cache, {*page}, links_, {}, stop)) continue;
    report_warning("pages.not_mended", "page {} is damaged, and no standby has given it yet",
                   number_of(*page));
    sleep_for(pause.next(), stop);
  }
}

std::optional<Error> PausedMending::failure_of(Instance& instance) {
  std::optional<Error> failure = instance.failure();
  if (!failure || !applies()) return failure;
  if (!at_work_.exchange(true)) {
    task_ = start_task("mending", [this, &cache = instance.cache()](const std::stop_token& stop) {
      mend(cache, stop);
      at_work_ = false;
    });
  }
  return instance.failure(Instance::Pages::kMendedInPlace);
}

bool PausedMending::mend_before_retry(PageCache& cache, const std::stop_token& stop) const {
  mend(cache, stop);
  return applies() && !cache.damage_beyond_pages();
}

}  // namespace tideline
