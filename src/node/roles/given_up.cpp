#include "node/roles/given_up.h"

#include <ranges>

#include "node/roles/lost_numbers.h"
#include "repair/diverged_log.h"
#include "repo/archive/archive_reader.h"
#include "repo/restore/abandoned.h"

namespace tideline {
namespace {

constexpr std::uint64_t kProgressBytes = 16 * kMiB;

}  // namespace

Result<History> history_after_rollback(repo::Repository& repository, Timeline newest, const History& kept,
                                       Lsn target, bool may_lose, FeatureLevel level,
                                       const std::stop_token& stop) {
  const repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(repository, kept, stop));
  for (const repo::ArchiveIndex::Stream& stream : archive.streams())
    newest = std::max(newest, stream.name.timeline);
  return kept.branch({newest.number + (may_lose && level == FeatureLevel::kRelease6 ? 2 : 1), random_id()},
                     target);
}

Result<> GivenUp::require_all_read() const {
  if (!unread && numbers.misses_some()) {
    return fail(ErrorCode::kConflict,
                "past the target, a sequence was created, altered or restarted under 0.4.0 or earlier, whose "
                "log does not say which; or in a transaction whose start the archive lacks. It may give its "
                "later numbers again. Nothing was changed; choose a later target, or add --accept-data-loss");
  }
  if (!unread) return {};
  return fail(ErrorCode::kCorrupt,
              "the log past the target cannot all be read, so sequences may give its numbers "
              "again: {}. Nothing was changed; {}, or add --accept-data-loss",
              unread->message,
              unread->code == ErrorCode::kInvalid ? "choose a later target" : "put that object back");
}

void GivenUp::count_leaps(const ShardRecord& record, const ArchivedLog& archive) {
  if (require_all_read() && require_all_archived(record, archive)) return;
  leaps = 1 + count_lost_leaps(archive.history, record.breaks, record.timeline.number);
}

Break GivenUp::as_break(Break::Kind kind, const ShardRecord& record, const History& kept) const {
  return {.kind = kind,
          .timeline = kept.newest(),
          .fork = kept.entries().back().start,
          .all_read_of = leaps == 0 ? std::optional(record.timeline) : std::nullopt};
}

Result<> GivenUpReader::read(const ArchivedLog& present, const std::stop_token& stop) {
  const auto index = TRY(repo::ArchiveIndex::open(*repository_, kept_, stop));
  const auto others = TRY(repo::abandoned_histories(*repository_, index, stop));
  const Lsn parted = std::min(present.history.fork_from(kept_), kept_.entries().back().start);
  for (const repo::AbandonedHistory& other : std::views::reverse(others)) {
    const bool is_present = other.log.history().fork_from(present.history) >= other.log.end();
    // Only a rollback that both histories keep has surely moved the target's sequences past its numbers.
    const bool was_passed =
        other.fork < parted && other.log.history().newest() < kept_.timeline_until(parted);
    if (!is_present && !was_passed) TRY(read_on({other.log.history(), other.log.end()}, stop));
    at_ = {};
    migrations_ = {};
  }
  return read_on(present, stop);
}

// It goes on past log that is lost or damaged, since the later numbers matter most.
Result<> GivenUpReader::read_on(const ArchivedLog& present, const std::stop_token& stop) {
  const History& history = present.history;
  const Lsn end = present.end;
  const Lsn fork = history.fork_from(kept_);
  if (end <= std::max(fork, at_)) return {};
  Discarded& discarded = found.discarded;
  if (at_ <= fork) discarded = {.fork = fork};
  discarded.timeline = history.timeline_until(end);
  discarded.log_bytes = end.bytes_since(fork);
  for (at_ = std::max(at_, fork); at_ < end;) {
    const Result<> read = for_each_record(*repo::read_archive(repository_, history, stop), at_, end,
                                          std::bind_front(&GivenUpReader::take, this));
    if (read) break;
    if (read.error().code != ErrorCode::kCorrupt && read.error().code != ErrorCode::kNotFound) return read;
    found.unread = read.error();
    repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(*repository_, history, stop));
    if (at_ < TRY(archive.expired_before()))
      found.unread = Error{ErrorCode::kInvalid, fmt::format("the log at {} has expired", at_)};
    const auto next = TRY(archive.at_or_after(at_));
    at_ = !next ? end : next->start > at_ ? next->start : next->usable_end;
    discarded.commits.clear();
    discarded.unlisted_bytes = std::min(at_, end).bytes_since(fork);
  }
  // A tree may have been made in the log that is missing.
  return found.unread ? Result<>()
                      : migrations_.add_their_numbers(found.numbers, repository_, history, fork, stop);
}

Result<> GivenUpReader::take(const Record& record) {
  Discarded& discarded = found.discarded;
  TRY(found.numbers.add(record));
  TRY(migrations_.add(record));
  TRY(found.slots.add(record));
  TRY(add_commit(discarded, record));
  limit_commits(discarded);
  if (at_.offset() / kProgressBytes != record.end.offset() / kProgressBytes)
    progress_(at_.bytes_since(discarded.fork), discarded.log_bytes);
  at_ = record.end;
  return {};
}

}  // namespace tideline
