#include "simulation/faults.h"

#include "runtime/task.h"

namespace tideline::simulation {
namespace {

constexpr std::size_t kMostHosts = 9;

// The starts of fault points' names.
constexpr auto kDelicateSteps = std::to_array<std::string_view>(
    {"election.",     "election.fenced", "fence.",      "promotion.",   "promotion.recorded",
     "sync_set.",     "switchover.",     "follow.",     "rewind.",      "rewind.before_",
     "resync.",       "catch_up.",       "checkpoint.", "pages.",       "control.",
     "log.sync",      "log.segment.",    "log.before_", "log.restart.", "log.kept.",
     "archive.",      "backup.",         "expire.",     "txn.clean.",   "stream.before_ack",
     "stream.relay.", "leap.before_",    "gap."});

void later(Duration delay, std::function<void()> action) {
  start_task("timer", [delay, action = std::move(action)](const std::stop_token&) {
    pass(delay);
    action();
  }).detach();
}

void extend(Time& until, Time to) { until = std::max(until, to); }

Bytes bytes_in(const simulated::Entry& file) {
  Bytes bytes(file.contents.size(), '\0');
  file.contents.read(0, bytes);
  return bytes;
}

std::vector<std::uint64_t> differing_blocks(const simulated::Contents& one,
                                            const simulated::Contents& other) {
  std::vector<std::uint64_t> blocks;
  for (std::uint64_t block = 0; block * simulated::Contents::kBlockBytes < std::min(one.size(), other.size());
       ++block) {
    const auto left = one.block(block);
    const auto right = other.block(block);
    if (left != right && (!left || !right || *left != *right)) blocks.push_back(block);
  }
  return blocks;
}

// Those that differ, by the name in the data folder that they are under.
std::map<std::string, std::vector<Path>> changed_files(const Path& data_dir, const simulated::Volume& present,
                                                       const simulated::Volume& older) {
  std::map<std::string, std::vector<Path>> changed;
  for (const auto& [name, entry] : present.find(data_dir)->names) {
    std::vector<Path> paths{data_dir / name};
    for (const auto& inner : entry->names) paths.push_back(data_dir / name / inner.first);
    for (const Path& path : paths) {
      const auto then = older.find(path);
      if (then && !differing_blocks(then->contents, present.find(path)->contents).empty())
        changed[name].push_back(path);
    }
  }
  return changed;
}

}  // namespace

Faults::Faults(Shard& shard) : shard_(shard) {
  for (const Kind& kind : kinds()) {
    if (chosen_.empty() || !dice().one_in(2)) chosen_.insert(chosen_.end(), kind.weight, kind);
  }
  // So little log never fills a link, so it is said to, for three spells in four.
  const Duration spell = dice().one_in(3) ? Duration::max() : dice().spread(300ms, 20s);
  // Nor is so little worth packing, or sharing among threads, so half of the runs force each of those.
  std::set<std::string_view> overruled;
  for (const char* point :
       {"pages.share_by_cost", "pages.patches_by_size", "stream.threads_by_size", "replay.reader_deals",
        "resync.has_room", "leap.by_size", "gap.edits_by_size", "stream.stripes_by_need"}) {
    if (dice().one_in(2)) overruled.insert(point);
  }
  world().at_fault_point = [this, spell, overruled](std::string_view point) -> Result<> {
    if (overruled.contains(point)) return fail(ErrorCode::kUnavailable, "overruled");
    if (point == "routes.links_have_room" && true_time() / spell % 4 != 0)
      return fail(ErrorCode::kUnavailable, "full");
    if (point.starts_with("stream.relay.") || point == "stream.fetch")
      count(fmt::format("passes of {}", point));
    if (point == "resync.values_taken") count("packs that a resync fetched");
    if (point == "log.kept.before_keep") count("log segments kept");
    if (point == "log.kept.before_install") count("collections of kept log");
    if (point == "pages.give_back_places") count("returns of logged pages' space");
    if (point == "gap.before_edits") count("gaps filled with edits");
    if (point == "gap.before_whole") count("gaps filled");
    if (point == "gap.pack_installed") count("lots of values taken");
    if (point == "pages.merge") count("merges of pending edits");
    if (point == "checkpoint.patches_written") count("patch files written");
    if (point == "pages.read_patches") count("patch files read");
    spring_traps(point);
    return {};
  };
}

std::vector<Faults::Kind> Faults::kinds() {
  const auto slow = [this](Duration least, Duration most, Duration lasts) {
    return simulated::Slowness{dice().spread(least, most), end_after(lasts)};
  };
  // clang-format off
  return {
    {"power loss", 4, [](Host& host, Duration lasts) { host.cut_power(lasts); }},
    {"kill", 4, [](Host& host, Duration lasts) { host.kill(lasts); }},
    {"stop", 2, [](Host& host, Duration lasts) { host.stop(dice().one_in(2), lasts); }},
    {"power loss everywhere", 1, [this](Host&, Duration lasts) {
       for (Host& host : shard_.hosts) host.cut_power(dice().between(0s, lasts));
     }},
    {"trap", 6, [this](Host&, Duration lasts) { set_any_trap(lasts); }},
    {"freeze", 3, [this](Host& host, Duration lasts) {
       if (host.up()) extend(host.process->frozen_until, end_after(lasts));
     }},
    {"starved processor", 1, [this](Host& host, Duration lasts) {
       if (!host.up()) return;
       host.process->starvation = dice().spread(1ms, 100ms);
       host.process->starved_until = end_after(lasts);
     }},
    {"stalled disk", 3, [this](Host& host, Duration lasts) { extend(host.disk().stalled_until, end_after(lasts)); }},
    {"slow disk", 2, [=](Host& host, Duration lasts) { host.disk().slowness = slow(5ms, 300ms, lasts); }},
    {"failing disk", 1, [this](Host& host, Duration lasts) {
       host.disk_has_failed = true;
       host.mount().failing_until = end_after(lasts / 10);
     }},
    {"full disk", 1, [this](Host& host, Duration lasts) { fill_disk(host, lasts); }},
    {"lost folder", 3, [this](Host& host, Duration lasts) { lose_folder(host, lasts / 4); }},
    {"older file", 2, [this](Host& host, Duration) {
       const auto old = old_folders_.find(&host);
       if (old != old_folders_.end() && old->second.folders == host.folders) turn_back(host, old->second.volume, Files::kHarmless);
     }},
    {"replaced machine", 1, [this](Host& host, Duration lasts) { replace_machine(host, lasts); }},
    {"copied folder", 1, [this](Host& host, Duration lasts) { run_copy(host, lasts); }},
    {"one-way cut", 3, [this](Host& host, Duration lasts) {
       Machine& other = victim().machine;
       dice().one_in(2) ? cut(host.machine, other, lasts) : cut(other, host.machine, lasts);
     }},
    {"partition", 3, [this](Host&, Duration lasts) { split(lasts); }},
    {"isolation", 2, [this](Host& host, Duration lasts) {
       const bool hears = dice().one_in(2);
       for (Host& other : shard_.hosts) {
         cut(host.machine, other.machine, lasts);
         if (!hears) cut(other.machine, host.machine, lasts);
       }
     }},
    {"slow network", 1, [=, this](Host& host, Duration lasts) {
       const simulated::Slowness slowness = slow(5ms, 500ms, lasts);
       for (Host& other : shard_.hosts) host.machine.links[&other.machine].slowness = slowness;
     }},
    {"broken connections", 2, [](Host& host, Duration) { world().network.break_connections(host.machine, 1 + dice().below(3)); }},
    {"clock step", 1, [this](Host& host, Duration lasts) {
       host.machine.wall_error = dice().spread(100ms, 48h) * (dice().one_in(2) ? 1 : -1);
       later(end_after(lasts) - true_time(), [&host] { host.machine.wall_error = {}; });
     }},
    {"etcd away", 1, [this](Host&, Duration lasts) { extend(shard_.etcd.away_until, end_after(lasts)); }},
    {"cut from etcd", 2, [this](Host& host, Duration lasts) { cut_from_etcd(host, lasts); }},
    {"repository away", 2, [this](Host&, Duration lasts) { take_repository_away(2 * lasts); }},
    {"second repository away", 1, [this](Host&, Duration lasts) { take_repository_away(2 * lasts, "second"); }},
    {"repository hangs for a node", 1, [this](Host& host, Duration lasts) {
       extend(host.machine.mounts.at("store").hung_until, end_after(2 * lasts));
     }},
  };
  // clang-format on
}

void Faults::inject_one() {
  const Kind& kind = dice().pick(chosen_);
  Host& host = victim();
  const Duration lasts = dice().one_in(50) ? dice().between(10s, 20s) : dice().spread(100ms, 5s);
  tell("FAULT {} of {} for {:.2f} s", kind.name, host.machine.name, to_seconds(lasts));
  count(fmt::format("fault: {}", kind.name));
  end_after(lasts);
  if (dice().one_in(4) && !host.damaged)
    old_folders_.insert_or_assign(&host, OldFolder{host.disk().volume.copy(), host.folders});
  kind.inject(host, lasts);
}

Host& Faults::victim() { return dice().one_in(3) ? shard_.primary() : *dice().pick(shard_.members()); }

Time Faults::end_after(Duration lasts) {
  extend(calm_at_, true_time() + lasts);
  return true_time() + lasts;
}

void Faults::wait_out() {
  traps_.clear();
  while (true_time() < calm_at_) pass(calm_at_ - true_time());
  for (Host& host : shard_.hosts) {
    if (host.stray) host.kill(1000h);
  }
}

// A primary that starts alone has the only copy; see src/shard/README.md.
bool Faults::may_lose_disk_of(Host& host) {
  if (without_disk_ != nullptr && without_disk_->damaged) return false;
  if (without_disk_ != nullptr && without_disk_ != &host && !without_disk_->serves()) return false;
  const ShardRecord record = shard_.record();
  if (record.claimant == host.config.name && (record.electing() || record.sync_set.empty())) return false;
  without_disk_ = &host;
  return true;
}

void Faults::lose_folder(Host& host, Duration down_for) {
  if (!may_lose_disk_of(host)) return;
  host.kill(down_for);
  const auto old = old_folders_.find(&host);
  const bool empty = old == old_folders_.end() || dice().one_in(3);
  tell("{} gets an {} folder", host.machine.name, empty ? "empty" : "old");
  host.replace_folder(empty ? simulated::Volume() : old->second.volume.copy());
}

void Faults::damage(Host& host) {
  simulated::Volume& volume = host.disk().volume;
  const auto folder = volume.find(host.config.data_dir / (dice().one_in(3) ? "log" : "pages"));
  if (!folder || folder->names.empty() || !may_lose_disk_of(host)) return;
  const auto& [name, file] = dice().pick(folder->names);
  constexpr std::uint64_t kSectorBytes = 512;
  const std::uint64_t used = std::min(file->contents.size(), dice().one_in(2) ? 256 * kKiB : 2 * kMiB);
  if (used < kSectorBytes) return;
  const std::uint64_t at = dice().below(used / kSectorBytes) * kSectorBytes;
  tell("DAMAGE to {} of {} at {}", name, host.machine.name, at);
  count("fault: damage");
  host.damaged = true;
  volume.write(*file, at, Bytes(kSectorBytes, '?'));
  volume.sync(*file, volume.last_change());
}

void Faults::turn_back(Host& host, const simulated::Volume& older, Files files) {
  if (!host.serves() || !may_lose_disk_of(host)) return;
  simulated::Volume& volume = host.disk().volume;
  const auto harms = [&](const std::string& name) {
    // In a storm a rewind may have lowered page versions, and sound pages then seem to be behind the older
    // ones.
    return volume.find(host.config.data_dir / name)->folder ||
           (files == Files::kHarmless && name == "positions.1");
  };
  host.kill(dice().between(0s, 500ms));
  auto changed = changed_files(host.config.data_dir, volume, older);
  if (files == Files::kHarmless) std::erase_if(changed, [&](const auto& kind) { return harms(kind.first); });
  if (changed.empty()) return;
  // Other nodes and backups rely on this one, and each has few chances to show it.
  const auto versions = changed.find("positions.1");
  const auto& [name, paths] =
      versions != changed.end() && dice().one_in(4) ? *versions : dice().pick(changed);
  const Path& path = dice().pick(paths);
  simulated::Entry& file = *volume.find(path);
  const Bytes bytes = bytes_in(*older.find(path));
  if (dice().one_in(2)) {
    tell("OLDER {}", path.string());
    volume.resize(file, bytes.size());
    volume.write(file, 0, bytes);
  } else {
    const auto blocks = differing_blocks(file.contents, older.find(path)->contents);
    const std::uint64_t at = dice().pick(blocks) * simulated::Contents::kBlockBytes;
    tell("OLDER block of {} at {}", path.string(), at);
    volume.write(file, at, ByteView(bytes).substr(at, simulated::Contents::kBlockBytes));
  }
  volume.sync(file, volume.last_change());
  count(fmt::format("fault: older {}", name));
  host.damaged = harms(name);
}

void Faults::replace_machine(Host& host, Duration lasts) {
  if (shard_.hosts.size() >= kMostHosts || !may_lose_disk_of(host)) return;
  host.stray = true;
  host.cut_power(lasts);
  without_disk_ = &shard_.add_double(host);
  world().network.route_to(without_disk_->machine);
  end_after(lasts + 2s);
}

Host* Faults::run_copy(Host& host, Duration lasts) {
  if (shard_.hosts.size() >= kMostHosts) return nullptr;
  Host& copy = shard_.add_double(host);
  copy.stray = true;
  copy.replace_folder(host.disk().volume.copy());
  end_after(lasts + 1s);
  return &copy;
}

void Faults::cut(Machine& from, Machine& to, Duration lasts) {
  if (&from != &to) extend(from.links[&to].cut_until, end_after(lasts));
}

void Faults::split(Duration lasts) {
  std::array<std::vector<Machine*>, 2> sides;
  for (Host& host : shard_.hosts) sides[dice().below(2)].push_back(&host.machine);
  if (dice().one_in(2)) sides[0].push_back(&shard_.etcd.machine);
  for (Machine* one : sides[0]) {
    for (Machine* other : sides[1]) {
      cut(*one, *other, lasts);
      cut(*other, *one, lasts);
    }
  }
}

void Faults::fill_disk(Host& host, Duration lasts) {
  simulated::Disk& disk = host.disk();
  disk.capacity = disk.volume.used_bytes() + dice().below(3) * kMiB;
  later(lasts, [&disk] { disk.capacity = simulated::Disk().capacity; });
}

void Faults::take_repository_away(Duration lasts, const std::string& which) {
  const bool hangs = dice().one_in(2);
  for (Host& host : shard_.hosts) {
    simulated::Mount& mount = host.machine.mounts.at(which);
    extend(hangs ? mount.hung_until : mount.failing_until, end_after(lasts));
  }
}

void Faults::cut_from_etcd(Host& host, Duration lasts) {
  Machine& etcd = shard_.etcd.machine;
  dice().one_in(2) ? cut(host.machine, etcd, lasts) : cut(etcd, host.machine, lasts);
}

void Faults::set_trap(std::string_view prefix, std::function<void(Host&)> action) {
  traps_.push_back({prefix, 0, std::move(action)});
}

void Faults::set_any_trap(Duration lasts) {
  const auto action = [this, lasts, way = dice().below(6)](Host& host) {
    if (way == 4) return cut_from_etcd(host, lasts);
    if (way == 5) return split(lasts);
    const Time until = end_after(lasts);
    if (way == 0) host.kill(lasts);
    if (way == 1) host.cut_power(lasts);
    if (way == 2) extend(host.process->frozen_until, until);
    pass(lasts);
  };
  traps_.push_back({dice().pick(kDelicateSteps), dice().below(3), action});
}

void Faults::spring_traps(std::string_view point) {
  const auto trap =
      std::ranges::find_if(traps_, [&](const Trap& set) { return point.starts_with(set.prefix); });
  Host* const host = trap != traps_.end() ? Host::current() : nullptr;
  if (host == nullptr || trap->passes_left-- > 0) return;
  const auto action = std::move(trap->action);
  traps_.erase(trap);
  tell("TRAP at {}", point);
  count("traps sprung");
  action(*host);
}

}  // namespace tideline::simulation
