// The one implementation of Session.
#pragma once

#include "sql/engine.h"
#include "sql/exec/serial_reads.h"
#include "sql/moving.h"
#include "sql/session/commands.h"
#include "sql/session/nested_statements.h"
#include "sql/session/read_ahead.h"
#include "sql/session/result_encoder.h"
#include "sql/session/shared_statements.h"
#include "sql/session/shown_activity.h"
#include "sql/session/timeouts.h"

namespace tideline::sql {

class Connection final : public Session, private Movable {
 public:
  // `on_close` is called first thing in the destructor.
  Connection(Services& services, SharedStatements& statements, SlowLog& slow_log,
             const EngineOptions& options, std::uint32_t id, const Login& login, Client& client,
             std::function<void()> on_close);
  ~Connection() override;

  // Finds the role, and applies its settings and then the client's.
  [[nodiscard]] Outcome<> log_in(const Login& login);

  Outcome<> query(std::string_view text) override;
  Outcome<> parse(std::string_view statement, std::string_view text,
                  std::span<const std::uint32_t> parameter_types) override;
  Outcome<StatementDescription> describe_statement(std::string_view statement) override;
  Outcome<> bind(std::string_view portal, std::string_view statement,
                 std::span<const BoundParameter> parameters,
                 std::span<const WireFormat> result_formats) override {
    return bind_for(Portal::Start::kLater, portal, statement, parameters, result_formats);
  }
  Outcome<> bind_to_execute(std::string_view statement, std::span<const BoundParameter> parameters,
                            std::span<const WireFormat> result_formats) override {
    return bind_for(Portal::Start::kAtOnce, "", statement, parameters, result_formats);
  }
  void anticipate(std::string_view statement, std::span<const BoundParameter> parameters,
                  bool alone) override {
    read_ahead_.anticipate(statement, parameters, alone);
  }
  void anticipate_unnamed(std::string_view text, std::span<const std::uint32_t> types) override {
    read_ahead_.anticipate_unnamed(text, types);
  }
  void read_anticipated() override { read_ahead_.read(); }
  Outcome<const std::vector<ColumnDescription>*> describe_portal(std::string_view portal) override;
  Outcome<PortalState> execute(std::string_view portal, std::uint32_t row_limit) override;
  void close_statement(std::string_view statement) override { commands_.close_statement(statement); }
  void close_portal(std::string_view portal) override { portals_.close(portal); }
  Outcome<> sync() override;
  void abort_transaction() override;
  [[nodiscard]] TransactionStatus status() const override;
  Outcome<> release_output() override;
  [[nodiscard]] Mailbox* mailbox() override;
  [[nodiscard]] Movable* movable() override { return this; }
  void take_notifications(const Mailbox::Deliver& deliver) override;
  [[nodiscard]] bool has_just_committed() const override {
    return gate_.has_just_committed() || committed_inside_;
  }
  [[nodiscard]] bool holds_row_locks() const override { return runtime_.transaction.has_written(); }
  [[nodiscard]] bool last_answer_was_a_read() const override { return gate_.released_a_read(); }
  [[nodiscard]] Instant idle_deadline() const override { return timeouts_.idle_deadline(has_executed_); }
  [[nodiscard]] Instant stall_deadline() const override { return timeouts_.stall_deadline(running_); }
  [[nodiscard]] Diagnostic idle_timeout() const override { return timeouts_.last_words(running_); }
  void cancel() override;
  void client_paused() override;
  [[nodiscard]] std::uint32_t id() const override { return id_; }

  [[nodiscard]] Runtime& runtime() { return runtime_; }

  // These two are for other threads.
  void kill();
  [[nodiscard]] SessionInfo info() const { return shown_.read(gate_.waiting()); }

 private:
  // A statement that was just parsed on a standby, where no lock holds a migration back. Until the client has
  // been told anything of it, it can be parsed again.
  struct Untold {
    std::string statement;
    std::vector<std::uint32_t> parameter_types;
  };
  // One that was then described. A Bind that came with those requests may have their snapshot.
  struct Told {
    std::string statement;
    std::uint64_t arrival;
    txn::Snapshot snapshot;
  };

  // These are in moving.cpp.
  void put_changes(bool committed, Bytes& changes) override;
  void forget_changes() override;
  [[nodiscard]] Tie tie() const override;
  [[nodiscard]] OpenWork open_work() const override;
  [[nodiscard]] Lsn seen() const override { return runtime_.transaction.dependency(); }
  Outcome<> await_replay(Lsn position) override;
  Outcome<> restore(const SessionState& state, OpenWork lost) override;

  template <class Body>
  auto guarded(Body body) -> Outcome<decltype(body())>;
  Diagnostic handle_failure(const SqlError& error, std::string_view routine = {});

  // Throws for a kill, a cancel or the transaction's timeout, which short statements never stop to look for.
  void heed_interrupts() const;
  void set_limits(Instant start);
  void set_statement_deadline(Instant deadline);
  void run_untimed(const std::function<void()>& work);
  // For a transaction that begins in the middle of a statement.
  void transaction_renewed(bool committed_write);
  [[nodiscard]] bool ended_with_own_commit() const {
    return committed_inside_ && !runtime_.transaction.has_written();
  }
  void begin_statement(const Node* statement);
  // Around Parse, Describe and Bind, which may wait for locks. Their time counts as their statement's.
  void begin_preparing(const Prepared& prepared);
  void end_preparing() { spent_preparing_ = now() - runtime_.statement_started; }
  void end_statement(std::string_view outcome);
  // After end_statement(), for pg_stat_statements.
  void count_call(Portal& portal);
  void follow_role();
  void become_idle();
  std::shared_ptr<Script> parse_text(std::string_view text);
  std::shared_ptr<Prepared> prepare(std::string_view text, std::span<const std::uint32_t> parameter_types,
                                    bool named);
  // The statement of that name, made fit for the present transaction.
  std::shared_ptr<Prepared>& use_statement(std::string_view name, bool to_describe = false);
  std::shared_ptr<Prepared>& wake_statement(std::string_view name);
  Portal& find_portal(std::string_view name);
  std::optional<Untold> take_untold(std::string_view statement);
  void parse_again(std::shared_ptr<Prepared>& prepared, const Untold& untold);
  void keep_for_bind(std::shared_ptr<Prepared>& prepared, const Untold& untold);
  void forget_new_statement();
  Outcome<> bind_for(Portal::Start start, std::string_view name, std::string_view statement,
                     std::span<const BoundParameter> parameters, std::span<const WireFormat> result_formats);
  void bind_portal(std::string_view name, std::string_view statement,
                   const std::shared_ptr<Prepared>& prepared, std::span<const BoundParameter> parameters,
                   std::span<const WireFormat> result_formats, Portal::Start start);

  // False if the text is SQL.
  bool run_replication_command(std::string_view text);
  // False, having done nothing that shows, if the text must be planned by itself.
  bool run_by_shape(std::shared_ptr<const Shape> shape, std::string_view text);
  std::shared_ptr<const Shape> widen(const Shape& shape, std::string_view text);
  Portal* bind_shape(std::shared_ptr<const Shape>& shape, std::string_view text);

  enum class Protocol : std::uint8_t { kExtended, kOnlyStatement, kOneOfSeveral, kLastOfSeveral };
  PortalState run(Portal& portal, std::uint32_t row_limit, Protocol protocol, std::string_view text = {});
  // These set `tag_`.
  void start(Portal& portal, std::uint32_t row_limit, Protocol protocol);
  void finish(Portal& portal, std::uint64_t rows);

  std::uint32_t id_;
  std::function<void()> on_close_;
  std::stop_source killed_;
  std::atomic<bool> cancelled_ = false;  // Unlike the transaction's flag, it outlasts a statement.
  bool paused_ = true;                   // Since the last request.

  Runtime runtime_;
  OutputGate gate_;
  Portals portals_;
  TransactionBlock block_;
  Commands commands_;
  SharedStatements& shared_;
  NestedStatements nested_;
  ResultEncoder results_{runtime_};
  Timeouts timeouts_{runtime_, block_};
  ReadAhead read_ahead_{runtime_, commands_, shared_};

  std::string_view error_text_;  // What an error's location refers to.
  Instant statement_ended_ = now();
  Instant statement_deadline_ = kNever;
  bool committed_inside_ = false;  // The last statement has committed a write, as a procedure may.
  Duration spent_preparing_{};     // Since the last Execute or Sync.
  bool running_ = false;
  bool has_executed_ = false;  // Since it was last idle.
  bool ran_long_ = false;      // The last statement that had a plan.
  bool replicates_ = false;
  bool was_in_recovery_ = false;
  std::string tag_;
  std::optional<Untold> untold_;
  std::optional<Told> told_;
  Literals literals_;
  Bytes key_;                        // Of a shared statement.
  std::uint64_t sent_settings_ = 0;  // The version that the gateway has.
  Bytes sequence_values_;
  Bytes sent_sequence_values_;

  SlowLog& slow_log_;
  ShownActivity shown_;
};

// The one place where exceptions end.
template <class Body>
auto Connection::guarded(Body body) -> Outcome<decltype(body())> {
  error_text_ = {};
  if (std::exchange(paused_, false)) cancelled_ = false;
  runtime_.regain_catalog();
  try {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return {};
    } else {
      return body();
    }
  } catch (const ResultChanged& error) {
    return std::unexpected(handle_failure(error, ResultChanged::kRoutine));
  } catch (const SqlError& error) {
    return std::unexpected(handle_failure(conflict_behind(runtime_, error).value_or(error)));
  } catch (const std::bad_alloc&) {
    return std::unexpected(handle_failure({sqlstate::kOutOfMemory, "out of memory"}));
  } catch (const std::exception& error) {
    return std::unexpected(handle_failure({sqlstate::kInternalError, "internal error: {}", error.what()}));
  }
}

}  // namespace tideline::sql
