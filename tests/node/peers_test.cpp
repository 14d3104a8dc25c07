#include "node/peers/peers.h"

#include "replication/fixture.h"

namespace tideline {
namespace {

TEST(Peers, AMemberIsHeardThoughEachNewConnectionOutlastsTheQuestion) {
  const auto server = start_server(member("n1"));
  const auto service =
      server->serve(Purpose::kNode, [](PeerConnection& peer, const std::stop_token& stop) -> Result<> {
        for (sleep_for(300ms, stop);;) TRY(peer.send(TRY(peer.receive()).type, encode(NodeReport{"n1"})));
      });
  const Config config;
  Peers peers(config, member("n2"));
  const Member far{.name = "n1", .peer = server->address()};
  EXPECT_TRUE(eventually([&] { return peers.ask(far, {.patience = 200ms}, {}).has_value(); }));
}

}  // namespace
}  // namespace tideline
