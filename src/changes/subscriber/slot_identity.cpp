#include "changes/subscriber/slot_identity.h"

#include <algorithm>
#include <iterator>
#include <sstream>

#include "changes/subscriber/publisher_catalog.h"
#include "changes/subscriber/tail_check.h"
#include "sql/types/text.h"

namespace tideline::changes {
namespace {

using sql::PastLoss;
using sql::SqlError;

bool has_function(PublisherLink& link, std::string_view name) {
  const std::string text = fmt::format(
      "SELECT 1 FROM pg_proc WHERE proname = '{}' AND pronamespace = 'pg_catalog'::regnamespace", name);
  return !link.query(text).empty();
}

std::uint32_t number_in(const std::string& text) { return static_cast<std::uint32_t>(std::stoul(text)); }

SqlError not_followed(const ShardSlot& slot) {
  return SqlError(kPublisherWentBack,
                  "slot \"{}\" is not the one that was followed: it was made on a timeline that this shard "
                  "has not seen",
                  slot.name)
      .with_hint(std::string(kCopyAnew));
}

// An earlier release, on either side, left at most a timeline's number. That tells only while no number can
// have been used twice. Without a number, any loss may have come since.
void require_followed_by_number(const ShardSlot& slot, const sql::PublisherPosition& stream) {
  if (stream.timeline != 0 && slot.created_on > stream.timeline) throw not_followed(slot);
  const bool tells_losses = !slot.timeline_ids.empty();
  if (stream.timeline == 0 && !tells_losses && slot.created_on > 1) {
    throw SqlError(sql::sqlstate::kNotInPrerequisiteState,
                   "the publisher's release cannot tell whether slot \"{}\" is the one that was followed",
                   slot.name)
        .with_hint("Upgrade the publisher.");
  }
  if (slot.past_loss < (stream.timeline == 0 ? PastLoss::kRollback : PastLoss::kAccepted)) return;
  throw SqlError(kPublisherWentBack,
                 "slot \"{}\" may not be the one that was followed: the publisher has given up commits, and "
                 "an earlier release did not record whether this shard followed it before that",
                 slot.name)
      .with_hint(fmt::format(
          "{} If you know that it was created after the publisher's last loss, and all its tables are "
          "copied, "
          "you may keep the slot and the rows. Then SET (slot_name = NONE) before you drop it, advance the "
          "slot to {}, and subscribe with that slot_name, create_slot = false and copy_data = false.",
          kCopyAnew, stream.position));
}

}  // namespace

void require_telling_shard(PublisherLink& link) {
  if (has_function(link, "tideline_slot_timeline")) return;
  throw SqlError(sql::sqlstate::kNotInPrerequisiteState,
                 "the publisher runs a release before 0.6.0, which would hide a loss of its commits")
      .with_hint("Upgrade the publisher.");
}

ShardSlot read_shard_slot(PublisherLink& link, const std::string& slot) {
  require_telling_shard(link);
  const std::string name = sql::quote_literal(slot);
  const std::string since_0_7 =
      has_function(link, "tideline_slot_timeline_ids")
          ? fmt::format("tideline_slot_timeline_ids({}), tideline_past_loss()", name)
          : "'', 0";
  const std::vector<std::string> row =
      link.query_row(fmt::format("SELECT tideline_slot_timeline({}), {}", name, since_0_7), 3);
  if (row[0].empty()) throw missing_slot(slot);
  std::istringstream ids(row[1]);
  return {.name = slot,
          .created_on = number_in(row[0]),
          .newest = number_in(link.query_row("IDENTIFY_SYSTEM", 3)[1]),
          .timeline_ids = {std::istream_iterator<std::uint64_t>(ids), {}},
          .past_loss = static_cast<PastLoss>(number_in(row[2]))};
}

sql::PublisherPosition start_of_slot(PublisherLink& link, const std::string& slot) {
  sql::PublisherPosition start = identify_publisher(link);
  start.position = confirmed_position_of(link, slot);
  if (link.is_tideline()) adopt(read_shard_slot(link, slot), start);
  return start;
}

void adopt(const ShardSlot& slot, sql::PublisherPosition& start) {
  start.timeline = slot.created_on;
  if (!slot.timeline_ids.empty()) start.timeline_ids = {slot.timeline_ids.front()};
}

void require_followed(const ShardSlot& slot, const sql::PublisherPosition& stream) {
  if (slot.timeline_ids.empty() || stream.timeline_ids.empty())
    return require_followed_by_number(slot, stream);
  const auto was_followed = [&](std::uint64_t id) { return stream.timeline_ids.contains(id); };
  if (std::ranges::none_of(slot.timeline_ids, was_followed)) throw not_followed(slot);
}

// The first lets this slot pass on a standby that lacks the newest. The newest lets a later slot pass.
bool note_followed(const ShardSlot& slot, sql::PublisherPosition& stream) {
  const std::pair before(stream.timeline, stream.timeline_ids);
  stream.timeline = std::max(stream.timeline, slot.newest);
  if (!slot.timeline_ids.empty()) stream.timeline_ids = {slot.timeline_ids.front(), slot.timeline_ids.back()};
  return before != std::pair(stream.timeline, stream.timeline_ids);
}

}  // namespace tideline::changes
