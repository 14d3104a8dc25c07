// A parsed statement, and the plans that portals borrow from it. Sessions may share one (S14).
#pragma once

#include <memory>

#include "runtime/sync.h"
#include "sql/parser/parser.h"
#include "sql/plan/planner.h"

namespace tideline::sql {

// Drivers prepare their statement again when they get this.
struct ResultChanged : SqlError {
  ResultChanged() : SqlError(sqlstate::kFeatureNotSupported, "cached plan must not change result type") {}
  static constexpr std::string_view kRoutine = "RevalidateCachedQuery";
};

struct RelationLock {
  Oid relation;
  txn::LockMode mode;
};
void take_locks(std::span<const RelationLock> locks, Runtime& runtime);
// Under REPEATABLE READ, throws 40001 if a table that is to be written is no longer as in `seen`.
void require_writable_as_seen(std::span<const RelationLock> locks, const Catalog& seen, Runtime& runtime);

struct Plan {
  explicit Plan(Runtime& runtime) : execution(runtime) {}
  // If both hold, planning again under the statement's snapshot would give the same.
  [[nodiscard]] bool is_for(const Runtime& session) const;
  [[nodiscard]] bool is_current() const;
  // Whether it is good for these values of the parameters, and for the data as it is now.
  [[nodiscard]] bool suits(const Value* values);
  // Whether it may change rows, whatever it returns.
  [[nodiscard]] bool may_write() const {
    return statement.counts_writes || execution.has_inner_writes || execution.is_explained;
  }

  // An idle plan must not keep its catalog, of which every DDL statement makes another.
  void let_go_of_catalog();
  // False if that is gone, and with it all that the plan points to.
  [[nodiscard]] bool regain_catalog(Runtime& session);

  Execution execution;
  WeakCatalog idle_catalog;
  std::uint64_t catalog_version = 0;
  PlannedStatement statement;
  std::vector<RelationLock> locks;
  const Table* unpopulated = nullptr;  // A materialized view without rows, which keeps it from running.
  CatalogPtr newer_rights;
  std::string binding;
  Oid role = 0;
  bool avoids_indexes = false;
  const Runtime* only_for = nullptr;  // The session whose uncommitted catalog it was made from.
};

// An Execution::KnownRow that needs no catalog.
struct KnownKey {
  struct Part {
    ExprPtr value;
    TypeId type;
    KeyOrder order;
  };

  TreeId tree;
  std::vector<Part> parts;
  bool whole;
};
struct KnownKeys {
  std::vector<KnownKey> keys;
  std::vector<std::uint32_t> parameters;  // That their values read.
};

// Who pays for shared statements and their idle plans.
struct SharedMemory {
  explicit SharedMemory(MemoryBudget& budget) : account(budget), limit(budget.limit() / 8) {}

  MemoryAccount account;
  const std::int64_t limit;
};

// Once it is shared, its public members never change, and its functions are thread-safe.
class Prepared {
 public:
  struct Outdated : std::exception {};

  // `statement` is a node of `script`, or null for an empty query.
  Prepared(std::shared_ptr<const Script> of, const Node* statement)
      : script(std::move(of)), node(statement), plannable(statement != nullptr && is_plannable(*statement)) {}

  // Under the catalog of the last snapshot, and for these values of the parameters if they are known.
  [[nodiscard]] std::unique_ptr<Plan> plan(Runtime& runtime, const Value* values = nullptr);
  // The one that was used last, and so is in the processor's cache. It may be out of date. Null if none is
  // idle.
  [[nodiscard]] std::unique_ptr<Plan> borrow_plan(Runtime& runtime);
  // Takes a closed plan, or drops it.
  void keep_plan(std::unique_ptr<Plan> plan) noexcept;
  // Of the last plan that was made. Null if there are none.
  [[nodiscard]] std::shared_ptr<const KnownKeys> known_keys() const;

  // Its types and columns are those of this plan.
  void keep_description(const Plan& plan);
  // Whether that of this session would give the same ones, and the same rights.
  [[nodiscard]] bool was_described_as_for(const Runtime& runtime) const;
  // Locks its tables, so that its description holds until the transaction ends. False if that is out of date,
  // perhaps by the DDL that it waited for.
  [[nodiscard]] bool lock_as_described(Runtime& runtime) const;
  // Whether a client would read the rows of both alike.
  [[nodiscard]] bool has_result_of(const Prepared& other) const;
  // Of a provisional one: whether its later columns begin with its own.
  [[nodiscard]] bool only_gains_columns() const;
  // Throws ResultChanged unless the plan gives the columns that the client was told of.
  void require_same_result(const Plan& plan) const;

  // False, and it stays its session's, if it is provisional or its plan is too large.
  [[nodiscard]] bool share(ByteView key, SharedMemory& memory);
  // Of a shared one: its equal, which is shared too, and makes plans of its own.
  [[nodiscard]] std::shared_ptr<Prepared> twin() const;
  [[nodiscard]] ByteView key() const { return key_; }
  [[nodiscard]] std::uint64_t id();  // See statement_id().

  std::shared_ptr<const Script> script;
  const Node* node;
  bool plannable;
  std::string_view text = script->text_of(0);  // Without the other statements of its script.
  bool described = false;                      // The client knows `columns`, so they must not change.
  bool stands_for_others = false;   // It is a Shape's, and plan() throws Outdated under any other catalog.
  const BoundView* view = nullptr;  // If it is the query of one. Then it is never shared.
  bool is_cursor = false;
  const void* shelf = nullptr;  // Where it is shared.
  ParameterTypes parameters;
  std::optional<std::vector<OutputColumn>> columns;
  // Set if it was prepared under an old snapshot, and the newest definitions give it other parameters or
  // columns. Its own are right only for that transaction, so it is never shared.
  struct Provisional {
    ParameterTypes later;
    std::optional<std::vector<OutputColumn>> later_columns;
    std::uint64_t catalog_version;  // From which on those hold.
    bool were_told = false;
    bool columns_are_known = false;  // Some drivers keep those of its first run.
  };
  std::unique_ptr<Provisional> provisional;
  // The types that the client gave, and the tideline.as_of under which the others were inferred.
  struct Origin {
    ParameterTypes given;
    std::string moment;
  };
  std::shared_ptr<const Origin> origin;
  // Its columns are no longer those of its first run. It gives rows only to a client that asks for them anew.
  bool needs_describe = false;

 private:
  SharedMemory* shared_ = nullptr;
  std::atomic<std::uint64_t> id_ = 0;  // Once it is known.
  mutable Mutex mutex_;                // Guards the next two.
  std::vector<std::unique_ptr<Plan>> idle_;
  std::shared_ptr<const KnownKeys> known_keys_;

  WeakCatalog described_catalog_;
  WeakCatalog described_rights_;
  std::vector<RelationLock> described_locks_;
  Bytes key_;
  MemoryCharge memory_;
};

}  // namespace tideline::sql
