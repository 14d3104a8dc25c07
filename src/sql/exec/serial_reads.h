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
  void end_transaction();

  bool are_alike(TreeId tree, txn::Columns columns, ByteView one, ByteView other) override;
  Result<> check_definitions() override;
  std::string place_of(TreeId tree) override;

 private:
  // The relations that statements have named while this was the committed catalog.
  struct Used {
    CatalogPtr catalog;
    std::vector<Oid> relations;  // Sorted.
  };

  const Table* table_with(TreeId tree);
  CatalogPtr committed_catalog();

  Runtime& runtime_;
  std::vector<Used> used_;
  std::map<TreeId, Oid> tables_;  // Guesses.
  std::vector<std::uint16_t> columns_;
  std::vector<Value> one_;
  std::vector<Value> other_;
};

// The error to report in place of one that may come of a read which is no longer true.
[[nodiscard]] std::optional<SqlError> conflict_behind(Runtime& runtime, const SqlError& error);

}  // namespace tideline::sql
