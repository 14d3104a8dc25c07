// A lane is a chain of version pages that one writing transaction at a time appends to. So writers
// share no page but their rows', and a transaction's records are contiguous, its status first.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "runtime/sync.h"
#include "tree/space.h"
#include "txn/database.h"
#include "txn/versions.h"

namespace tideline::txn {

struct Waiter;

// A transaction's id is its number and its lane.
constexpr TransactionId make_transaction_id(std::uint64_t number, std::size_t lane) {
  return TransactionId{number * kMaxWriters + lane};
}
constexpr std::uint64_t number_of(TransactionId id) { return static_cast<std::uint64_t>(id) / kMaxWriters; }
constexpr std::size_t lane_of(TransactionId id) { return static_cast<std::uint64_t>(id) % kMaxWriters; }

struct alignas(64) Lane {
  std::atomic<TransactionId> active{};  // Setting it takes the lane.
  std::atomic<Waiter*> owner = nullptr;
  std::atomic<std::uint32_t> releases = 0;  // Counts rollbacks to savepoints, which release rows.
  std::atomic<bool> has_waiters = false;
  std::atomic<std::uint64_t> ticket = 0;   // While its transaction commits. See CommitLine.
  std::atomic<PageNumber> first_page = 0;  // As of start-up, or of the lane's first use.
  std::atomic<std::uint64_t> finished_bits = 0;
  std::atomic<Lsn> notes_since = Lsn::max();  // Its transaction has logged no note before this.
  std::atomic<bool> has_had_notes = false;

  // The end of the records of finished transactions.
  [[nodiscard]] VersionRef finished() const;
  void set_finished(VersionRef end);
};

// The fates of recent transactions, which spares most looks at a status record. Lossy; thread-safe.
class RecentCommits {
 public:
  static constexpr Lsn kAborted = Lsn::max();

  void add(TransactionId transaction, Lsn commit);
  [[nodiscard]] std::optional<Lsn> find(TransactionId transaction) const;

 private:
  static constexpr std::size_t kEntries = 1 << 16;
  struct Entry {
    std::atomic<TransactionId> transaction{};
    std::atomic<Lsn> commit;
  };
  // Neighbouring numbers finish at about the same time, so they go to different cache lines.
  static std::size_t index_of(TransactionId id) { return number_of(id) * 9 % kEntries; }
  std::array<Entry, kEntries> entries_;
};

// All lanes, the pages that list them, and the numbering of transactions. Thread-safe.
class Lanes {
 public:
  static constexpr std::size_t kLanesPerPage = 1000;
  static constexpr std::size_t kDirectoryPages = (kMaxWriters + kLanesPerPage - 1) / kLanesPerPage;

  // Reads the directory and the last page of each lane. Whatever they hold counts as finished.
  static Result<std::unique_ptr<Lanes>> open(Space& space, std::uint64_t transaction_count);

  // Starts a transaction in a free lane: its worker's own, or else `preferred`, if possible.
  [[nodiscard]] Result<TransactionId> lease(std::size_t preferred, Waiter& owner);
  // Adds a page after `last`, which is empty for a new lane.
  [[nodiscard]] Result<PagePin> extend(std::size_t lane, const PagePin& last);
  // Frees the lane's first page, which `next` follows.
  [[nodiscard]] Result<> free_first(std::size_t lane, PageNumber first, PageNumber next);

  [[nodiscard]] Lane& operator[](std::size_t lane) { return lanes_[lane]; }
  [[nodiscard]] Lane& of(TransactionId id) { return lanes_[lane_of(id)]; }
  // Any transaction with an id below next_id() is in one of the first count() lanes, asked in that order.
  [[nodiscard]] TransactionId next_id() const { return make_transaction_id(next_number_.load(), 0); }
  // No transaction with this id or a later one has logged anything. Cheaper to ask than next_id().
  [[nodiscard]] TransactionId unstarted() const { return make_transaction_id(logged_numbers_.load(), 0); }
  [[nodiscard]] std::size_t count() const { return count_.load(); }
  [[nodiscard]] RecentCommits& recent() { return recent_; }

 private:
  Lanes(Space& space, std::uint64_t transaction_count);
  Result<> load_lane(std::size_t lane);
  Result<> log_numbers_through(std::uint64_t number);

  Space& space_;
  const std::size_t limit_;
  const std::size_t workers_;
  std::atomic<std::size_t> count_ = 0;
  std::atomic<std::uint64_t> logged_numbers_;
  Mutex logging_numbers_;
  alignas(64) std::atomic<std::uint64_t> next_number_;
  std::array<Lane, kMaxWriters> lanes_;
  RecentCommits recent_;
};

// A transaction's hold on its lane. It keeps the page of its status pinned, so a commit cannot fail.
class LaneWriter {
 public:
  [[nodiscard]] Result<> start(Lanes& lanes, PageCache& cache, Waiter& owner);
  // Makes the transaction's fate known and gives up the lane.
  void finish(Lsn commit_or_aborted);

  [[nodiscard]] TransactionId id() const { return id_; }
  [[nodiscard]] bool started() const { return id_ != TransactionId{}; }
  [[nodiscard]] bool has_records() const { return has_records_; }
  [[nodiscard]] Lane& lane() const { return lanes_->of(id_); }

  // These hold for the next record, until make_room().
  [[nodiscard]] VersionRef status() const { return has_records_ ? status_ : end_; }
  [[nodiscard]] VersionRef next() const {
    return {end_.page, static_cast<std::uint16_t>(end_.offset + (has_records_ ? 0 : sizeof(StatusRecord)))};
  }
  [[nodiscard]] const PagePin& last_page() const { return last_page_; }
  [[nodiscard]] const PagePin& status_page() const { return status_page_ ? status_page_ : last_page_; }

  [[nodiscard]] bool has_room(std::size_t bytes) const {
    return end_.page != 0 && next().offset + bytes <= kPageBodyBytes;
  }
  [[nodiscard]] Result<> make_room(std::size_t bytes);  // Hold no latch.
  void append(Change& change, const WriteLatch& last_page, ByteView record);

 private:
  Lanes* lanes_ = nullptr;
  TransactionId id_{};
  std::size_t preferred_lane_ = 0;
  bool has_records_ = false;
  VersionRef status_;
  VersionRef end_;
  PagePin last_page_;
  PagePin status_page_;  // Only once it is no longer the last.
};

}  // namespace tideline::txn
