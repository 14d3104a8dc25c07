#include "repo/store/link_share.h"

namespace tideline::repo {

void LinkShare::put_in_background(std::stop_token job) {
  const MutexLock lock(mutex_);
  background_ = std::move(job);
}

Result<> LinkShare::read(std::uint64_t bytes, const std::stop_token& stop,
                         const std::function<Result<>()>& transfer) {
  MutexLock lock(mutex_);
  if (background_ != stop) {
    lock.unlock();
    return transfer();
  }
  const auto fits = [&]()
                        REQUIRES(mutex_) { return under_way_ == 0 || under_way_ + bytes <= bytes_a_second_; };
  if (!read_ended_.wait(lock, stop, fits)) return fail(ErrorCode::kStopped, "the fetch was stopped");
  under_way_ += bytes;
  const std::uint64_t carried_before = carried_;
  lock.unlock();

  const Instant began = now();
  Result<> outcome = transfer();
  const std::uint64_t milliseconds = (now() - began) / 1ms + 1;

  lock.lock();
  under_way_ -= bytes;
  if (outcome) {
    carried_ += bytes;
    bytes_a_second_ = (carried_ - carried_before) * 1000 / milliseconds;
  }
  read_ended_.notify_all();
  return outcome;
}

}  // namespace tideline::repo
