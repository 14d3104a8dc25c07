#pragma once

#include <mutex>
#include <stop_token>
#include <utility>

#include "runtime/sync.h"

namespace tideline {

// Lets other threads use something that the role thread creates and destroys.
template <class T>
class Lender {
 public:
  class Loan {
   public:
    Loan() = default;
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() {
      if (lender_ != nullptr) lender_->take_back();
    }

    explicit operator bool() const { return item_ != nullptr; }
    T* operator->() const { return item_; }
    T& operator*() const { return *item_; }
    // Requested when the owner wants it back. Whoever waits while holding a loan must heed it.
    [[nodiscard]] const std::stop_token& recalled() const { return recalled_; }

   private:
    friend class Lender;
    explicit Loan(Lender& lender)
        : lender_(&lender), item_(lender.item_), recalled_(lender.recall_.get_token()) {}

    Lender* lender_ = nullptr;
    T* item_ = nullptr;
    std::stop_token recalled_;
  };

  // Empty while nothing is offered.
  [[nodiscard]] Loan borrow() {
    const std::scoped_lock lock(mutex_);
    if (item_ == nullptr) return {};
    ++loans_;
    return Loan(*this);
  }

  void offer(T& item) {
    const std::scoped_lock lock(mutex_);
    item_ = &item;
  }

  // Returns once every loan is back.
  void withdraw() {
    std::unique_lock lock(mutex_);
    item_ = nullptr;
    const std::stop_source recall = std::exchange(recall_, {});
    lock.unlock();
    recall.request_stop();
    lock.lock();
    returned_.wait(lock, [&] { return loans_ == 0; });
  }

 private:
  void take_back() {
    const std::scoped_lock lock(mutex_);
    if (--loans_ == 0) returned_.notify_all();
  }

  Mutex mutex_;  // Guards all below.
  CondVar returned_;
  T* item_ = nullptr;
  std::size_t loans_ = 0;
  std::stop_source recall_;
};

}  // namespace tideline
