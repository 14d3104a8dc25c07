#include "cli/switchover.h"

#include "cli/output.h"
#include "node/config/units.h"
#include "node/roles/drain.h"

namespace tideline::cli {

Result<> check_drain(const NodeView& primary, Duration drain) {
  if (drain > Drain::kLongest)
    return fail(ErrorCode::kInvalid, "--drain may be {} at most", format_duration(Drain::kLongest));
  // That release would ignore the drain, and end the transactions that it was meant to spare.
  if (drain > Drain::kShortest && primary.status.value("version", "").starts_with("0.6."))
    return fail(ErrorCode::kUnsupported, "{} runs 0.6.0, which has no --drain", primary.member.name);
  return {};
}

Result<std::string> switch_over(const ShardLink& link, const NodeView& primary, const std::string& to,
                                Duration drain, const std::stop_token& stop) {
  TRY(check_drain(primary, drain));
  const Json arguments = {{"to", to}, {"drain_ms", drain / 1ms}};
  ProgressLine progress;
  const admin::CallOptions options{.on_progress = std::bind_front(&ProgressLine::show, &progress),
                                   .stop = stop};
  return TRY(link.call(primary.member, "switchover", arguments, options)).at("primary").get<std::string>();
}

}  // namespace tideline::cli
