#include "node/roles/stop_note.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLSTOPAT", 1};

}  // namespace

Result<> leave_stop_note(const Path& data_dir, LogTip stopped_at) {
  return replace_file(data_dir / data_folder::kStopNote, kFormat.seal(bytes_of(stopped_at)));
}

bool stop_note_vouches(const Path& data_dir, const ShardRecord& record, Lsn end) {
  if (record.claimant.empty()) return false;  // `recover-etcd` took the timeline from this very folder.
  const Bytes sealed = read_file(data_dir / data_folder::kStopNote).value_or(Bytes());
  const Result<ByteView> payload = kFormat.open(sealed);
  if (!payload) return false;
  const auto stopped_at = Decoder(*payload).get<LogTip>();
  return stopped_at.timeline == record.timeline && stopped_at.end <= end;
}

}  // namespace tideline
