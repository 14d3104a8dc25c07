// Connections between the members of a shard, and from its operator's tools.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "log/incarnation.h"
#include "runtime/net.h"
#include "runtime/sync.h"

namespace tideline {

inline constexpr std::size_t kMaxMessageBytes = 64 * kMiB;

// What a version can do. Each end names its own in the handshake, and uses one only if both have it. An end
// without kRelease6 is refused.
enum class Feature : std::uint64_t {
  kRelease6 = 15 | 256 | 4096 | 65536,  // 0.6.0 tests these bits one by one.
  kRelease7 = 1 << 20,                  // The last of these. Later releases tell their level in a report.
};
inline constexpr std::uint64_t kAllFeatures =
    std::to_underlying(Feature::kRelease6) | std::to_underlying(Feature::kRelease7);

// Who this end is. Both ends prove that they know the secret, which is never sent.
struct PeerIdentity {
  std::string shard_id;
  std::string secret;
  std::string name;                 // The node's name; a tool may leave it empty.
  std::shared_ptr<TlsContext> tls;  // Null for plain TCP. Both ends must agree.
  Incarnation incarnation{};
  std::uint64_t features = kAllFeatures;
};

// What a connection is for. It picks the handler, which defines the message types. 2 is retired.
enum class Purpose : std::uint8_t {
  kStream = 1,
  kPages = 3,
  kNode = 4,
  kStreamEcho = 5,
  kFeed = 6,
  kArchiveDuty = 7,
};

// Types 0 and 255 are reserved.
using MessageType = std::uint8_t;

struct Message {
  MessageType type;
  Bytes payload;
};

// Framed, versioned, checksummed messages. Any thread may send; one at a time may receive. After an
// error, the connection is of no further use, unless the peer sent it or no message had begun to arrive.
class PeerConnection {
 public:
  // kDenied for a wrong secret or another shard; kUnavailable if nothing serves the purpose now.
  static Result<std::unique_ptr<PeerConnection>> connect(const PeerIdentity& self, const Address& to,
                                                         Purpose purpose, Instant deadline,
                                                         const std::stop_token& stop = {});
  explicit PeerConnection(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  [[nodiscard]] Result<> send(MessageType type, ByteView payload, Instant deadline = kNever) {
    return send_with_bulk(type, payload, {}, deadline);
  }
  // The peer's receive() fails with this error.
  [[nodiscard]] Result<> send_error(const Error& error, Instant deadline = kNever);
  [[nodiscard]] Result<Message> receive(Instant deadline = kNever);
  // Sends a request and gives the payload of its answer, which has the same type.
  [[nodiscard]] Result<Bytes> call(MessageType type, ByteView payload, Instant deadline);

  // Bulk is log or pages. It follows the payload, is not copied, and is left to its own checksums.
  [[nodiscard]] Result<> send_with_bulk(MessageType type, ByteView payload, ByteView bulk, Instant deadline);
  // For bulk that is only lent, and cannot be held while the other end is slow. `lend` shows it to `use`, or
  // fails. What does not leave at once is copied to `spare`, which has the bulk's size.
  using Lend = std::function<Result<>(const std::function<void(ByteView)>& use)>;
  [[nodiscard]] Result<> send_with_lent_bulk(MessageType type, ByteView payload, const Lend& lend,
                                             ByteSpan spare, Instant deadline);
  // `bulk` is the room for it, and is narrowed to what came.
  [[nodiscard]] Result<Message> receive_with_bulk(ByteSpan& bulk, Instant deadline);

  // From any thread: fails blocked and later calls.
  void shutdown() { stream_->shutdown(); }
  // From any thread: whether a part of a long message has arrived since the last call.
  [[nodiscard]] bool stirred() { return stirred_.exchange(false, std::memory_order_relaxed); }
  // For the receiver: when the first byte of the last message was read.
  [[nodiscard]] Instant message_began() const { return message_began_; }
  // The authenticated name of the other end.
  [[nodiscard]] const std::string& peer_name() const { return peer_name_; }
  [[nodiscard]] Incarnation peer_incarnation() const { return peer_incarnation_; }
  [[nodiscard]] bool both_have(Feature feature) const {
    return (features_ & std::to_underlying(feature)) == std::to_underlying(feature);
  }
  // As it was during the handshake.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] Address peer_address() const { return stream_->peer(); }

 private:
  friend class Handshake;
  Result<Message> read_message(ByteSpan& bulk, Instant deadline);
  Result<> end_if_failed(Result<> sent);
  Result<> read(ByteSpan into, Instant deadline);

  static constexpr std::size_t kHandshakeMessageBytes = kKiB;

  std::unique_ptr<Stream> stream_;
  std::string peer_name_;
  Incarnation peer_incarnation_{};
  std::uint64_t features_ = 0;
  Duration round_trip_{};
  std::size_t payload_limit_ = kHandshakeMessageBytes;  // Raised once the peer is authenticated.
  Mutex send_mutex_;
  Bytes inbox_ = Bytes(kKiB, '\0');  // Lets one system call fetch a whole small message.
  ByteView unread_;
  Instant message_began_;
  std::atomic<bool> stirred_ = false;
};

}  // namespace tideline
