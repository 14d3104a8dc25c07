#include "txn/lanes.h"

#include "base/error_cause.h"
#include "runtime/fault.h"
#include "runtime/task.h"
#include "runtime/workers.h"
#include "txn/meta.h"

namespace tideline::txn {
namespace {

// A snapshot knows without asking that it sees no transaction of a later range.
constexpr std::uint64_t kNumbersPerRange = 1 << 12;
// An open writer keeps up to two pages pinned. Were they all pinned, nobody could finish.
constexpr std::size_t kCachePagesPerWriter = 8;
// Half of the cache is usable on a primary, but less until a promoted one has merged its edits.
constexpr std::size_t kUsablePagesPerWriter = 4;

struct DirectoryEntry {
  PageNumber first;
  PageNumber last;
};

constexpr PageId directory_page(std::size_t lane) { return kFirstLanePage + lane / Lanes::kLanesPerPage; }
constexpr std::size_t entry_offset(std::size_t lane) {
  return (1 + lane % Lanes::kLanesPerPage) * sizeof(DirectoryEntry);
}
static_assert(entry_offset(Lanes::kLanesPerPage - 1) + sizeof(DirectoryEntry) <= kPageBodyBytes);

}  // namespace

VersionRef Lane::finished() const {
  const std::uint64_t bits = finished_bits.load(std::memory_order_acquire);
  return {static_cast<PageNumber>(bits >> 16), static_cast<std::uint16_t>(bits)};
}

void Lane::set_finished(VersionRef end) {
  finished_bits.store(std::uint64_t{end.page} << 16 | end.offset, std::memory_order_release);
}

void RecentCommits::add(TransactionId transaction, Lsn commit) {
  constexpr TransactionId kBusy{1};
  Entry& entry = entries_[index_of(transaction)];
  if (entry.transaction.exchange(kBusy, std::memory_order_acquire) == kBusy) return;
  entry.commit.store(commit, std::memory_order_release);
  entry.transaction.store(transaction, std::memory_order_release);
}

std::optional<Lsn> RecentCommits::find(TransactionId transaction) const {
  const Entry& entry = entries_[index_of(transaction)];
  if (entry.transaction.load() != transaction) return std::nullopt;
  const Lsn commit = entry.commit.load();
  return entry.transaction.load() == transaction ? std::optional(commit) : std::nullopt;
}

Lanes::Lanes(Space& space, std::uint64_t transaction_count)
    : space_(space),
      limit_(std::min(kMaxWriters, space.cache().capacity_pages() / kCachePagesPerWriter)),
      workers_(cpu_count()),
      logged_numbers_(transaction_count),
      next_number_(transaction_count) {}

Result<std::unique_ptr<Lanes>> Lanes::open(Space& space, std::uint64_t transaction_count) {
  std::unique_ptr<Lanes> lanes(new Lanes(space, transaction_count));
  std::vector<PageId> last_pages;
  for (std::size_t lane = 0; lane < kMaxWriters; ++lane) {
    const PagePin pin = TRY(space.cache().pin_written(directory_page(lane)));
    const auto entry = load<DirectoryEntry>(ReadLatch(pin).body() + entry_offset(lane));
    if (entry.first == 0) continue;
    (*lanes)[lane].first_page = entry.first;
    (*lanes)[lane].set_finished({entry.last, kFirstRecordOffset});
    last_pages.push_back(page_id(entry.last));
    lanes->count_ = lane + 1;
  }
  space.cache().prefetch(last_pages);
  for (std::size_t lane = 0; lane < lanes->count(); ++lane) TRY(lanes->load_lane(lane));
  return lanes;
}

Result<> Lanes::load_lane(std::size_t lane) {
  VersionRef end = lanes_[lane].finished();
  if (end.page == 0) return {};
  const PagePin pin = TRY(space_.cache().pin_written(page_id(end.page)));
  const ReadLatch page(pin);
  if (kind_of(page.body()) != PageKind::kVersions) return malformed_version();
  while (const std::size_t size = record_at(page.body(), end.offset).size()) {
    end.offset = static_cast<std::uint16_t>(end.offset + size);
  }
  lanes_[lane].set_finished(end);
  return {};
}

Result<TransactionId> Lanes::lease(std::size_t preferred, Waiter& owner) {
  const std::size_t limit = std::min(limit_, space_.cache().usable_pages() / kUsablePagesPerWriter);
  // A lane's last page is in the cache of the processor that last wrote there.
  const std::size_t local = worker_number() % limit;
  for (std::size_t tried = 0; tried < limit + 2; ++tried) {
    const std::size_t index = tried == 0 ? local : (tried == 1 ? preferred : workers_ + tried - 2) % limit;
    Lane& lane = lanes_[index];
    // Clean-up must see the lane as taken before the number is, so it first shows one that is no higher.
    TransactionId none{};
    if (lane.active.load() != none ||
        !lane.active.compare_exchange_strong(none, make_transaction_id(next_number_.load(), index))) {
      continue;
    }
    for (std::size_t known = count_.load(); known <= index;) count_.compare_exchange_weak(known, index + 1);
    const std::uint64_t number = next_number_.fetch_add(1);
    if (auto logged = log_numbers_through(number); !logged) {
      lane.active.store({});
      return fail(logged.error());
    }
    lane.owner.store(&owner, std::memory_order_release);
    lane.active.store(make_transaction_id(number, index), std::memory_order_release);
    return make_transaction_id(number, index);
  }
  return fail(ErrorCode::kTooLarge, ErrorCause::kNodeBusy,
              "too many transactions are writing: this node and its cache_size allow {}; try again when one "
              "has ended",
              limit);
}

Result<> Lanes::log_numbers_through(std::uint64_t number) {
  // The range is extended halfway through, so that others seldom wait for that.
  const auto has_margin = [&] { return number + kNumbersPerRange / 2 < logged_numbers_.load(); };
  if (has_margin()) return {};
  std::unique_lock lock(logging_numbers_, std::try_to_lock);
  if (!lock && number < logged_numbers_.load()) return {};
  if (!lock) lock.lock();
  if (has_margin()) return {};
  const std::uint64_t count = number + kNumbersPerRange;
  TRY(update_meta(space_.cache(), [&](Meta& meta) { meta.transaction_count = count; }));
  logged_numbers_.store(count);
  return {};
}

Result<PagePin> Lanes::extend(std::size_t lane, const PagePin& last) {
  PageCache& cache = space_.cache();
  TRY(fault_point("txn.lane.extend"));
  const PagePin directory_pin = TRY(cache.pin_written(directory_page(lane)));
  Space::Claim claim = TRY(space_.reserve(kVersionPageOwner));

  const WriteLatch previous = last ? WriteLatch(last) : WriteLatch();
  const WriteLatch added(claim.page());
  Change change(cache);
  change.clear(added);
  change.set(added, 0, PageKind::kVersions);
  if (last) change.set(previous, kNextPageOffset, claim.number());
  const WriteLatch directory(directory_pin);
  auto entry = load<DirectoryEntry>(directory.body() + entry_offset(lane));
  entry.last = claim.number();
  if (!last) lanes_[lane].first_page = entry.first = claim.number();
  change.set(directory, entry_offset(lane), entry);
  const WriteLatch map(claim.map());
  claim.record(change, map);
  change.commit();
  return claim.take_page();
}

Result<> Lanes::free_first(std::size_t lane, PageNumber first, PageNumber next) {
  const PagePin directory_pin = TRY(space_.cache().pin_written(directory_page(lane)));
  const PagePin map_pin = TRY(space_.cache().pin_written(Space::map_of(first)));
  const WriteLatch directory(directory_pin);
  CHECK(load<DirectoryEntry>(directory.body() + entry_offset(lane)).first == first);
  const WriteLatch map(map_pin);
  Change change(space_.cache());
  change.set(directory, entry_offset(lane) + offsetof(DirectoryEntry, first), next);
  space_.release(change, map, kVersionPageOwner, first);
  change.commit();
  return {};
}

Result<> LaneWriter::start(Lanes& lanes, PageCache& cache, Waiter& owner) {
  lanes_ = &lanes;
  id_ = TRY(lanes.lease(preferred_lane_, owner));
  if (lane_of(id_) != worker_number()) preferred_lane_ = lane_of(id_);
  note_holding_rows(true);
  end_ = lane().finished();
  if (end_.page == 0) return {};
  auto pinned = cache.pin_written(page_id(end_.page));
  if (!pinned) {
    finish(RecentCommits::kAborted);
    return fail(pinned.error());
  }
  last_page_ = *std::move(pinned);
  return {};
}

void LaneWriter::finish(Lsn commit_or_aborted) {
  if (has_records_) lanes_->recent().add(id_, commit_or_aborted);
  lane().set_finished(end_);
  lane().active.store({});
  note_holding_rows(false);
  id_ = {};
  has_records_ = false;
  last_page_ = {};
  status_page_ = {};
}

Result<> LaneWriter::make_room(std::size_t bytes) {
  if (has_room(bytes)) return {};
  PagePin previous = TRY(lanes_->extend(lane_of(id_), last_page_));
  std::swap(previous, last_page_);
  if (has_records_ && !status_page_) status_page_ = std::move(previous);
  end_ = {static_cast<PageNumber>(last_page_.id()), kFirstRecordOffset};
  return {};
}

void LaneWriter::append(Change& change, const WriteLatch& last_page, ByteView record) {
  CHECK(has_room(record.size()));
  const VersionRef at = next();
  if (!has_records_) {
    status_ = end_;
    has_records_ = true;
    change.set(last_page, status_.offset, StatusRecord{.transaction = id_});
  }
  change.write(last_page, at.offset, record);
  end_.offset = static_cast<std::uint16_t>(at.offset + record.size());
}

}  // namespace tideline::txn
