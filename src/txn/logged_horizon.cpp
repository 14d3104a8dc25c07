#include "txn/logged_horizon.h"

#include "pages/edit.h"

namespace tideline::txn {

Result<LoggedHorizon> LoggedHorizon::from(PageCache& cache) {
  LoggedHorizon horizon;
  const Result<MetaReading> reading = read_meta(cache);
  if (!reading && reading.error().code != ErrorCode::kUnavailable) return fail(reading.error());
  if (reading) store_raw(horizon.meta_.data(), bytes_of(reading->meta));
  return horizon;
}

// Replay reports a malformed edit.
std::optional<Lsn> LoggedHorizon::raised_by(const Record& record) {
  const Lsn before = load<Meta>(meta_.data()).horizon;
  (void)for_each_edit(record.edits, [&](const Edit& edit) {
    if (edit.page != kMetaPage) return;
    for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
      if (offset < meta_.size()) bytes.copy(&meta_.at(offset), meta_.size() - offset);
    });
  });
  const Lsn after = load<Meta>(meta_.data()).horizon;
  return after > before ? std::optional(after) : std::nullopt;
}

}  // namespace tideline::txn
