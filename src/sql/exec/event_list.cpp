#include "sql/exec/event_list.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kBytesInMemory = 256 * kKiB;
constexpr std::size_t kBytesKeptWhenEmpty = 4 * kKiB;
constexpr std::size_t kFirstBytes = 500;
constexpr std::size_t kCopiesWithFile = 3;  // Its writer and its reader each hold a block.

QueuedEvent event_in(const SpillRecord& record) {
  return {load<QueuedEvent::Head>(record.key.data()), record.key.substr(sizeof(QueuedEvent::Head)),
          record.payload};
}

}  // namespace

void EventList::add(const QueuedEvent& event) {
  if (recent_.size() >= kBytesInMemory) spill();
  const SpillRecord record{key_.assign(bytes_of(event.head)).append(event.row), event.values};
  if (recent_.size() + record.size() > recent_.capacity()) make_room(recent_.size() + record.size());
  recent_.resize(recent_.size() + record.size());
  record.write(recent_.data() + recent_.size() - record.size());
  ++size_;
}

void EventList::make_room(std::size_t bytes) {
  const std::size_t capacity = std::max({bytes, 2 * recent_.capacity(), kFirstBytes});
  if (capacity > kBytesKeptWhenEmpty) memory_.resize(capacity * (file_ ? kCopiesWithFile : 1));
  recent_.reserve(capacity);
}

void EventList::spill() {
  memory_.resize(recent_.capacity() * kCopiesWithFile);
  if (!file_) file_ = std::make_unique<RunFile>(*workspace_, kBytesInMemory);
  (void)file_->finish_run();  // A spill that failed may have left a part of one.
  for (std::size_t at = 0; at < recent_.size();) {
    const SpillRecord record = SpillRecord::read(&recent_[at]);
    file_->add(record);
    at += record.size();
  }
  spilled_.push_back({file_->finish_run(), size_});
  recent_.clear();
}

void EventList::truncate(std::uint64_t size) noexcept {
  if (size >= size_) return;
  size_ = size;
  while (spilled_.size() > 1 && spilled_[spilled_.size() - 2].end >= size) spilled_.pop_back();
  if (spilled_count() > size) spilled_.back().end = size;
  std::size_t kept = 0;
  for (std::uint64_t number = spilled_count(); number < size; ++number)
    kept += SpillRecord::read(&recent_[kept]).size();
  recent_.resize(kept);
  if (size > 0) return;
  spilled_.clear();
  file_.reset();
  if (recent_.capacity() > kBytesKeptWhenEmpty) Bytes().swap(recent_);
  memory_.release();
}

void EventList::for_each_so_far(std::uint64_t first, const Visitor& visit) const {
  const MemoryCharge copy(account_, recent_.size() > kBytesKeptWhenEmpty ? recent_.size() : 0);
  visit_all(first, std::vector(spilled_), Bytes(recent_), visit);
}

void EventList::visit_all(std::uint64_t first, std::span<const Spilled> spilled, ByteView recent,
                          const Visitor& visit) const {
  std::uint64_t number = 0;
  for (const auto& [run, end] : spilled) {
    if (end <= first) number = end;
    for (RunReader reader(*file_, run); number < end && reader.next(); ++number) {
      if (number >= first) visit(number, event_in(reader.record()));
    }
  }
  for (std::size_t at = 0; at < recent.size(); ++number) {
    const SpillRecord record = SpillRecord::read(&recent[at]);
    if (number >= first) visit(number, event_in(record));
    at += record.size();
  }
}

}  // namespace tideline::sql
