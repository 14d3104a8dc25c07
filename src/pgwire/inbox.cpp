#include "pgwire/inbox.h"

#include "runtime/task.h"

namespace tideline::pgwire {
namespace {

// Only the part that is used takes memory.
constexpr std::size_t kOrdinaryBytes = 128 * kKiB;
// PostgreSQL's limit. A longer message is taken for garbage, and not skipped.
constexpr std::size_t kMaxSkippedBytes = kGiB;

}  // namespace

Inbox::Buffer::Buffer(std::size_t size, MemoryBudget* charged_to)
    : bytes(std::make_unique_for_overwrite<char[]>(size)), capacity(size), budget(charged_to) {}

Inbox::Buffer::~Buffer() {
  if (budget != nullptr) *budget += static_cast<std::int64_t>(capacity);
}

Inbox::Inbox(Stream& stream, MemoryBudget& budget)
    : stream_(stream), budget_(budget), buffer_(std::make_unique<Buffer>(kOrdinaryBytes, nullptr)) {}

Result<ByteView> Inbox::take_handshake(Instant deadline) {
  constexpr char kHandshakeRecord = 0x16;  // No opening packet is that long.
  TRY(fill(1, deadline));
  return take(buffer_->bytes[begin_] == kHandshakeRecord ? end_ - begin_ : 0, deadline);
}

Result<ByteView> Inbox::read_opening(Instant deadline) {
  return take(TRY(take_length(kMaxLoginMessageBytes, deadline)), deadline);
}

Result<Message> Inbox::read_login_message(Instant deadline) {
  const char type = TRY(take(1, deadline)).front();
  const ByteView body = TRY(read_opening(deadline));
  return Message{type, body};
}

Result<Message> Inbox::await_message(Instant deadline) {
  // A large buffer holds exactly one message, so nothing in it is unread.
  if (buffer_->budget != nullptr) replace_buffer(kOrdinaryBytes);
  Message message{.type = TRY(take(1, deadline)).front()};
  const std::size_t size = TRY(take_length(kMaxSkippedBytes, deadline));
  if (size > kMaxMessageBytes) {
    message.dropped = Message::Dropped::kTooLarge;
  } else if (size > kOrdinaryBytes && !replace_buffer(size)) {
    message.dropped = Message::Dropped::kNoMemory;
  }
  if (message.dropped == Message::Dropped::kNo) {
    message.body = TRY(take(size, deadline));
  } else {
    TRY(skip(size, deadline));
  }
  return message;
}

bool Inbox::top_up() {
  constexpr unsigned kPatience = 16;
  const bool looks = vain_top_ups_ < kPatience || vain_top_ups_ % (4 * kPatience) == 0;
  const std::size_t unread = end_ - begin_;
  // Any failure comes again at the next read.
  const bool came =
      looks && buffer_->budget == nullptr && unread < buffer_->capacity && fill(unread + 1, Instant());
  vain_top_ups_ = came ? 0 : vain_top_ups_ + 1;
  return came && has_message();
}

bool Inbox::poll() {
  while (!has_message() && end_ - begin_ < buffer_->capacity) {
    const Result<> filled = fill(end_ - begin_ + 1, Instant());
    if (!filled) return filled.error().code != ErrorCode::kTimeout;
  }
  return true;
}

void Inbox::poll_briefly() {
  static const std::size_t most_polling = cpu_count() / 2;
  static std::atomic<std::size_t> polling = 0;
  if (!empty() || buffer_->budget != nullptr || polling >= most_polling) return;
  ++polling;
  for (Spinner::Wait wait(spinner_); wait.polls(); yield_task()) {
    // Any other failure comes again at the next read.
    if (const auto filled = fill(1, Instant()); filled || filled.error().code != ErrorCode::kTimeout) break;
  }
  --polling;
}

void Inbox::keep_message() {
  if (!kept_) kept_ = replace_buffer(kOrdinaryBytes);
}

Result<> Inbox::fill(std::size_t size, Instant deadline) {
  if (end_ - begin_ >= size) return {};
  char* bytes = buffer_->bytes.get();
  std::memmove(bytes, bytes + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  for (; end_ < size; ++arrivals_) {
    const ByteSpan room(bytes + end_, buffer_->capacity - end_);
    end_ +=
        TRY(gateway_ != nullptr ? gateway_->read_some(room, deadline) : stream_.read_some(room, deadline));
  }
  return {};
}

Result<std::size_t> Inbox::take_length(std::size_t limit, Instant deadline) {
  const std::size_t length = length_at(TRY(take(kLengthBytes, deadline)).data());
  if (length < kLengthBytes || length - kLengthBytes > limit) {
    return fail(ErrorCode::kInvalid, "invalid message length {}", length);
  }
  return length - kLengthBytes;
}

Result<ByteView> Inbox::take(std::size_t size, Instant deadline) {
  TRY(fill(size, deadline));
  const ByteView taken(buffer_->bytes.get() + begin_, size);
  begin_ += size;
  return taken;
}

Result<> Inbox::skip(std::size_t size, Instant deadline) {
  while (size > 0) size -= TRY(take(std::min(size, kOrdinaryBytes), deadline)).size();
  return {};
}

Inbox::OwnedBuffer Inbox::replace_buffer(std::size_t capacity) {
  const bool large = capacity > kOrdinaryBytes;
  const auto charge = static_cast<std::int64_t>(capacity);
  if (large && budget_.fetch_sub(charge) < charge) {
    budget_ += charge;
    return nullptr;
  }
  auto fresh = std::make_unique<Buffer>(capacity, large ? &budget_ : nullptr);
  CHECK(end_ - begin_ <= capacity);
  std::memcpy(fresh->bytes.get(), buffer_->bytes.get() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return std::exchange(buffer_, std::move(fresh));
}

}  // namespace tideline::pgwire
