#include "pages/missed_edits.h"

#include <deque>

#include "pages/parts.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr std::size_t kEditShares = 4;
// What takes as long as copying so many bytes of pages: reading one of log, and sorting one of edits by page.
constexpr std::uint64_t kCostOfLogByte = 2;
constexpr double kCostOfEditByte = 8;

// The missed edits of every fourth group of pages, until all have come. They take their memory from the
// pending edits'. For one thread.
class EditShare {
 public:
  EditShare(PageCache::Parts& parts, std::size_t index) : parts_(parts), index_(index) {}
  EditShare(const EditShare&) = delete;
  EditShare& operator=(const EditShare&) = delete;
  ~EditShare() { parts_.pending.lend_memory(lent_, 0); }

  // Memory that runs out before `middle` would leave most pages to be copied after all.
  Result<> add(ByteView thin, Lsn middle) {
    const std::size_t most = parts_.pending.budget().most() / 4 * 3;
    const std::size_t room = most - std::min(most, parts_.pending.memory());
    for (Decoder in(thin); !in.finished();) {
      const auto position = in.get<Lsn>();
      const std::optional<Edit> edit = Edit::decode(in);
      if (!edit) return fail(ErrorCode::kUnavailable, "the missed edits came malformed");
      reached_ = position;
      if (!is_mine(edit->page)) continue;
      const bool has_room = memory_ < lent_ + room / kEditShares;
      if (!has_room && position < middle)
        return fail(ErrorCode::kTooLarge, "the edits would not fit the cache");
      add(*edit, position, has_room);
    }
    count_memory();
    return {};
  }

  [[nodiscard]] Lsn reached() const { return reached_; }

  // Gives how many pages have left the gap.
  std::uint64_t make_pending(std::span<const PageRange> changed, Gap& gap) {
    std::uint64_t filled = 0;
    for (const auto [first, count] : changed) {
      for (PageId page = first; page < first + count; page = page + 1)
        filled += is_mine(page) && make_pending(page, gap) ? 1 : 0;
    }
    return filled;
  }

 private:
  struct Group {
    std::unique_ptr<GroupEdits> edits;
    GroupPages to_copy = 0;
  };

  [[nodiscard]] bool is_mine(PageId page) const { return group_of(page) % kEditShares == index_; }
  static std::size_t memory_of(const Group& group) { return group.edits ? group.edits->memory() : 0; }
  void count_memory() { parts_.pending.lend_memory(std::exchange(lent_, memory_), memory_); }

  // A page has all its edits or none. Short of memory, the busiest are the likeliest to lose theirs.
  void add(const Edit& edit, Lsn position, bool has_room) {
    Group& group = groups_[group_of(edit.page)];
    const GroupPages bit = GroupEdits::bit_of(edit.page);
    if ((group.to_copy & bit) != 0) return;
    memory_ -= memory_of(group);
    if (edit.clears || !has_room ||
        (group.edits && group.edits->bytes_of(edit.page) > EditBudget::kMostPageBytes)) {
      group.to_copy |= bit;
      if (group.edits) group.edits->forget(bit);
      if (group.edits && group.edits->pages() == 0) group.edits.reset();
    } else {
      if (!group.edits) group.edits = std::make_unique<GroupEdits>(group_of(edit.page));
      group.edits->append(edit, position);
    }
    memory_ += memory_of(group);
  }

  bool make_pending(PageId page, Gap& gap) {
    if (group_of(page) != current_number_) turn_to(group_of(page));
    if ((current_.to_copy & GroupEdits::bit_of(page)) != 0) return false;
    // A page of the gap is not loaded, and no load ends under this latch. So none misses these edits.
    PendingEdits::Slot slot(parts_.pending, page);
    if (!gap.lacks(page)) return false;
    if (current_.edits && current_.edits->bytes_of(page) != 0) {
      parts_.table.note_changed(page);
      insert(slot, page);
    }
    gap.note_filled(page);
    return true;
  }

  // After those of the patches, and before those of replay: the order of a node that had never leapt.
  void insert(PendingEdits::Slot& slot, PageId page) const {
    const Lsn leapt_to = parts_.position.opened_at;
    const Bytes had = slot.bytes() != 0 && slot.newest() > leapt_to ? slot.copy() : Bytes();
    if (!had.empty()) slot.forget();
    for_each_copied(had, [&](const Edit& edit, Lsn position) {
      if (position <= leapt_to) slot.append(edit, position);
    });
    current_.edits->for_each(page, [&](const Edit& edit, Lsn position) { slot.append(edit, position); });
    for_each_copied(had, [&](const Edit& edit, Lsn position) {
      if (position > leapt_to) slot.append(edit, position);
    });
  }

  void turn_to(std::uint64_t number) {
    memory_ -= memory_of(current_);
    count_memory();
    const auto found = groups_.find(number);
    current_ = found != groups_.end() ? std::move(found->second) : Group();
    current_number_ = number;
  }

  PageCache::Parts& parts_;
  const std::size_t index_;
  boost::unordered_flat_map<std::uint64_t, Group> groups_;
  Lsn reached_;
  Group current_;
  std::optional<std::uint64_t> current_number_;
  std::size_t memory_ = 0;
  std::size_t lent_ = 0;
};

}  // namespace

Result<> append_thinned(Bytes& thin, const Record& record) {
  return for_each_edit(record.edits, [&](Edit edit) {
    if (edit.clears) edit.runs = {};
    append_copied(thin, edit, record.end);
  });
}

Result<std::uint64_t> take_missed_edits(PageCache& cache, std::span<const PageRange> changed, MissedLog& log,
                                        const std::stop_token& stop) {
  PageCache::Parts& parts = cache.parts();
  Gap& gap = *parts.base.gap();
  CHECK(log.from() == gap.from() && log.to() == parts.position.opened_at);
  // Large values are fetched either way.
  const auto bytes_to_spare = [&gap] { return std::min(gap.tree_pages(), gap.pages_left()) * kPageBytes; };
  const bool by_size = fault_point("gap.edits_by_size").has_value();
  if (by_size && kCostOfLogByte * log.to().bytes_since(log.from()) >= bytes_to_spare()) return 0;
  TRY(fault_point("gap.by_edits"));
  std::deque<EditShare> shares;
  for (std::size_t index = 0; index < kEditShares; ++index) shares.emplace_back(parts, index);
  const Lsn middle = log.from() + log.to().bytes_since(log.from()) / 2;
  Lsn reached = log.from();
  const auto take = [&](std::span<const Bytes> lists) -> Result<> {
    TRY(parallel_for("gap-filler", kEditShares, kEditShares, [&](std::size_t index) -> Result<> {
      for (const Bytes& thin : lists) TRY(shares[index].add(thin, middle));
      return {};
    }));
    // Only now does it show how much of the log is edits. The latest part tells best.
    const Lsn before = std::exchange(reached, std::max(reached, shares.front().reached()));
    double thin_bytes = 0;
    for (const Bytes& thin : lists) thin_bytes += static_cast<double>(thin.size());
    const double to_come = thin_bytes * static_cast<double>(log.to().bytes_since(reached)) /
                           static_cast<double>(reached.bytes_since(before) + 1);
    if (by_size && kCostOfEditByte * to_come > static_cast<double>(bytes_to_spare()))
      return fail(ErrorCode::kTooLarge, "the edits are so many that copying takes less time");
    return {};
  };
  TRY(log.read(take, stop));
  TRY(fault_point("gap.before_edits"));
  std::atomic<std::uint64_t> filled = 0;
  TRY(parallel_for("gap-filler", kEditShares, kEditShares, [&](std::size_t index) -> Result<> {
    filled += shares[index].make_pending(changed, gap);
    return {};
  }));
  return filled.load();
}

}  // namespace tideline
