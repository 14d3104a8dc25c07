#include "pages/stub_maker.h"

#include "pages/parts.h"

namespace tideline {
namespace {

constexpr std::uint64_t kLacksForAGroup = 4;
constexpr std::size_t kLongestLine = 64;
constexpr int kThreads = 2;  // One makes stubs while the other waits for the disk.

}  // namespace

StubMaker::StubMaker(PageCache::Parts& parts)
    : parts_(parts), groups_(parts.files->page_count() / kGroupPages) {
  for (int i = 0; i < kThreads && groups_ > 0 && parts.stubs.are_on(); ++i)
    threads_.push_back(start_task("stub-maker", [this](const std::stop_token& stop) { run(stop); }));
}

// While frames are unused, or the node is behind or not whole, the disk has better things to read.
void StubMaker::note_lack(PageId page) {
  if (parts_.base.absent() != nullptr || parts_.base.gap() != nullptr) return;
  if (group_of(page) >= groups_ || !parts_.position.caught_up || parts_.table.has_room() ||
      lacks_.fetch_add(1, std::memory_order_relaxed) % kLacksForAGroup != 0)
    return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || line_.size() == kLongestLine) return;
  taken_.resize(groups_);
  if (taken_[group_of(page)]) return;
  taken_[group_of(page)] = true;
  line_.push_back(group_of(page));
  changed_.notify_one();
}

void StubMaker::run(const std::stop_token& stop) {
  set_disk_urgency(Urgency::kBulk);
  const AlignedBuffer buffer(kGroupPages * kPageBytes, AlignedBuffer::Pages::kSmall);
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !line_.empty(); }) && !stop.stop_requested()) {
    const std::uint64_t group = line_.front();
    line_.pop_front();
    lock.unlock();
    (void)read_group(group, buffer.span());  // Whoever needs one of its pages reports what is wrong.
    lock.lock();
  }
}

// The edits are copied before the page is read, since they are forgotten after it is written. A page that
// changes meanwhile fails a check, or gets a stub that is out of date.
Result<> StubMaker::read_group(std::uint64_t group, ByteSpan buffer) {
  TRY(parts_.pending.await_inherited());
  const PageId first{group * kGroupPages};
  std::array<PageVersion, kGroupPages> versions;
  TRY(parts_.base.read_versions(first, versions));
  if (std::ranges::any_of(versions, &PageVersion::logged)) return {};  // It holds large values.
  std::array<PageBuffer, kGroupPages> pages{};
  std::array<Bytes, kGroupPages> edits;
  for (std::size_t at = 0; at < kGroupPages; ++at) {
    pages[at] = {first + at, buffer.data() + at * kPageBytes};
    edits[at] = PendingEdits::Slot(parts_.pending, first + at).copy();
  }
  TRY(parts_.base.read(pages));
  for (std::size_t at = 0; at < kGroupPages; ++at) {
    const auto [id, page] = pages[at];
    if (page_is_intact(id, page) && PendingEdits::apply(edits[at], page, false, Lsn()))
      parts_.stubs.offer(id, page);
  }
  return {};
}

}  // namespace tideline
