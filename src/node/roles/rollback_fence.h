// A standby that is cut off keeps answering from what it has. So a rollback is decided only while no standby
// serves, or one that is cut off a moment later would go on showing the commits that were given up.
//
// A standby lets clients in only with its primary's permission, which the primary refuses while it has
// stopped for a rollback. The rollback's leader then closes each member, and swaps the record. The primary
// goes on only after a swap of its own, so no member can reopen before a swap that succeeds.
#pragma once

#include "node/parts/service.h"
#include "node/roles/rollback_request.h"

namespace tideline {

// On a standby's role thread, once it is current. It waits for the permission, unless `stop` or a failure of
// the instance comes first.
void open_standby(Standing& standing, Links& links, Service& service, const Member& primary,
                  Timeline timeline, const std::string& reason, const std::stop_token& stop);

// The primary's answer to Request::kMayServe.
[[nodiscard]] Result<> permit_to_serve(Standing& standing, Service& service, const Seat& standby,
                                       Timeline timeline);

// A member's answer to Request::kCloseForRollback.
[[nodiscard]] Result<> close_for_rollback(Standing& standing, Service& service, Timeline ending);

// For RollbackRequest::permissions.
[[nodiscard]] Result<Bytes> ask_for_permissions(Links& links, const std::stop_token& stop);

// Tells early, and without disturbing anyone, whether close_all_members() would fail.
[[nodiscard]] Result<> require_all_in_reach(Links& links, const RollbackRequest& request,
                                            const std::stop_token& stop);

// `stopped` shows the primary's stop. No member serves until that record has been replaced.
[[nodiscard]] Result<> close_all_members(Links& links, const RollbackRequest& request,
                                         const ShardRecord& stopped, const std::stop_token& stop);

}  // namespace tideline
