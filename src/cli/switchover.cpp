#include "cli/switchover.h"

#include "node/config/units.h"
#include "node/roles/drain.h"

namespace tideline::cli {

Result<std::string> switch_over(const ShardLink& link, const NodeView& primary, const std::string& to,
                                Duration drain) {
  if (drain > Drain::kLongest)
    return fail(ErrorCode::kInvalid, "--drain may be {} at most", format_duration(Drain::kLongest));
  // That release would ignore the drain, and end the transactions that it was meant to spare.
  if (drain > Drain::kShortest && primary.status.value("version", "").starts_with("0.6."))
    return fail(ErrorCode::kUnsupported, "{} runs 0.6.0, which has no --drain", primary.member.name);
  const Json arguments = {{"to", to}, {"drain_ms", drain / 1ms}};
  return TRY(link.call_with_progress(primary.member, "switchover", arguments))
      .at("primary")
      .get<std::string>();
}

}  // namespace tideline::cli
