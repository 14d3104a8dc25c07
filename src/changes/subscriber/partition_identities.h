// A change under a parent's name has the replica identity of its partition, which it does not name. But
// before a partition's first such change, and after each alteration, the stream describes the parent and then
// that partition. So a change has one of the described identities, whatever the catalog says by now.
#pragma once

#include <map>
#include <set>

#include "changes/subscriber/incoming.h"

namespace tideline::changes {

class PartitionIdentities {
 public:
  struct Seen {
    std::set<std::set<std::string>> keys;
    bool whole_rows = false;
  };

  void take(const incoming::Relation& relation);
  // For each change, even one that is not applied. Zero stands for a truncation.
  void take_change_of(std::uint32_t relation);
  // Null if no partition was described, as by a shard of 0.5.0.
  [[nodiscard]] const Seen* under(std::uint32_t parent) const;

 private:
  // The last two descriptions since the last change.
  std::uint32_t previous_ = 0;
  incoming::Relation last_;
  std::map<std::uint32_t, Seen> by_parent_;
};

}  // namespace tideline::changes
