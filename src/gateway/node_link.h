// A gateway's end of one link to a node.
#pragma once

#include "gateway/charge.h"
#include "pgwire/frames.h"

namespace tideline::gateway {

struct Frame {
  pgwire::FrameHead head;
  ByteView changes;  // These two are valid until the next read.
  ByteView body;
};

// One task may read while another writes.
class NodeLink {
 public:
  // Only connects, so that the caller can have the rest cut short.
  [[nodiscard]] static Result<std::shared_ptr<NodeLink>> connect(const Address& node,
                                                                 pgwire::MemoryBudget& budget);
  NodeLink(Address node, std::unique_ptr<Stream> stream, pgwire::MemoryBudget& budget)
      : node_(std::move(node)), stream_(std::move(stream)), charge_(budget) {}

  // With a `pass`, it shows no certificate. kUnsupported from a node of 0.6.
  [[nodiscard]] Result<> greet(const TlsContext* tls, const pgwire::Hello& hello, Instant deadline,
                               ByteView state = {}, ByteView pass = {});
  // kTooLarge if the gateway has no memory for it.
  [[nodiscard]] Result<Frame> read(Instant deadline);

  [[nodiscard]] Stream& stream() const { return *stream_; }
  [[nodiscard]] const Address& node() const { return node_; }

 private:
  [[nodiscard]] Result<> fill(std::uint64_t size, Instant deadline);
  [[nodiscard]] Error read_refusal(Instant deadline);

  const Address node_;
  const std::unique_ptr<Stream> stream_;
  Charge charge_;
  std::unique_ptr<char[]> buffer_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

// The field of that code in the body of an ErrorResponse.
[[nodiscard]] std::string_view error_field(ByteView body, char code);
// An opening packet that holds only a code.
[[nodiscard]] Bytes opening_request(std::uint32_t code);

}  // namespace tideline::gateway
