#pragma once

#include "node/parts/service.h"

namespace tideline {

// A primary's part in a rollback, on its role thread. It shuts its clients out, archives its log, and records
// that it has stopped. It returns when the turn ends, or when `asker` no longer prepares a rollback and the
// record has been rewritten, so that none can land any more. If the asker is this node, it ends the turn.
void stop_writes_for(const std::string& asker, Leader& leader, Storage& storage, Standing& standing,
                     Links& links, Service& service, const std::stop_token& stop);

}  // namespace tideline
