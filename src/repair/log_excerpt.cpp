#include "repair/log_excerpt.h"

namespace tideline {

LogExcerpt LogExcerpt::within(ByteView raw, Lsn at, const History& history) {
  for (std::size_t skipped = 0; skipped < std::min(raw.size(), kMaxRecordBytes); ++skipped) {
    // Following the lengths rules out nearly every false start, and costs no checksum.
    const ByteView probe = raw.substr(skipped, 2 * kMaxRecordBytes);
    const std::size_t whole = whole_prefix(probe);
    if (whole == 0 || probe.size() - whole >= kMaxRecordBytes ||
        intact_prefix(probe, at + skipped, history) < whole)
      continue;
    const ByteView rest = raw.substr(skipped);
    return {at + skipped, rest.substr(0, intact_prefix(rest, at + skipped, history))};
  }
  return {at + raw.size(), {}};
}

}  // namespace tideline
