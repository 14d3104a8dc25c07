#include "simulation/mounts.h"

#include "repo/archive/archive_index.h"

namespace tideline::simulation {
namespace {

// Until every node has heard that the repository has moved on; see docs/backups.md.
constexpr Duration kCopyAge = 6s;
constexpr Duration kPatience = 2s;

}  // namespace

std::shared_ptr<simulated::Disk> Mounts::make_decoy(bool empty) {
  const auto decoy = decoys_.emplace_back(std::make_shared<simulated::Disk>());
  if (empty) {
    const Path path = shard_.settings.repo;
    decoy->volume.move(std::make_shared<simulated::Entry>(simulated::Entry{.folder = true}), {},
                       {decoy->volume.find(path.parent_path()), path.filename()});
  } else {
    decoy->volume = shard_.store->volume.copy();
  }
  pass(kCopyAge);
  return decoy;
}

void Mounts::mislead(const std::function<void()>& meanwhile) {
  const bool empty = dice().one_in(3);
  const auto decoy = make_decoy(empty);
  const bool all = dice().one_in(3);
  Host* const chosen = dice().pick(shard_.members());
  for (Host* host : shard_.members()) {
    if (!all && host != chosen && !dice().one_in(3)) continue;
    tell("FAULT {} sees {}", host->machine.name, empty ? "the mount point" : "an old repository");
    host->machine.mounts.at("store").disk = decoy;
    if (dice().one_in(4)) host->cut_power(dice().between(0s, 1s));
  }
  count(empty ? "fault: unmounted repository" : "fault: stale repository");

  load_.burst(3 * kMiB);
  meanwhile();
  const repo::BackupRequest request{.id = repo::new_backup_id()};
  (void)chosen->ask<void>(kPatience, [request](Node& node) { return node.start_backup(request); });
  pass(dice().between(2s, 8s));

  check_archive();
  check_backup(*chosen, request.id);
  if (empty && decoy->volume.find(Path(shard_.settings.repo) / repo::kIdentityKey))
    broken("second repository", "a node has founded one on the bare mount point");
  for (Host& host : shard_.hosts) host.machine.mounts.at("store").disk = shard_.store;
}

void Mounts::check_archive() {
  Lsn archived;
  for (const Host* host : shard_.members()) {
    if (host->status) archived = std::max(archived, host->status->archived);
  }
  const auto repository = shard_.repository();
  const Lsn end =
      must("listing", must("listing", repo::ArchiveIndex::open_timeline(*repository, 0, {})).end());
  if (end < archived)
    broken("not archived", "{} counts as archived, but the archive ends at {}", archived, end);
}

void Mounts::check_backup(Host& host, const std::string& id) {
  if (shard_.settings.backup_at) return;  // It may have expired.
  const auto progress =
      host.ask<repo::BackupProgress>(kPatience, [id](Node& node) { return node.backup_progress(id); });
  if (!progress || progress->phase != repo::BackupProgress::Phase::kComplete) return;
  if (!std::ranges::count(must("listing", repo::list_backup_ids(*shard_.repository(), {})), id))
    broken("backup astray", "{} is called complete, but is not in the repository", id);
}

}  // namespace tideline::simulation
