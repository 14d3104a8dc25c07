// A primary of 0.6 knows no frames. Its clients' bytes are only copied, and their sessions end with it.
#pragma once

#include "gateway/passage.h"
#include "pgwire/link.h"

namespace tideline::gateway {

// TLS goes through from end to end, since that primary binds a login to its own certificate.
class PlainRelay final : public Passage, public std::enable_shared_from_this<PlainRelay> {
 public:
  PlainRelay(Commons commons, std::shared_ptr<pgwire::Link> client, Target primary)
      : commons_(commons), client_(std::move(client)), primary_(std::move(primary)) {}

  // Returns when either side has closed. A stop must shut the client's stream down.
  void run();
  void heed_primary(const Target& primary) override;

 private:
  [[nodiscard]] Result<> open(Instant deadline);
  [[nodiscard]] Result<> encrypt_for_client(ByteView opening, Instant deadline);

  const Commons commons_;
  const std::shared_ptr<pgwire::Link> client_;
  const Target primary_;
  std::shared_ptr<NodeLink> node_;
};

}  // namespace tideline::gateway
