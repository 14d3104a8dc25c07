// Replication slots, as SQL sees them. src/changes implements this.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/history.h"

namespace tideline::sql {

class Runtime;

// The one session that may read or move a slot.
struct SlotHolder {
  std::uint64_t token = 0;  // Random. Zero for nobody.
  std::string node;
  std::uint32_t session = 0;
  std::uint64_t primary_of = 0;  // The number of the timeline that its node leads, or zero.

  explicit operator bool() const { return token != 0; }
  bool operator==(const SlotHolder&) const = default;
};

enum class SlotLoss : std::uint8_t { kNone, kTooFarBehind, kHistoryChanged };

struct ReplicationSlot {
  std::string name;
  bool temporary = false;
  std::string shard_id;  // It was created in this shard,
  Timeline timeline;     // and on this timeline.
  Lsn restart;           // It needs the log from here on.
  Lsn confirmed;         // Its consumer has every commit up to here.
  SlotHolder holder;
  SlotLoss loss = SlotLoss::kNone;

  [[nodiscard]] bool lost() const { return loss != SlotLoss::kNone; }
  // Ends the sentence "It is lost, since ...".
  [[nodiscard]] std::string_view why_lost() const {
    return loss == SlotLoss::kTooFarBehind
               ? "it fell more than slot_log_limit behind, or the repository no longer has its log"
               : "the shard was rolled back or restored, or a loss of data was accepted";
  }
  bool operator==(const ReplicationSlot&) const = default;
};

// The worst way in which a shard has given up commits. Only an accepted loss can use a timeline's number
// again.
enum class PastLoss : std::uint8_t { kNone, kRollback, kAccepted };

// Thread-safe. Throws SqlError. Nothing here is part of the session's transaction.
class ReplicationSlots {
 public:
  virtual ~ReplicationSlots() = default;

  // For a session that logged in with replication=database.
  // The first throws 57P03 if no primary answers, so that the client tries its next host.
  virtual void admit(Runtime& session) = 0;
  [[nodiscard]] virtual bool is_command(std::string_view text) const = 0;
  virtual void run_command(Runtime& session, std::string_view text, bool in_block) = 0;
  // Before each of its requests, which ends the snapshot that it exported.
  virtual void begin_request(Runtime& session) = 0;

  [[nodiscard]] virtual std::vector<ReplicationSlot> list(Runtime& session) = 0;
  [[nodiscard]] virtual std::uint64_t log_limit() const = 0;
  [[nodiscard]] virtual PastLoss past_loss() const = 0;
  // These two give the slot's confirmed position.
  virtual Lsn create(Runtime& session, std::string_view name, std::string_view plugin, bool temporary) = 0;
  virtual Lsn advance(Runtime& session, std::string_view name, Lsn to) = 0;
  virtual void drop(Runtime& session, std::string_view name) = 0;
  virtual void import_snapshot(Runtime& session, std::string_view name) = 0;
  virtual void end_session(std::uint32_t session) noexcept = 0;
};

// Throws 42501 unless the session's role has REPLICATION or SUPERUSER now.
void require_replication_right(Runtime& session);
// Throws 0A000 in an engine that is no node's.
[[nodiscard]] ReplicationSlots& slots_of(Runtime& session);

}  // namespace tideline::sql
