#include "log/retention.h"

#include <algorithm>

namespace tideline {

Retention::Hold& Retention::Hold::operator=(Hold&& other) noexcept {
  std::swap(retention_, other.retention_);
  std::swap(need_, other.need_);
  return *this;
}

Retention::Hold::~Hold() {
  if (retention_ == nullptr) return;
  const std::lock_guard lock(retention_->mutex_);
  retention_->holds_.erase(need_);
}

void Retention::Hold::move_to(Lsn from) {
  const std::lock_guard lock(retention_->mutex_);
  need_->from = std::max(from, retention_->floor_);
}

Lsn Retention::Hold::position() const {
  const std::lock_guard lock(retention_->mutex_);
  return need_->from;
}

Retention::Hold Retention::add(std::string owner, Lsn from) {
  Hold hold;
  hold.need_ = holds_.insert(holds_.end(), {std::move(owner), from});
  hold.retention_ = this;
  return hold;
}

Result<Retention::Hold> Retention::hold(std::string owner, Lsn from) {
  const std::lock_guard lock(mutex_);
  if (from < floor_) {
    return fail(ErrorCode::kNotFound, "{} needs the log from {}, but this node keeps it only from {}", owner,
                from, floor_);
  }
  return add(std::move(owner), from);
}

Retention::Hold Retention::hold_all(std::string owner) {
  const std::lock_guard lock(mutex_);
  return add(std::move(owner), floor_);
}

void Retention::set_archived(Lsn archived) {
  const std::lock_guard lock(mutex_);
  archived_ = std::max(archived_, archived);
}

void Retention::cut_archived(Lsn fork) {
  const std::lock_guard lock(mutex_);
  archived_ = std::min(archived_, fork);
}

std::vector<Retention::Need> Retention::needs() const {
  const std::lock_guard lock(mutex_);
  std::vector<Need> needs(holds_.begin(), holds_.end());
  if (archived_ != Lsn::max()) needs.push_back({"archive", archived_});
  needs.push_back({"checkpoint", redo_});
  std::ranges::sort(needs, {}, &Need::from);
  return needs;
}

Lsn Retention::deletable(Lsn redo) {
  const std::lock_guard lock(mutex_);
  redo_ = redo;
  return oldest_needed();
}

Lsn Retention::raise_floor(Lsn redo) {
  const std::lock_guard lock(mutex_);
  redo_ = redo;
  floor_ = oldest_needed();
  return floor_;
}

Lsn Retention::oldest_needed() const {
  Lsn oldest = std::min(archived_, redo_);
  for (const Need& need : holds_) oldest = std::min(oldest, need.from);
  return std::max(oldest, floor_);
}

void Retention::restart_at(Lsn start) {
  const std::lock_guard lock(mutex_);
  floor_ = start;
  redo_ = start;
}

}  // namespace tideline
