// The standby's side of log streaming: one connection's worth. To reconnect, make another.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "log/log.h"
#include "replication/peer_server.h"
#include "replication/primary_clock.h"

namespace tideline {

// The primary as of the connection.
struct PrimaryGreeting {
  History history;  // Its newest timeline is the primary's own.
  Lsn log_start;    // Older log comes from the archive, if that has it.
  Lsn log_end;      // A node that has flushed through here is trusted (I10).
  Lsn saved;
  Lsn needed_by_others;  // The archive and the other members have all log before this.
  Lineage lineage;       // Of this node, which ends it.
};

// The primary as of its last heartbeat.
struct PrimaryProgress {
  Instant last_heard;
  Lsn saved;
  Lsn archived;
  Lsn retention_floor;
  PrimaryClock clock;
};

struct StandbyReport {
  Lsn replayed;
  Lsn oldest_snapshot;
  bool serving = false;
  bool unread = false;  // It serves, but has no snapshot and has had none lately.
};

// All run on the receiver's threads, must be quick, and must not destroy or fence it.
struct ReceiverHooks {
  std::function<StandbyReport()> report;                    // Up to a hundred times a second.
  std::function<void(const PrimaryProgress&)> on_progress;  // Just before each report. Optional.
  std::function<void(const Error&)> on_lost;                // At most once, as soon as it is known. Optional.
  // While far behind, and while nobody needs its flush, the standby appends no further than this. Called
  // from several threads at once. Optional.
  std::function<Lsn()> horizon;
  std::function<Lsn()> disk_limit;  // The same, but it holds whoever waits. Optional.
};

struct ReceiverOptions {
  Duration silence_limit = 1s;
  std::size_t conduits = 4;  // Connections that much log is striped over, 1 to 16.
  // Another standby that is late with log for so long is passed over. It outlasts one lost packet. What it
  // owes is fetched elsewhere after a fraction of that.
  Duration feeder_patience = 250ms;
  std::string zone;
  // Where other standbys may draw log from this one. Optional.
  PeerServer* server = nullptr;
  // The address of another standby, by the name that it streams under. Optional.
  std::function<Result<Address>(const std::string&)> locate;
};

// Thread-safe. Destruction fences it and waits for its threads; only then may the log be cut.
class LogReceiver {
 public:
  // Acknowledges nothing yet. Check the greeting's timeline against the claimed one, promise it, bring
  // the log under the greeting's history, then call start(). After a long rewind, connect anew.
  static Result<std::unique_ptr<LogReceiver>> connect(const PeerIdentity& self, const Address& primary,
                                                      const ReceiverOptions& options, Instant deadline);
  virtual ~LogReceiver() = default;

  [[nodiscard]] virtual const PrimaryGreeting& greeting() const = 0;
  // Streams from the log's end, acknowledges flushes, and raises Log::saved(). Once only. kInvalid
  // unless the log has the greeting's history.
  [[nodiscard]] virtual Result<> start(Log& log, ReceiverHooks hooks) = 0;

  // Once this returns, nothing more is acknowledged or confirmed. All that was is in Log::flushed(). It does
  // not wait for the disk, so log that had arrived may still be appended.
  virtual void fence() = 0;

  [[nodiscard]] virtual PrimaryProgress primary() const = 0;
  // Why streaming ended. kUnavailable: the connection broke. kTimeout: the primary fell silent.
  // kNotFound: neither it nor the archive has the log, so resync. kCorrupt: damaged log arrived.
  [[nodiscard]] virtual std::optional<Error> failure() const = 0;
};

}  // namespace tideline
