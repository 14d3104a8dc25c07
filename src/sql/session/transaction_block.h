// A session's transaction, as SQL and the protocol see it.
#pragma once

#include "sql/session/output_gate.h"
#include "sql/session/portal.h"

namespace tideline::sql {

//   kNone --any statement--> kImplicit --BEGIN--> kExplicit --error--> kFailed
//     ^--- Sync, end of query, error ---'             ^--ROLLBACK TO-----'
//     ^--- COMMIT, ROLLBACK --------------------------'------------------'
class TransactionBlock {
 public:
  enum class State : std::uint8_t { kNone, kImplicit, kExplicit, kFailed };

  // Runs work that statement_timeout does not count.
  using Untimed = std::function<void(const std::function<void()>&)>;

  // No write commits once the session is `killed`.
  TransactionBlock(Runtime& runtime, Portals& portals, OutputGate& gate, std::stop_token killed,
                   Untimed untimed)
      : runtime_(runtime),
        portals_(portals),
        gate_(gate),
        killed_(std::move(killed)),
        untimed_(std::move(untimed)) {}

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Instant started_at() const { return started_at_; }

  // Before `statement`, which may be null. Throws 25P02 unless it is allowed.
  void admit(const Node* statement) {
    if (state_ == State::kNone) begin();
    if (state_ == State::kFailed) [[unlikely]]
      require_exit(statement);
  }
  // BEGIN, COMMIT, SAVEPOINT and their kin. Gives the tag.
  std::string_view run(const PgQuery__TransactionStmt& statement);
  // The options of BEGIN or SET TRANSACTION; with a `prefix`, sets the session's defaults instead.
  void set_mode(NodeList options, std::string_view prefix = {});
  // From its second statement on, a pipeline is a block too.
  void statement_completed() { has_run_statement_ = true; }
  [[nodiscard]] bool has_run_statement() const { return has_run_statement_; }
  void require_explicit(std::string_view statement) const;

  void end_implicit() {
    if (state_ == State::kImplicit) commit();
  }
  // Unlike any other commit, all of it counts as its statement's time.
  void commit_for_procedure();
  // After any error. Releases at once the locks that the failed part took.
  void fail() noexcept;

  // Stands for a block that a move has rolled back. The client may know already that it `has_failed`.
  void lose(bool has_failed);
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  [[nodiscard]] bool hides_failure() const { return hides_failure_; }
  // While this is set, a commit ends the client's request, whose answer lacks only this tag, if any.
  std::optional<std::string_view> last_tag;

  struct Savepoint {
    std::string name;
    txn::Savepoint writes;
    Settings::Mark settings;
    std::uint64_t portals;
    bool read_only;
    MemoryCharge memory;
    EventQueue::Mark events;
    std::size_t notifications;
    std::uint64_t nested_statements;
  };
  [[nodiscard]] Savepoint savepoint(std::string name = {}) const;
  void roll_back_to(const Savepoint& savepoint);
  void release(const Savepoint& savepoint);

 private:
  void begin();
  void commit();
  void run_deferred_work();
  void commit_writes();
  void roll_back() noexcept;
  std::string_view end(bool commits);
  [[nodiscard]] std::size_t find_savepoint(std::string_view name) const;
  void require_exit(const Node* statement) const;

  Runtime& runtime_;
  Portals& portals_;
  OutputGate& gate_;
  std::stop_token killed_;
  Untimed untimed_;
  State state_ = State::kNone;
  Instant started_at_;
  bool has_run_statement_ = false;
  bool rolling_back_ = false;  // If ROLLBACK TO is stopped, only the client may ask for the rest.
  bool is_lost_ = false;
  bool hides_failure_ = false;  // It is lost, and the client has had no error yet.
  std::vector<Savepoint> savepoints_;
};

[[nodiscard]] SqlError in_failed_transaction();
[[nodiscard]] SqlError rolled_back_by_move();

}  // namespace tideline::sql
