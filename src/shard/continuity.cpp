#include "shard/continuity.h"

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>

namespace tideline {
namespace {

using Json = nlohmann::json;

EtcdProcesses decode(ByteView value) {
  try {
    const Json json = Json::parse(value);
    return {json.at("members"), json.at("running")};
  } catch (const Json::exception&) {
    return {};
  }
}

}  // namespace

RanOn ran_on_between(const EtcdProcesses& noted, const EtcdProcesses& present) {
  EtcdProcesses same{.members = std::max(noted.members, present.members)};
  std::ranges::set_intersection(noted.running, present.running, std::back_inserter(same.running));
  if (!same.are_majority()) return {};
  RanOn ran_on{.all = same.running.size() == same.members};
  for (const auto& [member, process] : present.by_member) {
    if (std::ranges::binary_search(same.running, process)) ran_on.members.insert(member);
  }
  return ran_on;
}

Result<> Continuity::note(const Step& prove, const std::stop_token& stop) const {
  const EtcdProcesses seen = etcd_.processes(stop);
  if (!seen.are_majority()) return fail(ErrorCode::kUnavailable, "most members of etcd show no metrics");
  const Result<EtcdEntry> stored = etcd_.get(key_, stop);
  if (!stored && stored.error().code != ErrorCode::kNotFound) return fail(stored.error());
  // One that is silent now may still count later.
  if (const EtcdProcesses noted = stored ? decode(stored->value) : EtcdProcesses();
      noted.members == seen.members && std::ranges::includes(noted.running, seen.running))
    return {};
  TRY(prove());
  const Json json = {{"members", seen.members}, {"running", seen.running}};
  TRY(etcd_.swap(key_, stored ? stored->revision : 0,
                 json.dump(-1, ' ', false, Json::error_handler_t::replace), stop));
  return {};
}

RanOn Continuity::ran_on(const Step& read_record, const std::stop_token& stop) const {
  const Result<EtcdEntry> stored = etcd_.get(key_, stop);
  return stored && read_record() ? ran_on_between(decode(stored->value), etcd_.processes(stop)) : RanOn();
}

}  // namespace tideline
