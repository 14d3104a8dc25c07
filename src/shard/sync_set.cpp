#include "shard/sync_set.h"

#include <algorithm>
#include <iterator>
#include <tuple>

namespace tideline {
namespace {

bool may_save(const ShardRecord& record, std::string_view name) {
  return record.member(name) != nullptr && !record.is_barred(name) && !record.is_newcomer(name);
}

}  // namespace

bool may_be_sync(const ShardRecord& record, std::string_view primary, std::string_view standby) {
  const Member* leader = record.member(primary);
  const Member* other = record.member(standby);
  if (leader == nullptr || leader == other || record.is_newcomer(primary) || !may_save(record, standby))
    return false;
  const auto elsewhere = [&](const Member& member) {
    return !member.zone.empty() && member.zone != leader->zone && may_save(record, member.name);
  };
  return elsewhere(*other) || std::ranges::none_of(record.members, elsewhere);
}

Seats choose_sync_set(const ShardRecord& record, const std::string& primary, const Seats& current,
                      std::span<const StandbyFitness> standbys) {
  if (record.members.size() == 1) return {};
  std::vector<StandbyFitness> left;
  const auto take = [&](const auto& allowed) {
    std::ranges::copy_if(standbys, std::back_inserter(left), [&](const StandbyFitness& standby) {
      return standby.fitness != Fitness::kLost && allowed(standby.name);
    });
  };
  take([&](const std::string& name) { return may_be_sync(record, primary, name); });
  // Until the other zone is there, the primary's own is better than its disk alone.
  if (left.empty() && current.empty() && record.growing)
    take([&](const std::string& name) { return may_save(record, name); });
  if (left.empty()) return current;
  const Fitness best = std::ranges::max(left, {}, &StandbyFitness::fitness).fitness;

  const auto is_seated = [&](const StandbyFitness& standby) {
    return std::ranges::count(current, standby.name, &Seat::name) > 0;
  };
  // When every standby is slow, no other set is better.
  const Fitness to_stay = best == Fitness::kFitToJoin ? Fitness::kFitToStay : Fitness::kFar;
  std::erase_if(
      left, [&](const StandbyFitness& each) { return each.fitness < (is_seated(each) ? to_stay : best); });

  Seats chosen;
  const auto handicap = [&](const StandbyFitness& standby) {
    const bool zone_taken = std::ranges::any_of(chosen, [&](const Seat& taken) {
      return record.member(taken.name)->zone == record.member(standby.name)->zone;
    });
    const bool outclassed = standby.fitness < std::min(best, Fitness::kFitToStay);
    // A second zone comes before a seat, or one restart would leave both seats in one zone for good.
    return std::tuple(outclassed, zone_taken, !is_seated(standby), standby.name);
  };
  while (chosen.size() < kSyncSetSize && !left.empty()) {
    const auto next = std::ranges::min_element(left, {}, handicap);
    chosen.push_back({next->name, next->incarnation});
    left.erase(next);
  }
  std::ranges::sort(chosen);
  return chosen;
}

Seats absent_sync_set(const ShardRecord& record, const std::string& primary, const Seats& current) {
  Seats seats;
  for (const Seat& seat : current) {
    if (may_be_sync(record, primary, seat.name)) seats.push_back({seat.name, kAbsent});
  }
  return seats;
}

Seats SyncSet::counted() const {
  Seats both;
  std::ranges::set_intersection(recorded_, wanted_, std::back_inserter(both));
  return both;
}

}  // namespace tideline
