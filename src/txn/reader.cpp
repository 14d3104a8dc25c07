#include "txn/reader.h"

#include "txn/meta.h"

namespace tideline::txn {

std::unexpected<Error> snapshot_too_old() {
  return fail(
      ErrorCode::kSnapshotTooOld,
      "snapshot too old: the primary has removed row versions that this query needs; run it again, or "
      "run it on the primary");
}

// Time only moves forwards for a reader, and the horizon is logged before the clean-up that it
// allows. So if the horizon has not passed the snapshot now, it had not during any earlier read.
Result<> VersionReader::check_horizon(const View& view) {
  if (TRY(read_meta(cache_)).meta.horizon <= view.oldest()) return {};
  return snapshot_too_old();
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

bool VersionReader::sees_commit(const View& view, Lsn commit) {
  if (commit > view.position) return false;
  depend_on(commit);
  return true;
}

std::optional<bool> VersionReader::known_to_see(const View& view, TransactionId writer) {
  if (writer < view.decided) return true;
  if (writer == own.id) return own.writes == view.own_writes ? std::optional(true) : std::nullopt;
  if (writer >= view.unstarted) return false;
  return known_fate(writer).transform([&](Lsn commit) { return sees_commit(view, commit); });
}

Result<bool> VersionReader::sees(const View& view, const RowHeader& version) {
  if (version.writer == own.id) return TRY(record_of(view, version)).write_number <= view.own_writes;
  return sees_commit(view, TRY(commit_of(view, version)));
}

// False if there is no earlier version.
Result<bool> VersionReader::step_back(const View& view, Bytes& stored) {
  const RowHeader version = header_of(stored);
  const RowRecord record = TRY(record_of(view, version));
  if (!record.previous) return false;
  // The leaf held a shortcut's version after the snapshot was taken, so this reader might as well have
  // begun there. But it sees its own later writes, and does not know which of them it has rolled back.
  const std::optional<Shortcut> shortcut = Shortcut::after(record_);
  const bool skips = shortcut && shortcut->position >= view.position && version.writer != own.id &&
                     shortcut->version.header.writer != own.id;
  TRY((skips ? shortcut->version : *record.previous).restore(stored));
  return true;
}

Result<Recalled> VersionReader::recall(const View& view, Bytes& stored, Reads reads) {
  for (;; reads = reads == Reads::kAll ? reads : Reads::kNone) {
    const RowHeader version = header_of(stored);
    std::optional<bool> seen = known_to_see(view, version.writer);
    const bool first = version.has(RowHeader::kFirst);
    const bool needs_record = !seen.has_value() || (!*seen && !first);
    if (needs_record && reads == Reads::kNone && !cache_.holds(page_id(version.undo.page)))
      return Recalled::kNeedsDisk;
    if (!seen.has_value()) seen = TRY(sees(view, version));
    if (*seen) return version.has(RowHeader::kErased) ? Recalled::kAbsent : Recalled::kVisible;
    if (first || !TRY(step_back(view, stored))) return Recalled::kAbsent;
  }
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
