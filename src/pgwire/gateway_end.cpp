#include "pgwire/gateway_end.h"

#include <algorithm>

namespace tideline::pgwire {

Result<std::size_t> GatewayEnd::take_in(ByteSpan into, Instant deadline) {
  if (client_has_gone_ && left_in_frame_ == 0) return fail(ErrorCode::kUnavailable, "the client has gone");
  ByteView rest = view_of(into.first(TRY(stream_.read_some(into, deadline))));
  std::size_t kept = 0;
  while (!rest.empty()) {
    if (left_in_frame_ > 0) {
      const std::size_t size = std::min(left_in_frame_, rest.size());
      std::memmove(&into[kept], rest.data(), size);
      kept += size;
      left_in_frame_ -= size;
      rest.remove_prefix(size);
      continue;
    }
    const std::size_t copied = rest.copy(&head_[head_bytes_], head_.size() - head_bytes_);
    rest.remove_prefix(copied);
    head_bytes_ = (head_bytes_ + copied) % head_.size();
    if (head_bytes_ != 0) break;
    const auto head = load<RequestHead>(head_.data());
    left_in_frame_ = head.bytes;
    client_has_gone_ = head.is_last != 0;
    acknowledged_ = std::max(acknowledged_, head.acknowledged);
    awaited_ = head.awaited;
  }
  return kept;
}

Result<std::size_t> GatewayEnd::read_some(ByteSpan into, Instant deadline) {
  std::size_t got = 0;
  if (!ahead_.empty()) {
    got = ahead_.copy(into.data(), into.size(), taken_of_ahead_);
    taken_of_ahead_ += got;
    // A pipeline may never let it run empty.
    if (taken_of_ahead_ >= ahead_.size() / 2) {
      ahead_ = ahead_.substr(std::exchange(taken_of_ahead_, 0));
      budget_ += static_cast<std::int64_t>(std::exchange(charged_, ahead_.size()) - ahead_.size());
    }
  }
  while (got == 0) got = TRY(take_in(into, deadline));
  delivered_ += got;
  return got;
}

Result<> GatewayEnd::await_acknowledgement(std::uint64_t number, Instant deadline) {
  Bytes piece(16 * kKiB, '\0');
  while (acknowledged_ < number) {
    const std::size_t got = TRY(take_in(piece, deadline));
    ahead_.append(piece, 0, got);
    charged_ += got;
    if (budget_.fetch_sub(static_cast<std::int64_t>(got)) < 0 && charged_ > 2 * kRequestWindow)
      return fail(ErrorCode::kTooLarge, "too many large messages are being received at once");
  }
  return {};
}

Result<> GatewayEnd::send(FrameHead head, ByteView changes, ByteView body, Instant deadline) {
  head.change_bytes = static_cast<std::uint32_t>(changes.size());
  head.body_bytes = body.size();
  const std::array parts{bytes_of(head), changes, body};
  return stream_.write_parts(parts, deadline);
}

}  // namespace tideline::pgwire
