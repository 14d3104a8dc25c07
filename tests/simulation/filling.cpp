#include "simulation/filling.h"

#include <fmt/ranges.h>

#include "node/config/repo_settings.h"
#include "repo/restore/pin.h"
#include "repo/upkeep/expire.h"

namespace tideline::simulation {
namespace {

constexpr Duration kPatience = 30s;
constexpr std::uint64_t kStockRows = 1500;
// Every fifth is a large value.
constexpr std::string_view kNote = "repeat(md5(k || '-' || ({})), CASE k % 5 WHEN 0 THEN 300 ELSE 40 END)";
constexpr auto kSteps = std::to_array<std::string_view>(
    {"absent.written", "absent.synced", "absent.laid_out", "fill.before_sync", "fill.before_whole"});

std::string note_at(std::string_view turns) { return fmt::format(kNote, turns); }

void add_files(const std::shared_ptr<simulated::Entry>& entry,
               std::vector<std::shared_ptr<simulated::Entry>>& files) {
  if (!entry->folder && entry->contents.size() > 0) files.push_back(entry);
  for (const auto& [name, inner] : entry->names) add_files(inner, files);
}

}  // namespace

Filling::Filling(Shard& shard, Load& load, Faults& faults, Restores& restores)
    : shard_(shard), faults_(faults) {
  const std::string stock = fmt::format(
      "CREATE TABLE stock (k int PRIMARY KEY, turns int, note text);"
      "INSERT INTO stock SELECT k, 0, {} FROM generate_series(0, {}) k",
      note_at("0"), kStockRows - 1);
  must("stocking",
       must("stocking", Client::connect(shard.primary().config, kPatience)).query(stock, kPatience));
  for (const Host* host : shard.members()) audit_stock(*host);
  user_ = start_task("stock", std::bind_front(&Filling::use_stock, this));
  const std::string older = restores.back_up(shard.primary());
  pass(dice().between(0s, 2s));
  restores.back_up(shard.primary(), dice().one_in(2));
  pass(dice().between(0s, 2s));
  user_ = {};
  load.stop_writing();
  must("archiving",
       shard.primary().ask<Lsn>(kRecoveryTime, [](Node& node) { return node.restore_point("end", {}); }));

  world().at_fault_point = [this, usual = world().at_fault_point](std::string_view point) -> Result<> {
    if (point == "absent.synced") count("batches of absent pages stored");
    if (point != "fill.batch" || !holds_) return usual(point);
    const Time until = true_time() + dice().spread(1s, 300s);
    if (true_time() > held_until_.try_emplace(world().scheduler.process().machine, until).first->second)
      return {};
    return fail(ErrorCode::kUnavailable, "held back");
  };
  // A schedule may have expired the older one.
  restore_from(shard.settings.backup_at || dice().one_in(2) ? "" : older);
  load.start_writing();
  user_ = start_task("stock", std::bind_front(&Filling::use_stock, this));
}

Config Filling::origin_settings() const {
  Config settings = shard_.settings;
  settings.repo = Path("/origin") / Path(settings.repo).filename();
  return settings;
}

std::shared_ptr<repo::Repository> Filling::origin() const {
  return must("opening the origin", repo::Repository::open(repository_options(origin_settings())));
}

void Filling::restore_from(const std::string& backup) {
  tell("RESTORE the whole shard on demand");
  shard_.found_anew();
  restore_on_demand(shard_.hosts.front(), origin_settings(), {.backup = backup}, false);
  for (Host& host : shard_.hosts) host.down_until = true_time() + dice().between(0s, 1s);
}

void Filling::use_stock(const std::stop_token& stop) {
  while (sleep_for(dice().between(10ms, 300ms), stop)) {
    const Host& host = *dice().pick(shard_.members());
    auto client = Client::connect(host.config, 1s);
    if (!client) continue;
    const std::uint64_t key = dice().below(kStockRows);
    std::string sql = fmt::format("SELECT turns, note = {} FROM stock WHERE k = {}", note_at("turns"), key);
    if (host.is(NodeState::kPrimary)) {
      sql += fmt::format("; UPDATE stock SET turns = turns + 1, note = {} WHERE k = {} RETURNING turns",
                         note_at("turns + 1"), key);
    }
    const auto rows = client->query(sql, 3s);
    if (!rows) {
      if (rows.error().message.contains("not been restored")) count("statements that lacked a page");
      require_excusable(rows.error(), host);
      continue;
    }
    if (rows->empty() || rows->front().back() != "t")
      broken("wrong restore", "{} has {} for row {} of the stock", host.machine.name, *rows, key);
    turns_[key] = std::max<std::uint64_t>(turns_[key], std::stoull(rows->back().front()));
  }
}

void Filling::audit_stock(const Host& host) const {
  const auto has_all = [&] {
    auto client = Client::connect(host.config, kPatience);
    const auto rows = client ? client->query(fmt::format("SELECT turns FROM stock WHERE note = {} ORDER BY k",
                                                         note_at("turns")),
                                             kPatience)
                             : fail(client.error());
    if (!rows) return false;
    if (rows->size() != kStockRows)
      broken("wrong restore", "{} has {} right rows of the stock", host.machine.name, rows->size());
    return std::ranges::all_of(
        turns_, [&](const auto& row) { return std::stoull((*rows)[row.first][0]) >= row.second; });
  };
  if (!eventually(kRecoveryTime, has_all))
    broken("lost write", "{} lacks changes of the stock", host.machine.name);
}

void Filling::spoil_an_object(Duration lasts) {
  simulated::Volume& volume = shard_.origin->volume;
  std::vector<std::shared_ptr<simulated::Entry>> files;
  add_files(volume.find(origin_settings().repo), files);
  // The larger of a few, as those hold the pages.
  const auto file = std::ranges::max({dice().pick(files), dice().pick(files), dice().pick(files)}, {},
                                     [](const auto& each) { return each->contents.size(); });
  const auto flip = [&volume, file, at = dice().below(file->contents.size())] {
    Bytes byte(1, '\0');
    file->contents.read(at, byte);
    volume.write(*file, at, Bytes(1, static_cast<char>(~byte[0])));
  };
  flip();
  start_task("mender", [=](const std::stop_token&) {
    pass(lasts);
    flip();
  }).detach();
}

void Filling::inject_one() {
  const Duration lasts = dice().spread(100ms, 5s);
  calm_at_ = std::max(calm_at_, true_time() + lasts + 1ms);
  const std::uint64_t way = dice().below(5);
  tell("FAULT {} of the origin for {:.2f} s", way, to_seconds(lasts));
  count("fault: origin");
  if (way == 0) return spoil_an_object(lasts);
  if (way == 1) return (void)repo::expire(*origin(), 1, false, {});
  if (way == 2) {
    return faults_.set_trap(dice().pick(kSteps), [lasts](Host& host) {
      dice().one_in(3) ? host.kill(lasts) : host.cut_power(lasts);
    });
  }
  for (Host& host : shard_.hosts) {
    simulated::Mount& mount = host.machine.mounts.at("origin");
    Time& until = way == 3 ? mount.hung_until : mount.failing_until;
    until = std::max(until, true_time() + lasts);
  }
}

void Filling::wait_out() const {
  if (true_time() < calm_at_) pass(calm_at_ - true_time());
}

void Filling::finish() {
  user_ = {};
  const auto lacks_pages = [](const Host* host) {
    return !host->status || host->status->pages.absent_bytes > 0;
  };
  count("members that lacked pages to the end", std::ranges::count_if(shard_.members(), lacks_pages));
  audit_stock(*dice().pick(shard_.members()));
  holds_ = false;
  if (!eventually(kRecoveryTime, [&] { return std::ranges::none_of(shard_.members(), lacks_pages); }))
    broken("stuck", "a member does not become whole: {}", shard_.describe());
  if (!eventually(kRecoveryTime, [&] {
        return std::ranges::all_of(
            must("listing pins", repo::list_pins(*origin(), {})),
            [](const repo::Pin& pin) { return pin.is_for_other() || pin.timeline_in_doubt() != 0; });
      }))
    broken("stuck", "the pin is not released: {}", shard_.describe());
  for (Host& host : shard_.hosts) host.machine.mounts.at("origin").failing_until = simulated::kForever;
  for (const Host* host : shard_.members()) audit_stock(*host);
}

}  // namespace tideline::simulation
