#include "cli/slow_commits.h"

#include <fmt/format.h>

#include <cmath>

#include "node/config/units.h"

namespace tideline::cli {
namespace {

constexpr double kSlowSeconds = 0.05;
constexpr double kLongLockSeconds = 5;
// Of its cores. A node that waits for the processor while it uses fewer is kept from them.
constexpr double kBusyShare = 0.7;

double waiting_in(const Json& commits) {
  double all = 0;
  for (const Json& sessions : commits.at("waiting")) all += sessions.get<double>();
  return all;
}

std::string main_cause(const Json& commits) {
  const Json& waiting = commits.at("waiting");
  return std::max_element(waiting.begin(), waiting.end()).key();
}

bool is_overloaded(const Json& commits) {
  return commits.at("cores_used") >= kBusyShare * commits.at("cores").get<double>();
}

std::string describe_lock(const Json& holder) {
  if (holder.is_null()) return "each other's locks";
  return fmt::format("a lock of session {} (user {}, from {}), which is {} and has been open for {}",
                     holder.at("id").dump(), holder.at("user").get<std::string>(),
                     holder.at("client_address").get<std::string>(), holder.at("state").get<std::string>(),
                     format_duration(std::chrono::milliseconds(
                         std::lround(holder.value("transaction_seconds", 0.0) * 1000))));
}

struct Finding {
  std::string what;
  std::string next_step;
};

Finding explain(const std::string& cause, const Json& commits) {
  const std::string node = commits.at("node");
  if (cause == "lock") {
    const Json& holder = commits.at("holder");
    return {describe_lock(holder), holder.is_null()
                                       ? "See: tideline sessions list"
                                       : "End it with: tideline sessions kill " + holder.at("id").dump()};
  }
  if (cause == "disk") return {"the disk of " + node, "Look at that disk, or run: tideline switchover"};
  if (cause == "standby") {
    return {fmt::format("a synchronous standby, {}", fmt::join(commits.at("sync_set").get<Names>(), " or ")),
            "Look at their disks and at the network to them."};
  }
  if (cause == "flow_control") {
    const Json& why = commits.at("flow_control");
    return {"flow control: " + (why.is_null() ? "clean-up is behind" : why.get<std::string>()),
            "The shard takes no more than it can work off."};
  }
  const std::string use = fmt::format("{} uses {:.1f} of its {} cores", node,
                                      commits.at("cores_used").get<double>(), commits.at("cores").dump());
  if (is_overloaded(commits))
    return {"the processor, which is overloaded: " + use, "Offer less, or give it more cores."};
  return {"the processor, although " + use, "Something else on its machine starves it, or it has a quota."};
}

}  // namespace

Json ask_about_commits(const ShardLink& link, const Survey& survey) {
  const NodeView* primary = survey.primary();
  if (primary == nullptr || primary->status.at("sessions") == 0) return {};
  Result<Json> commits = link.call(primary->member, "commits", Json::object(), {.silence_limit = 3s});
  if (!commits) return {};
  commits->update({{"node", primary->member.name},
                   {"sync_set", survey.record.value_or(ShardRecord()).sync_set},
                   {"flow_control", primary->status.value("writes_wait_for", Json())}});
  return *std::move(commits);
}

std::string describe_commits(const Json& commits) {
  const std::string rate = fmt::format("{:.0f} a second", commits.at("per_second").get<double>());
  const double waiting = waiting_in(commits);
  if (waiting < 1) return rate;
  return fmt::format("{}; {:.0f} waiting, most for {}", rate, waiting,
                     explain(main_cause(commits), commits).what);
}

std::optional<std::string> problem_with(const Json& commits) {
  if (commits.is_null()) return std::nullopt;
  const Json& holder = commits.at("holder");
  // The holder is old, and somebody waited for a lock at every look.
  const bool long_lock = !holder.is_null() && holder.value("transaction_seconds", 0.0) >= kLongLockSeconds &&
                         commits.at("waiting").at("lock") >= 1;
  const std::string cause = long_lock ? "lock" : main_cause(commits);
  const double waiting = waiting_in(commits);
  // By Little's law, the sessions that wait are the rate times the wait.
  const bool slow = waiting >= 2 && waiting > kSlowSeconds * commits.at("per_second").get<double>();
  // At its limit a node may answer quickly, while the queue is at its clients.
  const bool at_limit = (cause == "flow_control" || cause == "processor") &&
                        commits.at("waiting").at(cause) >= 2 * commits.at("cores").get<double>();
  if (!long_lock && !slow && !at_limit) return std::nullopt;
  const Finding finding = explain(cause, commits);
  return fmt::format("Commits wait for {}. {}", finding.what, finding.next_step);
}

}  // namespace tideline::cli
