// When a session's foreign keys are checked, their actions taken and its AFTER triggers fired: after each
// statement, or if they are deferred, at the commit.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "sql/catalog/store.h"
#include "sql/exec/statement_frame.h"

namespace tideline::sql {

class Reference;
class Runtime;

class EventQueue {
  // The deferred events of one key or trigger that the writes to one table have caused, from this number on.
  struct Backlog {
    Oid source;
    Oid written;
    std::uint64_t first;
  };

  // One that is running.
  struct Action {
    Oid target;
    const Action* around;
  };

  // As SET CONSTRAINTS has made them.
  struct Choices {
    [[nodiscard]] bool defer(const QueuedEvent::Head& head) const;
    [[nodiscard]] std::optional<bool> of(Oid source) const;
    [[nodiscard]] Oid name_of(Oid source) const;

    std::optional<bool> all;
    std::map<Oid, bool> named;
    std::vector<std::pair<Oid, Oid>> aliases;  // See rename(). The last for a source holds.
  };

 public:
  struct Mark {
    std::uint64_t deferred_events = 0;
    std::uint64_t level = 0;
    std::vector<Backlog> backlogs;
    std::size_t aliases = 0;
  };

  // While it lives, no trigger may alter these tables, nor any that a cascade writes meanwhile.
  class InUse {
   public:
    explicit InUse(EventQueue& queue, std::span<const Oid> tables = {})
        : all_(queue.in_use_), before_(all_.size()) {
      all_.insert(all_.end(), tables.begin(), tables.end());
    }
    InUse(const InUse&) = delete;
    InUse& operator=(const InUse&) = delete;
    ~InUse() { all_.resize(before_); }

   private:
    std::vector<Oid>& all_;
    std::size_t before_;
  };

  explicit EventQueue(Runtime& runtime);
  EventQueue(const EventQueue&) = delete;
  EventQueue& operator=(const EventQueue&) = delete;
  ~EventQueue();

  void add(const QueuedEvent& event);
  // For a write that may leave the key nothing to check. PostgreSQL queues a check anyway, which bars DDL.
  void mark_pending(const QueuedEvent::Head& head) {
    if (choices_.defer(head)) open_backlog(head);
  }
  // Only then can anybody tell in which turn a deferred key is checked.
  [[nodiscard]] bool has_deferrable_triggers() const { return has_deferrable_triggers_; }
  // Only for its own writes: a statement around it may be halfway through some that belong together.
  void end_statement(const StatementFrame& frame, const txn::Snapshot& snapshot) {
    if (frame.events.size() > 0 || !frame.targets.empty()) [[unlikely]]
      run_immediate(snapshot);
  }
  void before_commit() {
    if (!backlogs_.empty()) [[unlikely]]
      run_deferred(true);
  }
  void end_transaction() noexcept;
  // Drops the checks of keys that it has prepared, unless they are of the statement's catalog.
  void forget_other_catalog() noexcept;

  // SET CONSTRAINTS, for these keys and triggers. Nothing stands for ALL.
  using Sources = std::optional<std::span<const Oid>>;
  void set_deferred(Sources sources, bool deferred);
  // Runs what these have deferred so far, and leaves the choices as they are.
  void run_now(std::span<const Oid> sources);
  [[nodiscard]] bool was_named(Oid source) const { return choices_.named.contains(choices_.name_of(source)); }
  // For a key that keeps its oid but counts as new: choices go by `unused` instead, until a rollback.
  void rename(Oid source, Oid unused) { choices_.aliases.emplace_back(source, unused); }
  // Throws 55006 while the table's writes have events, which its present definition shaped.
  void require_none_pending(const Table& table, std::string_view action) const;
  // Whether a key's action is just writing the table, or one above it.
  [[nodiscard]] bool is_acting_on(const Table& table) const;

  // Begins a savepoint's level, which lasts until it is released.
  [[nodiscard]] Mark mark() { return {deferred_.size(), ++level_, backlogs_, choices_.aliases.size()}; }
  void roll_back_to(Mark mark) noexcept;
  // As in PostgreSQL, an outer savepoint then undoes its SET CONSTRAINTS only with an earlier one of its own.
  void release(const Mark& mark) noexcept;

 private:
  void open_backlog(const QueuedEvent::Head& head);
  void defer(const QueuedEvent& event);
  void run_immediate(const txn::Snapshot& snapshot);
  void run_deferred(bool commits, std::span<const Oid> also = {});
  void run(const QueuedEvent& event);
  void run_for_key(const QueuedEvent& event);
  // Null if the key has been dropped.
  Reference* find(const QueuedEvent::Head& head);

  Runtime& runtime_;
  bool used_ = false;
  bool has_deferrable_triggers_ = false;  // Or had, in this transaction.
  std::uint64_t superseding_ = 0;         // How many such events it has deferred.
  EventList deferred_;
  Choices choices_;
  std::uint64_t level_ = 0;
  std::map<std::uint64_t, Choices> earlier_choices_;  // By level: those before its first SET CONSTRAINTS.
  std::vector<Backlog> backlogs_;
  std::vector<Oid> in_use_;
  const Action* action_ = nullptr;  // The innermost.
  CatalogPtr catalog_;              // That of references_.
  std::map<Oid, std::unique_ptr<Reference>> references_;
};

}  // namespace tideline::sql
