// A private certificate authority, and the certificates that it issues to nodes.
#pragma once

#include <chrono>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace tideline {

// Both in PEM. Keys are ECDSA P-256, and certificates last ten years.
struct Identity {
  std::string certificate;
  std::string key;
};

[[nodiscard]] Result<Identity> make_authority(const std::string& name);

// etcd lets in whoever has a certificate for clients.
enum class CertificateUse : bool { kServerAndClient, kServerOnly };
// Each of `hosts` is a host name or an IP address.
[[nodiscard]] Result<Identity> issue_certificate(const Identity& authority, const std::string& name,
                                                 const std::vector<std::string>& hosts,
                                                 CertificateUse use = CertificateUse::kServerAndClient);

// The same certificate with new dates, for the same key. `authority` must have issued it, and may be itself.
[[nodiscard]] Result<std::string> renew_certificate(const Identity& authority,
                                                    const std::string& certificate);

// A new key, certified for the same name, hosts and use as `certificate`, whoever issued that.
[[nodiscard]] Result<Identity> reissue_with_new_key(const Identity& authority,
                                                    const std::string& certificate);

// Whether a peer that trusts `authorities` would accept `chain` from `host` now. Both are in PEM.
[[nodiscard]] Result<> check_certificate(const std::string& chain, const std::string& authorities,
                                         const std::string& host);

// Whether a server that trusts its issuer would accept `chain` from a client that has `key`. Both are in PEM.
[[nodiscard]] Result<> check_client_certificate(const std::string& chain, const std::string& key);

// Serial numbers. Those of these certificates fit in 64 bits, and none is zero.
using Serials = std::set<std::uint64_t>;
[[nodiscard]] Result<std::uint64_t> serial_of(const std::string& certificate);
// In DER, for etcd. That checks no signature, and a node has no authority's key, so any key signs it.
[[nodiscard]] Result<std::string> make_revocation_list(const Serials& revoked);
[[nodiscard]] Result<Serials> serials_revoked_in(const std::string& list);

// When each certificate in a PEM text stops being valid.
[[nodiscard]] std::vector<std::chrono::sys_seconds> certificate_ends(const std::string& text);

}  // namespace tideline
