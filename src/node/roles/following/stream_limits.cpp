#include "node/roles/following/stream_limits.h"

#include "pages/replay_target.h"

namespace tideline {
namespace {

constexpr std::uint64_t kLeastLeadBytes = 64 * kMiB;  // Of the log over replay. Less would leave links idle.
constexpr std::uint64_t kRoomForEachUnreplayedByte = 8;
constexpr std::uint64_t kLeastUnreplayedBytes = 2 * kMiB;

}  // namespace

StandbyReport StreamLimits::report(Lsn redo) {
  const auto instance = node_.service.replaying.borrow();
  if (!instance) return StandbyReport{.replayed = redo, .oldest_snapshot = redo};
  const bool serving = admission_.serving();
  return StandbyReport{.replayed = instance->replayer().replayed().get(),
                       .oldest_snapshot = oldest_snapshot(instance->database()),
                       .serving = serving,
                       .unread = serving && instance->database().unread()};
}

// Log that arrives further ahead of replay than this leaves the log's buffer, and must be read back from
// the disk.
Lsn StreamLimits::horizon(Lsn own_end) const {
  const auto instance = node_.service.replaying.borrow();
  if (admission_.serving()) return Lsn::max();
  const Lsn replayed = instance ? instance->replayer().replayed().get() : Lsn();
  return std::max(replayed, own_end) + std::max(node_.config.log_buffer / 2, kLeastLeadBytes);
}

// Replay needs room for new pages before any log can go. So missed log must not take the disk ahead of it.
// Nor may it leave a crash more than `redo_distance` to replay. Once the node serves, flow control sees to
// that.
Lsn StreamLimits::disk_limit(Lsn redo, Lsn timeline_start, bool has_gap, const std::stop_source& stream) {
  const Lsn saved = link_.heard_saved();
  if (node_.storage.log().end() >= saved) return Lsn::max();  // Replay may be waiting for this flush.
  if (saved <= timeline_start) return Lsn::max();  // So may the election, and no log goes before that ends.
  const auto instance = node_.service.replaying.borrow();
  const Lsn replayed = instance ? instance->replayer().replayed().get() : redo;
  const std::uint64_t room = node_.storage.log().disk_room().for_writes.bytes_since(replayed);
  // With a gap, replay may wait for a page that leaves the primary only after this node's flush.
  if (has_gap && both_stand_still(saved, replayed)) {
    if (saved <= replayed + room) return Lsn::max();
    node_.repairs.is_stuck = true;
    stream.request_stop();
  }
  if (instance) redo = ReplayTarget(instance->cache()).redo();
  const Lsn recoverable = admission_.serving() ? Lsn::max() : redo + node_.config.redo_distance;
  return std::max(std::min(replayed + room / kRoomForEachUnreplayedByte, recoverable),
                  replayed + kLeastUnreplayedBytes);
}

bool StreamLimits::both_stand_still(Lsn saved, Lsn replayed) {
  const MutexLock lock(mutex_);
  const bool same = std::exchange(last_seen_, {saved, replayed}) == std::pair(saved, replayed);
  return standstill_.observe(same) > node_.config.failover_timeout;
}

Lsn StreamLimits::oldest_snapshot(txn::Database& database) {
  if (!admission_.serving()) return database.oldest_snapshot();
  const Instant time = now();
  saved_trail_.note(time, link_.heard_saved());
  return database.let_go_until(kept_for_lag(saved_trail_, time, kLongestUsualLag),
                               kept_for_lag(saved_trail_, time, kLagWithoutReaders));
}

}  // namespace tideline
