#pragma once

#include <functional>
#include <vector>

#include "node/common/lender.h"
#include "sql/audit.h"

namespace tideline {

// Takes entries that the audit trail may be about to lose, and gives them to whoever leads afterwards.
using AuditKeeper = std::function<void(std::vector<sql::AuditEntry>)>;

}  // namespace tideline
