#include "node/roles/shared_origin.h"

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "pages/absent_pages.h"
#include "pages/edit.h"

namespace tideline {
namespace {
constexpr Duration kPatience = 10s;
}

Bytes offer_origin(const Storage& storage) {
  Bytes answer;
  Encoder out(answer);
  storage.control().state().origin.value_or(Origin()).encode(out);
  return answer;
}

Result<Origin> ask_for_origin(Storage& storage, Links& links, const Member& primary,
                              const std::stop_token& stop) {
  const Bytes answer = TRY(links.peers->call(primary, Request::kOrigin, {}, now() + kPatience, stop));
  Decoder in(answer);
  Origin origin = Origin::decode(in);
  if (!in.finished() || origin.page_count > kMaxPageCount)
    return fail(ErrorCode::kUnavailable, "{} sent a malformed origin", primary.name);
  if (origin.page_count == 0) return origin;
  const Result<> reached = storage.origin().check(origin, TimeLimit(kPatience, stop).token());
  // A clone of a read-only copy would take writes.
  if (reached || origin.read_only) return origin;
  if (stop.stop_requested()) return fail(reached.error());
  report_warning("fill.unreachable", "it copies the pages from the other nodes, since {}",
                 reached.error().message);
  origin.page_count = 0;
  return origin;
}

Result<> take_on_origin(Storage& storage, const Origin& origin, const PrimaryFacts& primary) {
  return storage.reshaping([&]() -> Result<> {
    storage.close_log();
    // With this, an election knows what the new log lacks.
    TRY(storage.control().update([&](ControlState& state) { state.consistency_point = primary.saved; }));
    TRY(AbsentPages::begin(storage.control(), origin, primary.history));
    return storage.open_log();
  });
}

}  // namespace tideline
