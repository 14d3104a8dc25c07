// What a process that opens a TLS connection must ask of itself, since it shows the server no certificate.
#pragma once

#include "runtime/net.h"

namespace tideline {

// kDenied once the certificate that it would show as a server has ended.
[[nodiscard]] Result<> require_own_certificate_lasts(const TlsContext& tls);

}  // namespace tideline
