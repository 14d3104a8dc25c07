// One file of a node, or one block of it, goes back in time, and then as much as possible rests on that node.
#pragma once

#include "simulation/commands.h"
#include "simulation/faults.h"

namespace tideline::simulation {

// Much log on few pages, so that a node that misses it catches up by copying those.
Result<> churn(const Host& primary);

// The shard must be healthy. Gives the node, which may be left damaged.
Host& lean_on_an_older_file(Shard& shard, Load& load, Faults& faults, Commands& commands, Restores& restores);

}  // namespace tideline::simulation
