#include "runtime/uring.h"

#include <cerrno>

#include "base/result.h"

namespace tideline {

std::unique_ptr<Uring> Uring::create(unsigned entries, Use use) {
  // Linux has these from 6.1 on.
  constexpr unsigned kOneThread = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                  IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
  io_uring ring{};
  if ((use == Use::kAnyThread || io_uring_queue_init(entries, &ring, kOneThread) != 0) &&
      io_uring_queue_init(entries, &ring, 0) != 0) {
    return nullptr;
  }
  std::unique_ptr<Uring> made(new Uring(ring));
  // Results must survive a full queue, and a wait must take a timeout: Linux 5.11.
  constexpr unsigned kNeeded = IORING_FEAT_NODROP | IORING_FEAT_EXT_ARG;
  if ((ring.features & kNeeded) != kNeeded) return nullptr;
  // A filter of system calls may let a ring be made, and not be used.
  return io_uring_submit_and_get_events(&made->ring_) >= 0 ? std::move(made) : nullptr;
}

Uring::~Uring() { io_uring_queue_exit(&ring_); }

io_uring_sqe& Uring::new_request() {
  while (true) {
    if (io_uring_sqe* request = io_uring_get_sqe(&ring_)) return *request;
    exchange();
  }
}

bool Uring::needs_exchange() const {
  return io_uring_sq_ready(&ring_) > 0 ||
         (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

void Uring::exchange(unsigned results, __kernel_timespec* timeout) {
  io_uring_cqe* first = nullptr;
  const int status = results == 0
                         ? io_uring_submit_and_get_events(&ring_)
                         : io_uring_submit_and_wait_timeout(&ring_, &first, results, timeout, nullptr);
  CHECK(status >= 0 || status == -ETIME || status == -EINTR || status == -EAGAIN || status == -EBUSY ||
        status == -ENOMEM);
}

}  // namespace tideline
