// Copies kept records from one node to another, where they become packs.
//
//   request = 1, from, until   gives the lowest ends of needed records past `from` and by `until`
//           | 2, ends          gives each of those records, or an empty one for one that is gone
#pragma once

#include "log/control.h"
#include "log/kept_log.h"

namespace tideline {

[[nodiscard]] Result<Bytes> answer_about_kept(KeptLog& kept, ByteView request, const std::stop_token& stop);

// Has another node of the same history call answer_about_kept(). Many threads ask at once.
using AskAboutKept = std::function<Result<Bytes>(ByteView request)>;

// Removes, from the ordered ends of the records on offer, those that are of no use.
using NarrowOffer = std::function<Result<>(std::vector<Lsn>& ends)>;

// Fetches the records from before this node's log that none of its kept files covers. `adopt` sees each
// pack's verified records before that is installed. The cache must be closed.
[[nodiscard]] Result<> fetch_kept(Control& control, const AskAboutKept& ask, const NarrowOffer& narrow,
                                  const std::function<Result<>(std::span<const Record>)>& adopt);

}  // namespace tideline
