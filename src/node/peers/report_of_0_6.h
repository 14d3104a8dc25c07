// A report as 0.6.0 sends and reads it, with each field in a fixed place. Add nothing here.
#pragma once

#include "shard/election.h"

namespace tideline {

[[nodiscard]] Bytes encode_for_0_6(const NodeReport& report);
[[nodiscard]] Result<NodeReport> decode_report_of_0_6(ByteView bytes);

}  // namespace tideline
