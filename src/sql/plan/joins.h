// Orders the joins of a FROM list, and puts each condition where it can first be tested.
#pragma once

#include "sql/plan/access_path.h"
#include "sql/plan/from.h"

namespace tideline::sql {

struct PlannedJoins {
  OperatorPtr root;
  Estimate estimate;
  TableScan* only_scan = nullptr;  // Set when the rows are those of one scan.
  TableScan* driver = nullptr;     // Set when the outermost loop is a scan.
};

// Call it once every expression of the level is bound, for it reads only the columns in use. The relations in
// `outside` have a current row whenever the group is read.
[[nodiscard]] PlannedJoins plan_joins(QueryScope& scope, const JoinGroup& group,
                                      const WantedOrder& order = {}, Precision precision = Precision::kChoice,
                                      RelationSet outside = 0);
[[nodiscard]] Estimate estimate_joins(const QueryScope& scope, const JoinGroup& group,
                                      const WantedOrder& order, Precision precision, RelationSet outside = 0);

}  // namespace tideline::sql
