#include "log/each_record.h"

#include "base/memory.h"

namespace tideline {

Result<> for_each_record(LogSource& log, Lsn from, Lsn end,
                         const std::function<Result<>(const Record&)>& visit) {
  const AlignedBuffer buffer(4 * kMiB);
  for (Lsn at = from; at < end;) {
    const std::size_t size = TRY(log.read(at, end, buffer.span()));
    if (size == 0) return fail(ErrorCode::kCorrupt, "the log has no record at {}", at);
    RecordCursor cursor({buffer.data(), size}, at);
    while (const std::optional<Record> record = cursor.next()) TRY(visit(*record));
    at = cursor.position();
  }
  return {};
}

}  // namespace tideline
