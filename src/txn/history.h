// What a writer needs to know of a row's versions between its snapshot and the newest.
#pragma once

#include "txn/reader.h"

namespace tideline::txn {

// What happened to a row after the version that the caller saw.
struct Aftermath {
  bool changed = false;
  bool changed_by_us = false;
  bool erased = false;
  struct Move {
    Bytes to;
    TransactionId writer;
    std::uint64_t write_number;
  };
  std::optional<Move> move;
};

// A handle that holds nothing. Call it without latches, except where it says otherwise.
class RowHistory {
 public:
  RowHistory(VersionReader& reader, const Snapshot::View& view) : reader_(reader), view_(view) {}

  // Whether another transaction updated the row, and nothing else can have happened to it since `seen`.
  // It reads nothing, so a latch may be held.
  [[nodiscard]] bool plainly_updated(const RowHeader& version, const RowHeader& seen) const {
    return version.writer != reader_.own.id && version.life == seen.life && seen.life != kCountlessLives &&
           !version.has(RowHeader::kErased) && version.is_change();
  }
  [[nodiscard]] Result<Aftermath> trace_back(Bytes stored, const RowHeader& seen);
  // The version with which a moved row began under its new key. Other rows may have had the key since.
  [[nodiscard]] Result<std::optional<RowHeader>> find_arrival(RowHeader newest, const Aftermath::Move& move);
  // Whether a commit had changed the version that was seen, before the row's present holder came.
  [[nodiscard]] Result<bool> changed_beneath_holder(RowHeader held, const RowHeader& seen);
  // Whether the row was erased or its keys were changed, after the version that was seen.
  [[nodiscard]] Result<bool> keys_changed(RowHeader newest, const RowHeader& seen);
  // Those after the version that was seen, and before the row's erasure. Nothing if that version is not met.
  [[nodiscard]] Result<std::optional<std::uint64_t>> count_updates(RowHeader newest, const RowHeader& seen);
  // The newest version that is more than a lock.
  [[nodiscard]] Result<RowHeader> last_change(RowHeader newest);
  // For a key whose newest version is erased, and is committed or our own.
  [[nodiscard]] Result<bool> snapshot_still_sees_row(RowHeader newest);

 private:
  Result<std::optional<RowHeader>> before(const RowHeader& version);

  VersionReader& reader_;
  const Snapshot::View& view_;
};

}  // namespace tideline::txn
