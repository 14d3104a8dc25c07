#include "txn/reader.h"

#include "txn/meta.h"

namespace tideline::txn {

// Time only moves forwards for a reader, and the horizon is logged before the clean-up that it
// allows. So if the horizon has not passed the snapshot now, it had not during any earlier read.
Result<> VersionReader::check_horizon(const View& view) {
  if (TRY(read_meta(cache_)).meta.horizon <= view.position) return {};
  return fail(
      ErrorCode::kSnapshotTooOld,
      "snapshot too old: the primary has removed row versions that this query needs; run it again, or "
      "run it on the primary");
}

std::unexpected<Error> VersionReader::explain(const View& view, Error error) {
  auto confirmed = confirm(view);
  return fail(confirmed ? std::move(error) : std::move(confirmed).error());
}

Result<> VersionReader::read_record(const View& view, VersionRef at, Bytes& record) {
  const Lsn position = TRY(copy_record(cache_, at, record));
  if (record.empty()) return explain(view, malformed_version().error());
  return confirm(view, position);
}

Result<RowRecord> VersionReader::record_of(const View& view, const RowHeader& version) {
  if (std::exchange(record_for_, {}) != version) TRY(read_record(view, version.undo, record_));
  record_for_ = version;
  return RowRecord::decode(record_);
}

std::optional<Lsn> VersionReader::known_fate(TransactionId writer) const {
  if (writer == remembered_.first) return remembered_.second;
  return recent != nullptr ? recent->find(writer) : std::nullopt;
}

Result<Lsn> VersionReader::commit_of(const View& view, const RowHeader& version) {
  if (const auto fate = known_fate(version.writer)) return *fate;
  // A commit takes its place in the log under this page's latch, so one that is not stamped here
  // yet comes after every snapshot that exists now.
  TRY(read_record(view, TRY(record_of(view, version)).status, status_));
  const auto status = Decoder(status_).get<StatusRecord>();
  if (status.transaction != version.writer) return malformed_version();
  if (status.commit == 0) return RecentCommits::kAborted;
  remember_fate(version.writer, Lsn(status.commit));
  return Lsn(status.commit);
}

Result<bool> VersionReader::sees(const View& view, const RowHeader& version) {
  if (version.writer < view.settled) return true;
  if (version.writer == own.id) {
    return own.writes == view.own_writes || TRY(record_of(view, version)).write_number <= view.own_writes;
  }
  const Lsn commit = TRY(commit_of(view, version));
  if (commit > view.position) return false;
  depend_on(commit);
  return true;
}

Result<bool> VersionReader::rewind(const View& view, Bytes& stored) {
  while (!TRY(sees(view, header_of(stored)))) {
    const RowRecord record = TRY(record_of(view, header_of(stored)));
    if (!record.previous) return false;
    TRY(record.undo(stored));
  }
  return !header_of(stored).has(RowHeader::kErased);
}

Result<> VersionReader::fill(const View& view, ByteView stored, Row& row) {
  row.header = header_of(stored);
  row.large_for = {};
  row.value = row.keys_only ? ByteView() : value_of(stored);
  if (row.keys_only || !row.header.has(RowHeader::kLarge)) return {};
  if (auto read = row.large.read(cache_, row.value); !read) return explain(view, read.error());
  row.large_for = row.header;
  row.value = row.large.bytes;
  return confirm(view);
}

}  // namespace tideline::txn
