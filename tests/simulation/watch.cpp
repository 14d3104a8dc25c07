#include "simulation/watch.h"

#include <ranges>

#include "repair/page_comparison.h"
#include "replication/page_service.h"
#include "shard/sync_set.h"

namespace tideline::simulation {
namespace {

constexpr std::uint64_t kMostUnsavedBytes = 512 * kKiB;  // A transfer of each writer.

Lsn end_of(Timeline timeline, const History& history) {
  for (const History::Entry& entry : history.entries()) {
    if (entry.timeline.number > timeline.number) return entry.start;
  }
  return Lsn::max();
}

// Where that history's unbroken log from `from` ends, by the names on the second repository's disk.
Lsn reach_in_second(const Shard& shard, const History& history, Lsn from) {
  const auto log = shard.second_store->volume.find(Path(kSecondRepo) / repo::kLogFolder);
  if (!log) return from;
  std::set<std::pair<Lsn, Lsn>> chunks;
  for (const auto& [stream_name, batches] : log->names) {
    const auto stream = repo::StreamName::parse(stream_name);
    if (!stream) continue;
    for (const auto& batch : std::views::values(batches->names)) {
      for (const auto& name : std::views::keys(batch->names)) {
        if (const auto chunk = repo::ChunkName::parse(name))
          chunks.emplace(chunk->start, std::min(chunk->end, end_of(stream->timeline, history)));
      }
    }
  }
  for (const auto& [start, end] : chunks) {
    if (start <= from) from = std::max(from, end);
  }
  return from;
}

}  // namespace

void Watch::note(const Host& host, const NodeStatus& status) {
  if (host.stray) return;
  if (status.state == NodeState::kUnusable && !host.damaged)
    broken("needless resync", "{} is unusable: {}", host.machine.name, status.reason);
  if (!host.is(status.state)) count(fmt::format("nodes became {}", name_of(status.state)));
  if (host.status && status.pages.pages_unpacked > host.status->pages.pages_unpacked)
    count("pages unpacked", status.pages.pages_unpacked - host.status->pages.pages_unpacked);
  if (host.status && status.pages.stubs.edits > host.status->pages.stubs.edits)
    count("insertions through stubs", status.pages.stubs.edits - host.status->pages.stubs.edits);
  if (status.pages.stubs.wrong != 0) broken("wrong stub", "{} found one", host.machine.name);
  check_second_copy(host, status);
  archived_ = std::max(archived_, status.archived);
  if (!host.is(status.state) || !host.serves() || host.status->role_changes != status.role_changes) return;
  if (status.state == NodeState::kPrimary) note_absences(status.flushed);
  if (status.log_start > host.status->log_start) check_deletion(host, status);
}

// I9. A loss needs two more faults to show, so this notices far sooner than the clients would.
void Watch::check_second_copy(const Host& host, const NodeStatus& status) {
  for (Claim& claim : claims_) {
    const auto holder = claim.starts.find(&host);
    if (holder == claim.starts.end() || holder->second != host.starts || host.asked_at <= claim.made)
      continue;
    if (status.trusted && status.flushed < claim.saved) claim.starts.erase(holder);
    if (claim.starts.empty())
      broken("no second copy", "{} was saved, but no recorded sync standby had it", claim.saved);
  }
  while (!claims_.empty() && claims_.front().made < true_time() - 1s) claims_.pop_front();

  const ShardRecord& record = shard_.record();
  if (status.state != NodeState::kPrimary || status.history.newest() != record.timeline) return;
  Claim claim{status.saved, true_time()};
  for (const Host* member : shard_.members()) {
    // The only other copy may have left with a removed member. Such a seat says so, and never vouches.
    const std::string& name = member->config.name;
    if (record.is_sync(name) && record.seat(name).incarnation != kAbsent)
      claim.starts[member] = member->starts;
  }
  if (!claim.starts.empty() && !shard_.address_is_lent) claims_.push_back(std::move(claim));
}

void Watch::hear(const Host& host, std::string_view event, std::string_view message) {
  if (event == "follow.copied_pages") count("catch-ups by pages");
  if (event == "gap.opened") count("leaps");
  if (event == "catch_up.chosen") count("absences weighed");
  if (event == "rewind.done") count("rewinds that copied");
  if (event == "rewind.rows_listed") count("listings of discarded rows");
  if (event == "resync.given_up") count("resyncs given up");
  if (event == "resync.resumed") count("resyncs resumed");
  if (event == "flow.limited") count("limits on the flow");
  if (event == "follow.log_gone" && host.has_served && host.folders == 0 &&
      std::ranges::count(shard_.members(), &host) > 0)
    broken("log deleted", "{} is {}", host.machine.name, message);
}

void Watch::note_absences(Lsn saved) {
  for (const Host* host : shard_.members()) {
    if (host->up() || !host->has_served ||
        (absences_.contains(host) && absences_[host].starts == host->starts))
      continue;
    if (&shard_.primary() == Host::current()) absences_[host] = {host->starts, saved + kMostUnsavedBytes};
  }
}

void Watch::check_deletion(const Host& by, const NodeStatus& status) {
  const Lsn log_start = status.log_start;
  count("deletions of log");
  if (log_start > archived_ && log_start > reach_in_second(shard_, status.history, archived_))
    broken("log deleted", "{} has none before {}, but only {} is archived", by.machine.name, log_start,
           archived_);
  if (shard_.settings.standby_log_limit != 0) return;
  for (const Host* member : shard_.members()) {
    const auto absence = absences_.find(member);
    if (absence == absences_.end() || absence->second.starts != member->starts) continue;
    if (log_start > absence->second.has_at_most)
      broken("log deleted", "{} has none before {}, but {} has at most {}", by.machine.name, log_start,
             member->machine.name, absence->second.has_at_most);
  }
}

void Watch::check_pages() { require_same_pages(shard_.record(), shard_.members(), shard_.primary()); }

void require_same_pages(const ShardRecord& record, const std::vector<Host*>& members, const Host& primary) {
  PeerIdentity identity = must("comparing", peer_identity(primary.config, record.id));
  identity.name.clear();
  std::vector<std::unique_ptr<RemotePages>> sources;
  std::vector<ComparedNode> nodes;
  for (const Host* member : members) {
    sources.push_back(RemotePages::at(identity, member->config.peer_address, {.reports_damage = true}));
    nodes.insert(member == &primary ? nodes.begin() : nodes.end(),
                 {member->machine.name, sources.back().get()});
  }
  const PageComparison comparison = must("comparing", compare_pages(nodes, [](auto, auto) {}));
  for (const auto& [node, what, page] : comparison.differences) broken("pages differ", "{}: {}", node, what);
}

}  // namespace tideline::simulation
