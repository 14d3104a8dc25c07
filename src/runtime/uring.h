// An io_uring, for one thread at a time. For this folder.
#pragma once

#include <liburing.h>

#include <memory>

namespace tideline {

class Uring {
 public:
  enum class Use : bool {
    kAnyThread,
    kThisThread,  // Cheaper: the kernel finishes requests only when this thread asks for results.
  };

  // Null where the kernel lacks or refuses io_uring.
  [[nodiscard]] static std::unique_ptr<Uring> create(unsigned entries, Use use);
  Uring(const Uring&) = delete;
  Uring& operator=(const Uring&) = delete;
  ~Uring();

  // Submits earlier requests if that is needed to make room.
  [[nodiscard]] io_uring_sqe& new_request();
  // Whether exchange() has anything to do.
  [[nodiscard]] bool needs_exchange() const;
  // Submits the requests, and waits for `results` of them, but no longer than `timeout` if there is one.
  void exchange(unsigned results = 0, __kernel_timespec* timeout = nullptr);

  // Calls `take` with each finished request's user_data and result.
  template <class Take>
  void collect(Take take) {
    for (io_uring_cqe* reply = nullptr;
         io_uring_cq_ready(&ring_) > 0 && io_uring_peek_cqe(&ring_, &reply) == 0;) {
      const auto [tag, result] = std::pair(reply->user_data, reply->res);
      io_uring_cqe_seen(&ring_, reply);
      take(tag, result);
    }
  }

 private:
  explicit Uring(const io_uring& ring) : ring_(ring) {}

  io_uring ring_;
};

}  // namespace tideline
