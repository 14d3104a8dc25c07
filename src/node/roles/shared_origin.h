// An empty node beside a primary that lacks pages does not clone it. It takes the same origin and replays the
// log since, so it can serve and lead at once.
#pragma once

#include "node/parts/links.h"
#include "node/parts/storage.h"
#include "repair/plan.h"

namespace tideline {

// The answer to Request::kOrigin.
[[nodiscard]] Bytes offer_origin(const Storage& storage);

// It has no pages if this node must clone, since the primary is whole or the origin out of reach. The node
// keeps it all the same, as it may be the last one left to release the pin.
[[nodiscard]] Result<Origin> ask_for_origin(Storage& storage, Links& links, const Member& primary,
                                            const std::stop_token& stop);
// For an empty folder, with the cache closed. After a crash its log is still empty, or it has the origin.
[[nodiscard]] Result<> take_on_origin(Storage& storage, const Origin& origin, const PrimaryFacts& primary);

}  // namespace tideline
