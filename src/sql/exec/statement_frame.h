// The state of one statement of a session. One that runs inside another has its own: see S18 in ../README.md.
#pragma once

#include <atomic>

#include <utility>
#include "sql/catalog/store.h"
#include "sql/exec/event_list.h"
#include "sql/exec/newer_trees.h"

namespace tideline::sql {

struct Execution;

// Queries may read one another through WITH and views, to any depth, and statements may run others. All of
// that is recursion. The rest of 8 MiB is for one query level, whose syntax and expressions have limits of
// their own.
inline constexpr std::ptrdiff_t kMostStackBytes = 5 * kMiB;

// Gives a variable another value for as long as it lives.
template <class T>
class Override {
 public:
  Override(T& variable, T value) : variable_(variable), own_(std::exchange(variable, value)) {}
  Override(const Override&) = delete;
  Override& operator=(const Override&) = delete;
  ~Override() { variable_ = own_; }

 private:
  T& variable_;
  T own_;
};

struct CatalogView {
  CatalogPtr catalog;       // With a count of its own, since every statement and frame copies it.
  std::uint64_t edits = 0;  // Zero for a committed version.
  // Only for a snapshot that may predate some of those edits: its catalog's version and the writes that it
  // sees.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> only_for;
  std::shared_ptr<const NewerTrees> newer_trees;
  std::shared_ptr<const CatalogView> of_snapshot;
  std::shared_ptr<MemoryCharge> memory;  // Unless it is a committed version, which sessions share.
};

class StatementFrame {
 public:
  StatementFrame(Workspace& workspace, MemoryAccount& account)
      : events(workspace, account), running_events(workspace, account), plan_memory_(&account) {}

  std::string_view text;              // In which its locations lie. Only for one that has no plan.
  std::string_view unaudited_text;    // Its own part of that, until the audit trail has it.
  Execution* execution = nullptr;     // While its operators run.
  const char* stack_start = nullptr;  // That of the client's statement. Null in that one's own frame.
  // These three pass on to the frames inside it.
  const txn::Snapshot* callers_snapshot =
      nullptr;               // What a STABLE function sees, if there is no `execution`.
  bool bars_writes = false;  // While DDL, which cannot be entered again, calls functions.
  // A function computes an index entry. If it gave another one later, the first would outlive its row. So it
  // is not taken at its word that it is immutable.
  bool is_for_index = false;

  // What its writes have left for EventQueue to do at its end.
  EventList events;
  EventList running_events;
  bool has_undecided_events = false;  // Some of `events` may have to be deferred.

  // However many of its parts and cascades write a table, they count as one statement for the triggers.
  struct Target {
    Oid table;
    Trigger::Flags operation;
    bool has_begun = false;
    std::uint32_t endings = 0;  // Each part queues the AFTER triggers, and outdates those that are queued.
  };
  std::vector<Target> targets;

 private:
  friend class Runtime;

  std::size_t depth_ = 0;
  txn::Snapshot fixed_snapshot_;
  CatalogView view_;
  CatalogPtr newer_rights_;
  std::atomic<const Catalog*> newer_labels_ = nullptr;  // Null while those of `view_` serve.
  std::vector<CatalogPtr> label_catalogs_;  // All that it has been in this statement, for a helper may lag.
  CatalogPtr kept_types_;
  MemoryCharge plan_memory_;
  std::ptrdiff_t plan_growth_ = 0;  // Not yet charged.
};

}  // namespace tideline::sql
