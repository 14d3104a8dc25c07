#pragma once

#include "changes/subscriber/local_session.h"

namespace tideline::changes {

// Applies the stream that `link` has started, and confirms what is saved. It ends only by throwing.
[[noreturn]] void receive_stream(const Assignment& assignment, LocalSession& session, PublisherLink& link,
                                 const sql::PublisherPosition& stored, Lsn slot_position);

}  // namespace tideline::changes
