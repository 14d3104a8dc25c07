#include "shard/whole_copies.h"

namespace tideline {
namespace {

bool is_whole(const NodeReport& node) { return node.sound && node.end > Lsn() && node.end >= node.owed; }

}  // namespace

bool is_primary(const ShardRecord& record, const NodeReport& node) {
  return node.leading && record.seat(record.primary) == Seat{node.name, node.incarnation};
}

Result<> require_two_whole_copies(const ShardRecord& record, Reports reports, const std::string& name) {
  // Beside a primary, a sound node that does not serve may be under repair.
  const bool is_led =
      std::ranges::any_of(reports, [&](const NodeReport& node) { return is_primary(record, node); });
  const NodeReport* leaving = report_of(reports, name);
  const auto counts = [&](const NodeReport& node) {
    // One that still depends on a repository makes up only for its like.
    if (node.lacks_pages && (leaving == nullptr || !leaving->lacks_pages)) return false;
    return node.name != name && !record.is_barred(node.name) && is_whole(node) &&
           (!is_led || node.leading || node.serving);
  };
  if (std::ranges::count_if(reports, counts) >= 2) return {};
  const bool is_last = record.members.size() == 2;
  const bool is_no_copy = leaving != nullptr ? !leaving->sound : record.is_barred(name);
  if (record.growing || (is_no_copy && !is_last)) return {};
  return fail(ErrorCode::kConflict, "without {}, {}. So it keeps its place; {}, or pass --accept-one-copy",
              name,
              is_last ? "writes would be saved on one disk"
                      : "no standby that may lead is known to have all the data",
              is_last ? "first add another node" : "wait until another serves");
}

}  // namespace tideline
