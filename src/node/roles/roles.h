// The role thread: it joins the shard, and then takes one turn after another. shard/role.h decides within
// each.
#pragma once

#include "node/links.h"
#include "node/repairs.h"
#include "node/service.h"
#include "node/standing.h"
#include "node/storage.h"

namespace tideline {

// Returns once Standing::close() has been called and the node has stopped serving.
void run_roles(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs);

}  // namespace tideline
