#pragma once

#include "node/config/settings.h"
#include "replication/sender.h"
#include "shard/sync_set.h"

namespace tideline {

// A node streams under its name and its address, so one that was replaced elsewhere is no member at all.
[[nodiscard]] inline std::string stream_name(const std::string& name, const Address& peer) {
  return name + '@' + peer.to_string();
}

[[nodiscard]] inline std::string plain_name(const std::string& stream) {
  return stream.substr(0, stream.find('@'));
}

[[nodiscard]] inline Result<Address> locate_stream(const Config& config, const ShardRecord& record,
                                                   const std::string& stream) {
  for (const Member& member : record.members) {
    if (stream_name(member.name, member.peer) == stream) return peer_route(config, member);
  }
  return fail(ErrorCode::kNotFound, "it is not known as a member");
}

[[nodiscard]] inline std::string zone_of(const ShardRecord& record, const std::string& name) {
  const Member* member = record.member(name);
  return member != nullptr ? member->zone : "";
}

[[nodiscard]] inline std::vector<std::string> stream_seats(const ShardRecord& record, const Seats& seats) {
  std::vector<std::string> streams;
  for (const Seat& seat : seats) {
    if (const Member* member = record.member(seat.name))
      streams.push_back(seat_of(stream_name(seat.name, member->peer), seat.incarnation));
  }
  return streams;
}

// Those that neither save this primary's writes nor may come to. A growing shard seats its own zone.
[[nodiscard]] inline Names ineligible_streams(const ShardRecord& record, const std::string& primary) {
  Names streams;
  for (const Member& member : record.members) {
    if (!may_be_sync(record, primary, member.name) && !record.is_sync(member.name))
      streams.push_back(stream_name(member.name, member.peer));
  }
  return streams;
}

// What a node reports as its oldest snapshot while it takes log, but replays none until its pages are copied.
// It has no snapshots then.
inline constexpr Lsn kRebuilding{1};

[[nodiscard]] inline bool rebuilding(const StandbyProgress& standby) {
  return !standby.serving && standby.oldest_snapshot == kRebuilding;
}

// Well above the lag that flow control allows a standby.
inline constexpr Duration kLongestUsualLag = 10s;
inline constexpr Duration kLagWithoutReaders = 1s;
inline constexpr std::uint64_t kUsualLagBytes = 32 * kMiB;

// The oldest position that is kept for the sake of lag alone, or every node's pages would grow as fast as a
// standby falls behind.
[[nodiscard]] inline Lsn kept_for_lag(const PositionTrail& saved, Instant at, Duration lag,
                                      std::uint64_t bytes = kUsualLagBytes) {
  return std::min(Lsn(saved.since(at).bytes_since(Lsn(bytes))), saved.since(at - lag));
}

// How far back a standby holds clean-up. One that serves limits its hold itself, and has its queries wait
// where it has let go. But one that is starved learns late what is saved. So if nobody reads it, the primary
// has a limit too, which is wider by half so that only a stale word meets it.
[[nodiscard]] inline Lsn held_back_to(const StandbyProgress& standby, const PositionTrail& saved,
                                      Instant at) {
  if (rebuilding(standby)) return Lsn::max();
  if (standby.unread) {
    return std::max(standby.oldest_snapshot,
                    kept_for_lag(saved, at, kLagWithoutReaders * 3 / 2, kUsualLagBytes * 3 / 2));
  }
  if (standby.serving && (standby.present || standby.oldest_snapshot < standby.replayed))
    return standby.oldest_snapshot;
  return std::max(standby.oldest_snapshot, kept_for_lag(saved, at, kLagWithoutReaders));
}

[[nodiscard]] inline Fitness fitness_of(const StandbyProgress& standby, Lsn timeline_start) {
  if (!standby.present || standby.flushed <= timeline_start) return Fitness::kLost;
  // It owes that much, so until then an election would count it as an empty disk.
  if (rebuilding(standby) && standby.flushed < standby.joined_at) return Fitness::kLost;
  if (standby.flush_lag == Lag::kFar) return standby.serving ? Fitness::kFar : Fitness::kLost;
  if (standby.limps || rebuilding(standby)) return Fitness::kLastResort;
  return standby.flush_lag == Lag::kPrompt ? Fitness::kFitToJoin : Fitness::kFitToStay;
}

// Who should take over from a primary whose disk is nearly full at `end`. Disks that fill alike move no role,
// and a new primary writes no more than its partner has room for.
[[nodiscard]] inline std::optional<std::string> roomier_successor(const ShardRecord& record,
                                                                  std::span<const StandbyProgress> standbys,
                                                                  Lsn end) {
  constexpr std::uint64_t kWorthwhileBytes = 64 * kMiB;
  const auto has_room = [&](const StandbyProgress& standby) {
    return standby.current() && !record.is_barred(standby.name) && standby.room.for_writes != Lsn::max() &&
           standby.room.for_writes >= end + kWorthwhileBytes;
  };
  for (const StandbyProgress& standby : standbys) {
    const auto is_partner = [&](const StandbyProgress& other) {
      return has_room(other) && may_be_sync(record, standby.name, other.name);
    };
    if (!record.paused && has_room(standby) && std::ranges::any_of(standbys, is_partner)) return standby.name;
  }
  return std::nullopt;
}

// The members that have streamed from `sender`, by their plain names.
[[nodiscard]] inline std::vector<StandbyProgress> standbys_of(const ShardRecord& record,
                                                              const LogSender& sender) {
  std::vector<StandbyProgress> members;
  for (StandbyProgress& standby : sender.standbys()) {
    for (const Member& member : record.members) {
      if (standby.name != stream_name(member.name, member.peer)) continue;
      standby.name = member.name;
      standby.feeder = plain_name(standby.feeder);
      members.push_back(standby);
      break;
    }
  }
  return members;
}

}  // namespace tideline
