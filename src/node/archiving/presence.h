#pragma once

#include <memory>

#include "node/archiving/archive_duty.h"
#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/storage.h"
#include "replication/sender.h"
#include "repo/archive/presence.h"

namespace tideline {

// For a primary whose timeline is recorded. Destroy it before `sender` and `archiver`.
[[nodiscard]] std::unique_ptr<repo::Presence> start_presence(Storage& storage, Links& links,
                                                             RepositoryLink& link, LogSender& sender,
                                                             const ArchiveDuty& archiver, Service& service);

// What its pulses say in either repository.
[[nodiscard]] repo::Presence::Primary pulsing_primary(Storage& storage, Links& links, LogSender& sender,
                                                      const ArchiveDuty& archiver, Service& service);

}  // namespace tideline
