// The primary's side of log streaming, and the one place where a primary's saved position rises.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "log/log.h"
#include "replication/peer_server.h"
#include "replication/progress.h"

namespace tideline {

struct SenderOptions {
  Duration heartbeat = 100ms;
  Duration silence_limit = 3s;  // A standby that says nothing for this long is disconnected.
  Duration lag_limit = 1s;      // See Lag.
  std::string zone;
  // Opens the archive for one standby that needs log which the node no longer has. Optional.
  std::function<std::unique_ptr<LogSource>(std::stop_token)> open_archive;
  // A standby connected or left. Runs on the sender's threads, and must only wake someone.
  std::function<void()> on_change;
  // See StandbyProgress::limps. It must not wait. Optional.
  std::function<bool(const std::string& name)> limps;
  // Asked before a standby is greeted; an error turns it away. It may wait. Optional.
  std::function<Result<>(const PeerConnection&, const std::stop_token&)> admit;
};

// Thread-safe. Destruction disconnects every standby.
class LogSender {
 public:
  // Serves the log's newest timeline: call Log::start_timeline() first. It counts nobody at first.
  static std::unique_ptr<LogSender> start(PeerServer& server, Log& log, SenderOptions options);
  virtual ~LogSender() = default;

  // From now on, log is saved once this node and one of `members` have marked it, or this node and two have
  // flushed it (I9). Once this returns, nobody else's flush raises it, or confirms leadership. Members go by
  // their seat_of().
  virtual void count(std::vector<std::string> members) = 0;
  // For a shard without standbys: the local flush alone saves. `before_saving` hears of each position before
  // it counts as saved, and must not wait.
  virtual void count_only_self(std::function<void(Lsn)> before_saving) = 0;
  // Once every member's program knows of late marks. Until then, each flush waits for its mark.
  virtual void allow_late_marks(bool allowed) = 0;
  // These streams may never be counted, so the room on their disks admits no write.
  virtual void rule_out(std::vector<std::string> streams) = 0;
  // Saves and confirms nothing more, and fails waits, now and later. Call it before answering a fence.
  virtual void close() = 0;

  // Waits until one of `members`, counted or not, is connected and has marked through `position`, as has this
  // node. False on the deadline, a stop request or close().
  [[nodiscard]] virtual bool wait_for_flush(const std::vector<std::string>& members, Lsn position,
                                            Instant deadline, const std::stop_token& stop = {}) = 0;
  // Asks the counted members whether they still follow this node (I11), and gives a ticket. It does not
  // wait, and concurrent questions share round trips.
  [[nodiscard]] virtual std::uint64_t ask_leadership() = 0;
  // Waits until one of them has said so, after that question. kTimeout, after which the ticket is still
  // good; kStopped after close(); kCancelled on `stop`.
  [[nodiscard]] virtual Result<> confirm_leadership(std::uint64_t ticket, Instant deadline,
                                                    const std::stop_token& stop = {}) = 0;

  // For the standbys' retention: the archive's end, and the oldest log that anyone in the shard needs.
  virtual void announce(Lsn archived, Lsn retention_floor) = 0;
  // These pass no share on in a mesh, since commits would wait for their busy or long links.
  virtual void spare_from_relaying(std::vector<std::string> names) = 0;
  // The oldest log that each member, and under the empty name the archive, still needs.
  virtual void set_needs(std::map<std::string, Lsn> needs) = 0;
  // Every standby that has streamed from this sender.
  [[nodiscard]] virtual std::vector<StandbyProgress> standbys() const = 0;
};

}  // namespace tideline
