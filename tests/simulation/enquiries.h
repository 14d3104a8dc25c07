// Clients that learn things in transactions which write or lock, and roll back.
#pragma once

#include "simulation/host.h"
#include "simulation/ledger.h"

namespace tideline::simulation {

// They ask the node whenever it believes that it leads, until its name has gone to another machine.
void start_enquiries(const Host& host, Ledger& ledger);

}  // namespace tideline::simulation
