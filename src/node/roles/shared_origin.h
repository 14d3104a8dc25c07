// An empty node beside a primary that lacks pages does not clone it. It takes the same origin and replays the
// log since, so it can serve and lead at once.
#pragma once

#include "node/parts/links.h"
#include "node/parts/storage.h"
#include "repair/plan.h"

namespace tideline {

// The answer to Request::kOrigin.
[[nodiscard]] Bytes offer_origin(const Storage& storage);

// Empty if the primary is whole by now, or this node cannot reach its origin and must clone.
[[nodiscard]] Result<std::optional<Origin>> ask_for_origin(Storage& storage, Links& links,
                                                           const Member& primary,
                                                           const std::stop_token& stop);
// For an empty folder, with the cache closed. After a crash its log is still empty, or it has the origin.
[[nodiscard]] Result<> take_on_origin(Storage& storage, const Origin& origin, const PrimaryFacts& primary);

}  // namespace tideline
