#include "txn/history.h"

namespace tideline::txn {

Result<std::optional<RowHeader>> RowHistory::before(const RowHeader& version) {
  return TRY(reader_.record_of(view_, version)).previous_header();
}

Result<Aftermath> RowHistory::trace_back(Bytes stored, const RowHeader& seen) {
  Aftermath after;
  for (RowHeader header = header_of(stored); header != seen; header = header_of(stored)) {
    if (plainly_updated(header, seen)) {
      after.changed = true;
      break;
    }
    if (header.is_change()) {
      after.changed = true;
      after.changed_by_us = after.changed_by_us || header.writer == reader_.own.id;
    }
    const bool decided = header.writer < view_.decided;
    const RowRecord record = decided ? RowRecord() : TRY(reader_.record_of(view_, header));
    // The earliest erasure is the one that ended the row that was seen. Later versions are other rows'.
    if (header.has(RowHeader::kErased)) {
      after.erased = true;
      after.changed_by_us = header.writer == reader_.own.id;
      after.move.reset();
      if (header.has(RowHeader::kMoved))
        after.move = {Bytes(value_of(stored)), header.writer, record.write_number};
    }
    if (!record.previous) break;
    TRY(record.previous->restore(stored));
  }
  return after;
}

Result<std::optional<RowHeader>> RowHistory::find_arrival(RowHeader newest, const Aftermath::Move& move) {
  std::optional<RowHeader> arrival;
  for (RowHeader header = newest; header.writer >= view_.decided;) {
    const RowRecord record = TRY(reader_.record_of(view_, header));
    if (header.writer == move.writer && record.write_number > move.write_number) {
      arrival = header;
    } else if (arrival) {
      break;
    }
    header = record.previous_header().value_or(RowHeader());
  }
  return arrival;
}

Result<bool> RowHistory::changed_beneath_holder(RowHeader held, const RowHeader& seen) {
  for (RowHeader header = held; header != seen && header.writer >= view_.decided;) {
    if (header.writer != held.writer && header.is_change()) return true;
    header = TRY(before(header)).value_or(RowHeader());
  }
  return false;
}

Result<bool> RowHistory::keys_changed(RowHeader newest, const RowHeader& seen) {
  for (RowHeader header = newest; header != seen && header.writer >= view_.decided;) {
    if (header.has(RowHeader::kFirst) || (header.bars_key_sharers() && header.is_change())) return true;
    header = TRY(before(header)).value_or(RowHeader());
  }
  return false;
}

Result<std::optional<std::uint64_t>> RowHistory::count_updates(RowHeader newest, const RowHeader& seen) {
  std::uint64_t updates = 0;
  for (RowHeader header = newest; header != seen; header = TRY(before(header)).value_or(RowHeader())) {
    if (header.writer < view_.decided || header.writer == TransactionId()) return std::nullopt;
    if (header.is_change()) ++updates;
    if (header.has(RowHeader::kErased)) updates = 0;  // Later versions are other rows'.
  }
  return updates;
}

Result<RowHeader> RowHistory::last_change(RowHeader newest) {
  RowHeader header = newest;
  while (header.writer >= view_.decided && !header.is_change())
    header = TRY(before(header)).value_or(RowHeader());
  return header;
}

Result<bool> RowHistory::snapshot_still_sees_row(RowHeader newest) {
  RowHeader header = newest;
  while (header.writer >= view_.decided && header.writer != reader_.own.id &&
         (!header.is_change() || TRY(reader_.commit_of(view_, header)) > view_.position)) {
    const std::optional<RowHeader> previous = TRY(before(header));
    if (!previous) return false;
    header = *previous;
  }
  return !header.has(RowHeader::kErased);
}

}  // namespace tideline::txn
