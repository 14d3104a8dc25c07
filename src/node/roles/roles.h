// The role thread: it joins the shard, and then takes one turn after another. shard/role.h decides within
// each.
#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"

namespace tideline {

// Returns once Standing::close() has been called and the node has stopped serving.
void run_roles(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs);

}  // namespace tideline
