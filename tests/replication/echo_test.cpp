#include "replication/echo.h"

#include "replication/fixture.h"
#include "replication/stream_messages.h"

namespace tideline {
namespace {

// The fence also closes the line, but a probe may have been read by then.
TEST(Echo, AnswersNoProbeAfterAFence) {
  std::atomic<bool> fenced = false;
  const auto server = start_server();
  const auto standby = server->serve(Purpose::kStreamEcho, [&](PeerConnection& line, const std::stop_token&) {
    return echo_probes(line, fenced);
  });
  const auto line =
      must(PeerConnection::connect(member("n2"), server->address(), Purpose::kStreamEcho, generously()));
  const auto ask = [&](std::uint64_t number) -> Result<stream::Probe> {
    must(stream::send(*line, stream::Probe{number}, generously()));
    return stream::decode<stream::Probe>(TRY(line->receive(generously())));
  };
  EXPECT_EQ(must(ask(1)).number, 1);
  fenced = true;
  EXPECT_FALSE(ask(2));
}

}  // namespace
}  // namespace tideline
