#include "repo/restore/log_search.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "repo/archive/lost_landmarks.h"

namespace tideline::repo {
namespace {

// A few listings' worth.
constexpr int kChunksNearby = 3000;

}  // namespace

// On the way to the first record that is later than `time`.
struct LogSearch::Walk {
  WallTime time;
  Lsn position;
  Lsn skipped_until;
  bool certain = true;  // That no log which it has missed is later than `time`.
  WallTime highest;
  Lsn highest_at;

  void pass(WallTime logged, Lsn at) {
    certain = true;
    if (logged > highest) std::tie(highest, highest_at) = std::pair(logged, at);
  }
};

Result<LogSearch> LogSearch::open(Repository& repository, const TimelineChoice& timeline,
                                  const std::stop_token& stop) {
  std::vector<Pulse> pulses = TRY(read_pulses(repository, stop));
  LogSearch search(repository,
                   TRY(ArchiveIndex::open_timeline(repository, timeline.number, stop, timeline.id_prefix)),
                   stop);
  // A claim removes these, but not from a copy of the repository that is sent no removals.
  std::erase_if(pulses, [&](const Pulse& pulse) {
    return std::ranges::count(search.archive_.claim().dismissed, pulse.timeline()) > 0;
  });
  if (const auto conflict = conflict_among(pulses); conflict && timeline.number == 0) {
    return fail(ErrorCode::kConflict, "{}. Meanwhile, choose one with --timeline", *conflict);
  }
  search.end_ = TRY(search.archive_.end());
  if (search.end_ == Lsn()) {
    return fail(ErrorCode::kNotFound, "the repository {} holds no archived log yet", repository.url());
  }
  const auto pulse = std::ranges::find(pulses, search.history(), &Pulse::history);
  if (pulse != pulses.end()) search.pulse_ = *pulse;
  return search;
}

Result<RecordCursor> LogSearch::records_of(const Chunk& chunk) {
  if (loaded_ != chunk.key) {
    loaded_.clear();
    TRY(load_chunk(*repository_, chunk, history(), records_, scratch_, stop_));
    loaded_ = chunk.key;
  }
  return RecordCursor(records_.view(), chunk.start);
}

Result<std::optional<Chunk>> LogSearch::chunk_from(Lsn position) {
  if (position >= end_) return std::nullopt;
  return archive_.at_or_after(position);
}

Result<const Landmarks*> LogSearch::landmarks() {
  if (!landmarks_) landmarks_ = TRY(Landmarks::read(*repository_, history(), stop_));
  return &*landmarks_;
}

Result<bool> LogSearch::find_lost_landmarks(std::size_t most_batches) {
  const std::vector<Lsn> starts = TRY(archive_.batch_starts(Lsn(), end_));
  if (starts.size() > most_batches) return false;
  for (const std::string& key :
       TRY(lost_landmarks(*repository_, archive_, starts, end_, *TRY(landmarks()), stop_)))
    landmarks_->add(key, history());
  return true;
}

Result<Lsn> LogSearch::boundary(Lsn position) {
  const auto chunk = position == Lsn() ? std::nullopt : TRY(archive_.covering(Lsn(position.offset() - 1)));
  if (!chunk) return position;
  Lsn found = chunk->start;
  for (RecordCursor cursor = TRY(records_of(*chunk)); const auto record = cursor.next();) {
    if (record->end > position) break;
    found = record->end;
  }
  return found;
}

Result<std::optional<ArchivedCommit>> LogSearch::last_commit(Lsn position, Lsn needed_from) {
  std::optional<Record> last;
  Lsn before = position;
  for (int seen = 0; seen < kChunksNearby && before > Lsn() && !last; ++seen) {
    const auto chunk = TRY(archive_.covering(Lsn(before.offset() - 1)));
    if (!chunk) break;
    before = chunk->start;
    if (!chunk->has_commit) continue;
    auto cursor = records_of(*chunk);
    if (!cursor && chunk->usable_end <= needed_from) break;
    for (RecordCursor records = TRY(std::move(cursor)); const auto record = records.next();) {
      if (record->kind == RecordKind::kCommit && record->end <= position) last = record;
    }
  }
  if (!last) return std::nullopt;
  const CommitPayload note = TRY(CommitPayload::decode(last->payload));
  return ArchivedCommit{last->start, last->end, note.time, note.transaction, Bytes(note.summary)};
}

Result<std::optional<WallTime>> LogSearch::first_commit_time(Lsn position) {
  Lsn from = position;
  for (int seen = 0; seen < kChunksNearby; ++seen) {
    const auto chunk = TRY(chunk_from(from));
    if (!chunk) break;
    from = chunk->usable_end;
    if (!chunk->has_commit) continue;
    auto cursor = records_of(*chunk);
    if (!cursor && is_about_contents(cursor.error())) return chunk->latest;
    for (RecordCursor records = TRY(std::move(cursor)); const auto record = records.next();) {
      if (record->kind == RecordKind::kCommit && record->end > position) return logged_at(*record);
    }
  }
  return std::nullopt;
}

Result<WallTime> LogSearch::last_time(Lsn position) {
  std::optional<WallTime> last;
  Lsn before = position;
  for (int seen = 0; seen < kChunksNearby && before > Lsn() && !last; ++seen) {
    const auto chunk = TRY(archive_.covering(Lsn(before.offset() - 1)));
    if (!chunk) break;
    before = chunk->start;
    if (chunk->latest == WallTime()) continue;
    if (chunk->end <= position && chunk->end == chunk->usable_end) return chunk->latest;
    for (RecordCursor records = TRY(records_of(*chunk)); const auto record = records.next();) {
      if (const auto logged = logged_at(*record); logged && record->end <= position) last = logged;
    }
  }
  return last.value_or(WallTime());
}

Result<bool> LogSearch::passed_twice(WallTime time) {
  return std::ranges::any_of(TRY(landmarks())->clock_steps, [&](const Landmarks::ClockStep& step) {
    return step.to - kClockTolerance <= time && time <= step.from + kClockTolerance;
  });
}

// Goes back from `position` to the end of a chunk whose times are all by `time`, or as far as the log does.
Result<Lsn> LogSearch::back_to(WallTime time, Lsn position) {
  while (position > Lsn()) {
    const auto chunk = TRY(archive_.covering(Lsn(position.offset() - 1)));
    if (!chunk || (chunk->latest != WallTime() && chunk->latest <= time)) break;
    position = chunk->start;
  }
  return position;
}

// `low`, or the start of a chunk before `high` whose times are all well before `time`. Times must rise.
Result<Lsn> LogSearch::bisect(WallTime time, Lsn low, Lsn high) {
  for (Lsn found = low;;) {
    if (low >= high) return found;
    const Lsn middle = low + high.bytes_since(low) / 2;
    auto chunk = TRY(chunk_from(middle));
    const Lsn looked_from = chunk ? std::min(chunk->start, middle) : middle;
    for (int seen = 0;
         chunk && chunk->latest == WallTime() && chunk->usable_end < high && seen < kChunksNearby; ++seen) {
      chunk = TRY(chunk_from(chunk->usable_end));
    }
    if (chunk && chunk->usable_end <= high && chunk->latest != WallTime() &&
        chunk->latest <= time - kClockTolerance) {
      found = std::max(found, chunk->start);
      low = chunk->usable_end;
    } else {
      high = looked_from;
    }
  }
}

Result<Lsn> LogSearch::shortly_before(WallTime time) {
  const auto first = TRY(chunk_from(Lsn()));
  const Lsn start = first ? first->start : end_;
  return TRY(passed_twice(time)) ? start : bisect(time, start, end_);
}

Result<Lsn> LogSearch::shortly_after(WallTime time) {
  if (TRY(passed_twice(time))) return end_;
  Lsn position = TRY(shortly_before(time));
  while (const auto chunk = TRY(chunk_from(position))) {
    position = chunk->usable_end;
    if (chunk->latest > time + kClockTolerance) return position;
  }
  return end_;
}

// Times rise from one step of the clock to the next, and in indexed streams each step is known.
Result<> LogSearch::skip_ahead(Walk& walk) {
  if (walk.position < std::max(walk.skipped_until, archive_.indexed_from())) return {};
  const auto& steps = TRY(landmarks())->clock_steps;
  const auto step = std::ranges::lower_bound(steps, walk.position, {}, &Landmarks::ClockStep::start);
  const Lsn limit = step != steps.end() ? std::min(step->start, end_) : end_;
  walk.position = TRY(bisect(walk.time, walk.position, limit));
  walk.skipped_until = limit + 1;
  return {};
}

Result<std::optional<LogSearch::Later>> LogSearch::first_later_in(const Chunk& chunk, Walk& walk) {
  for (RecordCursor cursor = TRY(records_of(chunk)); const auto record = cursor.next();) {
    const auto logged = logged_at(*record);
    if (!logged || record->end <= walk.position) continue;
    if (*logged <= walk.time) {
      walk.pass(*logged, record->start);
      continue;
    }
    if (!walk.certain) {
      return fail(
          ErrorCode::kInvalid,
          "the archive lacks the log just before {}; it goes on at {}. Choose a later target, or take all "
          "before that with --to-lsn {}",
          format_time(walk.time), format_time(*logged), record->start);
    }
    return Later{record->start, *logged};
  }
  return std::nullopt;
}

// Nothing if the archive ends before.
Result<std::optional<LogSearch::Later>> LogSearch::first_later(Walk& walk) {
  while (true) {
    TRY(skip_ahead(walk));
    const auto chunk = TRY(chunk_from(walk.position));
    if (!chunk) return std::nullopt;
    if (chunk->start > walk.position) walk.certain = false;
    // The name of a chunk that is cut short may owe its time to another history.
    if (chunk->latest > walk.time || chunk->usable_end < chunk->end) {
      if (const auto later = TRY(first_later_in(*chunk, walk))) return later;
    } else if (chunk->latest != WallTime()) {
      walk.pass(chunk->latest, chunk->start);
    }
    walk.position = chunk->usable_end;
  }
}

// Where the times last go back in the step's chunk. If they do not, the first boundary from the place noted.
Result<Lsn> LogSearch::place_of(const Landmarks::ClockStep& step) {
  const auto chunk = TRY(archive_.covering(step.start));
  if (!chunk) return step.start;
  Lsn place = step.start;
  WallTime previous;
  for (RecordCursor cursor = TRY(records_of(*chunk)); const auto record = cursor.next();) {
    if (record->end <= step.start) continue;
    if (record->start < step.start) place = record->end;
    const WallTime logged = logged_at(*record).value_or(previous);
    if (logged < std::exchange(previous, logged) - kClockTolerance) place = record->start;
  }
  return place;
}

// The log reads the same whether the step put the clock right or wrong. Only a person can know which.
Result<> LogSearch::refuse_for(const Landmarks::ClockStep& step, WallTime time) {
  const Lsn place = TRY(place_of(step));
  const auto advice = [&](Lsn from, Lsn limit) -> Result<std::string> {
    Walk walk{time, from};
    const auto later = first_later(walk);
    if (!later && later.error().code == ErrorCode::kInvalid) return "the log of that time is gone";
    return fmt::format("use --to-lsn {}", std::min(TRY(later).value_or(Later{limit}).start, limit));
  };
  return fail(
      ErrorCode::kInvalid,
      "the primary's clock was stepped: near {} it went back from {} to {}, so the log does not say what "
      "was committed by {}. If the clock was right before that step, {}; if it was right after it, {}. "
      "`tideline log` lists the commits there",
      place, format_time(step.from), format_time(step.to), format_time(time), TRY(advice(Lsn(), place)),
      TRY(advice(place, end_)));
}

// The time of the record at `later` counts only if no time after it is much earlier.
Result<> LogSearch::require_no_step_after(WallTime time, Lsn later, WallTime logged) {
  const auto check = [&](WallTime next, Lsn place) {
    return next < logged - kClockTolerance ? refuse_for({place, logged, next}, time) : Result<>();
  };
  const auto check_records = [&](const Chunk& chunk) -> Result<> {
    for (RecordCursor cursor = TRY(records_of(chunk)); const auto record = cursor.next();) {
      if (record->end > later) TRY(check(logged_at(*record).value_or(logged), record->start));
    }
    return {};
  };
  // A name gives only its chunk's latest time, so the chunks at both ends are read.
  std::optional<Chunk> last;
  for (Lsn position = later; position == later || position < archive_.indexed_from();) {
    auto chunk = TRY(chunk_from(position));
    if (!chunk) break;
    if (position == later) TRY(check_records(*chunk));
    position = chunk->usable_end;
    if (chunk->latest == WallTime()) continue;
    TRY(check(chunk->latest, chunk->start));
    last = std::move(chunk);
  }
  if (last) TRY(check_records(*last));
  for (const Landmarks::ClockStep& step : TRY(landmarks())->clock_steps) {
    if (step.start > later && step.start < end_) TRY(check(step.to, step.start));
  }
  return pulse_ && pulse_->saved > later ? check(pulse_->time, end_) : Result<>();
}

// A chunk's name does not say which record has its latest time. That may begin a timeline, after all commits.
Result<Lsn> LogSearch::place_of_highest(const Walk& walk) {
  const auto chunk = TRY(archive_.covering(walk.highest_at));
  if (!chunk) return walk.highest_at;
  for (RecordCursor cursor = TRY(records_of(*chunk)); const auto record = cursor.next();) {
    if (logged_at(*record) == walk.highest) return record->start;
  }
  return walk.highest_at;
}

// Nor does the last commit's time count if the clock had been much later before it.
Result<> LogSearch::require_no_step_before(const Walk& walk, Lsn target) {
  const auto last = TRY(last_commit(target, Lsn::max()));
  if (!last) return {};
  for (const Landmarks::ClockStep& step : TRY(landmarks())->clock_steps) {
    if (step.start <= last->start && last->time < step.from - kClockTolerance)
      return refuse_for(step, walk.time);
  }
  if (last->position <= walk.highest_at || last->time >= walk.highest - kClockTolerance) return {};
  const Lsn place = TRY(place_of_highest(walk));
  return last->position > place ? refuse_for({place, walk.highest, last->time}, walk.time) : Result<>();
}

Result<Lsn> LogSearch::end_of_time(WallTime time, Lsn hint) {
  Walk walk{time, TRY(back_to(time, hint))};
  walk.certain = walk.position == Lsn() || TRY(archive_.covering(Lsn(walk.position.offset() - 1)));
  if (const auto later = TRY(first_later(walk))) {
    TRY(require_no_step_after(time, later->start, later->logged));
    TRY(require_no_step_before(walk, later->start));
    return later->start;
  }
  // The primary's pulse proves that nothing more was saved by then.
  if (walk.certain && pulse_ && pulse_->time >= time && pulse_->saved <= end_) {
    TRY(require_no_step_before(walk, end_));
    return end_;
  }
  const auto last = TRY(last_commit(end_));
  return fail(
      ErrorCode::kInvalid,
      "the archive holds no commit later than {}, so it may not reach that time{}; leave out the target "
      "to restore all that it has",
      format_time(time), last ? fmt::format(" (its last is from {})", format_time(last->time)) : "");
}

Result<std::map<Lsn, std::string>> LogSearch::restore_points(const std::optional<std::string>& name) {
  std::map<Lsn, std::string> found;
  const auto look_into = [&](const Chunk& chunk) -> Result<> {
    for (RecordCursor cursor = TRY(records_of(chunk)); const auto record = cursor.next();) {
      if (record->kind == RecordKind::kRestorePoint && (!name || record->payload == *name))
        found[record->end] = record->payload;
    }
    return {};
  };
  for (Lsn position; position < archive_.indexed_from();) {
    const auto chunk = TRY(chunk_from(position));
    if (!chunk) break;
    if (chunk->has_restore_point) TRY(look_into(*chunk));
    position = chunk->usable_end;
  }
  for (const auto& [start, name_checksum] : TRY(landmarks())->restore_points) {
    if ((name && name_checksum != crc32c(*name)) || start >= end_) continue;
    if (const auto chunk = TRY(archive_.covering(start))) {
      TRY(look_into(*chunk));
    } else if (name && start >= TRY(archive_.expired_before())) {
      return fail(
          ErrorCode::kCorrupt,
          "a restore point named \"{}\" lies at {}, in log that is lost or damaged. Put that back, or choose "
          "a position with --to-lsn",
          *name, start);
    }
  }
  return found;
}

Result<Lsn> LogSearch::restore_point(const std::string& name) {
  const std::map<Lsn, std::string> found = TRY(restore_points(name));
  if (found.empty()) {
    return fail(ErrorCode::kNotFound,
                "the archive has no restore point named \"{}\"; see `tideline backup points`", name);
  }
  if (found.size() == 1) return found.begin()->first;
  return fail(ErrorCode::kInvalid, "several restore points are named \"{}\", at {}; choose one with --to-lsn",
              name, fmt::join(std::views::keys(found), ", "));
}

}  // namespace tideline::repo
