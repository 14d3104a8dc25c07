// Release 0.4.0 would skip triggers and write no row notes. So it must be gone before the first such object.
#pragma once

#include <string_view>

namespace tideline::sql {

class Runtime;

// For a statement that writes, before it makes a kind of object that 0.4.0 lacks. Throws 55000 unless every
// member is known to run this release. Afterwards a node of 0.4.0 can neither serve nor lead.
void require_upgraded_shard(Runtime& runtime, std::string_view command);

}  // namespace tideline::sql
