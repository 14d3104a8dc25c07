// Takes many rows back to a snapshot together.
//
// Alone, a row waits for the disk once for each version that is not in memory. Together, rows take
// their turns from the newest version to the oldest. So each version page is read about once, however
// many rows need it, many are read at a time, and neighbours come in one transfer.
#pragma once

#include <atomic>
#include <vector>

#include "txn/reader.h"

namespace tideline::txn {

// One thread's. Add rows, recall() them, then take them in the same order.
class PastRows {
 public:
  static constexpr std::size_t kMaxBytes = 32 * kMiB;

  struct Entry {
    ByteView key;
    ByteView stored;  // Empty if the view sees no such row.
    PageNumber leaf;
    bool recalled;  // If not, VersionReader::recall() must do the rest.
  };

  PastRows(TransactionState& owner, const Snapshot::View& view);
  PastRows(const PastRows&) = delete;
  PastRows& operator=(const PastRows&) = delete;
  ~PastRows() { reset(0); }

  // Forgets all rows, and makes room for about so many bytes of them, if the node can spare that.
  void reset(std::size_t wanted_bytes);
  [[nodiscard]] bool full() const { return used_bytes() >= limit_; }
  void add(ByteView key, ByteView stored, PageNumber leaf);
  [[nodiscard]] Result<> recall();

  [[nodiscard]] bool empty() const { return taken_ == rows_.size(); }
  // Valid until reset().
  [[nodiscard]] Entry take();

 private:
  static constexpr std::size_t kUnbudgetedBytes = 64 * kKiB;

  struct Place {
    std::uint32_t key_at;
    std::uint32_t stored_at;
    PageNumber leaf;
    std::uint16_t key_size;
    std::uint16_t stored_size;
    bool recalled;
  };
  // A row whose next step needs a page from the disk.
  struct Turn {
    TransactionId writer;
    PageNumber page;
    std::uint32_t row;
    auto operator<=>(const Turn&) const = default;
  };

  [[nodiscard]] std::size_t used_bytes() const {
    return bytes_.size() + rows_.size() * (sizeof(Place) + sizeof(Turn));
  }
  [[nodiscard]] ByteView stored_of(const Place& row) const {
    return ByteView(bytes_).substr(row.stored_at, row.stored_size);
  }
  Result<> advance(std::uint32_t row, VersionReader::Reads reads);
  [[nodiscard]] bool keep(Place& row, ByteView stored);
  void start_round();

  TransactionState& owner_;
  const Snapshot::View& view_;
  std::atomic<std::int64_t>& budget_;
  std::size_t limit_ = kUnbudgetedBytes;
  std::int64_t borrowed_ = 0;

  Bytes bytes_;
  std::vector<Place> rows_;
  std::size_t taken_ = 0;

  std::vector<Turn> waiting_;  // A heap.
  std::vector<Turn> round_;
  std::vector<PageId> pages_;
  Bytes stored_;
};

}  // namespace tideline::txn
