// One client's connection to the SQL engine, in the steps of the PostgreSQL protocol.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <stop_token>
#include <string_view>
#include <vector>

#include "runtime/clock.h"
#include "sql/client.h"

namespace tideline::sql {

inline constexpr std::size_t kMaxStatementBytes = 64 * kMiB;

// The values are those of ReadyForQuery.
enum class TransactionStatus : char { kIdle = 'I', kOpen = 'T', kFailed = 'E' };

struct StatementDescription {
  std::vector<std::uint32_t> parameter_types;
  std::optional<std::vector<ColumnDescription>> columns;  // Nothing: NoData.
};

struct BoundParameter {
  std::optional<ByteView> bytes;  // Nothing: NULL.
  WireFormat format = WireFormat::kText;
};

enum class PortalState : std::uint8_t {
  kComplete,   // The client was given command_complete() or empty_query().
  kSuspended,  // The row limit was reached.
};

struct Notification {
  std::uint32_t sender;
  std::string_view channel;
  std::string_view payload;
};

// The notifications that await one session, in the order of their commits. Any thread may use it.
class Mailbox {
 public:
  using Deliver = std::function<void(const Notification&)>;

  virtual ~Mailbox() = default;
  // Until one is saved. False at a stop, or if the session has lost some or will get no more.
  [[nodiscard]] virtual bool await(const std::stop_token& stop) = 0;
  // These may leave the server at once.
  virtual void take_saved(const Deliver& deliver) = 0;
};

class Movable;  // See moving.h.

// Used by one thread at a time, with a stack of at least 8 MiB; only cancel() may come from
// another. A failed call has already aborted the transaction. Destruction rolls back.
class Session {
 public:
  virtual ~Session() = default;

  // The simple protocol. Stops at the first error. No sync() is needed afterwards.
  [[nodiscard]] virtual Outcome<> query(std::string_view text) = 0;

  // The extended protocol. After an error, the caller skips messages until it calls sync().
  [[nodiscard]] virtual Outcome<> parse(std::string_view statement, std::string_view text,
                                        std::span<const std::uint32_t> parameter_types) = 0;
  [[nodiscard]] virtual Outcome<StatementDescription> describe_statement(std::string_view statement) = 0;
  // Copies the parameters. `result_formats` has none, one for all columns, or one for each.
  [[nodiscard]] virtual Outcome<> bind(std::string_view portal, std::string_view statement,
                                       std::span<const BoundParameter> parameters,
                                       std::span<const WireFormat> result_formats) = 0;
  // The same for the unnamed portal, if its execute() has already arrived, and only describe_portal() may
  // come first.
  [[nodiscard]] virtual Outcome<> bind_to_execute(std::string_view statement,
                                                  std::span<const BoundParameter> parameters,
                                                  std::span<const WireFormat> result_formats) {
    return bind("", statement, parameters, result_formats);
  }
  // A hint that such a bind() will follow, perhaps `alone`. read_anticipated() then brings their rows into
  // the caches together, and not one by one while the session holds locks. None of these has another effect,
  // whatever the arguments.
  virtual void anticipate(std::string_view /*statement*/, std::span<const BoundParameter> /*parameters*/,
                          bool /*alone*/) {}
  // Until read_anticipated(), take the unnamed statement to be this one.
  virtual void anticipate_unnamed(std::string_view /*text*/, std::span<const std::uint32_t> /*types*/) {}
  virtual void read_anticipated() {}
  // Null for NoData. Valid until the next call.
  [[nodiscard]] virtual Outcome<const std::vector<ColumnDescription>*> describe_portal(
      std::string_view portal) = 0;
  // A `row_limit` of 0 is no limit.
  [[nodiscard]] virtual Outcome<PortalState> execute(std::string_view portal, std::uint32_t row_limit) = 0;
  virtual void close_statement(std::string_view statement) = 0;
  virtual void close_portal(std::string_view portal) = 0;
  // Commits an implicit transaction.
  [[nodiscard]] virtual Outcome<> sync() = 0;
  // For an error that the caller found itself, such as a malformed message.
  virtual void abort_transaction() = 0;

  [[nodiscard]] virtual TransactionStatus status() const = 0;

  // I7 and I11: blocks until everything said so far, errors included, may leave the server. Call it
  // once before each write to the socket; it costs a few loads when nothing is owed. On failure,
  // which is FATAL, drop the buffered output, send the diagnostic alone and close. Nothing of the session
  // commits after that.
  [[nodiscard]] virtual Outcome<> release_output() = 0;

  // Null until it has listened. From then on it lasts as long as the session.
  [[nodiscard]] virtual Mailbox* mailbox() { return nullptr; }
  // From that, between transactions: those that are saved, or that release_output() would wait for anyway.
  virtual void take_notifications(const Mailbox::Deliver& /*deliver*/) {}

  [[nodiscard]] virtual Movable* movable() { return nullptr; }

  // Whether the last thing that it did was to commit a write.
  [[nodiscard]] virtual bool has_just_committed() const { return false; }

  // A hint: what was last released came from a transaction that had read and not written.
  [[nodiscard]] virtual bool last_answer_was_a_read() const { return false; }

  // A hint: others may be waiting for this session's transaction.
  [[nodiscard]] virtual bool holds_row_locks() const { return false; }

  // How long to wait for the next message. Past it, send idle_timeout() and close.
  [[nodiscard]] virtual Instant idle_deadline() const = 0;
  // The same for a client that takes no output, or sends nothing to its COPY.
  [[nodiscard]] virtual Instant stall_deadline() const { return kNever; }
  [[nodiscard]] virtual Diagnostic idle_timeout() const = 0;

  // Stops the running statement, or else the next of the same query text or pipeline, or its commit.
  virtual void cancel() = 0;
  // The next request had to be waited for, so no cancel up to now was meant for it.
  virtual void client_paused() {}
  // Unique among the engine's sessions and below 2^31: the process id of BackendKeyData.
  [[nodiscard]] virtual std::uint32_t id() const = 0;
};

}  // namespace tideline::sql
