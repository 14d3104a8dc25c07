// The rows of a WITH query, or of a function in FROM, that is run once, however often it is read.
#pragma once

#include "sql/exec/execution.h"
#include "sql/spill/row_store.h"

namespace tideline::sql {

// Runs its query only as far as some reader has come.
class Spool final : public StatementPart {
 public:
  Spool(QueryPtr query, bool writes);

  // For a query that refers to enclosing ones: forgets its rows, as those have moved on.
  void restart(const EvalContext& outer);
  // Adds a row. False at the end.
  bool fetch();
  void close() noexcept override;

  [[nodiscard]] const RowStore& rows() const { return rows_; }
  [[nodiscard]] const Query& query() const override { return *query_; }
  [[nodiscard]] bool writes() const { return writes_; }

 private:
  enum class State : std::uint8_t { kUnopened, kOpen, kEnded };

  QueryPtr query_;
  bool writes_;
  State state_ = State::kUnopened;
  const EvalContext* outer_ = nullptr;
  std::uint64_t rows_written_ = 0;  // They do not count as the statement's.
  RowStore rows_;
  Bytes packed_;
};

[[nodiscard]] OperatorPtr make_spool_scan(Slots& slots, Slot first, Spool& spool);

// Runs `input` once in each execution, however often it is opened. That fills the slots from `first` on.
[[nodiscard]] OperatorPtr make_replay(Slots& slots, OperatorPtr input, Slot first, std::size_t columns);

// Goes above the query that a WITH belongs to. Restarts the `correlated` spools whenever it opens, and runs
// those that write to their end, read or not, once `input` has ended.
[[nodiscard]] OperatorPtr make_with(Slots& slots, OperatorPtr input, std::vector<Spool*> correlated,
                                    std::vector<Spool*> writers);

// What the recursive part of a WITH RECURSIVE reads: the rows that the round before has added.
struct WorkingTable {
  const RowStore* rows = nullptr;
};

[[nodiscard]] OperatorPtr make_working_table_scan(Slots& slots, Slot first, std::size_t columns,
                                                  std::shared_ptr<const WorkingTable> table);

struct Recursion {
  OperatorPtr start;  // Both fill the slots from `first` on.
  OperatorPtr step;
  Slot first;
  std::vector<TypeId> types;
  bool distinct;
  std::shared_ptr<WorkingTable> table;
};

[[nodiscard]] OperatorPtr make_recursion(Slots& slots, Recursion recursion);

}  // namespace tideline::sql
