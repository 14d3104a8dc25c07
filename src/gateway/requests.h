// The bytes that a client has sent, for as long as they may have to be sent again.
#pragma once

#include "gateway/charge.h"

namespace tideline::gateway {

// Offsets count from the end of the startup packet.
class Requests {
 public:
  explicit Requests(pgwire::MemoryBudget& budget) : charge_(budget) {}

  [[nodiscard]] Result<> append(ByteView bytes);
  void forget_before(std::uint64_t offset);
  [[nodiscard]] ByteView from(std::uint64_t offset) const {
    return ByteView(bytes_).substr(bytes_.size() - (end_ - offset));
  }

  [[nodiscard]] std::uint64_t begin() const { return begin_; }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  [[nodiscard]] bool empty() const { return begin_ == end_; }
  // A message that begins inside the window is always taken whole, since the node can answer no part of it.
  [[nodiscard]] bool has_room() const { return unfinished_ < begin_ + pgwire::kRequestWindow; }

 private:
  void find_ends(ByteView bytes);

  Charge charge_;
  Bytes bytes_;  // They end at `end_`, and may start before `begin_`.
  std::uint64_t begin_ = 0;
  std::uint64_t end_ = 0;
  std::uint64_t unfinished_ = 0;  // Where the first message begins that has not arrived whole.
  std::array<char, 5> head_{};    // Its type and length, as far as they have.
};

}  // namespace tideline::gateway
