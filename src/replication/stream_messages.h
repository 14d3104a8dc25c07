// What primary and standby say to each other. Internal to this folder.
//
// A stream is one control connection to the primary, and conduits to any nodes' feeds. Conduits carry only
// log, so heartbeats, acknowledgements and probes never queue behind it.
//
//   control: Greeting ->, <- Zone, <- Start, then in any order
//            Route ->, Clocks ->, Marks ->, Tip ->, Probe ->, <- Room and <- Ack
//   conduit: <- Want, then Chunk -> until that range is sent, and again;
//            or <- Subscribe, then Chunk -> for ever
//   echo:    <- JoinEcho, then Probe -> and the same Probe back; see echo.h
#pragma once

#include <type_traits>

#include "base/ids.h"
#include "log/history.h"
#include "replication/peer.h"

namespace tideline::stream {

inline constexpr std::size_t kMostConduits = 16;
inline constexpr std::size_t kChunkBytes = kMiB;

inline constexpr MessageType kGreetingType = 1;  // A Greeting, then the encoded history.
struct Greeting {
  std::uint64_t stream_id;
  Lsn log_start;
  Lsn log_end;
  Lsn saved;
  Lsn needed_by_others;
};

struct Start {
  static constexpr MessageType kType = 2;
  Lsn from;
};

// Asks whether the standby still follows. The answer is an Ack with the same number.
struct Probe {
  static constexpr MessageType kType = 4;
  std::uint64_t number;
};

struct Ack {
  static constexpr MessageType kType = 5;
  Lsn flushed;
  Lsn replayed;
  Lsn oldest_snapshot;
  std::uint64_t probe;
  std::uint64_t serving;  // Not zero if it serves.

  static constexpr std::uint64_t kServesUnread = 2;
};

struct JoinEcho {
  static constexpr MessageType kType = 6;
  std::uint64_t stream_id;
};

// The log follows as bulk.
struct Chunk {
  static constexpr MessageType kType = 7;
  Lsn start;
  std::uint64_t ends_at_record;
};

inline constexpr MessageType kZoneType = 8;   // The standby's zone.
inline constexpr MessageType kRouteType = 9;  // The end of the log to be verified, then the encoded Route.

// The heartbeat.
struct Tip {
  static constexpr MessageType kType = 10;
  Lsn saved;
  Lsn archived;
  Lsn retention_floor;
  Lsn written;
};

struct Want {
  static constexpr MessageType kType = 11;
  Timeline timeline;  // The newest of the history that both ends must have.
  Lsn from;
  Lsn until;
  std::uint64_t verified;  // Then both positions are record boundaries.
};

// Follows each report. See LogRoom.
struct Room {
  static constexpr MessageType kType = 12;
  Lsn for_writes;
  Lsn for_deletions;
};

// The log is cut into stripes from position 0. A share is one in every `count` of them.
struct Share {
  std::uint64_t stripe_bytes;
  std::uint32_t index;
  std::uint32_t count;

  [[nodiscard]] Lsn first_from(Lsn position) const {
    const std::uint64_t stripe = position.offset() / stripe_bytes;
    const std::uint64_t others = (count - stripe % count + index) % count;
    return others == 0 ? position : Lsn((stripe + others) * stripe_bytes);
  }
  [[nodiscard]] Lsn stripe_end(Lsn position) const {
    return Lsn((position.offset() / stripe_bytes + 1) * stripe_bytes);
  }
  bool operator==(const Share&) const = default;
};

struct Subscribe {
  static constexpr MessageType kType = 13;
  Timeline timeline;
  Lsn from;
  Share share;
  std::uint64_t awaited;  // By commits, so nothing is held back to make larger chunks.
};

// Follows the greeting: an array of Incarnation. See Lineage.
inline constexpr MessageType kLineageType = 14;

// Both of the primary's clocks, read together. See PrimaryClock.
struct Clocks {
  static constexpr MessageType kType = 15;
  WallTime wall;
  Instant steady;
};

// See Log::let_marks_wait(). From 0.7.0 on.
struct Marks {
  static constexpr MessageType kType = 20;
  std::uint64_t late;
};

// Takes the place of an Ack while marks lag. In a plain Ack, all that is flushed is marked.
struct PartlyMarkedAck {
  static constexpr MessageType kType = 21;
  Ack ack;
  Lsn marked;
};

template <class Body>
Result<> send(PeerConnection& connection, const Body& body, Instant deadline, ByteView bulk = {}) {
  static_assert(std::has_unique_object_representations_v<Body>);  // No padding leaves the process.
  return connection.send_with_bulk(Body::kType, bytes_of(body), bulk, deadline);
}

template <class Body>
Result<Body> decode(const Message& message) {
  if (message.type != Body::kType || message.payload.size() != sizeof(Body)) {
    return fail(ErrorCode::kCorrupt, "unexpected message of type {} in the log stream", message.type);
  }
  return load<Body>(message.payload.data());
}

// Fails with kTimeout after `limit` of silence. That is counted in several waits, so that a pause of
// this process, which uses up only one, is not blamed on the peer.
inline Result<Message> receive_unless_silent(PeerConnection& connection, Duration limit) {
  constexpr int kWaits = 5;
  for (int wait = 0; wait < kWaits; ++wait) {
    auto message = connection.receive(now() + limit / kWaits);
    if (message || message.error().code != ErrorCode::kTimeout) return message;
  }
  return fail(ErrorCode::kTimeout, "{} has been silent for {:.1f} s", connection.peer_name(),
              to_seconds(limit));
}

}  // namespace tideline::stream
