// The admin operations that read the audit trail, and that take other nodes' entries for it.
#pragma once

#include "node/admin/audit_outbox.h"
#include "node/admin/server.h"

namespace tideline::admin {

// No operator can have this name.
inline constexpr std::string_view kSharedTokenAuthor = "(admin token)";

void add_audit_operations(Routes& routes, Node& node, AuditOutbox& outbox);

}  // namespace tideline::admin
