#include "pages/inherited_edits.h"

namespace tideline {

std::optional<Error> InheritedEdits::failure() const {
  if (!failed_) return std::nullopt;
  const MutexLock lock(mutex_);
  return failure_ && failure_->code != ErrorCode::kStopped ? failure_ : std::nullopt;
}

void InheritedEdits::want(std::size_t group_class) {
  if (has(group_class)) return;
  const MutexLock lock(mutex_);
  if (std::exchange(is_wanted_.at(group_class), true)) return;
  wanted_.push_back(group_class);
  demanded_.notify_all();
}

template <class Holds>
Result<> InheritedEdits::await_until(Holds holds) {
  MutexLock lock(mutex_);
  while (!holds() && !failure_) progressed_.wait(lock);
  if (failure_) return fail(*failure_);
  return {};
}

Result<> InheritedEdits::await(std::size_t group_class) {
  if (has(group_class)) return {};
  want(group_class);
  return await_until([&] { return has(group_class); });
}

Result<> InheritedEdits::await_all() {
  return is_complete() ? Result<>() : await_until([this] { return is_complete(); });
}

Result<> InheritedEdits::await_division() {
  return await_until([this]() NOT_ANALYSED { return is_complete() || !claimed_.empty(); });
}

void InheritedEdits::divide(std::size_t parts) {
  const MutexLock lock(mutex_);
  claimed_.resize(parts);
  progressed_.notify_all();
}

std::optional<InheritedEdits::Claim> InheritedEdits::claim(Takes takes) {
  MutexLock lock(mutex_);
  for (; !failure_; demanded_.wait(lock)) {
    while (next_ < claimed_.size() && claimed_[next_]) ++next_;
    if (next_ == claimed_.size()) break;
    while (!wanted_.empty() && claimed_[wanted_.front() * claimed_.size() / kGroupClasses])
      wanted_.pop_front();
    if (wanted_.empty() && takes == Takes::kAwaited) continue;
    const Claim claim{wanted_.empty() ? next_ : wanted_.front() * claimed_.size() / kGroupClasses,
                      !wanted_.empty()};
    claimed_[claim.part] = true;
    return claim;
  }
  demanded_.notify_all();
  return std::nullopt;
}

void InheritedEdits::announce() {
  const MutexLock lock(mutex_);
  progressed_.notify_all();
}

void InheritedEdits::finish(const Result<>& outcome) {
  const MutexLock lock(mutex_);
  if (failure_ || complete_) return;
  if (outcome) {
    for (std::atomic<bool>& has : has_) has = true;
    complete_ = true;
  } else {
    failure_ = outcome.error();
    failed_ = true;
  }
  progressed_.notify_all();
  demanded_.notify_all();
}

}  // namespace tideline
