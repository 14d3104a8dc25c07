#include "replication/peer.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "replication/handshake.h"
#include "runtime/fault.h"
#include "runtime/net_identity.h"
#include "runtime/task.h"
#include "runtime/watermark.h"

namespace tideline {
namespace {

constexpr std::uint16_t kMagic = 0x4C54;  // "TL"
constexpr std::uint8_t kVersion = 1;
constexpr MessageType kErrorMessage = 255;
constexpr std::size_t kLongestErrorBytes = 1000;

struct FrameHeader {
  std::uint16_t magic;
  std::uint8_t version;
  MessageType type;
  std::uint32_t payload_bytes;
  std::uint32_t bulk_bytes;
  std::uint32_t payload_crc;
  std::uint32_t header_crc;  // Its own, so that a damaged length is never waited for.

  [[nodiscard]] std::uint32_t checksum() const {
    return crc32c(bytes_of(*this).substr(0, offsetof(FrameHeader, header_crc)));
  }
};
static_assert(sizeof(FrameHeader) == 20);

Result<FrameHeader> header_for(MessageType type, ByteView payload, std::size_t bulk_bytes) {
  if (payload.size() > kMaxMessageBytes || bulk_bytes > kMaxMessageBytes) {
    return fail(ErrorCode::kTooLarge, "a peer message may have at most {} bytes", kMaxMessageBytes);
  }
  FrameHeader header{kMagic,
                     kVersion,
                     type,
                     static_cast<std::uint32_t>(payload.size()),
                     static_cast<std::uint32_t>(bulk_bytes),
                     crc32c(payload),
                     0};
  header.header_crc = header.checksum();
  return header;
}

Error decode_error(ByteView payload) {
  Decoder in(payload);
  return {in.get<ErrorCode>(), std::string(in.rest())};
}

// Looking up a name cannot be interrupted, so a stop leaves the attempt to end by itself.
Result<std::unique_ptr<Stream>> dial(const Address& to, Instant deadline, const std::stop_token& stop) {
  if (!stop.stop_possible()) return Stream::connect(to, deadline);
  struct Attempt {
    Watermark ended;
    Result<std::unique_ptr<Stream>> stream;
  };
  const auto attempt = std::make_shared<Attempt>();
  Task task = start_task("peer-dial", [=](const std::stop_token&) {
    attempt->stream = Stream::connect(to, deadline);
    attempt->ended.raise(Lsn(1));
  });
  if (attempt->ended.wait(Lsn(1), kNever, stop)) return std::move(attempt->stream);
  task.detach();
  return fail(ErrorCode::kStopped, "stopped while connecting");
}

}  // namespace

Result<std::unique_ptr<PeerConnection>> PeerConnection::connect(const PeerIdentity& self, const Address& to,
                                                                Purpose purpose, Instant deadline,
                                                                const std::stop_token& stop) {
  auto connected = [&]() -> Result<std::unique_ptr<PeerConnection>> {
    // Otherwise it could save writes, though no other node could ask it for them.
    if (self.tls) TRY(require_own_certificate_lasts(*self.tls));
    auto connection = std::make_unique<PeerConnection>(TRY(dial(to, deadline, stop)));
    const OnStop on_stop(stop, [stream = connection->stream_.get()] { stream->shutdown(); });
    if (self.tls) TRY(connection->stream_->start_tls_client(*self.tls, to.host, deadline));
    TRY(Handshake::as_client(*connection, self, purpose, deadline));
    return connection;
  }();
  if (!connected) return fail(connected.error().context(fmt::format("peer {}", to.to_string())));
  return connected;
}

Result<> PeerConnection::send_with_bulk(MessageType type, ByteView payload, ByteView bulk, Instant deadline) {
  const FrameHeader header = TRY(header_for(type, payload, bulk.size()));
  const std::array parts{bytes_of(header), payload, bulk};
  const std::lock_guard lock(send_mutex_);
  TRY(end_if_failed(fault_point("peer.send")));
  return end_if_failed(stream_->write_parts(parts, deadline));
}

Result<> PeerConnection::send_with_lent_bulk(MessageType type, ByteView payload, const Lend& lend,
                                             ByteSpan spare, Instant deadline) {
  const FrameHeader header = TRY(header_for(type, payload, spare.size()));
  std::array parts{bytes_of(header), payload, ByteView()};
  const std::lock_guard lock(send_mutex_);
  TRY(end_if_failed(fault_point("peer.send")));
  TRY(lend([&](ByteView bulk) {
    CHECK(bulk.size() == spare.size());
    parts.back() = bulk;
    std::size_t sent = stream_->write_at_once(parts);
    for (ByteView& part : parts) {
      const std::size_t gone = std::min(sent, part.size());
      part.remove_prefix(gone);
      sent -= gone;
    }
    if (bulk.data() != spare.data())
      parts.back() = {spare.data(), parts.back().copy(spare.data(), spare.size())};
  }));
  return std::ranges::all_of(parts, &ByteView::empty) ? Result<>()
                                                      : end_if_failed(stream_->write_parts(parts, deadline));
}

// Half a frame may have left.
Result<> PeerConnection::end_if_failed(Result<> sent) {
  if (!sent && sent.error().code != ErrorCode::kUnavailable) shutdown();
  return sent;
}

Result<> PeerConnection::send_error(const Error& error, Instant deadline) {
  Bytes payload;
  Encoder(payload).put(error.code).put_raw(ByteView(error.message).substr(0, kLongestErrorBytes));
  return send(kErrorMessage, payload, deadline);
}

Result<> PeerConnection::read(ByteSpan into, Instant deadline) {
  const std::size_t buffered = unread_.copy(into.data(), into.size());
  unread_.remove_prefix(buffered);
  for (into = into.subspan(buffered); !into.empty(); stirred_.store(true, std::memory_order_relaxed))
    into = into.subspan(TRY(stream_->read_some(into, deadline)));
  return {};
}

Result<Message> PeerConnection::read_message(ByteSpan& bulk, Instant deadline) {
  FrameHeader header{};
  TRY(read({reinterpret_cast<char*>(&header), sizeof header}, deadline));
  if (header.magic != kMagic) {
    return fail(ErrorCode::kCorrupt, "the other end is not a Tideline peer, or only one end uses TLS");
  }
  if (header.header_crc != header.checksum()) return fail(ErrorCode::kCorrupt, "a peer message is damaged");
  if (header.version != kVersion) {
    return fail(ErrorCode::kUnsupported,
                "peer protocol versions {} and {} do not match; upgrade the older node", header.version,
                kVersion);
  }
  if (header.payload_bytes > payload_limit_ || header.bulk_bytes > bulk.size()) {
    return fail(ErrorCode::kTooLarge, "a peer message is larger than allowed");
  }
  Message message{header.type, Bytes(header.payload_bytes, '\0')};
  TRY(read(message.payload, deadline));
  if (header.payload_crc != crc32c(message.payload))
    return fail(ErrorCode::kCorrupt, "a peer message is damaged");
  bulk = bulk.first(header.bulk_bytes);
  TRY(read(bulk, deadline));
  return message;
}

Result<Message> PeerConnection::receive_with_bulk(ByteSpan& bulk, Instant deadline) {
  if (unread_.empty()) unread_ = {inbox_.data(), TRY(stream_->read_some(inbox_, deadline))};
  message_began_ = now();
  auto message = read_message(bulk, deadline);
  if (!message && message.error().code == ErrorCode::kTimeout) shutdown();  // Half a frame was read.
  if (message && message->type == kErrorMessage) return fail(decode_error(message->payload));
  return message;
}

Result<Message> PeerConnection::receive(Instant deadline) {
  ByteSpan no_bulk;
  return receive_with_bulk(no_bulk, deadline);
}

Result<Bytes> PeerConnection::call(MessageType type, ByteView payload, Instant deadline) {
  TRY(send(type, payload, deadline));
  auto answer = receive(deadline);
  // A late answer must not be taken for that of the next call.
  if (!answer && answer.error().code == ErrorCode::kTimeout) shutdown();
  if (!answer) return fail(std::move(answer).error());
  if (answer->type != type)
    return fail(ErrorCode::kCorrupt, "a peer answered another question than was asked");
  return std::move(answer->payload);
}

}  // namespace tideline
