#include "shard/rehearsal.h"

#include <fmt/format.h>

#include <algorithm>

#include "shard/sync_set.h"

namespace tideline {
namespace {

std::string weakness_of_primary(const ShardRecord& record, Reports reached) {
  Names partners;
  for (const NodeReport& other : reached) {
    if (other.hears_primary && may_be_sync(record, record.primary, other.name))
      partners.push_back(other.name);
  }
  if (partners.size() > 1 || record.members.size() == 1) return "";
  if (partners.empty()) return fmt::format("No standby that {} reaches may save its writes", record.primary);
  return fmt::format("If {} failed, commits would stop: no other standby that {} reaches may save its writes",
                     partners.front(), record.primary);
}

std::string weakness_of_standby(ShardRecord record, const std::string& self, Reports reached) {
  std::vector<NodeReport> survivors;
  for (NodeReport report : reached) {
    report.hears_primary = false;
    if (report.name != record.primary) survivors.push_back(std::move(report));
  }
  record.paused = false;  // That is the operator's own doing.
  const Candidacy candidacy = consider_claim(record, self, survivors, Mandate::kNone);
  if (candidacy.verdict != Candidacy::Verdict::kWait) return "";
  if (record.is_barred(self)) return self + " is barred";
  Names unreached;
  for (const Member& member : record.members) {
    if (member.name != record.primary && report_of(reached, member.name) == nullptr)
      unreached.push_back(member.name);
  }
  if (!unreached.empty()) return fmt::format("{} cannot reach {}", self, fmt::join(unreached, " or "));
  return fmt::format("{} would be {}", self, cause_in(candidacy.reason));
}

}  // namespace

std::string_view cause_in(std::string_view reason) { return reason.substr(0, reason.find(';')); }

Rehearsal rehearse(const ShardRecord& record, const std::string& self, Reports reached) {
  if (self == record.primary) return {self, true, weakness_of_primary(record, reached)};
  return {self, false, weakness_of_standby(record, self, reached)};
}

Names fatal_losses(std::span<const Rehearsal> all) {
  Names losses;
  Names obstacles;
  bool has_successor = false;
  for (const auto& [name, as_primary, weakness] : all) {
    if (!as_primary && weakness.empty()) has_successor = true;
    if (weakness.empty()) continue;
    if (as_primary) {
      losses.push_back(weakness + ". It takes two outside the primary's zone that are not barred.");
    } else {
      obstacles.push_back(weakness);
    }
  }
  if (!has_successor && !obstacles.empty()) {
    losses.push_back(
        fmt::format("If the primary failed, no node could take over: {}.", fmt::join(obstacles, "; ")));
  }
  return losses;
}

}  // namespace tideline
