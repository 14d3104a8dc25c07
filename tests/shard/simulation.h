// A whole shard on one thread, repeatable from a seed, around the real decisions of src/shard.
//
// Messages and etcd requests are lost, late and repeated. Nodes claim at any moment, restart, become
// unusable, and come back on an old or empty disk, one such disk at a time, or two if both are empty.
// They resync, and a copied folder runs beside its original. A record is one byte.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tideline::model {

// A step of the protocol that the simulated nodes leave out, to show that the checks notice.
enum class Omission : std::uint8_t {
  kNone,
  kRecordingBeforeCounting,
  kWaitingBeforeDropping,
  kCountingBothSetsInDoubt,
  kStoppingAtAFence,
  kReportingInEveryState,
  kDistrustAfterRestart,
  kFlushingBeforeTrust,
  kReadingEtcdBeforeFollowing,
  kPromisingByFollowing,
  kRankingByTimeline,
  kRecordingBeforeSaving,
  kConfirmingReads,
  kRecordingIncarnations,
  kKeepingLogInAResync,
  kReportingOwedLog,
  kBequeathingTheLastFlush,
  kBequeathingOnlyWhenDead,
};

// With kLeft, each node has two machines, which it moves between and which now and then reboot.
enum class Bequests : bool { kNone, kLeft };

struct Outcome {
  std::optional<std::string> violation;
  std::uint64_t elections = 0;
  std::uint64_t sync_set_changes = 0;
  std::uint64_t saved_records = 0;
  std::uint64_t lost_disks = 0;
  std::uint64_t twins = 0;
};

Outcome run(std::uint64_t seed, Omission omission, Bequests bequests);

}  // namespace tideline::model
