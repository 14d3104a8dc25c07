#pragma once

#include "changes/subscriber/local_session.h"

namespace tideline::changes {

// Copies the tables that still want it, side by side and under one snapshot of the publisher. Each commits
// with that snapshot's position. `session` has no transaction open, and `idle_link` is free afterwards too.
void copy_new_tables(const Assignment& assignment, LocalSession& session, PublisherLink& idle_link,
                     const sql::PublisherPosition& stream);

}  // namespace tideline::changes
