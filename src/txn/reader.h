// Which version of a row a snapshot sees.
#pragma once

#include "txn/lanes.h"
#include "txn/transaction.h"

namespace tideline::txn {

enum class Recalled : std::uint8_t {
  kVisible,
  kAbsent,     // Or erased.
  kNeedsDisk,  // Not done: the record of the version that it has reached is not in memory.
};

[[nodiscard]] std::unexpected<Error> snapshot_too_old();

// One thread's. Call it without latches, except where it says otherwise.
class VersionReader {
 public:
  using View = Snapshot::View;

  explicit VersionReader(PageCache& cache) : cache_(cache) {}

  // What it knows of its own transaction.
  struct Own {
    TransactionId id{};
    std::uint64_t writes = 0;
  };
  Own own;
  Lsn dependency;                   // The newest commit that was seen.
  RecentCommits* recent = nullptr;  // A primary's.

  void depend_on(Lsn position) { dependency = std::max(dependency, position); }

  // For which of its steps a recall may wait for the disk.
  enum class Reads : std::uint8_t { kNone, kOneStep, kAll };
  // Takes a stored row back to the version that the view sees.
  [[nodiscard]] Result<Recalled> recall(const View& view, Bytes& stored, Reads reads = Reads::kAll);
  // Sets the row's header and value from `stored`, which must last as long as they are used.
  [[nodiscard]] Result<> fill(const View& view, ByteView stored, Row& row);

  // The commit's position, or RecentCommits::kAborted if there is none so far. The writer must not
  // be decided for the view.
  [[nodiscard]] Result<Lsn> commit_of(const View& view, const RowHeader& version);
  // From memory alone, so a latch may be held.
  [[nodiscard]] std::optional<Lsn> known_fate(TransactionId writer) const;
  void remember_fate(TransactionId writer, Lsn commit_or_aborted) {
    remembered_ = {writer, commit_or_aborted};
  }
  // Valid until the next call.
  [[nodiscard]] Result<RowRecord> record_of(const View& view, const RowHeader& version);

  // What a standby has read from a page at this position may be used only if this then succeeds.
  [[nodiscard]] Result<> confirm(const View& view, Lsn page_position = Lsn::max()) {
    return view.may_be_overtaken && page_position > view.position ? check_horizon(view) : Result<>();
  }
  // An overtaken reader meets pages that make no sense, which is no sign of damage.
  [[nodiscard]] std::unexpected<Error> explain(const View& view, Error error);

 private:
  Result<> check_horizon(const View& view);
  Result<> read_record(const View& view, VersionRef at, Bytes& record);
  // Empty if that takes a look at a version page.
  std::optional<bool> known_to_see(const View& view, TransactionId writer);
  Result<bool> sees(const View& view, const RowHeader& version);
  bool sees_commit(const View& view, Lsn commit);
  Result<bool> step_back(const View& view, Bytes& stored);

  PageCache& cache_;
  std::pair<TransactionId, Lsn> remembered_;
  RowHeader record_for_;  // Whose record was read last.
  Bytes record_;
  Bytes status_;
};

}  // namespace tideline::txn
