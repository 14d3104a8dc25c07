#include "gateway/node_link.h"

#include "pgwire/requests.h"
#include "runtime/task.h"
#include "sql/error.h"

namespace tideline::gateway {
namespace {

constexpr std::size_t kFirstBufferBytes = 16 * kKiB;
// Nothing can cut this wait short, and another node may lead by then.
constexpr Duration kConnectTime = 500ms;

}  // namespace

std::string_view error_field(ByteView body, char code) {
  pgwire::Fields in(body);
  for (std::string_view field = in.text(); !field.empty(); field = in.text()) {
    if (field.front() == code) return field.substr(1);
  }
  return {};
}

Bytes opening_request(std::uint32_t code) {
  Bytes packet;
  Encoder(packet).put(std::byteswap(std::uint32_t{8})).put(std::byteswap(code));
  return packet;
}

Result<std::shared_ptr<NodeLink>> NodeLink::connect(const Address& node, pgwire::MemoryBudget& budget) {
  return std::make_shared<NodeLink>(node, TRY(Stream::connect(node, now() + kConnectTime)), budget);
}

Error NodeLink::read_refusal(Instant deadline) {
  std::array<char, sizeof(std::uint32_t)> length{};
  if (const Result<> read = stream_->read_exactly(length, deadline); !read) return read.error();
  Bytes body(std::clamp<std::size_t>(std::byteswap(load<std::uint32_t>(length.data())), 4, kKiB) - 4, '\0');
  if (const Result<> read = stream_->read_exactly(body, deadline); !read) return read.error();
  if (error_field(body, 'C') == sql::sqlstate::kFeatureNotSupported)
    return {ErrorCode::kUnsupported, "it runs a release that knows no gateway"};
  return {ErrorCode::kUnavailable, std::string(error_field(body, 'M'))};
}

Result<> NodeLink::greet(const TlsContext* tls, const pgwire::Hello& hello, Instant deadline, ByteView state,
                         ByteView pass) {
  TRY(stream_->write(opening_request(pass.empty() ? pgwire::kGatewayRequest : pgwire::kGatewayPassRequest),
                     deadline));
  std::array<char, 1> answer{};
  TRY(stream_->read_exactly(answer, deadline));
  if (answer[0] == 'E') return fail(read_refusal(deadline));
  if (answer[0] != (tls != nullptr ? 'S' : 'N')) {
    return fail(
        ErrorCode::kDenied, "{}",
        tls != nullptr
            ? "it has no certificate, and this gateway trusts no such node"
            : "it needs a certificate of its gateways; make one with `tideline certificates gateway`");
  }
  if (tls != nullptr) {
    TRY(pass.empty() ? stream_->start_tls_client(*tls, node_.host, deadline)
                     : stream_->start_tls_with_pass(*tls, pass, deadline));
  }
  const Bytes encoded = encode_fields(hello);
  const auto size = static_cast<std::uint32_t>(encoded.size());
  const std::array parts{bytes_of(size), ByteView(encoded), state};
  return stream_->write_parts(parts, deadline);
}

Result<> NodeLink::fill(std::uint64_t size, Instant deadline) {
  if (end_ - begin_ >= size) return {};
  if (size > capacity_ || (capacity_ > kFreeBufferBytes && size <= kFreeBufferBytes)) {
    const std::uint64_t capacity =
        size > kFreeBufferBytes ? size : std::max(std::bit_ceil(size), kFirstBufferBytes);
    TRY(charge_.resize(capacity));
    auto other = std::make_unique_for_overwrite<char[]>(capacity);
    if (buffer_) std::memcpy(other.get(), buffer_.get() + begin_, end_ - begin_);
    buffer_ = std::move(other);
    capacity_ = capacity;
  } else {
    std::memmove(buffer_.get(), buffer_.get() + begin_, end_ - begin_);
  }
  end_ -= std::exchange(begin_, 0);
  while (end_ < size) {
    if (size > kFreeBufferBytes) yield_task();  // A fast node never makes this read wait.
    end_ += TRY(stream_->read_some({buffer_.get() + end_, capacity_ - end_}, deadline));
  }
  return {};
}

Result<Frame> NodeLink::read(Instant deadline) {
  TRY(fill(sizeof(pgwire::FrameHead), deadline));
  const auto head = load<pgwire::FrameHead>(buffer_.get() + begin_);
  if (head.body_bytes > 1024 * kGiB) return fail(malformed_message());
  TRY(fill(sizeof head + head.change_bytes + head.body_bytes, deadline));
  const char* changes = buffer_.get() + begin_ + sizeof head;
  begin_ += sizeof head + head.change_bytes + head.body_bytes;
  return Frame{head, {changes, head.change_bytes}, {changes + head.change_bytes, head.body_bytes}};
}

}  // namespace tideline::gateway
