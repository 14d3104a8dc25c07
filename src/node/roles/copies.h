// Offers a serving node's pages to backups and to other nodes, with what a backup needs from the primary.
#pragma once

#include "node/parts/service.h"

namespace tideline {

// For the role thread, while the instance is open.
void serve_copies(Standing& standing, Links& links, Service& service);

// What a backup asks of the primary: Request::kConfirmSaved or kHurryArchive.
[[nodiscard]] Result<Bytes> answer_as_primary(Service& service, Request request, const std::stop_token& stop);

}  // namespace tideline
