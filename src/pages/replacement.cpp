// How FrameTable, of pages/frame_table.h, comes by free frames.
#include <sys/mman.h>

#include "base/error_cause.h"
#include "pages/frame_table.h"
#include "runtime/wait_times.h"
#include "runtime/workers.h"

namespace tideline {
namespace {

// A page that is used once more outlasts so many more passes of the clock. See journal/eviction.md.
constexpr std::uint8_t kHeatOfAUse = 3;
constexpr std::uint8_t kMostHeat = 15;
// About what the requests that are under way on a busy node have read.
constexpr std::size_t kMostNewcomers = 8192;
// A client that waits for a frame looks this often for a reason to give up.
constexpr Duration kWaitSlice = 100ms;
constexpr std::size_t kRetiredTogether = 1024;

// Gives the heat that the frame had, with that of a use since the last pass.
unsigned cool_down(Frame& frame) {
  const unsigned heat = frame.heat.load(std::memory_order_relaxed);
  if (!frame.referenced.load(std::memory_order_relaxed)) {
    if (heat > 0) frame.heat.store(heat - 1, std::memory_order_relaxed);
    return heat;
  }
  frame.referenced.store(false, std::memory_order_relaxed);
  frame.heat.store(std::min<unsigned>(heat + kHeatOfAUse, kMostHeat), std::memory_order_relaxed);
  return heat + kHeatOfAUse;
}

void release_memory(std::span<Frame*> frames) {
  std::ranges::sort(frames);
  for (std::size_t first = 0, end = 1; first < frames.size(); first = end++) {
    while (end < frames.size() && frames[end] == frames[end - 1] + 1) ++end;
    madvise(frames[first]->page, (end - first) * kPageBytes, MADV_DONTNEED);
  }
}

}  // namespace

Result<Frame*> FrameTable::take_free_frame(Need need) {
  Handful& handful = handfuls_[worker_number() % handfuls_.size()];
  {
    const MutexLock own(handful.mutex);
    if (!handful.frames.empty()) {
      Frame* const frame = handful.frames.back();
      handful.frames.pop_back();
      if (!handful.frames.empty()) __builtin_prefetch(handful.frames.back(), 1);
      return frame;
    }
  }
  std::unique_lock lock(free_mutex_);
  if (free_count() + leaving_count_ < (has_frame_for(need) ? reserve() : most_leaving())) {
    lock.unlock();
    make_room();
    lock.lock();
  }
  Frame* frame = nullptr;
  Instant next_look = kNever;
  while (!has_frame_for(need) || (frame = pop_free_frame()) == nullptr) {
    if (interrupted_) return fail(ErrorCode::kStopped, "the page cache is closing");
    const Waiting waiting(Wait::kFrame);
    if (next_look <= now()) TRY(reason_to_give_up());
    if ((next_look == kNever || next_look <= now()) && !Reading::of_this_task().check_interrupt.expired())
      next_look = now() + kWaitSlice;
    Line& line = lines_[std::to_underlying(need)];
    ++line.waiting;
    wake_whoever_can_go_on();
    evictor_needed_.notify_one();  // Less may be set aside by now, and nobody else would wake this task.
    line.frame_freed.wait_until(lock, next_look);
    --line.waiting;
  }
  if (deadlocked_since_.load(std::memory_order_relaxed) != kNever) deadlocked_since_ = kNever;
  wake_whoever_can_go_on();
  note_newcomer(*frame);
  refill(handful);
  return frame;
}

// Only while frames are plenty. All handfuls together are at most half the reserve.
void FrameTable::refill(Handful& handful) {
  const std::size_t plenty = reserve() / 2;
  const MutexLock lock(handful.mutex);
  const std::size_t wanted = std::min(handful.frames.capacity(), plenty / handfuls_.size());
  while (handful.frames.size() < wanted && free_.size() > plenty) {
    Frame* const frame = pop_free_frame();
    if (frame == nullptr) return;
    note_newcomer(*frame);
    handful.frames.push_back(frame);
  }
}

void FrameTable::take_back_handfuls() {
  for (Handful& handful : handfuls_) {
    const MutexLock lock(handful.mutex);
    free_.insert(free_.end(), handful.frames.begin(), handful.frames.end());
    handful.frames.clear();
  }
}

// A client that fails lets go of its pins, and so ends a deadlock.
Result<> FrameTable::reason_to_give_up() const {
  const auto check_interrupt = Reading::of_this_task().check_interrupt.lock();
  if (!check_interrupt) return {};
  TRY((*check_interrupt)());
  if (deadlocked_for() < kWaitSlice) return {};
  return fail(
      ErrorCode::kTooLarge, ErrorCause::kNodeBusy,
      "every page of the cache is in use; try again when other transactions have ended, or raise cache_size");
}

// Frames that are dirty, or being read, wait for the disk or a standby, which is no deadlock.
void FrameTable::look_for_deadlock() {
  {
    const std::lock_guard lock(free_mutex_);
    const std::size_t had = free_.size();
    take_back_handfuls();
    if (free_.size() > had) return wake_whoever_can_go_on();
  }
  const auto stays_pinned = [](const Frame& frame) {
    const std::uint32_t pins = frame.pins.load(std::memory_order_relaxed);
    return pins != 0 && frame.state.load() != Frame::kLoading;  // A retired one has kUnowned.
  };
  if (!starving() || !std::ranges::all_of(frames(), stays_pinned)) {
    deadlocked_since_ = kNever;
  } else if (deadlocked_since_.load() == kNever) {
    deadlocked_since_ = now();
  }
}

Duration FrameTable::deadlocked_for() const {
  const Instant since = deadlocked_since_;
  return since == kNever ? Duration() : now() - since;
}

// A session that needs a page now may hold a lock. If it stood in line with those that read ahead, all would
// soon wait for that lock, and what they had read would leave the cache unused.
bool FrameTable::has_frame_for(Need need) const {
  return free_count() > (need == Need::kAhead ? reserve() / 4 : 0);
}

// One at a time, since it will take many frames, and then calls this too.
void FrameTable::wake_whoever_can_go_on() {
  for (const Need need : {Need::kNow, Need::kAhead}) {
    Line& line = lines_[std::to_underlying(need)];
    if (line.waiting > 0 && has_frame_for(need)) line.frame_freed.notify_one();
  }
  if (evictor_has_work()) evictor_needed_.notify_one();
}

// One request uses a page several times: to read ahead, to look, to change it. Only later uses count.
void FrameTable::note_newcomer(Frame& frame) {
  newcomers_.push_back(&frame);
  for (const std::size_t most = std::min(usable() / 3, kMostNewcomers); newcomers_.size() > most;
       newcomers_.pop_front()) {
    newcomers_.front()->chill();
  }
}

// Frames are retired from the end, so that the memory of the others keeps its huge pages.
Frame* FrameTable::pop_free_frame() {
  const Frame* const limit = frames_ + usable();
  while (!free_.empty()) {
    Frame* const frame = free_.back();
    free_.pop_back();
    if (frame < limit) return frame;
    retire(*frame);
  }
  if (!retired_.empty() && retired_.top() < limit) {
    Frame* const frame = retired_.top();
    retired_.pop();
    --retired_count_;
    return frame;
  }
  if (frames_ + used_ >= limit) return nullptr;
  Frame* const frame = std::construct_at(frames_ + used_);
  frame->page = page_of(used_);
  ++used_;
  return frame;
}

void FrameTable::retire(Frame& frame) {
  madvise(frame.page, kPageBytes, MADV_DONTNEED);
  retired_.push(&frame);
  ++retired_count_;
}

std::vector<PageId> FrameTable::retire_surplus() {
  std::vector<PageId> dirty;
  const std::size_t limit = usable();
  if (used_ <= limit + retired_count_) return dirty;
  std::vector<Frame*> taken;
  // Giving memory back interrupts every processor. So neighbours go together, and not under the lock that
  // all misses need. See journal/collecting-after-rejoin.md.
  const auto retire_taken = [&] {
    release_memory(taken);
    const std::lock_guard lock(free_mutex_);
    for (Frame* frame : taken) retired_.push(frame);
    retired_count_ += taken.size();
    taken.clear();
    wake_whoever_can_go_on();
  };
  {
    const std::lock_guard lock(free_mutex_);
    take_back_handfuls();
    const auto surplus = std::ranges::partition(free_, [&](Frame* frame) { return frame < frames_ + limit; });
    taken.assign(surplus.begin(), surplus.end());
    free_.erase(surplus.begin(), surplus.end());
  }
  retire_taken();
  for (Frame& frame : frames().subspan(limit)) {
    if ((frame.pins.load(std::memory_order_relaxed) & Frame::kUnowned) != 0) continue;
    if (const PagePin pinned = frame.dirty() ? pin(frame) : PagePin(); pinned && !shelve_(pinned))
      dirty.push_back(pinned.id());
    if (detach(frame)) taken.push_back(&frame);
    if (taken.size() == kRetiredTogether) retire_taken();
  }
  retire_taken();
  return dirty;
}

std::size_t FrameTable::free_count() const {
  const std::size_t limit = usable();
  return free_.size() + limit - std::min(limit, used_ - retired_.size());
}

void FrameTable::give_back(Frame& frame) {
  const std::lock_guard lock(free_mutex_);
  free_.push_back(&frame);
  wake_whoever_can_go_on();
}

void FrameTable::note_started(Frame& frame, std::size_t bytes) {
  if (bytes < kPageBytes / 4 * 3) return;
  frame.chill();
  note_spent(frame);
}

void FrameTable::note_spent(Frame& frame) {
  const std::lock_guard lock(spent_mutex_);
  if (spent_.size() == capacity_) spent_.pop_front();
  spent_.emplace_back(&frame, frame.id.load());
}

// The newest are left, since their log is not saved yet, and a client may read back what it has just written.
FrameTable::Victims FrameTable::take_spent() {
  Victims taken;
  const std::lock_guard lock(spent_mutex_);
  while (taken.empty() && spent_.size() >= clock_step() + reserve()) {
    for (std::size_t count = clock_step(); count > 0; --count, spent_.pop_front()) {
      const auto [frame, id] = spent_.front();
      if (frame->id.load() == id && frame->cold()) taken.push_back(frame);
    }
  }
  return taken;
}

// A step that finds no cold frame takes the coolest, so nobody ever waits for a pass over a large cache.
FrameTable::Victims FrameTable::turn_clock(bool any) {
  Victims victims;
  const std::size_t limit = usable();
  const std::size_t used = used_;
  const std::span<Frame> all(frames_, used > limit + retired_count_ ? used : std::min(used, limit));
  std::pair<unsigned, Frame*> coolest(UINT_MAX, nullptr);
  std::size_t at = hand_.fetch_add(clock_step(), std::memory_order_relaxed) % all.size();
  for (std::size_t left = clock_step(); left > 0; --left, at = at + 1 == all.size() ? 0 : at + 1) {
    Frame& frame = all[at];
    if (frame.pins.load(std::memory_order_relaxed) != 0 || frame.leaving.load(std::memory_order_relaxed))
      continue;
    if (const unsigned heat = cool_down(frame); heat == 0 || any || at >= limit) {
      victims.push_back(&frame);
    } else {
      coolest = std::min(coolest, {heat, &frame});
    }
  }
  if (victims.empty() && coolest.second != nullptr) victims.push_back(coolest.second);
  return victims;
}

std::size_t FrameTable::make_room(bool any) {
  Victims victims = take_spent();
  const bool spent = !victims.empty();
  if (!spent) victims = turn_clock(any);
  Victims freed;
  Victims dirty;
  if (!spent) std::ranges::copy_if(victims, std::back_inserter(dirty), &Frame::dirty);
  if (dirty.size() > 1) announce_({dirty.data(), dirty.size()});
  dirty.clear();
  for (Frame* frame : victims) {
    if (const PagePin pinned = frame->dirty() ? pin(*frame) : PagePin()) shelve_(pinned);
    if (!frame->dirty() && detach(*frame)) {
      freed.push_back(frame);
    } else if ((frame->dirty() || spent) && !frame->leaving.exchange(true)) {
      dirty.push_back(frame);
    }
  }
  const std::lock_guard lock(free_mutex_);
  free_.insert(free_.end(), freed.begin(), freed.end());
  if (leaving_.empty()) leaving_due_ = hand_.load(std::memory_order_relaxed) + capacity_;
  leaving_.insert(leaving_.end(), dirty.begin(), dirty.end());
  leaving_count_ += dirty.size();
  wake_whoever_can_go_on();
  return freed.size();
}

bool FrameTable::evictor_has_work() const {
  if (leaving_.size() >= write_batch()) return true;
  // Among clean pages a batch may never fill.
  if (!leaving_.empty() && hand_.load(std::memory_order_relaxed) >= leaving_due_) return true;
  return starving() && !has_frame_for(Need::kAhead) && (!leaving_.empty() || leaving_count_ < most_leaving());
}

bool FrameTable::writes_are_behind() {
  const std::lock_guard lock(free_mutex_);
  return leaving_count_ > reserve();
}

std::optional<std::vector<Frame*>> FrameTable::await_leaving(const std::stop_token& stop) {
  std::unique_lock lock(free_mutex_);
  const auto has_work = [&] {
    if (evictor_has_work()) return true;
    if (!starving()) deadlocked_since_ = kNever;
    wake_whoever_can_go_on();  // Less may be set aside by now.
    return false;
  };
  if (!evictor_needed_.wait(lock, stop, has_work) || stop.stop_requested()) return std::nullopt;
  const auto end = leaving_.begin() + static_cast<std::ptrdiff_t>(std::min(leaving_.size(), write_batch()));
  std::vector<Frame*> taken(leaving_.begin(), end);
  leaving_.erase(leaving_.begin(), end);
  if (!leaving_.empty()) wake_whoever_can_go_on();
  return taken;
}

std::size_t FrameTable::finish_leaving(std::span<Frame* const> frames) {
  Victims freed;
  for (Frame* frame : frames) {
    if (frame->referenced) {
      // It stays.
    } else if (detach(*frame)) {
      freed.push_back(frame);
    } else if (const std::uint32_t pins = frame->pins;
               pins < Frame::kUnowned && (pins > 0 || !frame->dirty())) {
      note_spent(*frame);  // Another writer has it, as the neighbour of one of its own.
    }
    frame->leaving = false;
  }
  const std::lock_guard lock(free_mutex_);
  free_.insert(free_.end(), freed.begin(), freed.end());
  leaving_count_ -= frames.size();
  wake_whoever_can_go_on();
  return freed.size();
}

void FrameTable::interrupt() {
  const std::lock_guard lock(free_mutex_);
  interrupted_ = true;
  for (Line& line : lines_) line.frame_freed.notify_all();
}

}  // namespace tideline
