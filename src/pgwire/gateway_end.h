// A node's end of a link from a gateway: frames go out, and the client's bytes come out of those that arrive.
#pragma once

#include <atomic>

#include "pgwire/frames.h"

namespace tideline::pgwire {

// One task may read while another sends.
class GatewayEnd {
 public:
  // What is read ahead is charged to `budget`.
  GatewayEnd(Stream& stream, std::atomic<std::int64_t>& budget) : stream_(stream), budget_(budget) {}
  GatewayEnd(const GatewayEnd&) = delete;
  GatewayEnd& operator=(const GatewayEnd&) = delete;
  ~GatewayEnd() { budget_ += static_cast<std::int64_t>(charged_); }

  void go_on_from(std::uint64_t offset, std::uint64_t acknowledged) {
    delivered_ = offset;
    acknowledged_ = acknowledged;
  }

  // As Stream's.
  [[nodiscard]] Result<std::size_t> read_some(ByteSpan into, Instant deadline);
  // The acknowledgement may be behind requests, which are then kept for read_some().
  [[nodiscard]] Result<> await_acknowledgement(std::uint64_t number, Instant deadline);
  [[nodiscard]] Result<> send(FrameHead head, ByteView changes, ByteView body, Instant deadline);
  [[nodiscard]] Result<> send(FrameHead::Kind kind, ByteView body, Instant deadline) {
    return send({.kind = kind}, {}, body, deadline);
  }

  [[nodiscard]] std::uint64_t delivered() const { return delivered_; }
  [[nodiscard]] std::uint64_t acknowledged() const { return acknowledged_; }
  [[nodiscard]] Lsn awaited() const { return awaited_; }
  [[nodiscard]] bool client_has_gone() const { return client_has_gone_; }

 private:
  // Reads once, and leaves only the client's bytes, of which there may be none.
  [[nodiscard]] Result<std::size_t> take_in(ByteSpan into, Instant deadline);

  Stream& stream_;
  std::atomic<std::int64_t>& budget_;
  std::array<char, sizeof(RequestHead)> head_{};
  std::size_t head_bytes_ = 0;  // Of the next head, so far.
  std::size_t left_in_frame_ = 0;
  Bytes ahead_;
  std::size_t taken_of_ahead_ = 0;
  std::size_t charged_ = 0;
  std::uint64_t delivered_ = 0;
  std::uint64_t acknowledged_ = 0;
  Lsn awaited_;
  bool client_has_gone_ = false;
};

}  // namespace tideline::pgwire
