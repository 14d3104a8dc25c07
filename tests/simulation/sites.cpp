#include "simulation/sites.h"

#include <regex>

#include "node/config/repo_settings.h"
#include "repo/archive/fence.h"
#include "repo/backup/backup_list.h"
#include "shard/sites.h"

namespace tideline::simulation {

// A schedule of backups would expire what a site that is away still needs.
Shape Sites::shape() {
  return {.adjust = [](Config& config) {
    config.backup_at.reset();
    config.second_repo = kSecondRepo;
    config.second_values["repo_compression"] = std::to_string(config.repo_compression);
  }};
}

Sites::Sites(Script& script)
    : east{script.shard.settings.shard, "second", script.shard.members()}, script_(script) {
  script.sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount bigint NOT NULL, receipt text)");
}

Host& Sites::add_western_host(const std::function<void(Config&)>& adjust) {
  Config config = script_.shard.config_for(fmt::format("w{}", western_hosts_.size() + 1));
  config.shard = west.name;
  std::swap(config.repo, config.second_repo);
  adjust(config);
  Host& host = western_hosts_.emplace_back(config.name, config, script_.shard.store);
  host.machine.mounts["second"].disk = script_.shard.second_store;
  world().network.route_to(host.machine);
  west.hosts.push_back(&host);
  return host;
}

void Sites::found_west(const std::function<void(Config&)>& adjust, Duration delay) {
  await_copy(east);
  std::vector<Member> members;
  while (members.size() < 3) members.push_back(add_western_host(adjust).member());
  ShardRecord first = ShardRecord::fresh(west.name, members);
  first.id = record(east).id;
  first.follows = kSecondRepo;
  first.follow_delay = delay;
  must("registering", ShardStore(EtcdOptions()).create(first));
  await_health(west);
}

const ShardRecord& Sites::record(const Site& site) const {
  return script_.shard.etcd.newest_records.at(site.name);
}

std::shared_ptr<repo::Repository> Sites::repository_of(const Site& site) const {
  return must("opening",
              repo::Repository::open(repository_options(site.hosts.front()->config, record(site).id)));
}

void Sites::await(std::string_view what, const std::function<bool()>& holds) {
  if (eventually(kRecoveryTime, holds)) return;
  std::string western;
  for (const Host* host : west.hosts) {
    if (host->status)
      western += fmt::format("[{} is {}: {}] ", host->config.name, name_of(host->status->state),
                             host->status->reason);
  }
  broken("stuck", "waiting until {}: {}{}", what, script_.shard.describe(), western);
}

Host* Sites::primary(const Site& site) const {
  const auto found = std::ranges::find_if(site.hosts, [&](const Host* host) {
    return host->is(NodeState::kPrimary) && host->status->history.newest() == record(site).claimed;
  });
  return found != site.hosts.end() ? *found : nullptr;
}

Host& Sites::await_primary(const Site& site) {
  await("a primary serves", [&] { return primary(site) != nullptr; });
  return *primary(site);
}

void Sites::await_health(const Site& site) {
  const auto is_well = [&](const Host* host) {
    if (!host->up()) return host->down_until > true_time() + kRecoveryTime;
    if (!host->serves() || host->has_gap()) return false;
    const ShardRecord& present = record(site);
    if (!present.follows.empty())
      return host->status->follow && host->status->history.newest() > present.claimed;
    return host == primary(site) ||
           (host->status->following == present.primary && host->status->history.newest() == present.claimed);
  };
  pass(1s);  // A status is a moment old.
  await(site.name + " is healthy", [&] { return std::ranges::all_of(site.hosts, is_well); });
}

void Sites::await_same_rows(const Site& follower, const Site& leader) {
  const Client::Rows rows = sql(leader, kRows);
  for (const Host* host : follower.hosts)
    await(host->config.name + " shows all payments",
          [&] { return Script::try_sql(*host, kRows, 2s) == rows; });
}

void Sites::await_fence(const Site& site) {
  await(site.name + " has met the fence",
        [&] { return !record(site).fenced_in.empty() && std::ranges::none_of(site.hosts, &Host::serves); });
}

Client::Rows Sites::sql(const Site& site, std::string_view text) {
  return must(text, Script::try_sql(await_primary(site), text));
}

void Sites::back_up(const Site& site) {
  const repo::BackupRequest request{.id = random_hex(8)};
  Host& host = await_primary(site);
  must("a backup",
       script_.command("backup create", host, [request](Node& node) { return node.start_backup(request); }));
  const auto repository = repository_of(site);
  await("the backup is complete", [&] {
    const auto overview = repo::overview(*repository, {});
    return overview && std::ranges::any_of(overview->backups, [&](const repo::BackupInfo& backup) {
             return backup.id == request.id && backup.state == repo::BackupState::kComplete;
           });
  });
}

void Sites::await_copy(const Site& site) {
  pass(5s);  // Until the primary has looked for backups to copy.
  const Lsn saved = await_primary(site).status->saved;
  await("the far repository is current", [&] {
    const Host* host = primary(site);
    const auto second = host != nullptr ? host->status->second_repo : std::nullopt;
    return second && second->archived >= saved && second->backups_lacking == 0U;
  });
}

void Sites::compare_pages_of(const Site& site) {
  await_health(site);
  require_same_pages(record(site), site.hosts, await_primary(site));
}

Result<PromotionSummary> Sites::promote(const Site& site, const PromotionRequest& request) {
  const auto log_of = [](const Host* host) {
    return host->serves() ? LogTip{host->status->history.newest(), host->status->flushed} : LogTip();
  };
  return script_.command("promote", **std::ranges::max_element(site.hosts, {}, log_of),
                         [request](Node& node) { return node.promote(request, {}); });
}

void Sites::follow(const Site& site, const Site& leader) {
  const auto is_taken_over = [&](const Site& owner) {
    return repo::was_taken_over(*repository_of(owner), record(site).claimed, {}).value_or(false);
  };
  await("the other site archives", [&] { return is_taken_over(leader); });
  const Site& owner = dice().one_in(2) && is_taken_over(site) ? site : leader;
  tell("COMMAND follow {}", owner.hosts.front()->config.repo);
  must("following", ShardStore(EtcdOptions()).update(site.name, [&](ShardRecord& present) -> Result<> {
    present = as_follower(present, owner.hosts.front()->config.repo, random_id());
    return {};
  }));
}

void Sites::power_off(const Site& site) {
  for (Host* host : site.hosts) Script::power_off(*host);
}

void Sites::power_on(const Site& site) {
  for (Host* host : site.hosts) host->down_until = {};
}

void Sites::set_cut_off(bool cut_off) const {
  tell("SITES {}", cut_off ? "cut off" : "joined");
  for (const Site* site : {&east, &west}) {
    for (Host* host : site->hosts)
      host->machine.mounts.at(site->far_mount).failing_until = cut_off ? true_time() + kUntilStarted : Time();
  }
}

Task Sites::pay_at(const Site& site) {
  return start_task("payer", [this, &site](const std::stop_token& stop) { pay(site, stop); });
}

void Sites::pay(const Site& site, const std::stop_token& stop) {
  constexpr Duration kPatience = 2s;
  for (; !stop.stop_requested(); pass(50ms)) {
    const Host* host = primary(site);
    if (host == nullptr) continue;
    for (auto client = Client::connect(host->config, kPatience); client && !stop.stop_requested();
         pass(20ms)) {
      const std::string amount = std::to_string(++last_amount_);
      const Result<Client::Rows> rows =
          client->query(fmt::format("INSERT INTO payments (amount, receipt) VALUES ({}, '{}') RETURNING id",
                                    amount, dice().one_in(8) ? random_hex(4000) : ""),
                        kPatience);
      if (!rows) break;
      const std::string& id = acknowledged_[amount] = rows->at(0).at(0);
      if (!ids_.insert(id).second) broken("sequence value reused", "{} gave {} again", host->config.name, id);
    }
  }
}

void Sites::await_payments(std::size_t more) {
  await("payments go on", [&, goal = ids_.size() + more] { return ids_.size() >= goal; });
}

std::set<std::string> Sites::listed_amounts(const Site& site) {
  const std::regex amount_in_row(R"(=\(\d+, (\d+),)");
  std::set<std::string> amounts;
  for (Host* host : site.hosts) {
    const auto report = script_.command("discarded", *host, [](Node& node) { return node.discarded(); });
    // An earlier list is of an earlier term.
    if (!report || term_of(report->timeline) != term_of(record(site).claimed)) continue;
    for (const DiscardedTransaction& transaction : report->transactions) {
      for (const sql::DescribedWrite& write : transaction.writes) {
        const std::string row = write.after.substr(0, 100);
        if (std::smatch found; std::regex_search(row, found, amount_in_row)) amounts.insert(found[1]);
      }
    }
  }
  return amounts;
}

std::size_t Sites::account_for_payments(const Site& site, const Site* returned) {
  const std::set<std::string> listed =
      returned != nullptr ? listed_amounts(*returned) : std::set<std::string>();
  std::map<std::string, std::string> present;
  for (const auto& row : sql(site, kRows)) {
    if (listed.contains(row.at(0)))
      broken("wrong list", "{} has the listed payment {}", site.name, row.at(0));
    present[row.at(0)] = row.at(1);
  }
  const std::size_t lost =
      std::erase_if(acknowledged_, [&](const auto& paid) { return listed.contains(paid.first); });
  for (const auto& [amount, id] : acknowledged_) {
    if (present[amount] != id)
      broken("lost write", "the payment {} is neither at {} nor listed", amount, site.name);
  }
  return lost;
}

}  // namespace tideline::simulation
