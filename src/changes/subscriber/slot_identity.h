// Whether a shard's slot continues the log that a subscription has followed.
//
// A shard that gives up commits uses their positions again, and may use a timeline's number again too. But it
// then serves no slot from before. So a slot is sound if it has lived through a timeline on which the
// subscription followed the shard. Timelines are compared by their random ids.
#pragma once

#include "changes/subscriber/publisher_link.h"
#include "sql/catalog/subscriptions.h"
#include "sql/replication_slots.h"

namespace tideline::changes {

struct ShardSlot {
  std::string name;
  std::uint32_t created_on = 0;  // These two are numbers of timelines.
  std::uint32_t newest = 0;
  // From the timeline of its creation to the newest. A node of 0.6.0 tells none.
  std::vector<std::uint64_t> timeline_ids;
  sql::PastLoss past_loss = sql::PastLoss::kNone;
};

// Throws for a shard of 0.5.0, which cannot tell one slot from another.
void require_telling_shard(PublisherLink& link);
// These two need a link for replication.
[[nodiscard]] ShardSlot read_shard_slot(PublisherLink& link, const std::string& slot);
// Where a subscription begins that takes this slot as it is, on any kind of publisher.
[[nodiscard]] sql::PublisherPosition start_of_slot(PublisherLink& link, const std::string& slot);

// For a subscription that has followed nothing yet.
void adopt(const ShardSlot& slot, sql::PublisherPosition& start);
// Throws kPublisherWentBack unless the slot is known to continue the stream.
void require_followed(const ShardSlot& slot, const sql::PublisherPosition& stream);
// Only once the primary has granted the slot. Until then a standby may show a lost one as sound.
// Gives whether there is news to store.
[[nodiscard]] bool note_followed(const ShardSlot& slot, sql::PublisherPosition& stream);

}  // namespace tideline::changes
