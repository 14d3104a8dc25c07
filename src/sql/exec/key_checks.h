// When a session's foreign keys are checked and their actions taken: after each statement, or if they are
// deferred, at the commit.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "sql/catalog/store.h"
#include "sql/exec/statement_frame.h"

namespace tideline::sql {

class Reference;
class Runtime;

class KeyChecks {
  // The deferred events of one key that the writes to one table have caused, from this number on.
  struct Backlog {
    Oid key;
    Oid written;
    std::uint64_t first;
  };

  struct Deferral {
    std::optional<bool> all;  // As SET CONSTRAINTS has chosen.
    std::map<Oid, bool> named;
    std::vector<Backlog> backlogs;
  };

 public:
  struct Mark {
    std::uint64_t deferred_events = 0;
    Deferral deferral;
  };

  explicit KeyChecks(Runtime& runtime);
  KeyChecks(const KeyChecks&) = delete;
  KeyChecks& operator=(const KeyChecks&) = delete;
  ~KeyChecks();

  void add(const ForeignKey& key, const KeyEvent& event);
  // For a write that may leave the key nothing to check. PostgreSQL queues a check anyway, which bars DDL.
  void mark_pending(const ForeignKey& key, Oid child) {
    if (is_deferred(key)) open_backlog(key, child);
  }
  // Only for its own writes: a statement around it may be halfway through some that belong together.
  void end_statement(const StatementFrame& frame) {
    if (frame.key_events.size() > 0) [[unlikely]]
      run_immediate();
  }
  void before_commit() {
    if (used_) [[unlikely]]
      run_all();
  }
  void end_transaction() noexcept {
    if (std::exchange(used_, false)) [[unlikely]]
      roll_back_to({});
  }

  // SET CONSTRAINTS. No keys stands for ALL.
  void set_deferred(std::optional<std::span<const Oid>> keys, bool deferred);
  // Throws 55006 while the table's writes await checks, whose events its present definition shaped.
  void require_none_deferred(const Table& table, std::string_view action) const;

  [[nodiscard]] Mark mark() const { return {deferred_.size(), deferral_}; }
  void roll_back_to(Mark mark) noexcept;

 private:
  [[nodiscard]] bool is_deferred(const ForeignKey& key) const;
  void open_backlog(const ForeignKey& key, Oid written);
  void run_immediate();
  void run_all();
  void run_deferred(const std::vector<Backlog>& due);
  void run(const KeyEvent& event);
  // Null if the key has been dropped.
  Reference* find(const KeyEvent::Head& head);

  Runtime& runtime_;
  bool used_ = false;
  KeyEvents deferred_;
  Deferral deferral_;
  CatalogPtr catalog_;  // That of references_.
  std::map<Oid, std::unique_ptr<Reference>> references_;
};

}  // namespace tideline::sql
