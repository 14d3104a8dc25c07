// The processor time that each end of a conduit spends on a megabyte, over loopback.
#include <ctime>

#include "base/certificates.h"
#include "base/memory.h"
#include "replication/fixture.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kChunkBytes = 256 * kKiB;
constexpr std::size_t kChunks = 4000;

double thread_us_a_mb() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return (1e6 * used.tv_sec + 1e-3 * used.tv_nsec) / (1e-6 * kChunkBytes * kChunks);
}

void measure(const char* name, const PeerIdentity& self) {
  const auto server = start_server(self);
  const auto service =
      server->serve(Purpose::kFeed, [&](PeerConnection& conduit, const std::stop_token&) -> Result<> {
        const Bytes chunk(kChunkBytes, 'x');
        for (std::size_t sent = 0; sent < kChunks; ++sent)
          TRY(conduit.send_with_bulk(1, "header", chunk, kNever));
        fmt::print("{}: sender {:.0f} us a MB", name, thread_us_a_mb());
        return conduit.send(1, "");
      });
  start_task("receiver", [&](const std::stop_token&) {
    const auto conduit = must(PeerConnection::connect(self, server->address(), Purpose::kFeed, kNever));
    const AlignedBuffer buffer(kChunkBytes);
    for (std::size_t received = 0; received <= kChunks; ++received) {
      ByteSpan room = buffer.span();
      must(conduit->receive_with_bulk(room, kNever));
    }
    fmt::print(", receiver {:.0f}\n", thread_us_a_mb());
  }).join();
}

void run() {
  const ScratchDir dir;
  const Identity authority = must(make_authority("authority"));
  const Identity node = must(issue_certificate(authority, "n1", {"127.0.0.1"}));
  const TlsFiles files{dir.path() / "authority", dir.path() / "certificate", dir.path() / "key"};
  must(replace_file(files.authority, authority.certificate));
  must(replace_file(files.certificate, node.certificate));
  must(replace_file(files.key, node.key));
  PeerIdentity self = member("n1");
  measure("plain", self);
  self.tls = must(TlsContext::load(files));
  measure("TLS", self);
}

}  // namespace
}  // namespace tideline

int main() { tideline::run(); }
