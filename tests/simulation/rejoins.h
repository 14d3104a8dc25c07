// A primary runs ahead alone and is lost. Its rejoin is then killed, cut off, or overtaken by another
// failover.
#pragma once

#include "simulation/faults.h"
#include "simulation/load.h"

namespace tideline::simulation {

// The shard must be healthy. Ends the run if the node needs a resync.
void disturb_a_rejoin(Shard& shard, Load& load, Faults& faults);

}  // namespace tideline::simulation
