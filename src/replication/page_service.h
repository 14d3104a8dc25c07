// A node's pages over the network.
#pragma once

#include <memory>

#include "pages/source.h"
#include "replication/peer_server.h"

namespace tideline {

// Destroying the service waits for calls into `source`, so interrupt those first.
[[nodiscard]] std::unique_ptr<PeerService> serve_pages(PeerServer& server, PageSource& source);

struct RemotePageOptions {
  Duration connect_timeout = 2s;
  Duration request_timeout = 30s;
  bool reports_damage = false;  // For a comparison: the source's own damage is kCorrupt, not kUnavailable.
};

// Connects on first use, with a pooled connection for each concurrent call. Once the source has
// stopped serving, even briefly, calls fail with kUnavailable until begin() is called again.
class RemotePages : public PageSource {
 public:
  static std::unique_ptr<RemotePages> at(PeerIdentity self, Address node,
                                         const RemotePageOptions& options = {});
  // From any thread: fails calls with kStopped, now and later.
  virtual void interrupt() = 0;
};

}  // namespace tideline
