#include "runtime/simulated/network.h"

#include <deque>
#include <utility>

#include "base/error_cause.h"

namespace tideline::simulated {
namespace {

constexpr std::size_t kWindowBytes = 512 * kKiB;
constexpr std::uint64_t kBytesPerMicrosecond = 1000;
constexpr Duration kKeepAlive = 60s;

// One direction of a connection.
struct Pipe {
  struct Segment {
    Time arrives;
    Bytes bytes;
  };
  std::deque<Segment> segments;
  std::size_t taken = 0;  // Of the first segment.
  std::size_t unread = 0;
  Time last_arrival{};
  Time ends = kForever;    // The reader then sees the connection closed.
  Time breaks = kForever;  // The writer then sees it broken.
  bool reader_gone = false;
  bool reader_vanished = false;
  Signal readable;
  Signal writable;

  void end_at(Time time) {
    ends = std::min(ends, time);
    readable.notify();
  }
  void break_at(Time time) {
    breaks = std::min(breaks, time);
    writable.notify();
  }
};

std::unexpected<Error> late() { return fail(ErrorCode::kTimeout, "the other side did not answer in time"); }

}  // namespace

class Network::Socket final : public Stream {
 public:
  Socket(Network& network, Process& process, Machine& far, std::shared_ptr<Pipe> in,
         std::shared_ptr<Pipe> out)
      : network_(network), process_(process), far_(far), in_(std::move(in)), out_(std::move(out)) {
    process.handles[number_] = [this](bool power_lost) { power_lost ? vanish() : close(); };
    network.sockets_[number_] = this;
  }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() override {
    process_.handles.erase(number_);
    close();
  }

  Result<> start_tls_client(const TlsContext& tls, const std::string& /*host*/, Instant deadline) override {
    return start_tls_server(tls, deadline);
  }
  Result<> start_tls_server(const TlsContext& /*tls*/, Instant /*deadline*/) override {
    return fail(ErrorCode::kUnsupported, "a simulated stream has no TLS");
  }

  Result<std::size_t> read_some(ByteSpan into, Instant deadline) override {
    for (const Time limit = scheduler().process().clock.when(deadline);;) {
      if (reads_shut_) return fail(ErrorCode::kUnavailable, "the connection was shut down");
      if (const std::size_t got = take(into); got > 0) return got;
      if (time() >= in_->ends) return fail(ErrorCode::kUnavailable, "the connection was closed");
      if (time() >= limit) return late();
      const Time next = in_->segments.empty() ? kForever : in_->segments.front().arrives;
      in_->readable.wait(scheduler(), std::min({next, in_->ends, limit}));
    }
  }

  Result<> write_parts(std::span<const ByteView> parts, Instant deadline) override {
    Bytes bytes;
    for (const ByteView part : parts) bytes += part;
    const Time limit = scheduler().process().clock.when(deadline);
    while (!bytes.empty()) {
      if (time() >= out_->breaks) return fail(ErrorCode::kUnavailable, "sending: the connection is broken");
      if (out_->reader_gone) provoke_reset();
      if (out_->unread >= kWindowBytes) {
        if (time() >= limit) return late();
        out_->writable.wait(scheduler(), std::min(out_->breaks, limit));
        continue;
      }
      const std::size_t most =
          scheduler().dice().one_in(32) ? 1 + scheduler().dice().below(bytes.size()) : kWindowBytes;
      Bytes rest = most < bytes.size() ? bytes.substr(most) : Bytes();
      bytes.resize(bytes.size() - rest.size());
      send(std::exchange(bytes, std::move(rest)));
    }
    scheduler().maybe_preempt();
    return {};
  }

  void shutdown() override {
    shutdown_reads();
    out_->break_at(time());
    out_->end_at(std::max(out_->last_arrival, network_.arrival(near(), far_)));
  }
  void shutdown_reads() override {
    reads_shut_ = true;
    in_->readable.notify();
  }
  [[nodiscard]] Address peer() const override { return {far_.host, static_cast<std::uint16_t>(number_)}; }

  [[nodiscard]] Machine& near() const { return *process_.machine; }
  void reset() {
    for (Pipe* pipe : {in_.get(), out_.get()}) {
      pipe->end_at(time());
      pipe->break_at(time());
    }
  }

 private:
  [[nodiscard]] Scheduler& scheduler() const { return network_.scheduler_; }
  [[nodiscard]] Time time() const { return scheduler().time(); }

  std::size_t take(ByteSpan into) {
    const bool was_full = in_->unread >= kWindowBytes;
    std::size_t got = 0;
    while (got < into.size() && !in_->segments.empty() &&
           in_->segments.front().arrives <= std::min(time(), in_->ends)) {
      const Bytes& bytes = in_->segments.front().bytes;
      const std::size_t copied = bytes.copy(&into[got], into.size() - got, in_->taken);
      got += copied;
      if ((in_->taken += copied) < bytes.size()) break;
      in_->segments.pop_front();
      in_->taken = 0;
    }
    in_->unread -= got;
    if (was_full) in_->writable.notify();
    return got;
  }

  void send(Bytes bytes) {
    out_->last_arrival = std::max(out_->last_arrival, network_.arrival(near(), far_, bytes.size()));
    out_->unread += bytes.size();
    out_->segments.push_back({out_->last_arrival, std::move(bytes)});
    if (out_->segments.size() == 1) out_->readable.notify();
  }

  // What reaches a machine that no longer knows the connection is answered with a reset.
  void provoke_reset() {
    if (out_->breaks != kForever && !out_->reader_vanished) return;
    const Time answered = std::max(network_.arrival(near(), far_), network_.arrival(far_, near()));
    out_->break_at(answered);
    in_->end_at(answered);
  }

  void close() {
    if (network_.sockets_.erase(number_) == 0) return;
    shutdown();
    in_->reader_gone = true;
    if (in_->unread > 0) in_->break_at(network_.arrival(near(), far_));
  }

  void vanish() {
    network_.sockets_.erase(number_);
    in_->reader_gone = in_->reader_vanished = true;
    const Time noticed = in_->unread > 0 ? network_.arrival(far_, near()) : time() + kKeepAlive;
    while (!out_->segments.empty() && out_->segments.back().arrives > time()) out_->segments.pop_back();
    in_->break_at(noticed);
    out_->end_at(noticed);
  }

  Network& network_;
  Process& process_;
  Machine& far_;
  const std::shared_ptr<Pipe> in_;
  const std::shared_ptr<Pipe> out_;
  const std::uint64_t number_ = scheduler().next_number();
  bool reads_shut_ = false;
};

class Network::Port final : public Listener {
 public:
  Port(Network& network, Address address) : network_(network), address_(std::move(address)) {
    network.ports_[{process.machine, address_.port}] = this;
    process.handles[number_] = [this](bool) { stop(); };
  }
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port() override {
    process.handles.erase(number_);
    stop();
  }

  Result<std::unique_ptr<Stream>> accept() override {
    while (!stopped_ && backlog_.empty()) changed_.wait(network_.scheduler_, kForever);
    if (stopped_) return fail(ErrorCode::kStopped, "the listener on {} was shut down", address_.to_string());
    std::unique_ptr<Stream> accepted = std::move(backlog_.front());
    backlog_.pop_front();
    return accepted;
  }
  void shutdown() override {
    stop();
    backlog_.clear();
  }
  [[nodiscard]] Address address() const override { return address_; }

  void offer(std::unique_ptr<Stream> stream) {
    backlog_.push_back(std::move(stream));
    changed_.notify();
  }

 private:
  void stop() {
    if (!std::exchange(stopped_, true)) network_.ports_.erase({process.machine, address_.port});
    changed_.notify();
  }

  Network& network_;
  const Address address_;
  const std::uint64_t number_ = network_.scheduler_.next_number();
  std::deque<std::unique_ptr<Stream>> backlog_;
  bool stopped_ = false;
  Signal changed_;

 public:
  Process& process = network_.scheduler_.process();
};

Time Network::arrival(Machine& from, const Machine& to, std::size_t bytes) {
  const Time time = scheduler_.time();
  const Link& link = from.links[&to];
  const Duration usual = (&from == &to ? 20us : latency) + link.slowness.at(time);
  const Time leaves = std::max({time, link.cut_until, to.off_until});
  const Duration retransmission = leaves > time ? scheduler_.dice().spread(1ms, 1s) : 0s;
  return leaves + retransmission + scheduler_.dice().between(usual / 2, usual) +
         std::chrono::microseconds(bytes / kBytesPerMicrosecond);
}

void Network::break_connections(const Machine& machine, std::uint64_t one_in) {
  for (const auto& [number, socket] : sockets_) {
    if (&socket->near() == &machine && scheduler_.dice().one_in(one_in)) socket->reset();
  }
}

Result<std::unique_ptr<Stream>> Network::connect(const Address& to, Instant deadline) {
  const auto host = hosts_.find(to.host);
  if (host == hosts_.end()) return fail(ErrorCode::kUnavailable, "{}: no route", to.to_string());
  Machine& far = *host->second;
  Process& process = scheduler_.process();
  const Time limit = process.clock.when(deadline);
  for (const bool back : {false, true}) {
    const Time arrives = back ? arrival(far, *process.machine) : arrival(*process.machine, far);
    scheduler_.sleep_until(std::min(arrives, limit));
    if (arrives > limit) return fail(late().error().context(to.to_string()));
  }
  // The address may have gone to another machine meanwhile.
  const auto port = ports_.find({&far, to.port});
  if (port == ports_.end() || host->second != &far)
    return fail(ErrorCode::kUnavailable, ErrorCause::kConnectionRefused, "{}: connection refused",
                to.to_string());
  const auto forth = std::make_shared<Pipe>();
  const auto back = std::make_shared<Pipe>();
  port->second->offer(std::make_unique<Socket>(*this, port->second->process, *process.machine, forth, back));
  return std::make_unique<Socket>(*this, process, far, back, forth);
}

Result<std::unique_ptr<Listener>> Network::listen(const Address& on) {
  if (ports_.contains({scheduler_.process().machine, on.port}))
    return fail(ErrorCode::kExists, "{} is already in use", on.to_string());
  return std::make_unique<Port>(*this, on);
}

}  // namespace tideline::simulated
