// Bugs of 0.5.0 and earlier may have left pages that pass their checksums and are wrong: a standby lost
// changes in a rollback, or a disk lost a write of which no digest was kept. So a data folder that an earlier
// release has used is compared whole, once. A standby does that before it serves, and a primary while it
// does.
#pragma once

#include "node/duties/page_verdict.h"
#include "node/parts/instance.h"
#include "node/parts/storage.h"

namespace tideline {

// False while pages are absent: those come from a backup.
[[nodiscard]] bool needs_vetting(const Storage& storage);

// Refuses an election to a standby that may answer from wrong pages. Only one that does not serve can.
[[nodiscard]] Result<> require_pages_fit_to_lead(const Storage& storage, const ShardRecord& record,
                                                 const std::string& self, Mandate mandate);

// Carries on where the last call ended. Stops at the first pages that are wrong on this node, and gives their
// verdict. The instance must offer its pages to peers.
[[nodiscard]] Result<std::optional<PageVerdict>> vet_pages(
    Links& links, Instance& instance, const std::function<void(int percent)>& on_progress,
    const std::stop_token& stop);

}  // namespace tideline
