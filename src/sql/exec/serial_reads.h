// SQL's part in SERIALIZABLE: what columns mean, which definitions a transaction has used, and when it moves.
#pragma once

#include "sql/exec/execution.h"

namespace tideline::sql {

class SerialReads final : public txn::ReadJudge {
 public:
  explicit SerialReads(Runtime& runtime) : runtime_(runtime) {}

  // For each statement, once it has its snapshot.
  void note_definitions(const Execution& execution);
  void note_relation(Oid oid);  // One that the statement reads without naming it.
  // Before the transaction's first write, while its catalog is still a committed one.
  void note_committed_catalog();
  // Others never write to a table or an index that the transaction has built. So when it may give those up,
  // with their locks, reads of them come to count as reads of the whole committed table.
  void before_partial_rollback();
  void end_transaction();

  bool are_alike(TreeId tree, txn::Columns columns, ByteView one, ByteView other) override;
  Result<> check_definitions() override;
  std::string place_of(TreeId tree) override;

 private:
  void go_on_with(CatalogPtr catalog);
  void note_replaced_trees(const Catalog& own, Oid relation);
  const Table* table_with(TreeId tree);
  CatalogPtr committed_catalog();

  Runtime& runtime_;
  CatalogPtr catalog_;                    // The last committed one that a statement has used.
  std::vector<Oid> relations_;            // That statements have named. Sorted.
  std::optional<std::string> redefined_;  // Something that differed between two such catalogs.
  std::vector<Oid> replaced_tables_;      // Read through trees that the transaction itself has built. Sorted.
  std::map<TreeId, Oid> tables_;          // Guesses.
  std::vector<std::uint16_t> columns_;
  std::vector<Value> one_;
  std::vector<Value> other_;
};

// The error to report in place of one that may come of a read which is no longer true.
[[nodiscard]] std::optional<SqlError> conflict_behind(Runtime& runtime, const SqlError& error);

}  // namespace tideline::sql
