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

// What the pages of the node that resyncs have to say.
struct KeptTaker {
  // Removes, from the ordered ends of the records on offer, those that are of no use.
  std::function<Result<>(std::vector<Lsn>& ends)> narrow;
  // As RecordOwner::list_needed().
  std::function<Result<>(const RecordOwner::Visit&)> list_needed;
  // Sees verified records on offer, before a pack with them is installed.
  std::function<Result<>(std::span<const Record>)> adopt;
  bool adopts_own = false;  // Also those that this node has already.
};

// Fetches the records from before this node's log that its kept files lack. The cache must be closed.
[[nodiscard]] Result<> fetch_kept(Control& control, const AskAboutKept& ask, const KeptTaker& taker,
                                  const std::stop_token& stop);

}  // namespace tideline
