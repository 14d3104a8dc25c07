// Writes the statements that put found rows back, and says where they may fall short.
#pragma once

#include "cli/salvage/lost_rows.h"
#include "cli/salvage/table_match.h"

namespace tideline::cli {

// What the search found in one table.
struct FoundRows {
  struct Link {
    const TableShape::ForeignKey* key;
    const FoundRows* parent;
    bool operator==(const Link&) const = default;
  };

  TableMatch table;
  SalvagedTable lost{SalvagedTable::kLost};
  SalvagedTable back{SalvagedTable::kBack};
  SalvagedTable unlinked{SalvagedTable::kUnlinked};
  SalvagedTable doubtful{SalvagedTable::kDoubtful};
  std::vector<Link> broken_links;
  bool searched = false;
};

// By OID. With a table that has lost rows, it holds each that this refers to.
using Findings = std::map<std::string, FoundRows>;

// Fills in the tables, and adds to the doubts and differences.
[[nodiscard]] Result<> plan_put_back(SqlConnection& present, const Findings& findings, Salvage& salvage);

}  // namespace tideline::cli
