#include "simulation/commands.h"

#include "runtime/task.h"

namespace tideline::simulation {
namespace {

constexpr Duration kPatience = 10s;

template <class T>
Result<> status_of(const Result<T>& outcome) {
  if (!outcome) return fail(outcome.error());
  return {};
}

template <class Work>
Result<> run_on(Host& host, Work work) {
  return host.ask<void>(kPatience, [work](Node& node) { return status_of(work(node)); });
}

// For a command that must not take effect after it has been undone. It stays under way for as long as it
// runs.
template <class Work>
Result<> run_to_its_end_on(Host& host, Work work) {
  const auto running = std::make_shared<bool>(false);
  const std::uint64_t starts = host.starts;
  Result<> outcome = run_on(host, [work, running](Node& node) {
    *running = true;
    auto done = work(node);
    *running = false;
    return done;
  });
  while (*running && host.up() && host.starts == starts) pass(100ms);
  return outcome;
}

}  // namespace

Commands::Commands(Shard& shard, Restores& restores) : shard_(shard), restores_(restores) {
  for (Kind& kind : kinds()) {
    if (chosen_.empty() || !dice().one_in(2)) chosen_.push_back(std::move(kind));
  }
}

std::vector<Commands::Kind> Commands::kinds() {
  // clang-format off
  return {
    {"switchover", [this](Host& host) { return status_of(switchover(dice().one_in(3) ? "" : host.config.name)); }},
    {"failover", [](Host& host) { return run_on(host, [](Node& node) { return node.failover(std::nullopt, {}); }); }},
    {"resync", [](Host& host) { return run_on(host, [](Node& node) { return node.resync({}); }); }},
    {"rewind", [](Host& host) { return run_on(host, [](Node& node) { return node.rewind(dice().one_in(2), {}); }); }},
    {"checkpoint", [](Host& host) {
       return run_on(host, [](Node& node) { return node.checkpoint(dice().one_in(2) ? 0s : 2s, {}); });
     }},
    {"pause or resume", [](Host& host) { return run_on(host, [](Node& node) { return node.set_paused(dice().one_in(2)); }); }},
    {"bar or unbar", [this](Host& host) {
       return run_to_its_end_on(shard_.primary(), [&host](Node& node) { return node.set_barred(host.config.name, dice().one_in(2), true); });
     }},
    {"node add", [this](Host&) -> Result<> {
       if (additions_++ >= 2 || add_member() == nullptr) return fail(ErrorCode::kUnavailable, "not now");
       return {};
     }},
    {"node remove", [this](Host& host) { return remove_member(host); }},
    {"backup create", [this](Host& host) { return restores_.start_backup(host); }},
    {"backup expire", [this](Host&) { return restores_.expire(1 + dice().below(2)); }},
    {"restore-point", [this](Host&) { return restores_.make_restore_point(); }},
  };
  // clang-format on
}

void Commands::issue_one() {
  ++under_way_;
  start_task("operator", [this](const std::stop_token&) {
    const Kind& kind = dice().pick(chosen_);
    Host& host = *dice().pick(shard_.members());
    tell("COMMAND {} ({})", kind.name, host.machine.name);
    const Result<> outcome = kind.run(host);
    tell("COMMAND {} ({}): {}", kind.name, host.machine.name, outcome ? "done" : outcome.error().message);
    count(outcome ? fmt::format("command: {}", kind.name) : "commands refused or cut short");
    --under_way_;
  }).detach();
}

Result<std::string> Commands::switchover(const std::string& to) {
  const auto chosen =
      shard_.primary().ask<std::string>(kPatience, [to](Node& node) { return node.switchover(to); });
  if (chosen && !to.empty() && *chosen != to)
    broken("wrong primary", "a switchover to {} chose {}", to, *chosen);
  return chosen;
}

// The node runs whether or not it was registered, as it would after a command that timed out.
Host* Commands::add_member() {
  Host& added = shard_.add_host();
  return run_on(shard_.primary(), [&added](Node& node) { return node.add_member(added.member(), false, ""); })
             ? &added
             : nullptr;
}

// A shard of three or more keeps at least three, however many of these commands take effect late.
Result<> Commands::remove_member(Host& host) {
  if (shard_.members().size() - removals_ <= 3) return fail(ErrorCode::kInvalid, "too few would be left");
  ++removals_;
  return run_on(shard_.primary(), [&host](Node& node) { return node.remove_member(host.config.name, true); });
}

bool Commands::resync_if_damaged(Host& host) {
  if (host.damaged && host.is(NodeState::kPrimary)) (void)switchover("");
  if (host.damaged && run_on(host, [](Node& node) { return node.resync({}); })) {
    pass(200ms);  // For its status.
    host.damaged = false;
  }
  return !host.damaged;
}

bool Commands::undo_restrictions() {
  const ShardRecord record = shard_.record();
  Host& via = *dice().pick(shard_.members());
  if (record.paused) (void)run_on(via, [](Node& node) { return node.set_paused(false); });
  for (const std::string& name : record.barred)
    (void)run_on(via, [name](Node& node) { return node.set_barred(name, false, false); });
  return under_way_ == 0 && !record.paused && record.barred.empty();
}

}  // namespace tideline::simulation
