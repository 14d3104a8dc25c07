// OpenSSL allows one call at a time on a connection. So its socket calls never block, a mutex covers
// each call, and the reader and the writer wait for the socket with the mutex released.
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <list>
#include <mutex>

#include "base/crypto.h"
#include "base/ids.h"
#include "base/openssl.h"
#include "runtime/net_identity.h"
#include "runtime/net_socket.h"
#include "runtime/sync.h"

namespace tideline {
namespace {

using net::Socket;
using openssl::Owned;

// libpq 15 makes room for only this much. The rest of a longer record would stay inside its OpenSSL,
// while its caller waits on an empty socket.
constexpr std::size_t kRecordBytes = 8 * kKiB;
constexpr std::size_t kBatchBytes = 96 * kKiB;  // Of a long write, for one system call.

constexpr std::string_view kPostgresProtocol = "postgresql";

using Settings = Owned<SSL_CTX, SSL_CTX_free>;
Result<Settings> load_settings(const TlsFiles& files);

std::uint64_t serial_in(const X509* certificate) {
  std::uint64_t serial = 0;
  if (certificate != nullptr) ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate));
  return serial;
}

class OpenSslContext final : public TlsContext {
 public:
  explicit OpenSslContext(std::uint64_t records) : records_per_key(records) {}

  Result<> reload(const TlsFiles& files) override {
    Settings loaded = TRY(load_settings(files));
    const std::lock_guard lock(mutex_);
    newest_ = all_settings_.emplace_back(std::move(loaded)).get();
    return {};
  }
  void set_revoked(const Serials& revoked) override {
    const std::lock_guard lock(mutex_);
    if (revoked != *revoked_.load()) revoked_ = &all_lists_.emplace_back(revoked);
  }
  [[nodiscard]] std::uint64_t own_serial() const override {
    return serial_in(SSL_CTX_get0_certificate(newest_));
  }
  [[nodiscard]] const Serials& revoked() const { return *revoked_; }
  // It keeps the settings that it began with.
  [[nodiscard]] SSL* new_connection() const { return SSL_new(newest_); }
  [[nodiscard]] bool has_ended() const {
    const X509* certificate = SSL_CTX_get0_certificate(newest_);
    return certificate != nullptr && X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0;
  }

  // A pass is TLS 1.3's pre-shared key, and then its identity: a byte for the group of the key exchange, and
  // the gateway's name.
  [[nodiscard]] Bytes pass_for(ByteView identity) const {
    return hmac_sha256(secret_of_passes_, identity).append(identity);
  }

  const std::uint64_t records_per_key;

 private:
  const Bytes secret_of_passes_ = random_bytes(kSha256Bytes);
  // After a failover, thousands of handshakes would queue for a mutex here. So none is ever freed.
  Mutex mutex_;
  std::vector<Settings> all_settings_;  // Guarded by mutex_.
  std::atomic<SSL_CTX*> newest_ = nullptr;
  std::list<Serials> all_lists_{Serials()};  // Guarded by mutex_.
  std::atomic<const Serials*> revoked_ = &all_lists_.front();
};

struct Wire {
  const Socket& socket;
  Bytes received;  // Comes before what the socket has.
  Bytes batch;     // Records that are not yet sent.
  bool batching = false;
  bool drained = false;  // The last read took all that had arrived.
};

// A light task may change threads between two calls, so errno's address must not be kept.
[[gnu::noinline]] bool would_block() { return errno == EAGAIN || errno == EINTR; }

Wire& wire_of(BIO* bio) { return *static_cast<Wire*>(BIO_get_data(bio)); }

// OpenSSL's own socket BIO would block, and raise SIGPIPE.
const BIO_METHOD* socket_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tideline socket");
    BIO_meth_set_read(made, [](BIO* bio, char* into, int size) {
      if (Bytes& received = wire_of(bio).received; !received.empty()) {
        const std::size_t taken = received.copy(into, size);
        received.erase(0, taken);
        return static_cast<int>(taken);
      }
      const ssize_t got = ::recv(wire_of(bio).socket.descriptor(), into, size, MSG_DONTWAIT);
      wire_of(bio).drained = got < size;
      BIO_clear_retry_flags(bio);
      if (got < 0 && would_block()) BIO_set_retry_read(bio);
      return static_cast<int>(got);
    });
    BIO_meth_set_write(made, [](BIO* bio, const char* from, int size) {
      Wire& wire = wire_of(bio);
      if (wire.batching || !wire.batch.empty()) {
        wire.batch.reserve(kBatchBytes + kKiB);
        wire.batch.append(from, size);
        return size;
      }
      const ssize_t sent = ::send(wire.socket.descriptor(), from, size, MSG_DONTWAIT | MSG_NOSIGNAL);
      BIO_clear_retry_flags(bio);
      if (sent < 0 && would_block()) BIO_set_retry_write(bio);
      return static_cast<int>(sent);
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

// Empty unless it is a gateway's.
std::string gateway_name_in(X509* certificate) {
  std::array<char, 256> name{};
  if (certificate == nullptr) return {};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  return std::string_view(name.data()).starts_with(kGatewayNamePrefix) ? name.data() : "";
}

Bytes binding_of(X509* certificate) {
  int hash = NID_undef;
  if (certificate == nullptr || X509_get_signature_info(certificate, &hash, nullptr, nullptr, nullptr) != 1)
    return {};
  const EVP_MD* method = EVP_get_digestbynid(hash == NID_md5 || hash == NID_sha1 ? NID_sha256 : hash);
  Bytes digest(EVP_MAX_MD_SIZE, '\0');
  unsigned size = 0;
  if (method == nullptr || X509_digest(certificate, method, openssl::out(digest), &size) != 1) return {};
  digest.resize(size);
  return digest;
}

// OpenSSL 3.0 takes twenty times as long for P-384, which some machines prefer. A pass has travelled under
// the preferred group, and goes into the new keys, so a quick one that both machines allow is enough.
constexpr std::array kQuickGroups{NID_X25519, NID_X9_62_prime256v1};

// Its index, or their count if there is none.
char quick_group_of(SSL* server) {
  const auto is_shared = [server](int group) {
    for (long index = SSL_get_shared_group(server, -1); index-- > 0;) {
      if (SSL_get_shared_group(server, index) == group) return true;
    }
    return false;
  };
  return static_cast<char>(std::ranges::find_if(kQuickGroups, is_shared) - kQuickGroups.begin());
}

// Null on failure.
SSL_SESSION* session_with_pass(SSL* ssl, ByteView pass) {
  constexpr std::array<unsigned char, 2> kAes256GcmSha384{0x13, 0x02};
  Owned<SSL_SESSION, SSL_SESSION_free> session(SSL_SESSION_new());
  const SSL_CIPHER* cipher = SSL_CIPHER_find(ssl, kAes256GcmSha384.data());
  const bool made =
      session && cipher != nullptr && pass.size() > kSha256Bytes &&
      SSL_SESSION_set1_master_key(session.get(), reinterpret_cast<const unsigned char*>(pass.data()),
                                  kSha256Bytes) == 1 &&
      SSL_SESSION_set_cipher(session.get(), cipher) == 1 &&
      SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) == 1;
  return made ? session.release() : nullptr;
}

class OpenSslChannel final : public net::TlsChannel {
 public:
  OpenSslChannel(const Socket& socket, const OpenSslContext& tls, ByteView received)
      : context_(tls),
        wire_{socket, Bytes(received)},
        ssl_(tls.new_connection()),
        records_per_key_(tls.records_per_key) {
    BIO* bio = BIO_new(socket_method());
    CHECK(ssl_ && bio != nullptr);
    BIO_set_data(bio, &wire_);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl_.get(), bio, bio);
  }

  Result<> connect(const std::string& host, Instant deadline) {
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    // An empty name would turn the check off. OpenSSL 3 takes IP addresses here too.
    if (host.empty() || SSL_set1_host(ssl_.get(), host.c_str()) != 1) {
      return fail(ErrorCode::kInvalid, "\"{}\" is not a name that a certificate can hold", host);
    }
    auto connected = retry(deadline, [&] { return SSL_connect(ssl_.get()); });
    if (const long verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
      return fail(ErrorCode::kDenied,
                  "the certificate of {} is not trusted ({}); check the authority and the host name", host,
                  X509_verify_cert_error_string(verdict));
    }
    if (connected && !gateway_name_in(SSL_get0_peer_certificate(ssl_.get())).empty())
      return fail(ErrorCode::kDenied, "{} shows the certificate of a gateway, and not of a node", host);
    if (connected && shows_revoked()) return fail(ErrorCode::kDenied, "{} shows a revoked certificate", host);
    return connected;
  }

  // The handshake ends well whatever the client shows, since a token of its own may still let it in.
  Result<Credit> accept_any_client(Instant deadline) {
    const bool asks = !context_.revoked().empty();
    if (asks) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
    TRY(accept(deadline));
    if (!asks) return Credit::kGood;
    if (shows_revoked()) return Credit::kRevoked;
    const bool is_certified =
        SSL_get0_peer_certificate(ssl_.get()) != nullptr && SSL_get_verify_result(ssl_.get()) == X509_V_OK;
    return is_certified ? Credit::kGood : Credit::kUncertified;
  }

  // Its certificate is only for servers, since one for clients would open etcd.
  Result<GatewayIdentity> accept_certified_gateway(Instant deadline) {
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_set_purpose(ssl_.get(), X509_PURPOSE_SSL_SERVER);
    TRY(accept(deadline));
    X509* certificate = SSL_get0_peer_certificate(ssl_.get());
    const std::string name = gateway_name_in(certificate);
    if (name.empty()) return fail(ErrorCode::kDenied, "the certificate is not a gateway's");
    return GatewayIdentity{name, binding_of(certificate),
                           context_.pass_for(quick_group_of(ssl_.get()) + name)};
  }

  // A client may offer many names, and only the first is tried. So it is the one that was proved.
  Result<GatewayIdentity> accept_pass(Instant deadline) {
    expect_pass();
    SSL_set_psk_find_session_callback(
        ssl_.get(), [](SSL* ssl, const unsigned char* name, std::size_t size, SSL_SESSION** found) {
          auto& self = *static_cast<OpenSslChannel*>(SSL_get_app_data(ssl));
          const Bytes pass = self.context_.pass_for({reinterpret_cast<const char*>(name), size});
          if (self.pass_.empty()) self.pass_ = pass;
          if (self.pass_ != pass) return 0;
          *found = session_with_pass(ssl, self.pass_);
          return 1;
        });
    TRY(accept(deadline));
    TRY(require_pass());
    return GatewayIdentity{.name = pass_.substr(kSha256Bytes + 1)};
  }

  Result<> show_pass(ByteView pass, Instant deadline) {
    expect_pass();
    pass_ = pass;
    const std::size_t quick = pass.size() > kSha256Bytes ? load<std::uint8_t>(&pass[kSha256Bytes]) : SIZE_MAX;
    if (quick < kQuickGroups.size()) {
      int group = kQuickGroups[quick];
      SSL_set1_groups(ssl_.get(), &group, 1);
    }
    SSL_set_psk_use_session_callback(
        ssl_.get(), [](SSL* ssl, const EVP_MD* /*hash*/, const unsigned char** name, std::size_t* size,
                       SSL_SESSION** made) {
          const ByteView shown = static_cast<OpenSslChannel*>(SSL_get_app_data(ssl))->pass_;
          if ((*made = session_with_pass(ssl, shown)) == nullptr) return 0;
          *name = reinterpret_cast<const unsigned char*>(&shown[kSha256Bytes]);
          *size = shown.size() - kSha256Bytes;
          return 1;
        });
    TRY(retry(deadline, [&] { return SSL_connect(ssl_.get()); }));
    return require_pass();
  }

  Result<> accept(Instant deadline) {
    const bool direct = !wire_.received.empty();
    TRY(retry(deadline, [&] { return SSL_accept(ssl_.get()); }));
    const unsigned char* protocol = nullptr;
    unsigned size = 0;
    SSL_get0_alpn_selected(ssl_.get(), &protocol, &size);
    // Otherwise it may be a client of some other protocol that was led here.
    if (direct && size == 0)
      return fail(ErrorCode::kInvalid, "direct TLS needs the protocol name (ALPN) {}", kPostgresProtocol);
    return {};
  }

  Bytes binding() override {
    const std::lock_guard lock(mutex_);
    return binding_of(SSL_get_certificate(ssl_.get()));
  }

  Result<std::size_t> read_some(ByteSpan into, Instant deadline) override {
    if (expects_to_wait()) TRY(wire_.socket.wait(POLLIN, deadline));
    std::size_t got = 0;
    TRY(retry(deadline, [&] { return SSL_read_ex(ssl_.get(), into.data(), into.size(), &got); }));
    // OpenSSL gives one record at a time, and a pipeline may come as many. A failure, or the peer's
    // close_notify, comes again at the next call, which must then not wait for the socket.
    const std::lock_guard lock(mutex_);
    for (std::size_t more = 0; got < into.size() && SSL_has_pending(ssl_.get()) != 0; got += more) {
      ERR_clear_error();
      if (SSL_read_ex(ssl_.get(), &into[got], into.size() - got, &more) == 1) continue;
      if (SSL_get_error(ssl_.get(), 0) != SSL_ERROR_WANT_READ) wire_.drained = false;
      break;
    }
    return got;
  }

  Result<> write_parts(std::span<const ByteView> parts, Instant deadline) override {
    // Small parts share a record, and so a system call.
    gathered_.clear();
    unsent_ = 0;
    for (const ByteView part : parts) unsent_ += part.size();
    for (const ByteView part : parts) {
      if (gathered_.size() + part.size() > kRecordBytes) {
        TRY(write(gathered_, deadline));
        gathered_.clear();
      }
      if (part.size() < kRecordBytes && parts.size() > 1) {
        gathered_.append(part);
      } else {
        TRY(write(part, deadline));
      }
    }
    return write(gathered_, deadline);
  }

 private:
  bool shows_revoked() {
    return context_.revoked().contains(serial_in(SSL_get0_peer_certificate(ssl_.get())));
  }

  // Without a certificate, no other kind of handshake can begin.
  void expect_pass() {
    SSL_certs_clear(ssl_.get());
    SSL_set_min_proto_version(ssl_.get(), TLS1_3_VERSION);
    SSL_set_ciphersuites(ssl_.get(), "TLS_AES_256_GCM_SHA384");
    SSL_set_app_data(ssl_.get(), this);
  }
  Result<> require_pass() {
    if (SSL_session_reused(ssl_.get()) == 1 && pass_.size() > kSha256Bytes) return {};
    return fail(ErrorCode::kDenied, "the handshake did not use the gateway's pass");
  }

  // Then a first try at reading would be a wasted system call.
  bool expects_to_wait() {
    const std::lock_guard lock(mutex_);
    return wire_.drained && SSL_has_pending(ssl_.get()) == 0;
  }

  Result<> write(ByteView bytes, Instant deadline) {
    while (!bytes.empty()) {
      if (++records_ % records_per_key_ == 0) TRY(change_key(deadline));
      std::size_t sent = 0;
      std::size_t batched = 0;
      const std::size_t size = std::min(bytes.size(), kRecordBytes);
      TRY(retry(deadline, [&] {
        wire_.batching = unsent_ > size;
        const int status = SSL_write_ex(ssl_.get(), bytes.data(), size, &sent);
        wire_.batching = false;
        batched = wire_.batch.size();
        return status;
      }));
      bytes.remove_prefix(sent);
      unsent_ -= sent;
      if (batched >= kBatchBytes || (batched > 0 && unsent_ == 0)) TRY(send_batch(deadline));
    }
    return {};
  }

  Result<> send_batch(Instant deadline) {
    while (true) {
      std::unique_lock lock(mutex_);
      Bytes& batch = wire_.batch;
      const ssize_t sent = ::send(wire_.socket.descriptor(), batch.data(), batch.size(),
                                  MSG_DONTWAIT | MSG_NOSIGNAL | (unsent_ > 0 ? MSG_MORE : 0));
      if (sent < 0 && !would_block()) return fail(ErrorCode::kUnavailable, "the connection was closed");
      batch.erase(0, std::max<ssize_t>(sent, 0));
      if (batch.empty() && unsent_ == 0) batch.shrink_to_fit();
      if (batch.empty()) return {};
      lock.unlock();
      TRY(wire_.socket.wait(POLLOUT, deadline));
    }
  }

  // Each side changes the key that it writes with, so a write still never needs to read.
  Result<> change_key(Instant deadline) {
    if (const std::lock_guard lock(mutex_); SSL_version(ssl_.get()) < TLS1_3_VERSION ||
                                            SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
      return {};
    }
    return retry(deadline, [&] { return SSL_do_handshake(ssl_.get()); });
  }

  template <class Call>
  Result<> retry(Instant deadline, Call call) {
    while (true) {
      std::unique_lock lock(mutex_);
      ERR_clear_error();
      const int status = call();
      if (status == 1) return {};
      const int why = SSL_get_error(ssl_.get(), status);
      lock.unlock();
      if (why == SSL_ERROR_SSL) return fail(ErrorCode::kUnavailable, "TLS failed: {}", openssl::take_error());
      if (why != SSL_ERROR_WANT_READ && why != SSL_ERROR_WANT_WRITE) {
        return fail(ErrorCode::kUnavailable, "the connection was closed");
      }
      TRY(wire_.socket.wait(why == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, deadline));
    }
  }

  const OpenSslContext& context_;  // These two are only for the handshake.
  Bytes pass_;
  Mutex mutex_;  // Guards the next two.
  Wire wire_;
  Owned<SSL, SSL_free> ssl_;
  const std::uint64_t records_per_key_;
  std::uint64_t records_ = 0;  // These three are the writer's alone.
  Bytes gathered_;
  std::size_t unsent_ = 0;
};

std::unexpected<Error> unusable(std::string_view what, const Path& path) {
  return fail(ErrorCode::kInvalid, "cannot use \"{}\" as the TLS {}: {}", path.string(), what,
              openssl::take_error());
}

// Other names, such as HTTP's, are left unanswered.
int choose_protocol(SSL* /*ssl*/, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned size, void* /*unused*/) {
  const ByteView names(reinterpret_cast<const char*>(offered), size);
  for (std::size_t at = 0; at < size; at += 1 + offered[at]) {
    if (names.substr(at + 1, offered[at]) != kPostgresProtocol) continue;
    *chosen = offered + at + 1;
    *chosen_size = offered[at];
    return SSL_TLSEXT_ERR_OK;
  }
  return SSL_TLSEXT_ERR_NOACK;
}

Result<Settings> load_settings(const TlsFiles& files) {
  Settings loaded(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = loaded.get();
  CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // Without renegotiation, a write never needs to read.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // An encrypted key fails, rather than prompting on a terminal that a service lacks.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });

  ERR_clear_error();
  if (!files.authority.empty() && SSL_CTX_load_verify_file(context, files.authority.c_str()) != 1) {
    return unusable("authority", files.authority);
  }
  if (files.certificate.empty() && files.key.empty()) return loaded;
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return unusable("certificate", files.certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return unusable("key", files.key);
  }
  // Otherwise each handshake would verify the certificate to find its chain, and send the root too.
  STACK_OF(X509)* given = nullptr;
  SSL_CTX_get0_chain_certs(context, &given);
  if (sk_X509_num(given) <= 0)
    SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_NO_ROOT | SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR);
  ERR_clear_error();
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  return loaded;
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load(const TlsFiles& files, std::uint64_t records_per_key) {
  auto context = std::make_shared<OpenSslContext>(records_per_key);
  TRY(context->reload(files));
  return context;
}

Result<> require_own_certificate_lasts(const TlsContext& tls) {
  if (!dynamic_cast<const OpenSslContext&>(tls).has_ended()) return {};
  return fail(ErrorCode::kDenied, "this node's certificate has ended; run `tideline certificates renew`");
}

Result<std::unique_ptr<net::TlsChannel>> net::TlsChannel::start(const Socket& socket, const TlsContext& tls,
                                                                const std::string* server_host,
                                                                Instant deadline, ByteView received) {
  auto channel = std::make_unique<OpenSslChannel>(socket, dynamic_cast<const OpenSslContext&>(tls), received);
  TRY(server_host != nullptr ? channel->connect(*server_host, deadline) : channel->accept(deadline));
  return channel;
}

Result<std::unique_ptr<net::TlsChannel>> net::TlsChannel::accept_member(const Socket& socket,
                                                                        const TlsContext& tls,
                                                                        Instant deadline, Credit& credit) {
  auto channel =
      std::make_unique<OpenSslChannel>(socket, dynamic_cast<const OpenSslContext&>(tls), ByteView());
  credit = TRY(channel->accept_any_client(deadline));
  return channel;
}

Result<std::unique_ptr<net::TlsChannel>> net::TlsChannel::accept_gateway(const Socket& socket,
                                                                         const TlsContext& tls,
                                                                         GatewayProof proof, Instant deadline,
                                                                         GatewayIdentity& identity) {
  auto channel =
      std::make_unique<OpenSslChannel>(socket, dynamic_cast<const OpenSslContext&>(tls), ByteView());
  identity = TRY(proof == GatewayProof::kPass ? channel->accept_pass(deadline)
                                              : channel->accept_certified_gateway(deadline));
  return channel;
}

Result<std::unique_ptr<net::TlsChannel>> net::TlsChannel::show_pass(const Socket& socket,
                                                                    const TlsContext& tls, ByteView pass,
                                                                    Instant deadline) {
  auto channel =
      std::make_unique<OpenSslChannel>(socket, dynamic_cast<const OpenSslContext&>(tls), ByteView());
  TRY(channel->show_pass(pass, deadline));
  return channel;
}

}  // namespace tideline
