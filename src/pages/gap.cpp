#include "pages/gap.h"

#include <bit>

namespace tideline {
namespace {

constexpr std::uint64_t kWordPages = 64;

std::uint64_t word_of(PageId page) { return number_of(page) / kWordPages; }
std::uint64_t bit_of(PageId page) { return std::uint64_t{1} << number_of(page) % kWordPages; }

}  // namespace

std::uint64_t Gap::lacking_in(std::uint64_t word) const {
  const Bits& bits = lacking_ ? *lacking_ : filled_;
  const auto found = bits.find(word);
  const std::uint64_t set = found != bits.end() ? found->second : 0;
  return lacking_ ? set : ~set;
}

bool Gap::lacks(PageId page) const {
  const MutexLock lock(mutex_);
  return (lacking_in(word_of(page)) & bit_of(page)) != 0;
}

std::uint64_t Gap::pages_left() const {
  const MutexLock lock(mutex_);
  return left_;
}

void Gap::note_filled(PageId page) {
  const MutexLock lock(mutex_);
  if (!lacking_) {
    filled_[word_of(page)] |= bit_of(page);
  } else if (const auto word = lacking_->find(word_of(page));
             word != lacking_->end() && (word->second & bit_of(page)) != 0) {
    word->second &= ~bit_of(page);
    --left_;
  }
}

void Gap::narrow_to(std::span<const PageRange> changed) {
  Bits lacking;
  for (const auto [first, count] : changed) {
    for (PageId page = first; page < first + count; page = page + 1) lacking[word_of(page)] |= bit_of(page);
  }
  const MutexLock lock(mutex_);
  // An earlier list may have named more, such as changes that a failover has since discarded.
  left_ = 0;
  for (auto& [word, bits] : lacking) {
    bits &= lacking_in(word);
    left_ += static_cast<std::uint64_t>(std::popcount(bits));
  }
  lacking_ = std::move(lacking);
  filled_ = {};
}

void Gap::close() {
  const MutexLock lock(mutex_);
  CHECK(lacking_ && left_ == 0);
  lacking_ = Bits();
  open_ = false;
  closed_.notify_all();
}

bool Gap::await_close(Instant deadline, const std::stop_token& stop) const {
  MutexLock lock(mutex_);
  return closed_.wait_until(lock, stop, deadline, [this] { return !is_open(); });
}

}  // namespace tideline
