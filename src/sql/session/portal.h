// Portals: statements with parameters, on their way through their rows.
#pragma once

#include <map>
#include <memory>

#include "sql/session/prepared.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {

class Portal {
 public:
  enum class State : std::uint8_t { kReady, kRunning, kFinished };

  explicit Portal(Runtime& runtime) : arena(runtime.memory), runtime_(runtime) {}
  Portal(const Portal&) = delete;
  Portal& operator=(const Portal&) = delete;
  ~Portal() { clear(); }

  // Locks the statement's tables and finds its plan, made anew if need be. As in PostgreSQL, a query also
  // takes its snapshot now, and a write when it starts. With kAtOnce nothing may happen in between, so
  // the same locks and snapshot serve.
  enum class Start : bool { kLater, kAtOnce };
  void bind(Start start);
  // Opens its plan, having bound it unless that is done.
  void start();
  // For a statement that reads only the session's own state.
  void start(std::unique_ptr<Plan> plan);
  // Before it is read again, as other statements may have run since.
  void resume();
  // For a started statement whose rows may be read in steps, with others between them, or not to their end.
  // Only a query can be left halfway, so any other runs to its end now.
  void expect_steps();
  // Runs the statement to its end, keeps its rows, and lets go of all that belongs to the transaction.
  void hold();
  // Null at the end. The row is valid until the next call.
  const Value* next();
  // Frees the snapshot and all that the execution held.
  void finish() noexcept;
  void clear() noexcept;

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool is_held() const { return held_; }
  // Whether it has a snapshot, and has yet to read the table by it.
  [[nodiscard]] bool is_reading(Oid table, txn::LockMode least) const;
  // Only while it is bound or running.
  [[nodiscard]] const Plan& plan() const { return *plan_; }

  std::shared_ptr<Prepared> prepared;
  std::vector<Value> parameters;
  Arena arena;  // For the parameters.
  std::vector<WireFormat> formats;
  std::uint64_t serial = 0;     // Rises in the order of creation.
  std::int64_t created_at = 0;  // Of one that has a name.
  std::string_view finished_tag;
  // Of its steps so far, for pg_stat_statements.
  std::uint64_t rows_counted = 0;
  Duration time_counted{};
  bool outlives_commit = false;  // WITH HOLD
  MemoryCharge memory;           // Of one that has a name.

 private:
  void find_plan();
  void check_argument(Oid domain, Value value);
  void lock_and_take_snapshot();
  void open();
  void spool();
  void close_execution() noexcept;

  Runtime& runtime_;
  State state_ = State::kReady;
  std::unique_ptr<Plan> plan_;
  bool at_end_ = false;
  bool held_ = false;
  std::unique_ptr<Sorter> spooled_;
  std::vector<Value> spooled_row_;
};

// The portals of a session, cursors included.
class Portals {
 public:
  explicit Portals(Runtime& runtime) : runtime_(runtime), unnamed_(runtime) {
    runtime.has_cursor_on = [this](Oid table, txn::LockMode least) { return has_cursor_on(table, least); };
    runtime.list_cursors = [this] { return list(); };
  }
  Portals(const Portals&) = delete;
  Portals& operator=(const Portals&) = delete;
  ~Portals() = default;

  // Replaces the unnamed portal; throws 42P03 for another name that is in use.
  Portal& create(std::string_view name, std::shared_ptr<Prepared> prepared);
  // Throws 34000. `kind` is "portal" or "cursor".
  Portal& find(std::string_view name, std::string_view kind);
  void close(std::string_view name);
  // Closes those created since next_serial() was `serial`, but none that has outlived a commit.
  void close_since(std::uint64_t serial) noexcept;
  void close_all() noexcept;
  // Before a commit: holds the cursors WITH HOLD, and closes the rest.
  void hold_or_close();
  [[nodiscard]] bool has_any() const { return unnamed_.prepared || !named_.empty(); }
  [[nodiscard]] bool has_held_cursor() const {
    return std::ranges::any_of(named_, [](const auto& entry) { return entry.second.outlives_commit; });
  }
  void committed() { first_uncommitted_ = next_serial_; }
  [[nodiscard]] std::uint64_t next_serial() const { return next_serial_; }

  // A statement may close its own portal, as COMMIT does. That takes effect when it has ended.
  void enter(Portal& portal) { active_ = &portal; }
  void leave(bool failed) noexcept;

 private:
  bool defers_closing(const Portal& portal);
  [[nodiscard]] bool has_cursor_on(Oid table, txn::LockMode least) const;
  [[nodiscard]] std::vector<ListedCursor> list() const;

  Runtime& runtime_;
  Portal unnamed_;
  std::map<std::string, Portal, std::less<>> named_;
  std::uint64_t next_serial_ = 1;
  std::uint64_t first_uncommitted_ = 0;  // Older portals are held cursors.
  Portal* active_ = nullptr;
  bool active_is_closed_ = false;
};

}  // namespace tideline::sql
