// What the net*.cpp files share. Everything else uses net.h.
#pragma once

#include <atomic>

#include "runtime/net.h"

namespace tideline::net {

[[nodiscard]] std::unexpected<Error> socket_error(int number, std::string_view doing);

// Owns a socket's descriptor.
class Socket {
 public:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Socket& operator=(Socket&&) = delete;
  ~Socket();

  [[nodiscard]] int descriptor() const { return descriptor_; }
  void set_option(int level, int name, int value) const;
  // Returns when poll() reports `events`, an error or a hang-up.
  [[nodiscard]] Result<> wait(short events, Instant deadline) const;

  std::function<Result<>()> while_full;  // See Stream::keep_reading().

 private:
  [[nodiscard]] Result<> wait_idly(short events, Instant deadline) const;

  int descriptor_;
};

// TLS over a socket that outlives it, for one reader and one writer at once.
class TlsChannel {
 public:
  // Shakes hands as the client of `*server_host`, or as the server when that is null. See
  // Stream::accept_direct_tls() for `received`.
  static Result<std::unique_ptr<TlsChannel>> start(const Socket& socket, const TlsContext& tls,
                                                   const std::string* server_host, Instant deadline,
                                                   ByteView received = {});
  static Result<std::unique_ptr<TlsChannel>> accept_member(const Socket& socket, const TlsContext& tls,
                                                           Instant deadline, Credit& credit);
  static Result<std::unique_ptr<TlsChannel>> accept_gateway(const Socket& socket, const TlsContext& tls,
                                                            GatewayProof proof, Instant deadline,
                                                            GatewayIdentity& identity);
  static Result<std::unique_ptr<TlsChannel>> show_pass(const Socket& socket, const TlsContext& tls,
                                                       ByteView pass, Instant deadline);
  virtual ~TlsChannel() = default;

  [[nodiscard]] virtual Bytes binding() = 0;
  [[nodiscard]] virtual Result<std::size_t> read_some(ByteSpan into, Instant deadline) = 0;
  [[nodiscard]] virtual Result<> write_parts(std::span<const ByteView> parts, Instant deadline) = 0;
};

}  // namespace tideline::net
