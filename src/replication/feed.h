// Sends a node's log to whoever asks, on a primary or a standby. Internal to this folder. Thread-safe.
//
// It keeps nothing between requests. The bytes go as they are stored, and the other end verifies them.
#pragma once

#include <functional>

#include "log/log.h"
#include "replication/assembler.h"
#include "replication/peer_server.h"
#include "replication/stream_messages.h"

namespace tideline {

struct FeedOptions {
  // On a standby, which passes on what it gets without waiting for the log before it. Optional.
  Assembler* arrivals = nullptr;
  // Opens the archive, for verified log that the node no longer has. Optional.
  std::function<std::unique_ptr<LogSource>(std::stop_token)> open_archive;
};

class Feed {
 public:
  // The log's history must not change while the feed lives.
  Feed(PeerServer& server, Log& log, FeedOptions options);

  // Sends that range as it is written.
  [[nodiscard]] Result<> send(PeerConnection& conduit, const stream::Want& want, ByteSpan buffer,
                              const std::stop_token& stop);

 private:
  struct Outlet {
    PeerConnection& conduit;
    ByteSpan buffer;
    const std::stop_token& stop;
    bool holds_back = false;  // To send fewer, larger chunks.
    Instant held_until;
  };

  Result<> serve(PeerConnection& conduit, const std::stop_token& stop);
  Result<> check(Timeline timeline) const;
  Result<> send_share(Outlet outlet, const stream::Subscribe& subscription);
  Result<> send_raw(Outlet& outlet, LogRange range);
  Result<> send_verified(Outlet& outlet, LogRange range);
  bool await(Lsn position, Instant deadline, const std::stop_token& stop);
  Result<> await_log(Outlet& outlet, Lsn position);
  Result<std::size_t> read_records(Lsn from, Lsn until, ByteSpan buffer, std::unique_ptr<LogSource>& archive,
                                   const std::stop_token& stop);

  Log& log_;
  const FeedOptions options_;
  const Timeline timeline_;
  std::unique_ptr<PeerService> service_;
};

}  // namespace tideline
