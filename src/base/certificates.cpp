#include "base/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>

#include "base/ids.h"
#include "base/openssl.h"

namespace tideline {
namespace {

using Key = openssl::Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = openssl::Owned<X509, X509_free>;
using RevocationList = openssl::Owned<X509_CRL, X509_CRL_free>;
using Memory = openssl::Owned<BIO, BIO_free>;

constexpr int kValidDays = 3653;

Result<> require(bool done, std::string_view doing) {
  if (done) return {};
  return fail(ErrorCode::kInvalid, "cannot {}: {}", doing, openssl::take_error());
}

Memory memory_of(const std::string& text) {
  return Memory(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string text_of(const Memory& memory) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

Certificate next_certificate(const Memory& text) {
  return Certificate(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr));
}

Result<std::pair<Certificate, Key>> open_authority(const Identity& authority) {
  Certificate issuer = next_certificate(memory_of(authority.certificate));
  Key key(PEM_read_bio_PrivateKey(memory_of(authority.key).get(), nullptr, nullptr, nullptr));
  TRY(require(issuer && key && X509_check_private_key(issuer.get(), key.get()) == 1,
              "use the authority's certificate and key"));
  return std::pair(std::move(issuer), std::move(key));
}

void date_from_now(X509* certificate) {
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_id() | 1);
  // Valid since yesterday, for machines whose clocks are behind.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr);
}

Result<std::string> signed_text(X509* certificate, EVP_PKEY* issuer_key) {
  const Memory text(BIO_new(BIO_s_mem()));
  TRY(require(X509_sign(certificate, issuer_key, EVP_sha256()) > 0 &&
                  PEM_write_bio_X509(text.get(), certificate) == 1,
              "sign a certificate"));
  return text_of(text);
}

// A new key and its unsigned certificate.
struct Draft {
  Key key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  Certificate certificate{X509_new()};

  Result<> describe(const std::string& name) const {
    X509* made = certificate.get();
    TRY(require(key && made != nullptr, "make a key"));
    X509_set_version(made, X509_VERSION_3);
    date_from_now(made);
    X509_set_pubkey(made, key.get());
    return require(
        X509_NAME_add_entry_by_txt(X509_get_subject_name(made), "CN", MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1,
        fmt::format("name a certificate \"{}\"", name));
  }

  Result<> extend(X509* issuer, int kind, const std::string& value) const {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
    const openssl::Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    return require(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1,
                   fmt::format("put \"{}\" in a certificate", value));
  }

  Result<Identity> sign(X509* issuer, EVP_PKEY* issuer_key) const {
    X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));
    TRY(extend(issuer, NID_subject_key_identifier, "hash"));
    const Memory key_text(BIO_new(BIO_s_mem()));
    TRY(require(
        PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1,
        "write a key"));
    std::string text = TRY(signed_text(certificate.get(), issuer_key));
    return Identity{std::move(text), text_of(key_text)};
  }
};

Result<std::string> alternative_names(const std::vector<std::string>& hosts) {
  if (hosts.empty()) return fail(ErrorCode::kInvalid, "a certificate needs a host name or an IP address");
  std::string names;
  for (const std::string& host : hosts) {
    const bool is_ip =
        openssl::Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) != nullptr;
    const auto allowed = [&](unsigned char c) {
      return std::isalnum(c) != 0 || c == '-' || c == '.' || c == '_' || (is_ip && c == ':');
    };
    if (host.empty() || !std::ranges::all_of(host, allowed)) {
      return fail(ErrorCode::kInvalid, "\"{}\" is neither a host name nor an IP address", host);
    }
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", is_ip ? "IP" : "DNS", host);
  }
  return names;
}

}  // namespace

Result<Identity> make_authority(const std::string& name) {
  const Draft draft;
  X509* self = draft.certificate.get();
  TRY(draft.describe(name));
  TRY(draft.extend(self, NID_basic_constraints, "critical,CA:TRUE,pathlen:0"));
  TRY(draft.extend(self, NID_key_usage, "critical,keyCertSign,cRLSign"));
  return draft.sign(self, draft.key.get());
}

Result<Identity> issue_certificate(const Identity& authority, const std::string& name,
                                   const std::vector<std::string>& hosts, CertificateUse use) {
  const auto [issuer, issuer_key] = TRY(open_authority(authority));
  const Draft draft;
  TRY(draft.describe(name));
  TRY(draft.extend(issuer.get(), NID_basic_constraints, "critical,CA:FALSE"));
  TRY(draft.extend(issuer.get(), NID_key_usage, "critical,digitalSignature"));
  TRY(draft.extend(issuer.get(), NID_ext_key_usage,
                   use == CertificateUse::kServerOnly ? "serverAuth" : "serverAuth,clientAuth"));
  TRY(draft.extend(issuer.get(), NID_authority_key_identifier, "keyid"));
  const std::string names = TRY(alternative_names(hosts));
  TRY(draft.extend(issuer.get(), NID_subject_alt_name, names));
  return draft.sign(issuer.get(), issuer_key.get());
}

Result<Identity> reissue_with_new_key(const Identity& authority, const std::string& certificate) {
  const auto [issuer, issuer_key] = TRY(open_authority(authority));
  const Certificate old = next_certificate(memory_of(certificate));
  TRY(require(old != nullptr, "read the certificate"));
  const Draft draft;
  X509* made = draft.certificate.get();
  TRY(draft.describe("unnamed"));
  TRY(require(X509_set_subject_name(made, X509_get_subject_name(old.get())) == 1,
              "copy a certificate's name"));
  for (const int kind : {NID_basic_constraints, NID_key_usage, NID_ext_key_usage, NID_subject_alt_name}) {
    X509_EXTENSION* extension = X509_get_ext(old.get(), X509_get_ext_by_NID(old.get(), kind, -1));
    TRY(require(extension != nullptr && X509_add_ext(made, extension, -1) == 1,
                "copy the hosts and uses of a certificate that `init` did not make"));
  }
  TRY(draft.extend(issuer.get(), NID_authority_key_identifier, "keyid"));
  return draft.sign(issuer.get(), issuer_key.get());
}

Result<std::uint64_t> serial_of(const std::string& certificate) {
  const Certificate parsed = next_certificate(memory_of(certificate));
  std::uint64_t serial = 0;
  TRY(require(parsed && ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(parsed.get())) == 1,
              "read a certificate's serial number"));
  return serial;
}

Result<std::string> make_revocation_list(const Serials& revoked) {
  const Draft signer;
  TRY(signer.describe("Tideline"));
  ASN1_TIME* since = X509_getm_notBefore(signer.certificate.get());
  const RevocationList list(X509_CRL_new());
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(signer.certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), since);
  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(signer.certificate.get()));
  const openssl::Owned<ASN1_INTEGER, ASN1_INTEGER_free> number(ASN1_INTEGER_new());
  for (const std::uint64_t serial : revoked) {
    X509_REVOKED* entry = X509_REVOKED_new();
    ASN1_INTEGER_set_uint64(number.get(), serial);
    X509_REVOKED_set_serialNumber(entry, number.get());
    X509_REVOKED_set_revocationDate(entry, since);
    X509_CRL_add0_revoked(list.get(), entry);
  }
  const Memory encoded(BIO_new(BIO_s_mem()));
  TRY(require(X509_CRL_sign(list.get(), signer.key.get(), EVP_sha256()) > 0 &&
                  i2d_X509_CRL_bio(encoded.get(), list.get()) == 1,
              "write a list of revoked certificates"));
  return text_of(encoded);
}

Result<Serials> serials_revoked_in(const std::string& list) {
  const RevocationList parsed(d2i_X509_CRL_bio(memory_of(list).get(), nullptr));
  TRY(require(parsed != nullptr, "read a list of revoked certificates"));
  Serials revoked;
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(parsed.get());
  for (int at = 0; at < sk_X509_REVOKED_num(entries); ++at) {
    std::uint64_t serial = 0;
    const ASN1_INTEGER* number = X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, at));
    TRY(require(ASN1_INTEGER_get_uint64(&serial, number) == 1, "read a revoked serial number"));
    revoked.insert(serial);
  }
  return revoked;
}

Result<std::string> renew_certificate(const Identity& authority, const std::string& certificate) {
  const auto [issuer, issuer_key] = TRY(open_authority(authority));
  const Certificate renewed = next_certificate(memory_of(certificate));
  TRY(require(renewed && X509_verify(renewed.get(), issuer_key.get()) == 1,
              "renew a certificate that this authority did not issue"));
  date_from_now(renewed.get());
  return signed_text(renewed.get(), issuer_key.get());
}

Result<> check_certificate(const std::string& chain, const std::string& authorities,
                           const std::string& host) {
  const openssl::Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  const Memory roots = memory_of(authorities);
  while (const Certificate root = next_certificate(roots)) X509_STORE_add_cert(trusted.get(), root.get());
  const Memory links = memory_of(chain);
  const Certificate leaf = next_certificate(links);
  TRY(require(leaf != nullptr, "read the certificate"));
  const auto free_all = [](STACK_OF(X509) * all) { sk_X509_pop_free(all, X509_free); };
  const std::unique_ptr<STACK_OF(X509), decltype(free_all)> between(sk_X509_new_null());
  while (Certificate link = next_certificate(links)) sk_X509_push(between.get(), link.release());

  const openssl::Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  TRY(require(X509_STORE_CTX_init(check.get(), trusted.get(), leaf.get(), between.get()) == 1 &&
                  X509_STORE_CTX_set_default(check.get(), "ssl_server") == 1,
              "check the certificate"));
  X509_VERIFY_PARAM* wanted = X509_STORE_CTX_get0_param(check.get());
  if (X509_VERIFY_PARAM_set1_ip_asc(wanted, host.c_str()) != 1)
    X509_VERIFY_PARAM_set1_host(wanted, host.data(), host.size());
  const bool accepted = X509_verify_cert(check.get()) == 1;
  ERR_clear_error();
  if (accepted) return {};
  return fail(ErrorCode::kInvalid, "other nodes would refuse this certificate from {}: {}", host,
              X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

Result<> check_client_certificate(const std::string& chain, const std::string& key) {
  const Certificate leaf = next_certificate(memory_of(chain));
  TRY(require(leaf != nullptr, "read the certificate"));
  const openssl::Owned<EVP_PKEY, EVP_PKEY_free> own(
      PEM_read_bio_PrivateKey(memory_of(key).get(), nullptr, nullptr, nullptr));
  TRY(require(own != nullptr && X509_check_private_key(leaf.get(), own.get()) == 1,
              "match the certificate with its key"));
  // etcd accepts the usage "any", which OpenSSL does not.
  if (X509_check_purpose(leaf.get(), X509_PURPOSE_SSL_CLIENT, 0) != 1 &&
      !((X509_get_extension_flags(leaf.get()) & EXFLAG_XKUSAGE) != 0 &&
        (X509_get_extended_key_usage(leaf.get()) & XKU_ANYEKU) != 0))
    return fail(ErrorCode::kInvalid,
                "the certificate is not for clients; it needs the extended key usage clientAuth");
  if (X509_cmp_timeframe(nullptr, X509_get0_notBefore(leaf.get()), X509_get0_notAfter(leaf.get())) != 0)
    return fail(ErrorCode::kInvalid, "the certificate has expired, or is not yet valid");
  return {};
}

std::vector<std::chrono::sys_seconds> certificate_ends(const std::string& text) {
  std::vector<std::chrono::sys_seconds> ends;
  const Memory memory = memory_of(text);
  while (const Certificate certificate = next_certificate(memory)) {
    std::tm end{};
    if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &end) == 1)
      ends.emplace_back(std::chrono::seconds(timegm(&end)));
  }
  ERR_clear_error();
  return ends;
}

}  // namespace tideline
