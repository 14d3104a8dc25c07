#include "cli/given_up.h"

#include <ranges>

#include "cli/output.h"
#include "repair/diverged_log.h"
#include "repo/archive/archive_reader.h"
#include "repo/restore/abandoned.h"

namespace tideline::cli {
namespace {

constexpr std::size_t kMostListedCommits = 200'000;
constexpr std::uint64_t kProgressBytes = 16 * kMiB;

class Reader {
 public:
  Reader(std::shared_ptr<repo::Repository> repository, History kept)
      : repository_(std::move(repository)), kept_(std::move(kept)) {}

  // It goes on past log that is lost or damaged, since the later numbers matter most.
  Result<> read(const History& history, Lsn end) {
    const Lsn fork = std::min(history.fork_from(kept_), end);
    found.discarded = {fork, history.timeline_until(end), end.bytes_since(fork)};
    repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(*repository_, history, {}));
    for (at_ = fork; at_ < end;) {
      const Result<> read = for_each_record(*repo::read_archive(repository_, history, {}), at_, end,
                                            std::bind_front(&Reader::take, this));
      if (read) break;
      if (read.error().code != ErrorCode::kCorrupt && read.error().code != ErrorCode::kNotFound) return read;
      found.unread = read.error();
      const auto next = TRY(archive.at_or_after(at_));
      at_ = !next ? end : next->start > at_ ? next->start : next->usable_end;
      found.discarded.commits.clear();
      found.discarded.unlisted_bytes = std::min(at_, end).bytes_since(fork);
    }
    return {};
  }

  GivenUp found;

 private:
  Result<> take(const Record& record) {
    Discarded& discarded = found.discarded;
    TRY(found.numbers.add(record));
    TRY(add_commit(discarded, record));
    if (auto& commits = discarded.commits; commits.size() > kMostListedCommits) {
      discarded.unlisted_bytes = commits[kMostListedCommits / 2 - 1].position.bytes_since(discarded.fork);
      commits.erase(commits.begin(), commits.begin() + kMostListedCommits / 2);
    }
    if (at_.offset() / kProgressBytes != record.end.offset() / kProgressBytes)
      progress_.show("reading the log past the target", at_.bytes_since(discarded.fork), discarded.log_bytes);
    at_ = record.end;
    return {};
  }

  const std::shared_ptr<repo::Repository> repository_;
  const History kept_;
  Lsn at_;
  ProgressLine progress_;
};

}  // namespace

Result<GivenUp> read_given_up(const std::shared_ptr<repo::Repository>& repository, const History& kept,
                              const ArchivedLog& present) {
  Reader reader(repository, kept);
  const auto index = TRY(repo::ArchiveIndex::open(*repository, kept, {}));
  const auto others = TRY(repo::abandoned_histories(*repository, index, {}));
  const Lsn parted = std::min(present.history.fork_from(kept), kept.entries().back().start);
  for (const repo::AbandonedHistory& other : std::views::reverse(others)) {
    const bool is_present = other.log.history().fork_from(present.history) >= other.log.end();
    if (!is_present && other.fork >= parted) TRY(reader.read(other.log.history(), other.log.end()));
  }
  Discarded earlier = std::move(reader.found.discarded);
  TRY(reader.read(present.history, present.end));
  if (reader.found.discarded.log_bytes == 0) reader.found.discarded = std::move(earlier);
  return std::move(reader.found);
}

}  // namespace tideline::cli
