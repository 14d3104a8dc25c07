#include "txn/past_rows.h"

#include <algorithm>

#include "txn/state.h"

namespace tideline::txn {
namespace {

constexpr std::size_t kRoundPages = 256;
// With so many pages wanted from one extent, reading those between them too is cheaper than skipping.
constexpr std::size_t kPagesWorthARun = 4;

// Takes and gives sorted pages.
void fill_gaps(std::vector<PageId>& pages, std::size_t most) {
  const std::size_t wanted = pages.size();
  const auto extent_of = [&](std::size_t index) { return number_of(pages[index]) / Space::kExtentPages; };
  for (std::size_t first = 0, past = 0; first < wanted; first = past) {
    while (past < wanted && extent_of(past) == extent_of(first)) ++past;
    if (past - first < kPagesWorthARun || pages.size() + Space::kExtentPages > most) continue;
    for (std::size_t index = first + 1; index < past; ++index) {
      for (PageId gap = pages[index - 1] + 1; gap != pages[index]; gap = gap + 1) pages.push_back(gap);
    }
  }
  std::ranges::sort(pages);
}

}  // namespace

PastRows::PastRows(TransactionState& owner, const Snapshot::View& view)
    : owner_(owner), view_(view), budget_(owner.database.past_rows_budget) {}

void PastRows::reset(std::size_t wanted_bytes) {
  if (borrowed_ != 0) {
    Bytes().swap(bytes_);
    rows_ = std::vector<Place>();
    waiting_ = std::vector<Turn>();
    budget_ += std::exchange(borrowed_, 0);
  }
  bytes_.clear();
  rows_.clear();
  waiting_.clear();
  taken_ = 0;
  limit_ = std::min(wanted_bytes, kMaxBytes);
  if (limit_ <= kUnbudgetedBytes) return;
  // At most a quarter of what is left, so that later scans get some.
  std::int64_t left = budget_.load();
  do {
    borrowed_ = std::min(static_cast<std::int64_t>(limit_), left / 4);
  } while (!budget_.compare_exchange_weak(left, left - borrowed_));
  limit_ = std::max(static_cast<std::size_t>(borrowed_), kUnbudgetedBytes);
  bytes_.reserve(limit_ + kPageBytes);
}

void PastRows::add(ByteView key, ByteView stored, PageNumber leaf) {
  const auto at = static_cast<std::uint32_t>(bytes_.size());
  rows_.push_back({.key_at = at,
                   .stored_at = static_cast<std::uint32_t>(at + key.size()),
                   .leaf = leaf,
                   .key_size = static_cast<std::uint16_t>(key.size()),
                   .stored_size = static_cast<std::uint16_t>(stored.size()),
                   .recalled = false});
  bytes_.append(key).append(stored);
}

PastRows::Entry PastRows::take() {
  const Place& row = rows_[taken_++];
  return {ByteView(bytes_).substr(row.key_at, row.key_size), stored_of(row), row.leaf, row.recalled};
}

Result<> PastRows::recall() {
  for (std::uint32_t row = 0; row < rows_.size(); ++row) TRY(advance(row, VersionReader::Reads::kNone));
  while (!waiting_.empty()) {
    TRY(owner_.database.waits.check_interrupt(owner_.waiter));
    start_round();
    // A page may be gone again already, and yet the round must achieve something.
    for (const Turn& turn : round_) TRY(advance(turn.row, VersionReader::Reads::kOneStep));
  }
  return {};
}

// Takes the turns with the newest versions, and reads their pages.
void PastRows::start_round() {
  PageCache& cache = owner_.database.cache;
  const std::size_t most = std::min(kRoundPages, cache.prefetch_limit());
  round_.clear();
  pages_.clear();
  while (!waiting_.empty() && pages_.size() < most / 2) {
    std::ranges::pop_heap(waiting_);
    round_.push_back(waiting_.back());
    waiting_.pop_back();
    const PageId page = page_id(round_.back().page);
    const auto place = std::ranges::lower_bound(pages_, page);
    if (place == pages_.end() || *place != page) pages_.insert(place, page);
  }
  fill_gaps(pages_, most);
  cache.prefetch(pages_);
}

Result<> PastRows::advance(std::uint32_t row, VersionReader::Reads reads) {
  Place& place = rows_[row];
  const ByteView stored = stored_of(place);
  if (header_of(stored).writer < view_.decided) {
    if (header_of(stored).has(RowHeader::kErased)) place.stored_size = 0;
    place.recalled = true;
    return {};
  }
  stored_ = stored;
  const Recalled outcome = TRY(owner_.reader.recall(view_, stored_, reads));
  if (!keep(place, outcome == Recalled::kAbsent ? ByteView() : stored_)) return {};
  if (outcome != Recalled::kNeedsDisk) {
    place.recalled = true;
    return {};
  }
  const RowHeader header = header_of(stored_);
  waiting_.push_back({header.writer, header.undo.page, row});
  std::ranges::push_heap(waiting_);
  return {};
}

// False if the rows were once so much larger that they would not fit.
bool PastRows::keep(Place& row, ByteView stored) {
  if (stored.size() > row.stored_size) {
    if (bytes_.size() + stored.size() > 2 * std::max(limit_, kUnbudgetedBytes)) return false;
    row.stored_at = static_cast<std::uint32_t>(bytes_.size());
    bytes_.resize(bytes_.size() + stored.size());
  }
  store_raw(bytes_.data() + row.stored_at, stored);
  row.stored_size = static_cast<std::uint16_t>(stored.size());
  return true;
}

}  // namespace tideline::txn
