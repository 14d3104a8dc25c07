#include "repo/upkeep/inspection.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error_cause.h"
#include "repo/backup/own_objects.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kMostGaps = 32;
constexpr std::size_t kGapsRechecked = 4;
constexpr std::int64_t kNamesInListing = 1000;  // S3's.
constexpr std::int64_t kListingsForBatch = 3;

// Past the limit, the oldest gaps count as one.
void tidy(std::vector<Gap>& gaps) {
  std::ranges::sort(gaps, {}, &Gap::from);
  std::vector<Gap> merged;
  for (std::size_t i = 0; i < gaps.size(); ++i) {
    if (!merged.empty() && (gaps[i].from <= merged.back().to || gaps.size() - i >= kMostGaps)) {
      merged.back().to = std::max(merged.back().to, gaps[i].to);
    } else {
      merged.push_back(std::move(gaps[i]));
    }
  }
  gaps = std::move(merged);
}

template <class Span>
void forget_between(std::vector<Span>& spans, Lsn from, Lsn to) {
  if (from >= to) return;
  std::vector<Span> rest;
  for (const Span& span : spans) {
    if (span.from < from) rest.emplace_back(span).to = std::min(span.to, from);
    if (span.to > to) rest.emplace_back(span).from = std::max(span.from, to);
  }
  spans = std::move(rest);
}

}  // namespace

bool Coverage::has_seen(Lsn from, Lsn to) const {
  return from >= to || std::ranges::none_of(unseen_log, [&](const Range& unseen) {
           return unseen.from < to && unseen.to > from;
         });
}

void Coverage::note_seen(Lsn from, Lsn to) { forget_between(unseen_log, from, to); }

std::vector<std::string> Losses::describe() const {
  std::vector<std::string> lines;
  for (const Gap& gap : gaps) lines.push_back(gap.describe());
  for (const auto& [id, why] : backups) lines.push_back(fmt::format("backup {} is broken: {}", id, why));
  return lines;
}

std::optional<std::string> Inspection::why_broken(const BackupInfo& backup) const {
  if (backup.state != BackupState::kComplete) return std::nullopt;
  const BackupInfo* link = &backup;
  for (std::size_t links = 0; links < overview.backups.size(); ++links) {
    if (const auto loss = losses.backups.find(link->id); loss != losses.backups.end()) return loss->second;
    const auto parent = std::ranges::find(overview.backups, link->parent, &BackupInfo::id);
    if (parent == overview.backups.end()) break;
    link = &*parent;
  }
  const auto in_the_way = [&](const Gap& gap) {
    return gap.from < backup.end && gap.to > replay_start_of(backup, overview.backups);
  };
  const auto gap = std::ranges::find_if(losses.gaps, in_the_way);
  if (gap == losses.gaps.end() || !backup.restorable_on(overview.history)) return std::nullopt;
  return gap->describe();
}

bool Inspection::is_cold(const BackupInfo& backup) const {
  return std::ranges::any_of(listed_chain(backup, overview.backups),
                             [&](const BackupInfo* link) { return cold.contains(link->id); });
}

std::vector<Inspection::Range> Inspection::restorable() const {
  std::vector<Range> reached;
  const auto replay = [&](Lsn start, Lsn end_mark, Lsn limit = Lsn::max()) {
    const auto gap = std::ranges::upper_bound(losses.gaps, start, {}, &Gap::to);
    const Lsn to = std::min({overview.archive_end, limit, gap == losses.gaps.end() ? Lsn::max() : gap->from});
    if (to >= end_mark && to > Lsn()) reached.push_back({end_mark, to});
  };
  if (overview.from_beginning) replay(Lsn(), Lsn());
  std::set<std::string> whole = {""};
  // A parent can have the same start as its child, and so come after it.
  for (std::size_t known = 0; std::exchange(known, whole.size()) < whole.size();) {
    for (const BackupInfo& backup : overview.backups) {
      if (!backup.restorable_on(overview.history) || losses.backups.contains(backup.id)) continue;
      if (!whole.contains(backup.parent) || !whole.insert(backup.id).second) continue;
      const std::optional<Lsn> pinned = pinned_log_end(backup, pins, overview.history);
      if (!backup.outlives_log || (pinned && !is_cold(backup)))
        replay(replay_start_of(backup, overview.backups), backup.end, pinned.value_or(Lsn::max()));
    }
  }
  std::ranges::sort(reached, {}, &Range::from);
  std::vector<Range> ranges;
  for (const Range& range : reached) {
    if (ranges.empty() || range.from > ranges.back().to) ranges.push_back(range);
    ranges.back().to = std::max(ranges.back().to, range.to);
  }
  return ranges;
}

std::vector<Inspection::Range> Inspection::seen_restorable() const {
  Inspection at_worst{.overview = overview, .losses = losses, .pins = pins, .cold = cold};
  std::vector<Gap>& gaps = at_worst.losses.gaps;
  for (const auto& [from, to] : coverage.unseen_log) {
    forget_between(gaps, from, to);
    if (from < overview.archive_end) gaps.push_back({from, to});
  }
  std::ranges::sort(gaps, {}, &Gap::from);
  for (const BackupInfo& backup : overview.backups) {
    if (!coverage.seen_backups.contains(backup.id)) at_worst.losses.backups.try_emplace(backup.id);
  }
  return at_worst.restorable();
}

std::pair<std::optional<WallTime>, std::optional<WallTime>> Inspection::times_of(const Range& range) const {
  WallTime from = range.from == Lsn() ? overview.first_time : WallTime();
  WallTime to = range.to == overview.archive_end ? overview.last_time : WallTime();
  for (const BackupInfo& backup : overview.backups) {
    if (!backup.restorable_on(overview.history)) continue;
    if (backup.end == range.from && from == WallTime()) from = backup.ended_at.value_or(from);
  }
  // A backup's end was timed by whichever node took it, and a restore goes by the log.
  if (const auto logged = logged_by.find(range.from); logged != logged_by.end())
    from = logged->second == WallTime() ? WallTime() : std::max(from, logged->second);
  const auto known = [](WallTime time) { return time == WallTime() ? std::nullopt : std::optional(time); };
  return {known(to == WallTime() ? from : std::min(from, to)), known(to)};
}

Inspector::Inspector(Losses known, Coverage coverage)
    : found_{.losses = std::move(known), .coverage = std::move(coverage)} {
  const auto& unseen = found_.coverage.unseen_log;
  if (!unseen.empty() && unseen.back().from > Lsn()) last_end_ = unseen.back().from;
}

Result<Inspection> Inspector::look(Repository& repository, Lsn archived, std::int64_t listings,
                                   const std::stop_token& stop, Duration patience, Duration enough) {
  TRY(parallel_for("inspect", 2, 2, [&](std::size_t part) -> Result<> {
    if (part == 0) return survey(repository, stop);
    found_.verification = TRY(last_verification(repository, stop));
    found_.findings = TRY(read_findings(repository, stop));
    found_.pins = TRY(list_pins(repository, stop));
    return {};
  }));
  note_needed_log();
  Lsn end = std::max(archived, found_.overview.archive_end);
  for (const BackupInfo& backup : found_.overview.backups) {
    if (backup.restorable_on(found_.overview.history)) end = std::max(end, backup.end);
  }
  credit_ = std::min(credit_, std::int64_t{0}) + listings;

  const Losses before = found_.losses;
  std::stop_source ended;
  const OnStop on_stop(stop, [&] { ended.request_stop(); });
  const Task timer = start_task("inspect-timer", [&](const std::stop_token& done) {
    if (sleep_for(patience, done)) ended.request_stop();
  });
  const Result<> patrolled = patrol(repository, end, enough, ended.get_token());
  if (stop.stop_requested() || !ended.stop_requested()) TRY(patrolled);
  // Expiry marks what it is about to take.
  if (!found_.losses.empty() && found_.losses != before) {
    TRY(survey(repository, stop));
    found_.pins = TRY(list_pins(repository, stop));
    note_needed_log();
  }
  TRY(time_ranges(repository, stop));
  return found_;
}

Result<> Inspector::time_ranges(Repository& repository, const std::stop_token& stop) {
  std::map<Lsn, WallTime> times;
  std::vector<Inspection::Range> ranges = found_.restorable();
  std::ranges::copy(found_.seen_restorable(), std::back_inserter(ranges));
  for (const Inspection::Range& range : ranges) {
    if (range.from == Lsn() || times.contains(range.from)) continue;
    const auto known = found_.logged_by.find(range.from);
    times[range.from] =
        known != found_.logged_by.end() && known->second != WallTime()
            ? known->second
            : TRY(TRY(ArchiveIndex::open(repository, found_.overview.history, stop)).time_before(range.from));
  }
  found_.logged_by = std::move(times);
  return {};
}

Result<> Inspector::survey(Repository& repository, const std::stop_token& stop) {
  const Overview& seen = found_.overview = TRY(overview(repository, stop));
  const auto is_complete = [&](const std::string& id) {
    const auto backup = std::ranges::find(seen.backups, id, &BackupInfo::id);
    return backup != seen.backups.end() && backup->state == BackupState::kComplete;
  };
  Losses& losses = found_.losses;
  std::erase_if(losses.backups, [&](const auto& loss) { return !is_complete(loss.first); });
  std::erase_if(found_.coverage.seen_backups, std::not_fn(is_complete));
  for (const BackupInfo& backup : seen.backups) {
    if (backup.damaged) losses.backups[backup.id] = backup.failure;
  }
  return {};
}

void Inspector::note_needed_log() {
  const Overview& seen = found_.overview;
  std::vector<Inspection::Range> unneeded = {{Lsn(), Lsn::max()}};
  found_.log_needed_from = Lsn::max();
  const auto need = [&](Lsn from, Lsn to) {
    found_.log_needed_from = std::min(found_.log_needed_from, from);
    forget_between(unneeded, from, to);
  };
  if (seen.from_beginning) need(Lsn(), Lsn::max());
  for (const BackupInfo& backup : seen.backups) {
    if (backup.restorable_on(seen.history) && !backup.outlives_log) need(*backup.start, Lsn::max());
    if (const auto end = pinned_log_end(backup, found_.pins, seen.history)) need(*backup.start, *end);
  }
  for (const auto& [from, to] : unneeded) forget_between(found_.losses.gaps, from, to);
  unneeded_log_ = std::move(unneeded);
}

// Newest first.
Result<std::vector<Inspector::Part>> Inspector::parts_up_to(Lsn end, ArchiveIndex& archive) const {
  std::vector<Part> parts;
  const std::vector<Lsn> starts = TRY(archive.batch_starts(found_.log_needed_from, end));
  for (const Lsn start : std::views::reverse(starts)) {
    if (start < end) parts.push_back({start, std::exchange(end, start)});
  }
  for (const BackupInfo& backup : found_.overview.backups) {
    if (backup.state == BackupState::kComplete) parts.push_back({backup.end, backup.end, backup.id});
  }
  std::ranges::sort(parts, std::greater(), [](const Part& part) { return std::tie(part.from, part.backup); });
  return parts;
}

// Newest first, each with the log that it needs to reach its end mark.
Result<> Inspector::check_new_backups(Repository& repository, ArchiveIndex& archive,
                                      const std::vector<Part>& parts, const std::stop_token& stop) {
  for (const BackupInfo& backup : std::views::reverse(found_.overview.backups)) {
    if (credit_ <= 0) break;
    if (backup.state != BackupState::kComplete || found_.coverage.seen_backups.contains(backup.id)) continue;
    TRY(check_backup(repository, backup.id, stop));
    for (const Part& part : parts) {
      if (part.from > backup.end || part.to <= backup.start || found_.coverage.has_seen(part.from, part.to))
        continue;
      TRY(check_log(archive, part.from, part.to));
      credit_ -= kListingsForBatch;
    }
  }
  return {};
}

Result<> Inspector::patrol(Repository& repository, Lsn end, Duration enough, const std::stop_token& stop) {
  const Instant began = now();
  ArchiveIndex archive = TRY(ArchiveIndex::open(repository, found_.overview.history, stop));
  const std::set<std::string> damaged = damaged_objects(found_.findings);
  archive.distrust(damaged);
  const std::vector<Part> parts = TRY(parts_up_to(end, archive));
  for (const std::string& key : damaged) {
    const auto chunk = ChunkName::parse(key.substr(key.rfind('/') + 1));
    if (chunk && key.starts_with(kLogFolder))
      TRY(check_log(archive, std::max(chunk->start, found_.log_needed_from), std::min(chunk->end, end)));
  }
  for (const BackupInfo& backup : found_.overview.backups) {
    if (backup.state == BackupState::kComplete && damaged_in_backup(damaged, backup.id))
      TRY(check_backup(repository, backup.id, stop));
  }

  // Nodes still have the newest log, so a loss there is worth finding at once.
  Lsn checked_from = end;
  for (const Part& part : parts) {
    if (!part.backup.empty()) continue;
    TRY(check_log(archive, part.from, part.to));
    checked_from = part.from;
    if (part.from < last_end_.value_or(end)) break;
  }
  last_end_ = end;
  for (const Gap& gap :
       std::vector(found_.losses.gaps) | std::views::reverse | std::views::take(kGapsRechecked)) {
    // The last of its batches tells whether it is being put back.
    const auto part = std::ranges::find_if(
        parts, [&](const Part& each) { return each.backup.empty() && each.from < gap.to; });
    if (part != parts.end() && part->from < checked_from) TRY(check_log(archive, part->from, part->to));
  }

  const std::set<std::string> seen_before = found_.coverage.seen_backups;
  TRY(check_new_backups(repository, archive, parts, stop));

  const auto is_older = [&](const Part& part) {
    return !last_part_ || std::tie(part.from, part.backup) < std::tie(last_part_->from, last_part_->backup);
  };
  const auto first = static_cast<std::size_t>(std::ranges::find_if(parts, is_older) - parts.begin());
  for (std::size_t step = 0; step < parts.size() && credit_ > 0; ++step) {
    if (now() - began > enough && found_.coverage.has_seen(found_.log_needed_from, end)) break;
    const Part& part = parts[(first + step) % parts.size()];
    if (!part.backup.empty()) {
      if (seen_before.contains(part.backup) || !found_.coverage.seen_backups.contains(part.backup))
        TRY(check_backup(repository, part.backup, stop));
    } else if (part.from < checked_from) {
      TRY(check_log(archive, part.from, part.to));
      credit_ -= kListingsForBatch;
    }
    last_part_ = part;
    if (&part == &parts.back()) found_.coverage.since = std::exchange(round_began_, wall_now());
  }
  return {};
}

Result<> Inspector::check_log(ArchiveIndex& archive, Lsn from, Lsn to) {
  const std::vector<Gap> found = TRY(archive.gaps(from, to));
  std::vector<Gap>& gaps = found_.losses.gaps;
  forget_between(gaps, from, to);
  gaps.insert(gaps.end(), found.begin(), found.end());
  for (const Inspection::Range& unneeded : unneeded_log_) forget_between(gaps, unneeded.from, unneeded.to);
  tidy(gaps);
  found_.coverage.note_seen(from, to);
  return {};
}

Result<> Inspector::check_backup(Repository& repository, const std::string& id, const std::stop_token& stop) {
  const std::vector<BackupInfo>& backups = found_.overview.backups;
  const BackupInfo& backup = *std::ranges::find(backups, id, &BackupInfo::id);
  const auto checked = [&]() -> Result<> {
    if (const auto key = damaged_in_backup(damaged_objects(found_.findings), id))
      return fail(ErrorCode::kCorrupt, "{} is damaged", *key);
    const BackupPlan plan =
        TRY(require_own_objects(repository, backup, backups, found_.overview.history, stop));
    credit_ -= static_cast<std::int64_t>(plan.slice_count()) / kNamesInListing;
    return {};
  }();
  --credit_;
  if (!checked && !is_about_contents(checked.error())) return checked;
  found_.coverage.seen_backups.insert(id);
  found_.losses.backups.erase(id);
  found_.cold.erase(id);
  if (backup.may_be_cold && failed_for(ErrorCause::kColdStorage, checked)) {
    found_.cold.insert(id);
  } else if (!checked) {
    found_.losses.backups[id] = checked.error().message;
  }
  return {};
}

}  // namespace tideline::repo
