// The SQL engine of one node: the catalog, and the sessions that share it.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/file.h"
#include "runtime/task.h"
#include "runtime/wait_times.h"
#include "sql/audit.h"
#include "sql/client.h"
#include "sql/session.h"

namespace tideline::txn {
class Database;
class Transaction;
}  // namespace tideline::txn

namespace tideline::sql {

struct Catalog;
class ReplicationSlots;
class Subscriber;
class Tickets;

// How a primary learns that no failover has happened (I11). Used only while the database is writable.
struct Leadership {
  // Puts the question to the sync standbys without waiting, and gives a ticket.
  std::function<std::uint64_t()> ask;
  // Returns once one of them has confirmed it, at some time after that question. kTimeout at the deadline.
  std::function<Result<>(std::uint64_t ticket, Instant deadline, const std::stop_token& stop)> confirm;
};

// What a primary knows of one of its standbys.
struct StandbyInfo {
  std::string name;
  std::uint64_t flushed = 0;  // Log positions.
  std::uint64_t replayed = 0;
  bool serves = false;
  bool saves_writes = false;  // It is in the sync set.
};

struct Role;

struct EngineOptions {
  Path temporary_dir;                            // For sorts, joins and groupings that spill.
  std::uint64_t work_memory_bytes = 64 * kMiB;   // One sort, join or grouping, before it spills.
  std::uint64_t query_memory_bytes = kGiB;       // All that sessions hold. Those three may take half.
  std::size_t helper_threads = cpu_count() / 2;  // For long scans, of all sessions together.
  Duration slow_statement_time{};                // Longer ones are logged. Zero is never.
  bool read_only = false;                        // Sessions may write nothing, although the node leads.
  // Set once a new primary has done its own work. Until then, sessions are a standby's. Null: at once.
  const std::atomic<bool>* sessions_may_write = nullptr;

  // Whether the shard's feature level is this release's. Empty: it is.
  std::function<bool()> may_write_new_formats;
  std::function<std::vector<StandbyInfo>()> standbys;  // Those that are connected. Empty: none.
  Leadership leadership;                               // Empty: there is nobody to ask.
  // While it gives a role, that one's password counts, and bootstrap() stores it.
  std::function<const Role*()> site_superuser = [] { return nullptr; };
  ReplicationSlots* slots = nullptr;  // Optional, and outlives the engine.
  Subscriber* subscriber = nullptr;   // Likewise.
  // Optional, and outlives the engine: for each commit, from its place in the log until it may be answered.
  Histogram* commit_times = nullptr;
};

struct Role {
  std::string name;
  std::string verifier;  // "SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>", or empty.
  bool can_login = false;
  bool superuser = false;
};

struct Login {
  std::string user;  // Already authenticated.
  std::string database;
  std::string client_address;
  // The other startup parameters, with `options` split into its -c settings.
  std::vector<std::pair<std::string, std::string>> settings;
  bool replicates = false;  // It asked for replication=database.
  bool resumes = false;     // It has moved here, and Movable::restore() brings its settings.
};

inline constexpr std::string_view kWaitingForStandby = "waiting for a standby";

struct SessionInfo {
  std::uint32_t id = 0;
  std::string user;
  std::uint32_t user_oid = 0;  // Another role may get its name.
  std::string database;
  std::string application;
  std::string client_address;
  // "active", "idle", "idle in transaction", "idle in transaction (aborted)", or, while an answer is held
  // until it is saved or confirmed, "waiting for a standby".
  std::string state;
  std::string statement;  // The start of the running or last statement.
  Instant seen_at;        // The ages count back from here.
  Duration connected_for{};
  std::optional<Duration> transaction_age;
  std::optional<Duration> statement_age;
  Duration state_age{};
  std::optional<Wait> waits_for;
  std::vector<std::uint64_t> blockers;  // The sessions whose locks it waits for.
  bool writes = false;
  bool holds_snapshot = false;  // It holds clean-up back.
};

inline constexpr std::string_view kVanishedTable = "(a table that no longer exists)";

// One write of a commit, for people.
struct DescribedWrite {
  std::string action;  // "insert", "update", "delete", or "drop", which TRUNCATE does too.
  std::string table;
  std::string key;     // "(id)=(42)"
  std::string before;  // "(id, amount)=(42, 5)". Empty where there is no row, or its values are not known.
  std::string after;
  std::string redefined;  // For a write to the catalog, the table whose definition it holds, if that is left.
};

// Thread-safe. Works on a standby and on a primary, and follows the database through a promotion.
// Destroy every session first, then the engine, then the database.
class Engine {
 public:
  static Result<std::unique_ptr<Engine>> open(txn::Database& database, EngineOptions options);
  virtual ~Engine() = default;

  // On every start as primary, before serving. In an empty database it creates the catalog and this
  // superuser, and waits until they are saved. So it does, for the superuser alone, in a database
  // that was restored from a shard with another id. Otherwise it does nothing.
  [[nodiscard]] virtual Result<> bootstrap(const std::string& superuser, const std::string& verifier,
                                           const std::string& shard_id) = 0;

  [[nodiscard]] virtual ReplicationSlots* slots() const { return nullptr; }
  [[nodiscard]] virtual Subscriber* subscriber() const { return nullptr; }
  [[nodiscard]] virtual Tickets* tickets() { return nullptr; }
  [[nodiscard]] virtual std::vector<StandbyInfo> standbys() const { return {}; }
  // The newest, once it is saved.
  [[nodiscard]] virtual Result<std::shared_ptr<const Catalog>> saved_catalog(Duration /*patience*/) {
    return fail(ErrorCode::kUnavailable, "this engine has no catalog");
  }

  // kUnavailable until the catalog exists on this node.
  [[nodiscard]] virtual Result<std::optional<Role>> find_role(std::string_view name) = 0;
  // Before a login is refused for what find_role() gave, which a deposed primary may have wrong (I11).
  [[nodiscard]] virtual Outcome<> prove_refusal() { return {}; }

  // Tells `client`, which outlives the session, every reported parameter.
  [[nodiscard]] virtual Outcome<std::unique_ptr<Session>> connect(const Login& login, Client& client) = 0;

  [[nodiscard]] virtual std::vector<SessionInfo> sessions() = 0;
  // Cancels and disconnects. False when there is no such session.
  virtual bool kill_session(std::uint32_t id) = 0;
  virtual bool cancel_session(std::uint32_t id) = 0;  // Only its statement.
  virtual void kill_all_sessions() = 0;

  // Names the tables and keys of a CommitPayload's summary, by the catalog as it is now.
  [[nodiscard]] virtual std::vector<DescribedWrite> describe_commit(ByteView summary) = 0;

  // The name of a role, even of a dropped one. Its number if that is not known.
  [[nodiscard]] virtual std::string name_role(std::uint32_t oid) { return std::to_string(oid); }
  // For a login that never came to connect().
  virtual void note_wrong_password(const Login& /*login*/) {}
  // The last few thousand on this node, refused ones too.
  [[nodiscard]] virtual std::vector<AuditEntry> recent_logins() { return {}; }
  // The oldest entries from that time on, once they are saved.
  [[nodiscard]] virtual Result<std::vector<AuditEntry>> audit_trail(WallTime /*since*/,
                                                                    std::size_t /*most*/) {
    return {};
  }
  // On a primary. Returns once they are saved. Those that the trail
  // has already are left out.
  [[nodiscard]] virtual Result<> add_to_audit_trail(std::span<const AuditEntry> /*entries*/,
                                                    Duration /*patience*/) {
    return {};
  }
};

}  // namespace tideline::sql
