#include <openssl/pem.h>

#include <algorithm>

#include "base/certificates.h"
#include "base/checksum.h"
#include "base/openssl.h"
#include "replication/fixture.h"

namespace tideline {
namespace {

Result<> echo(PeerConnection& connection, const std::stop_token& /*stop*/) {
  while (true) {
    const Message message = TRY(connection.receive());
    if (message.payload == "refuse") return fail(ErrorCode::kConflict, "refused {}", connection.peer_name());
    TRY(connection.send(message.type, message.payload));
  }
}

struct Peers : testing::Test {
  [[nodiscard]] Result<std::unique_ptr<PeerConnection>> connect(const PeerIdentity& self = member("n2"),
                                                                Purpose purpose = Purpose::kNode) const {
    return PeerConnection::connect(self, server->address(), purpose, generously());
  }

  std::unique_ptr<PeerServer> server = start_server();
  std::unique_ptr<PeerService> service = server->serve(Purpose::kNode, echo);
};

// A stream that keeps what is written and gives it back to read.
struct Loop final : Stream {
  explicit Loop(Bytes& bytes) : bytes(bytes) {}
  Result<> start_tls_client(const TlsContext&, const std::string&, Instant) override { return {}; }
  Result<> start_tls_server(const TlsContext&, Instant) override { return {}; }
  Result<std::size_t> read_some(ByteSpan into, Instant) override {
    if (bytes.empty()) return fail(ErrorCode::kUnavailable, "closed");
    const std::size_t size = bytes.copy(into.data(), std::min<std::size_t>(into.size(), 27));
    bytes.erase(0, size);
    return size;
  }
  Result<> write_parts(std::span<const ByteView> parts, Instant) override {
    for (const ByteView part : parts) bytes += part;
    return {};
  }
  void shutdown() override {}
  [[nodiscard]] Address peer() const override { return {}; }

  Bytes& bytes;
};

Bytes frame_of(ByteView payload) {
  Bytes frame;
  must(PeerConnection(std::make_unique<Loop>(frame)).send(7, payload));
  return frame;
}

Result<Message> receive_from(Bytes bytes) { return PeerConnection(std::make_unique<Loop>(bytes)).receive(); }

TEST_F(Peers, LentBulkArrivesWholeThoughItsOwnerTakesItBackBeforeAnyIsRead) {
  constexpr std::size_t kBytes = 16 * kMiB;  // More than a socket holds.
  Watermark taken_back;
  const auto reader =
      server->serve(Purpose::kFeed, [&](PeerConnection& peer, const std::stop_token& stop) -> Result<> {
        (void)taken_back.wait(Lsn(1), kNever, stop);
        Bytes room(kBytes, '\0');
        ByteSpan bulk(room);
        (void)TRY(peer.receive_with_bulk(bulk, generously()));
        return peer.send(7, bytes_of(crc32c(view_of(bulk))));
      });
  Bytes lent(kBytes, '\0');
  std::ranges::generate(lent, [count = 0U]() mutable { return static_cast<char>(++count % 251); });
  const std::uint32_t checksum = crc32c(lent);
  const auto lend = [&](const std::function<void(ByteView)>& use) -> Result<> {
    use(lent);
    std::ranges::fill(lent, '?');
    taken_back.raise(Lsn(1));
    return {};
  };
  const auto connection = must(connect(member("n2"), Purpose::kFeed));
  Bytes spare(kBytes, '\0');
  must(connection->send_with_lent_bulk(7, "head", lend, spare, generously()));
  EXPECT_EQ(must(connection->receive(generously())).payload, bytes_of(checksum));
}

TEST(Frames, AnyFlippedBitIsNoticed) {
  const Bytes good = frame_of("a message of some length");
  ASSERT_EQ(must(receive_from(good)).payload, "a message of some length");
  for (std::size_t bit = 0; bit < good.size() * 8; ++bit) {
    Bytes frame = good;
    frame[bit / 8] = static_cast<char>(frame[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_TRUE(fails_with(receive_from(frame), ErrorCode::kCorrupt)) << bit;
  }
}

TEST(Frames, AnUnknownVersionIsNamed) {
  Bytes frame = frame_of("from the future");
  frame[2] = 2;
  store(&frame[16], crc32c(ByteView(frame).substr(0, 16)));
  EXPECT_TRUE(fails_with(receive_from(frame), ErrorCode::kUnsupported));
}

TEST(Frames, AStrangerMaySendOnlySmallOnes) {
  EXPECT_TRUE(fails_with(receive_from(frame_of(Bytes(5000, 'x'))), ErrorCode::kTooLarge));
}

TEST_F(Peers, ExchangeMessagesAndErrors) {
  const auto peer = must(connect());
  EXPECT_EQ(peer->peer_name(), "n1");
  for (const std::size_t size : {0, 1, 1004, 3'000'000}) {
    EXPECT_TRUE(must(peer->call(9, Bytes(size, 'x'), generously())) == Bytes(size, 'x'));
  }
  const auto refused = peer->call(9, "refuse", generously());
  ASSERT_TRUE(fails_with(refused, ErrorCode::kConflict));
  EXPECT_EQ(refused.error().message, "refused n2");
}

TEST_F(Peers, RefuseAWrongSecretOrShard) {
  EXPECT_TRUE(fails_with(connect({"shard-1", "a guess", "n2"}), ErrorCode::kDenied));
  EXPECT_TRUE(fails_with(connect({"shard-2", "the secret", "n2"}), ErrorCode::kDenied));
}

TEST_F(Peers, RefuseAReleaseThatIsTooOld) {
  PeerIdentity old = member("n2");
  old.features = 15 | 256 | 4096;  // As 0.5.0 says.
  const auto refused = connect(old);
  ASSERT_TRUE(fails_with(refused, ErrorCode::kUnsupported));
  EXPECT_TRUE(
      refused.error().message.ends_with("n2 runs 0.5.0 or earlier; upgrade every node to 0.6.0 first"));
}

TEST_F(Peers, RefuseAServerThatDoesNotKnowTheSecret) {
  const auto listener = must(Listener::listen({"127.0.0.1", 0}));
  const std::jthread impostor([&] {
    PeerConnection connection(must(listener->accept()));
    (void)echo(connection, {});  // Gives the client its own proof back.
  });
  EXPECT_TRUE(
      fails_with(PeerConnection::connect(member("n2"), listener->address(), Purpose::kNode, generously()),
                 ErrorCode::kDenied));
}

TEST_F(Peers, AWithdrawnServiceClosesItsConnections) {
  EXPECT_TRUE(fails_with(connect(member("n2"), Purpose::kPages), ErrorCode::kUnavailable));
  const auto peer = must(connect());
  service.reset();
  EXPECT_TRUE(fails_with(peer->receive(generously()), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(connect(), ErrorCode::kUnavailable));
}

TEST_F(Peers, SilentAndBabblingStrangersDoNotShutMembersOut) {
  std::mt19937_64 random(1);
  std::vector<std::unique_ptr<Stream>> strangers;
  for (int i = 0; i < 250; ++i) {
    strangers.push_back(must(Stream::connect(server->address(), generously())));
    Bytes noise(random() % 100, '\0');
    std::ranges::generate(noise, [&] { return static_cast<char>(random()); });
    if (i % 3 == 0) (void)strangers.back()->write(i % 2 == 0 ? noise : frame_of(noise));
  }
  EXPECT_EQ(must(must(connect())->call(9, "still here", generously())), "still here");
}

TEST(PeersUnderTls, StreamTheLogAndRefusePlainConnections) {
  const ScratchDir dir;
  const Identity authority = must(make_authority("test authority"));
  const Identity node = must(issue_certificate(authority, "n1", {"127.0.0.1"}));
  const TlsFiles files{dir.path() / "authority", dir.path() / "certificate", dir.path() / "key"};
  must(replace_file(files.authority, authority.certificate));
  must(replace_file(files.certificate, node.certificate));
  must(replace_file(files.key, node.key));
  PeerIdentity self = member("n2");
  self.tls = must(TlsContext::load(files));

  LogNode primary;
  LogNode standby;
  must(primary.log->start_timeline({1, 11}));
  const auto server = start_server(self);
  const auto sender = LogSender::start(*server, *primary.log, {.silence_limit = 60s});
  sender->count({"n2"});
  EXPECT_FALSE(LogReceiver::connect(member("n2"), server->address(), {}, generously()));

  const auto receiver =
      must(LogReceiver::connect(self, server->address(), {.silence_limit = 60s}, generously()));
  must(standby.log->adopt(receiver->greeting().history));
  must(receiver->start(*standby.log, {}));
  std::mt19937_64 random(2);
  ASSERT_TRUE(primary.log->saved().wait(primary.write_random(5 * kMiB, random), generously()));
  EXPECT_TRUE(standby.contents() == primary.contents());
}

void store_as_ended(const Identity& authority, const Identity& node, const Path& path) {
  using Bio = openssl::Owned<BIO, BIO_free>;
  const auto source = [](ByteView pem) { return Bio(BIO_new_mem_buf(pem.data(), openssl::size_of(pem))); };
  const openssl::Owned<X509, X509_free> certificate(
      PEM_read_bio_X509(source(node.certificate).get(), nullptr, nullptr, nullptr));
  const openssl::Owned<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(source(authority.key).get(), nullptr, nullptr, nullptr));
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), -60);
  ASSERT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
  ASSERT_EQ(PEM_write_bio_X509(Bio(BIO_new_file(path.c_str(), "w")).get(), certificate.get()), 1);
}

TEST(PeersUnderTls, OnceACertificateIsRevokedTheSecretCountsOnlyBesideAnother) {
  const ScratchDir dir;
  const Identity authority = must(make_authority("test authority"));
  must(replace_file(dir.path() / "authority", authority.certificate));
  const auto holder_of = [&](const std::string& name, const std::optional<Identity>& issuer) {
    TlsFiles files{dir.path() / "authority"};
    if (issuer) {
      const Identity own = must(issue_certificate(*issuer, name, {"127.0.0.1"}));
      files.certificate = files.key = dir.path() / name;
      must(replace_file(files.key, own.certificate + own.key));
    }
    PeerIdentity self = member(name);
    self.tls = must(TlsContext::load(files));
    return self;
  };
  const PeerIdentity staying = holder_of("n1", authority);
  const PeerIdentity removed = holder_of("n2", authority);
  const std::array shut_out{removed, holder_of("n3", std::nullopt),
                            holder_of("n4", must(make_authority("other")))};
  const auto server = start_server(staying);
  const auto service = server->serve(Purpose::kNode, echo);
  const auto connect = [](const PeerIdentity& self, const PeerServer& to) {
    return PeerConnection::connect(self, to.address(), Purpose::kNode, generously());
  };
  for (const PeerIdentity& self : shut_out) EXPECT_TRUE(connect(self, *server));

  staying.tls->set_revoked({removed.tls->own_serial()});
  for (const PeerIdentity& self : shut_out)
    EXPECT_TRUE(fails_with(connect(self, *server), ErrorCode::kDenied));
  EXPECT_TRUE(connect(holder_of("n5", authority), *server));
  EXPECT_TRUE(fails_with(connect(staying, *start_server(removed)), ErrorCode::kDenied));
}

TEST(PeersUnderTls, ANodeWhoseCertificateHasEndedCallsNobodyUntilItIsRenewed) {
  const ScratchDir dir;
  const Identity authority = must(make_authority("test authority"));
  const Identity node = must(issue_certificate(authority, "n1", {"127.0.0.1"}));
  const TlsFiles lasting{dir.path() / "authority", dir.path() / "lasting", dir.path() / "key"};
  const TlsFiles ended{lasting.authority, dir.path() / "ended", lasting.key};
  must(replace_file(lasting.authority, authority.certificate));
  must(replace_file(lasting.certificate, node.certificate));
  must(replace_file(lasting.key, node.key));
  store_as_ended(authority, node, ended.certificate);
  PeerIdentity primary = member("n1");
  primary.tls = must(TlsContext::load(lasting));
  const auto server = start_server(primary);
  const auto service = server->serve(Purpose::kNode, echo);

  PeerIdentity standby = member("n2");
  standby.tls = must(TlsContext::load(ended));
  const auto connect = [&] {
    return PeerConnection::connect(standby, server->address(), Purpose::kNode, generously());
  };
  EXPECT_TRUE(fails_with(connect(), ErrorCode::kDenied));
  must(standby.tls->reload(lasting));
  EXPECT_TRUE(connect());
}

}  // namespace
}  // namespace tideline
