// Cuts a client's bytes into messages, in bounded memory.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "pgwire/gateway_end.h"
#include "runtime/net.h"
#include "runtime/spinner.h"
#include "sql/session.h"

namespace tideline::pgwire {

inline constexpr std::size_t kMaxLoginMessageBytes = 10'000;
inline constexpr std::size_t kMaxMessageBytes = sql::kMaxStatementBytes + kMiB;

// The bytes that all connections together may still take for large messages.
using MemoryBudget = std::atomic<std::int64_t>;

struct Message {
  // Why the body was read and thrown away.
  enum class Dropped : std::uint8_t { kNo, kTooLarge, kNoMemory };

  char type = 0;
  ByteView body;  // Valid until the next read, or see Inbox::keep_message().
  Dropped dropped = Dropped::kNo;
};

// A length that no message can have is kInvalid; other errors are the stream's.
class Inbox {
 public:
  Inbox(Stream& stream, MemoryBudget& budget);

  // From now on the client's bytes come through it.
  void read_through(GatewayEnd& gateway) { gateway_ = &gateway; }
  // Then: how many of them have been read as messages.
  [[nodiscard]] std::uint64_t consumed() const { return gateway_->delivered() - (end_ - begin_); }
  // For a gateway, which reads on by itself.
  [[nodiscard]] ByteView unread() const { return {buffer_->bytes.get() + begin_, end_ - begin_}; }
  [[nodiscard]] MemoryBudget& budget() const { return budget_; }

  // All that has arrived, if the connection opens with a TLS handshake. Otherwise it takes nothing.
  [[nodiscard]] Result<ByteView> take_handshake(Instant deadline);
  // A connection's opening packets have no type.
  [[nodiscard]] Result<ByteView> read_opening(Instant deadline);
  [[nodiscard]] Result<Message> read_login_message(Instant deadline);
  [[nodiscard]] Result<Message> read(Instant deadline) {
    std::size_t size = 0;
    const std::optional<Message> arrived = peek(size);
    if (!arrived) return await_message(deadline);
    begin_ += size;
    return *arrived;
  }

  [[nodiscard]] bool empty() const { return begin_ == end_; }
  // How often bytes have come in.
  [[nodiscard]] std::uint64_t arrivals() const { return arrivals_; }
  // Whether read() would return without asking the stream.
  [[nodiscard]] bool has_message() const {
    const std::size_t unread = end_ - begin_;
    return unread > kLengthBytes && unread > length_at(&buffer_->bytes[begin_ + 1]);
  }
  // The whole message, if one has arrived, that starts `offset` bytes into what is unread. Moves `offset`
  // past it.
  [[nodiscard]] std::optional<Message> peek(std::size_t& offset) const {
    const std::size_t rest = end_ - begin_ - offset;
    if (rest <= kLengthBytes) return std::nullopt;
    const char* at = &buffer_->bytes[begin_ + offset];
    const std::size_t length = length_at(at + 1);
    if (length < kLengthBytes || length >= rest) return std::nullopt;
    offset += 1 + length;
    return Message{*at, {at + 1 + kLengthBytes, length - kLengthBytes}};
  }

  // Takes in what has arrived meanwhile, without waiting. True if there now is a message. For a client that
  // has not been sending ahead of its answers, it looks only now and then.
  [[nodiscard]] bool top_up();
  // The same, but it always looks. Also true if read() would fail.
  [[nodiscard]] bool poll();
  // Spares the thread a sleep, if the next request comes within microseconds, as the last ones did.
  void poll_briefly();

  // Keeps the last message valid through further reads, until release_message(). A COPY reads its
  // data while its statement is still in use.
  void keep_message();
  void release_message() { kept_.reset(); }

 private:
  struct Buffer {
    Buffer(std::size_t size, MemoryBudget* charged_to);
    Buffer(const Buffer&) = delete;
    Buffer& operator=(const Buffer&) = delete;
    ~Buffer();

    std::unique_ptr<char[]> bytes;
    std::size_t capacity;
    MemoryBudget* budget;  // Gets the capacity back. Null for a buffer of ordinary size.
  };
  using OwnedBuffer = std::unique_ptr<Buffer>;

  static constexpr std::size_t kLengthBytes = 4;
  static std::size_t length_at(const char* at) { return std::byteswap(load<std::uint32_t>(at)); }

  [[nodiscard]] Result<Message> await_message(Instant deadline);
  // Makes the next `size` bytes readable; they must fit the buffer.
  [[nodiscard]] Result<> fill(std::size_t size, Instant deadline);
  // Consumes a length, and gives the size of the body that follows it.
  [[nodiscard]] Result<std::size_t> take_length(std::size_t limit, Instant deadline);
  [[nodiscard]] Result<ByteView> take(std::size_t size, Instant deadline);
  [[nodiscard]] Result<> skip(std::size_t size, Instant deadline);
  // Moves what is unread to a new buffer, and gives the old one. Null when the budget refuses.
  OwnedBuffer replace_buffer(std::size_t capacity);

  Stream& stream_;
  GatewayEnd* gateway_ = nullptr;
  MemoryBudget& budget_;
  OwnedBuffer buffer_;
  OwnedBuffer kept_;
  std::size_t begin_ = 0;  // What is unread in buffer_.
  std::size_t end_ = 0;
  std::uint64_t arrivals_ = 0;
  unsigned vain_top_ups_ = 0;  // In a row, counting those that were skipped.
  Spinner spinner_;
};

}  // namespace tideline::pgwire
