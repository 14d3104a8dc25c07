#include "gateway/relay.h"

#include "pgwire/requests.h"

namespace tideline::gateway {
namespace {

using namespace std::string_view_literals;

void copy_until_closed(Stream& from, Stream& to) {
  Bytes buffer(32 * kKiB, '\0');
  while (const Result<std::size_t> got = from.read_some(buffer)) {
    if (!to.write(ByteView(buffer).substr(0, *got))) break;
  }
  to.shutdown();
}

Result<Bytes> read_bytes(Stream& stream, std::size_t size, Instant deadline) {
  if (size > pgwire::kMaxLoginMessageBytes) return fail(malformed_message());
  Bytes bytes(size, '\0');
  TRY(stream.read_exactly(bytes, deadline));
  return bytes;
}

}  // namespace

// For a client on loopback that asks for no TLS. It would refuse an offer of channel binding.
Result<> PlainRelay::encrypt_for_client(ByteView opening, Instant deadline) {
  Stream& client = client_->stream();
  Stream& node = node_->stream();
  if (!client.peer().is_loopback()) return fail(ErrorCode::kDenied, "the client must use TLS");
  const std::size_t size = pgwire::Fields(opening).number<std::uint32_t>();
  const Bytes packet = Bytes(opening) + TRY(read_bytes(client, size - opening.size(), deadline));
  TRY(node.write(opening_request(pgwire::kTlsRequest), deadline));
  if (TRY(read_bytes(node, 1, deadline)) != "S") return fail(ErrorCode::kDenied, "the node has no TLS");
  TRY(node.start_tls_client(*commons_.options.tls, primary_.address.host, deadline));
  TRY(node.write(packet, deadline));
  for (char type = 'v'; type == 'v';) {
    const Bytes head = TRY(read_bytes(node, 5, deadline));
    Bytes body =
        TRY(read_bytes(node, std::byteswap(load<std::uint32_t>(&head[1])) - std::size_t{4}, deadline));
    type = head[0];
    constexpr ByteView kBound = "SCRAM-SHA-256-PLUS\0"sv;
    if (const std::size_t at = body.find(kBound); type == 'R' && at != Bytes::npos)
      body.erase(at, kBound.size());
    Bytes message;
    pgwire::MessageWriter(message, type).bytes(body);
    TRY(client.write(message, deadline));
  }
  return {};
}

Result<> PlainRelay::open(Instant deadline) {
  constexpr std::size_t kOpeningBytes = 8;
  constexpr char kHandshakeRecord = 0x16;
  Stream& client = client_->stream();
  Bytes opening = TRY(read_bytes(client, kOpeningBytes, deadline));
  if (opening == opening_request(pgwire::kGssRequest)) {
    TRY(client.write("N", deadline));
    opening = TRY(read_bytes(client, kOpeningBytes, deadline));
  }
  node_ = TRY(NodeLink::connect(primary_.address, commons_.budget));
  const bool asks_for_tls = opening == opening_request(pgwire::kTlsRequest) || opening[0] == kHandshakeRecord;
  const bool cancels = std::byteswap(load<std::uint32_t>(&opening[4])) == pgwire::kCancelRequest;
  if (commons_.options.tls && !asks_for_tls && !cancels) return encrypt_for_client(opening, deadline);
  return node_->stream().write(opening, deadline);
}

void PlainRelay::run() {
  if (!open(now() + commons_.options.login_timeout)) return;
  ++commons_.counters.relayed;
  const auto copy_requests = [self = shared_from_this()] {
    copy_until_closed(self->client_->stream(), self->node_->stream());
  };
  if (commons_.tasks.start(copy_requests)) copy_until_closed(node_->stream(), client_->stream());
  node_->stream().shutdown();
}

void PlainRelay::heed_primary(const Target& primary) {
  if (primary_.timeline < primary.timeline) client_->stream().shutdown();
}

}  // namespace tideline::gateway
