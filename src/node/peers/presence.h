#pragma once

#include <memory>

#include "node/duties/archive_duty.h"
#include "node/links.h"
#include "node/storage.h"
#include "replication/sender.h"
#include "repo/presence.h"

namespace tideline {

// For a primary whose timeline is recorded. Destroy it before `sender` and `archiver`.
[[nodiscard]] std::unique_ptr<repo::Presence> start_presence(Storage& storage, Links& links,
                                                             LogSender& sender, const ArchiveDuty& archiver);

}  // namespace tideline
