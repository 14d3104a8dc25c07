#include "runtime/net.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <sys/resource.h>
#include <array>
#include <charconv>
#include <system_error>

#include "base/error_cause.h"
#include "runtime/net_socket.h"
#include "runtime/stand_in.h"
#include "runtime/worker.h"

namespace tideline {
namespace net {

std::unexpected<Error> socket_error(int number, std::string_view doing) {
  ErrorCause cause = ErrorCause::kNone;
  if (number == ECONNREFUSED) cause = ErrorCause::kConnectionRefused;
  if (number == ETIMEDOUT || number == EHOSTUNREACH || number == ENETUNREACH)
    cause = ErrorCause::kUnreachable;
  return fail(ErrorCode::kUnavailable, cause, "{}: {}", doing, std::generic_category().message(number));
}

Socket::~Socket() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void Socket::set_option(int level, int name, int value) const {
  ::setsockopt(descriptor_, level, name, &value, sizeof value);
}

Result<> Socket::wait(short events, Instant deadline) const {
  constexpr Duration kAttendingGap = 5ms;
  while (events == POLLOUT && while_full && now() + kAttendingGap < deadline) {
    TRY(while_full());
    if (Result<> ready = wait_idly(events, now() + kAttendingGap);
        ready || ready.error().code != ErrorCode::kTimeout)
      return ready;
  }
  return wait_idly(events, deadline);
}

Result<> Socket::wait_idly(short events, Instant deadline) const {
  const auto late = [] { return fail(ErrorCode::kTimeout, "the other side did not answer in time"); };
  LightStrand* const light = Strand::current().light();
  if (light != nullptr && (deadline == kNever || deadline > now())) {
    return light->wait_until_ready(descriptor_, events, deadline) ? Result<>() : late();
  }
  while (true) {
    timespec left{};
    if (deadline != kNever) {
      const Instant start = now();
      const std::int64_t nanoseconds = deadline > start ? Duration(deadline - start).count() : 0;
      left = {.tv_sec = nanoseconds / 1'000'000'000, .tv_nsec = nanoseconds % 1'000'000'000};
    }
    pollfd wanted{.fd = descriptor_, .events = events};
    const int ready = ::ppoll(&wanted, 1, deadline == kNever ? nullptr : &left, nullptr);
    if (ready > 0) return {};
    if (ready == 0) return late();
    if (errno != EINTR) return socket_error(errno, "waiting on a connection");
  }
}

}  // namespace net

namespace {

using net::Socket;
using net::socket_error;
using Candidates = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

Result<Candidates> resolve(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int status = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (status != 0) {
    return fail(ErrorCode::kUnavailable, "cannot resolve \"{}\": {}", address.host, gai_strerror(status));
  }
  return Candidates(found, freeaddrinfo);
}

// `query` is getsockname or getpeername. A connection that is already broken has an empty address.
Address address_of(const Socket& socket, int (*query)(int, sockaddr*, socklen_t*)) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  auto* raw = reinterpret_cast<sockaddr*>(&storage);
  std::array<char, NI_MAXHOST> host{};
  if (query(socket.descriptor(), raw, &size) != 0 ||
      getnameinfo(raw, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return {};
  }
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  return {host.data(), ntohs(reinterpret_cast<sockaddr_in*>(&storage)->sin_port)};
}

std::unexpected<Error> shut_down() { return fail(ErrorCode::kUnavailable, "the connection was shut down"); }

// The socket blocks, so for a thread a call without a deadline is one system call. Other calls ask not
// to block, and poll.
int blocking_flag(Instant deadline) {
  return deadline == kNever && Strand::current().light() == nullptr ? 0 : MSG_DONTWAIT;
}

class TcpStream final : public Stream {
 public:
  explicit TcpStream(Socket socket) : socket_(std::move(socket)), peer_(address_of(socket_, getpeername)) {
    socket_.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
    // A vanished peer is noticed in about a minute, which frees the locks that it held. Keep-alive probes
    // go only over an idle connection; see silence() for the other case.
    socket_.set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
    socket_.set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
    socket_.set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
    socket_.set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  }

  Result<> start_tls_client(const TlsContext& tls, const std::string& host, Instant deadline) override {
    tls_ = TRY(net::TlsChannel::start(socket_, tls, &host, deadline));
    return {};
  }
  Result<> start_tls_server(const TlsContext& tls, Instant deadline) override {
    tls_ = TRY(net::TlsChannel::start(socket_, tls, nullptr, deadline));
    return {};
  }
  Result<Credit> accept_member_tls(const TlsContext& tls, Instant deadline) override {
    Credit credit{};
    tls_ = TRY(net::TlsChannel::accept_member(socket_, tls, deadline, credit));
    return credit;
  }
  Result<> accept_direct_tls(const TlsContext& tls, ByteView received, Instant deadline) override {
    tls_ = TRY(net::TlsChannel::start(socket_, tls, nullptr, deadline, received));
    return {};
  }
  Result<GatewayIdentity> accept_gateway_tls(const TlsContext& tls, GatewayProof proof,
                                             Instant deadline) override {
    GatewayIdentity identity;
    tls_ = TRY(net::TlsChannel::accept_gateway(socket_, tls, proof, deadline, identity));
    return identity;
  }
  Result<> start_tls_with_pass(const TlsContext& tls, ByteView pass, Instant deadline) override {
    tls_ = TRY(net::TlsChannel::show_pass(socket_, tls, pass, deadline));
    return {};
  }
  [[nodiscard]] Bytes channel_binding() const override { return tls_ ? tls_->binding() : Bytes(); }

  Result<std::size_t> read_some(ByteSpan into, Instant deadline) override {
    if (reads_shut_ && !socket_.while_full) return shut_down();
    if (tls_) return tls_->read_some(into, deadline);
    // A caller that spins must not keep taking the socket's lock, which arriving data needs.
    const int flags = blocking_flag(deadline);
    if (deadline == Instant() || (flags != 0 && drained_)) TRY(socket_.wait(POLLIN, deadline));
    while (true) {
      const ssize_t got = ::recv(socket_.descriptor(), into.data(), into.size(), flags);
      drained_ = got < std::ssize(into);
      if (got > 0) return static_cast<std::size_t>(got);
      if (got == 0) return fail(ErrorCode::kUnavailable, "the connection was closed");
      if (errno == EINTR) continue;
      if (errno != EAGAIN) return socket_error(errno, "receiving");
      TRY(socket_.wait(POLLIN, deadline));
    }
  }

  Result<> write_parts(std::span<const ByteView> parts, Instant deadline) override {
    if (tls_) return tls_->write_parts(parts, deadline);
    std::size_t done = 0;  // Bytes of `parts` that are sent.
    while (true) {
      while (!parts.empty() && done >= parts.front().size()) {
        done -= parts.front().size();
        parts = parts.subspan(1);
      }
      if (parts.empty()) return {};
      const int flag = socket_.while_full ? MSG_DONTWAIT : blocking_flag(deadline);
      const ssize_t sent = send(parts, done, MSG_NOSIGNAL | flag);
      if (sent >= 0) {
        done += static_cast<std::size_t>(sent);
      } else if (errno == EAGAIN) {
        TRY(socket_.wait(POLLOUT, deadline));
      } else if (errno != EINTR) {
        return socket_error(errno, "sending");
      }
    }
  }

  std::size_t write_at_once(std::span<const ByteView> parts) override {
    return tls_ ? 0 : std::max<ssize_t>(send(parts, 0, MSG_NOSIGNAL | MSG_DONTWAIT), 0);
  }

  void keep_reading(const std::function<Result<>()>& attend) override { socket_.while_full = attend; }
  void shutdown() override {
    reads_shut_ = true;
    ::shutdown(socket_.descriptor(), SHUT_RDWR);
  }
  void shutdown_reads() override {
    reads_shut_ = true;
    ::shutdown(socket_.descriptor(), SHUT_RD);
  }
  // TCP_USER_TIMEOUT would also end a connection whose reader has paused.
  [[nodiscard]] Duration silence() const override {
    const tcp_info facts = tcp_facts();
    const bool unanswered = facts.tcpi_retransmits > 0 || facts.tcpi_probes > 1;
    return std::chrono::milliseconds(unanswered ? facts.tcpi_last_ack_recv : 0);
  }
  // POLLRDHUP would also report this end's own shutdown_reads().
  [[nodiscard]] bool hung_up() const override {
    const auto state = tcp_facts().tcpi_state;
    return state == TCP_CLOSE_WAIT || state == TCP_CLOSE;
  }
  Result<> await_input(Instant deadline) override { return socket_.wait(POLLIN, deadline); }
  Result<bool> opens_with_handshake(Instant deadline) override {
    constexpr char kHandshakeRecord = 22;  // RFC 8446, 5.1.
    TRY(await_input(deadline));
    char first = 0;
    if (recv(socket_.descriptor(), &first, 1, MSG_PEEK | MSG_DONTWAIT) < 0)
      return socket_error(errno, "receiving");
    return first == kHandshakeRecord;
  }
  void resend_soon() override {
    constexpr int kLeastResendMicros = 45;  // TCP_RTO_MIN_US and TCP_DELACK_MAX_US, which older headers lack.
    constexpr int kLongestAckDelayMicros = 46;
    socket_.set_option(IPPROTO_TCP, kLeastResendMicros, 10'000);
    socket_.set_option(IPPROTO_TCP, kLongestAckDelayMicros, 5'000);
  }
  [[nodiscard]] Address peer() const override { return peer_; }

 private:
  [[nodiscard]] tcp_info tcp_facts() const {
    tcp_info facts{};
    socklen_t size = sizeof facts;
    ::getsockopt(socket_.descriptor(), IPPROTO_TCP, TCP_INFO, &facts, &size);
    return facts;
  }

  [[nodiscard]] ssize_t send(std::span<const ByteView> parts, std::size_t skip, int flags) const {
    if (parts.size() == 1) {
      const ByteView rest = parts.front().substr(skip);
      return ::send(socket_.descriptor(), rest.data(), rest.size(), flags);
    }
    std::array<iovec, 256> vectors;
    const std::size_t count = std::min(parts.size(), vectors.size());
    for (std::size_t i = 0; i < count; ++i) {
      const ByteView part = parts[i].substr(i == 0 ? skip : 0);
      vectors[i] = {const_cast<char*>(part.data()), part.size()};
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
    return ::sendmsg(socket_.descriptor(), &message, flags);
  }

  Socket socket_;
  Address peer_;
  std::unique_ptr<net::TlsChannel> tls_;
  bool drained_ = false;  // The last read took all that had arrived, so the next will have to wait.
  // The kernel goes on giving out received data after a shutdown.
  std::atomic<bool> reads_shut_ = false;
};

class TcpListener final : public Listener {
 public:
  TcpListener(Socket socket, const std::string& host)
      : socket_(std::move(socket)), address_{host, address_of(socket_, getsockname).port} {}

  Result<std::unique_ptr<Stream>> accept() override {
    while (!stopped_) {
      Socket accepted(::accept4(socket_.descriptor(), nullptr, nullptr, SOCK_CLOEXEC));
      if (accepted.descriptor() >= 0) return std::make_unique<TcpStream>(std::move(accepted));
      // Failures concern one connection or a passing shortage, never the listener.
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) sleep_for(10ms);
    }
    return fail(ErrorCode::kStopped, "the listener on {} was shut down", address_.to_string());
  }
  void shutdown() override {
    stopped_ = true;
    ::shutdown(socket_.descriptor(), SHUT_RDWR);
  }
  [[nodiscard]] Address address() const override { return address_; }

 private:
  Socket socket_;
  Address address_;
  std::atomic<bool> stopped_ = false;
};

Result<Socket> connect_to(const addrinfo& to, Instant deadline) {
  Socket socket(::socket(to.ai_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (socket.descriptor() < 0) return socket_error(errno, "making a socket");
  // Otherwise this connection's own port, even once closed, could keep a server from binding it.
  socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (::connect(socket.descriptor(), to.ai_addr, to.ai_addrlen) != 0) {
    if (errno != EINPROGRESS) return socket_error(errno, "no connection");
    TRY(socket.wait(POLLOUT, deadline));
    int number = 0;
    socklen_t size = sizeof number;
    ::getsockopt(socket.descriptor(), SOL_SOCKET, SO_ERROR, &number, &size);
    if (number != 0) return socket_error(number, "no connection");
  }
  // TCP lets a socket connect to itself when the kernel picks the idle port that it aims at.
  if (address_of(socket, getsockname) == address_of(socket, getpeername)) {
    return socket_error(ECONNREFUSED, "no connection");
  }
  ::fcntl(socket.descriptor(), F_SETFL, 0);
  return socket;
}

}  // namespace

Result<Address> Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool bracketed = host.starts_with('[') && host.ends_with(']');
    if (bracketed) host = host.substr(1, host.size() - 2);
    const std::string_view digits = text.substr(colon + 1);
    std::uint16_t port = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
    if (error == std::errc{} && end == digits.end() && !host.empty() &&
        host.find_first_of(bracketed ? "[]/, \t\n" : ":[]/, \t\n") == std::string_view::npos) {
      return Address{std::string(host), port};
    }
  }
  return fail(ErrorCode::kInvalid, "\"{}\" is not an address; write HOST:PORT, or [IPV6]:PORT", text);
}

std::string Address::to_string() const {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool Address::is_loopback() const {
  constexpr std::uint8_t kLoopbackNetwork = 127;
  if (in_addr v4{}; inet_pton(AF_INET, host.c_str(), &v4) == 1) {
    return ntohl(v4.s_addr) >> 24 == kLoopbackNetwork;
  }
  if (in6_addr v6{}; inet_pton(AF_INET6, host.c_str(), &v6) == 1) {
    return IN6_IS_ADDR_LOOPBACK(&v6) || (IN6_IS_ADDR_V4MAPPED(&v6) && v6.s6_addr[12] == kLoopbackNetwork);
  }
  return host == "localhost";
}

Result<std::unique_ptr<Stream>> Stream::connect(const Address& to, Instant deadline) {
  if (stand_in != nullptr) return stand_in->connect(to, deadline);
  const Candidates candidates = TRY(resolve(to));
  Error last{ErrorCode::kUnavailable, "no address"};
  for (const addrinfo* candidate = candidates.get(); candidate != nullptr; candidate = candidate->ai_next) {
    auto socket = connect_to(*candidate, deadline);
    if (socket) return std::make_unique<TcpStream>(std::move(*socket));
    last = socket.error();
  }
  return fail(last.context(to.to_string()));
}

Result<> Stream::read_exactly(ByteSpan into, Instant deadline) {
  while (!into.empty()) into = into.subspan(TRY(read_some(into, deadline)));
  return {};
}

std::size_t affordable_connections() {
  rlimit descriptors{};
  CHECK(getrlimit(RLIMIT_NOFILE, &descriptors) == 0);
  return descriptors.rlim_cur / 2;
}

Result<std::unique_ptr<Listener>> Listener::listen(const Address& on) {
  constexpr int kBacklog = 4096;
  if (stand_in != nullptr) return stand_in->listen(on);
  const Candidates candidates = TRY(resolve(on));
  int number = 0;
  for (const addrinfo* candidate = candidates.get(); candidate != nullptr; candidate = candidate->ai_next) {
    Socket socket(::socket(candidate->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (socket.descriptor() >= 0) {
      socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
      if (::bind(socket.descriptor(), candidate->ai_addr, candidate->ai_addrlen) == 0 &&
          ::listen(socket.descriptor(), kBacklog) == 0) {
        return std::make_unique<TcpListener>(std::move(socket), on.host);
      }
    }
    number = errno;
    // Taking the name's next address would leave two servers behind one name and port.
    if (number == EADDRINUSE) {
      return fail(ErrorCode::kExists,
                  "{} is already in use; stop the program that has it, or choose another port",
                  on.to_string());
    }
  }
  return socket_error(number, fmt::format("cannot listen on {}", on.to_string()));
}

}  // namespace tideline
