#pragma once

#include <algorithm>
#include <cstddef>
#include <mutex>
#include <utility>

#include "runtime/sync.h"

namespace tideline {

// So many of something, lent out in the order of asking. Each task that waits is woken once. Thread-safe.
class Allowance {
 public:
  explicit Allowance(std::size_t size) : size_(size), left_(size) {}

  class Loan {
   public:
    // Asking for more than there is takes all.
    Loan(Allowance& from, std::size_t count) : from_(from), count_(std::min(count, from.size_)) {
      std::unique_lock lock(from.mutex_);
      *std::exchange(from.last_, &next_) = this;
      from.grant();
      granted_.wait(lock, [this] { return is_granted_; });
    }
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() {
      const std::lock_guard lock(from_.mutex_);
      from_.left_ += count_;
      from_.grant();
    }

   private:
    friend class Allowance;
    Allowance& from_;
    const std::size_t count_;
    Loan* next_ = nullptr;
    bool is_granted_ = false;
    CondVar granted_;
  };

  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  void grant() {
    for (; first_ != nullptr && first_->count_ <= left_; first_ = first_->next_) {
      left_ -= first_->count_;
      first_->is_granted_ = true;
      first_->granted_.notify_one();
    }
    if (first_ == nullptr) last_ = &first_;
  }

  const std::size_t size_;
  Mutex mutex_;  // Guards the rest, and the loans.
  std::size_t left_;
  Loan* first_ = nullptr;
  Loan** last_ = &first_;
};

}  // namespace tideline
