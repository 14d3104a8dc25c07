// The one way to the network: blocking TCP streams, with TLS on request.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/certificates.h"
#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/file.h"

namespace tideline {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  static Result<Address> parse(std::string_view text);  // "host:port" or "[::1]:port"
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] bool is_loopback() const;
  bool operator==(const Address&) const = default;
};

// A client needs only the authority, a server only the other two.
struct TlsFiles {
  Path authority;
  Path certificate;
  Path key;
};

// Loaded once and shared by all streams, on either side.
class TlsContext {
 public:
  // AES-GCM is safe for about three times as many.
  static constexpr std::uint64_t kRecordsPerKey = 1 << 23;

  static Result<std::shared_ptr<TlsContext>> load(const TlsFiles& files,
                                                  std::uint64_t records_per_key = kRecordsPerKey);
  virtual ~TlsContext() = default;

  // From any thread, for streams that start later. After a failure nothing has changed.
  [[nodiscard]] virtual Result<> reload(const TlsFiles& files) = 0;
  // Likewise. No server that shows one of these is trusted; for clients, see Stream::accept_member_tls().
  virtual void set_revoked(const Serials& revoked) = 0;
  // Zero if it has no certificate, or none that can be revoked.
  [[nodiscard]] virtual std::uint64_t own_serial() const = 0;
};

// A removed node knows the shard's secrets, and could leave its certificate out. So once any is revoked, a
// client is good only with another from the authority.
enum class Credit : std::uint8_t { kGood, kUncertified, kRevoked };

// A certificate whose common name starts so is a gateway's. It passes for no node's.
inline constexpr std::string_view kGatewayNamePrefix = "gateway:";

// What a gateway has proved in its handshake.
struct GatewayIdentity {
  std::string name;
  Bytes channel_binding;  // As the gateway's own clients see it. These two are empty if it showed a pass.
  // A secret with which it can shake hands with this process again, at a fraction of the cost.
  Bytes pass;
};
enum class GatewayProof : bool { kCertificate, kPass };

// One thread may read while another writes, under TLS too. A closed or broken connection is
// kUnavailable, and a passed deadline kTimeout.
class Stream {
 public:
  static Result<std::unique_ptr<Stream>> connect(const Address& to, Instant deadline);
  virtual ~Stream() = default;

  // The client checks the server's certificate against the authority and `host`.
  [[nodiscard]] virtual Result<> start_tls_client(const TlsContext& tls, const std::string& host,
                                                  Instant deadline) = 0;
  [[nodiscard]] virtual Result<> start_tls_server(const TlsContext& tls, Instant deadline) = 0;
  // The same, on a port that the shard's secrets open.
  [[nodiscard]] virtual Result<Credit> accept_member_tls(const TlsContext& tls, Instant deadline) {
    TRY(start_tls_server(tls, deadline));
    return Credit::kGood;
  }
  // For a PostgreSQL client that opened with a handshake, of which `received` was already read.
  [[nodiscard]] virtual Result<> accept_direct_tls(const TlsContext& /*tls*/, ByteView /*received*/,
                                                   Instant /*deadline*/) {
    return fail(ErrorCode::kUnsupported, "this stream has no TLS");
  }
  // Fails unless the client shows a gateway's certificate from the authority, or a pass.
  [[nodiscard]] virtual Result<GatewayIdentity> accept_gateway_tls(const TlsContext& /*tls*/,
                                                                   GatewayProof /*proof*/,
                                                                   Instant /*deadline*/) {
    return fail(ErrorCode::kUnsupported, "this stream has no TLS");
  }
  // Fails unless the server is the process that gave the pass.
  [[nodiscard]] virtual Result<> start_tls_with_pass(const TlsContext& /*tls*/, ByteView /*pass*/,
                                                     Instant /*deadline*/) {
    return fail(ErrorCode::kUnsupported, "this stream has no TLS");
  }
  // On the server's side: RFC 5929's tls-server-end-point. Empty without TLS, or if the certificate has none.
  [[nodiscard]] virtual Bytes channel_binding() const { return {}; }

  // At least one byte.
  [[nodiscard]] virtual Result<std::size_t> read_some(ByteSpan into, Instant deadline = kNever) = 0;
  [[nodiscard]] Result<> read_exactly(ByteSpan into, Instant deadline = kNever);
  [[nodiscard]] virtual Result<> write_parts(std::span<const ByteView> parts, Instant deadline = kNever) = 0;
  [[nodiscard]] Result<> write(ByteView bytes, Instant deadline = kNever) {
    return write_parts({&bytes, 1}, deadline);
  }

  // Writes as much as it can without waiting, which may be nothing. A failure shows at the next write.
  [[nodiscard]] virtual std::size_t write_at_once(std::span<const ByteView> /*parts*/) { return 0; }

  // For one task that both reads and writes, and must miss nothing that arrives. A write that waits for room
  // calls `attend` every few milliseconds, and fails with its error. What has arrived stays readable after a
  // shutdown. Null ends both.
  virtual void keep_reading(const std::function<Result<>()>& /*attend*/) {}

  // From any thread: fails blocked and later calls.
  virtual void shutdown() = 0;
  // The same for reads alone, so that a last message can still be sent.
  virtual void shutdown_reads() { shutdown(); }
  // From any thread: for how long the other machine has failed to acknowledge what it was sent. A program
  // that merely does not read is not silent.
  [[nodiscard]] virtual Duration silence() const { return {}; }
  // From any thread: whether the other end has closed the connection, or at least its sending half.
  [[nodiscard]] virtual bool hung_up() const { return false; }
  // Until something has arrived, or a read would fail. Only before TLS starts.
  [[nodiscard]] virtual Result<> await_input(Instant /*deadline*/) { return {}; }
  // Waits for the first byte, and leaves it unread. Only before TLS starts.
  [[nodiscard]] virtual Result<bool> opens_with_handshake(Instant /*deadline*/) { return true; }
  // Has a lost packet sent again after 10 ms, and not TCP's usual 200. Both ends must ask for it, or a late
  // acknowledgement passes for a loss. Linux before 6.15 ignores it.
  virtual void resend_soon() {}
  [[nodiscard]] virtual Address peer() const = 0;
};

// How many connections the process's limit on descriptors leaves room for, beside its files.
[[nodiscard]] std::size_t affordable_connections();

class Listener {
 public:
  // Port 0 takes a free one.
  static Result<std::unique_ptr<Listener>> listen(const Address& on);
  virtual ~Listener() = default;

  // kStopped after shutdown().
  [[nodiscard]] virtual Result<std::unique_ptr<Stream>> accept() = 0;
  virtual void shutdown() = 0;
  [[nodiscard]] virtual Address address() const = 0;
};

}  // namespace tideline
