// The log records a change of a partitioned table's rows under the partition's name.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace tideline::cli {

// Names have no quotes, and their schema unless that is public.
struct PartitionNames {
  static Result<PartitionNames> read(const std::string& conninfo, const std::string& table);

  // Whether a table of this name, perhaps without its schema, may have been a partition once.
  [[nodiscard]] bool may_have_held(const std::string& name) const {
    return partitioned && !unrelated.contains(name);
  }

  bool partitioned = false;
  std::set<std::string> partitions;  // Today's, at all levels.
  std::set<std::string>
      unrelated;  // Today's tables that have other columns, and so were not detached from it.
};

}  // namespace tideline::cli
