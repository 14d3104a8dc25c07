#include "repo/restore/commit_list.h"

#include <algorithm>
#include <ranges>

#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kListingsAtOnce = 32;
constexpr std::size_t kChunksAtOnce = 16;

class CommitLister {
 public:
  CommitLister(Repository& repository, LogSearch& log, const CommitQuery& query, std::stop_token stop)
      : repository_(repository), log_(log), query_(query), stop_(std::move(stop)) {}

  Result<std::vector<ArchivedCommit>> run() {
    from_ = query_.from > Lsn() ? Lsn(query_.from.offset() - 1) : Lsn();
    if (query_.since) from_ = std::max(from_, TRY(log_.shortly_before(*query_.since)));
    to_ = std::min(query_.to, log_.end());
    if (query_.until) to_ = std::min(to_, TRY(log_.shortly_after(*query_.until)));
    if (from_ >= to_) return found_;
    kept_from_ =
        std::max(TRY(log_.archive().expired_before()),
                 std::ranges::min(log_.archive().streams(), {}, [](const ArchiveIndex::Stream& stream) {
                   return stream.name.first;
                 }).name.first);
    std::vector<Lsn> bounds = TRY(log_.archive().batch_starts(from_, to_));
    bounds.push_back(to_);
    // It looks at ever more at once, since what is sought is usually recent.
    for (std::size_t batches = 1; bounds.size() > 1 && !full();
         batches = std::min(2 * batches, kListingsAtOnce)) {
      const auto window = std::span(bounds).last(std::min(batches + 1, bounds.size()));
      TRY(read_newest_first(TRY(chunks_between(window))));
      query_.on_progress(to_.bytes_since(window.front()), to_.bytes_since(from_));
      bounds.resize(bounds.size() - window.size() + 1);
    }
    std::ranges::reverse(found_);
    return std::move(found_);
  }

 private:
  [[nodiscard]] bool full() const { return found_.size() >= query_.limit; }

  Result<std::vector<Chunk>> chunks_between(std::span<const Lsn> bounds) {
    const Lsn indexed_from = log_.archive().indexed_from();
    std::vector<std::vector<Chunk>> parts(bounds.size() - 1);
    std::vector<std::vector<Gap>> gaps(parts.size());
    TRY(parallel_for("archive-list", kListingsAtOnce, parts.size(), [&](std::size_t part) -> Result<> {
      ArchiveIndex archive = log_.archive().copy_for_another_thread();
      if (query_.on_gap) gaps[part] = TRY(archive.gaps(std::max(bounds[part], kept_from_), bounds[part + 1]));
      for (Lsn position = bounds[part]; position < bounds[part + 1];) {
        auto chunk = TRY(archive.at_or_after(position));
        if (!chunk || chunk->start >= bounds[part + 1]) break;
        position = chunk->usable_end;
        const bool may_be_large = chunk->has_large_commit || chunk->start < indexed_from;
        if (chunk->has_commit && (may_be_large || !query_.only_large))
          parts[part].push_back(*std::move(chunk));
      }
      return {};
    }));
    for (const Gap& gap : std::views::join(gaps)) query_.on_gap(gap);
    std::vector<Chunk> chunks;
    for (std::vector<Chunk>& part : parts) std::ranges::move(part, std::back_inserter(chunks));
    return chunks;
  }

  Result<> read_newest_first(std::span<const Chunk> chunks) {
    while (!chunks.empty() && !full()) {
      const auto group = chunks.last(std::min(chunks.size(), kChunksAtOnce));
      chunks = chunks.first(chunks.size() - group.size());
      std::vector<std::vector<ArchivedCommit>> commits(group.size());
      TRY(parallel_for("archive-read", kChunksAtOnce, group.size(), [&](std::size_t index) {
        return read(group[index], buffers_.at(index), commits[index]);
      }));
      for (std::vector<ArchivedCommit>& of_chunk : std::views::reverse(commits)) {
        for (ArchivedCommit& commit : std::views::reverse(of_chunk)) {
          // Streams may overlap.
          if (full() || commit.position >= seen_from_) continue;
          seen_from_ = commit.position;
          if (TRY(query_.wanted(commit))) found_.push_back(std::move(commit));
        }
      }
      query_.on_progress(to_.bytes_since(std::max(from_, group.front().start)), to_.bytes_since(from_));
    }
    return {};
  }

  Result<> read(const Chunk& chunk, std::array<Blob, 2>& buffers,
                std::vector<ArchivedCommit>& commits) const {
    auto& [records, scratch] = buffers;
    TRY(load_chunk(repository_, chunk, log_.history(), records, scratch, stop_));
    for (RecordCursor cursor(records.view(), chunk.start); const auto record = cursor.next();) {
      if (record->kind != RecordKind::kCommit || record->end < query_.from || record->end > to_) continue;
      const CommitPayload note = TRY(CommitPayload::decode(record->payload));
      if (note.time < query_.since.value_or(note.time) || note.time > query_.until.value_or(note.time))
        continue;
      commits.push_back(
          {record->start, record->end, note.time, note.transaction, Bytes(note.summary), Bytes(note.author)});
    }
    return {};
  }

  Repository& repository_;
  LogSearch& log_;
  const CommitQuery& query_;
  const std::stop_token stop_;
  Lsn from_;
  Lsn to_;
  Lsn kept_from_;  // Earlier log is not lost, but expired or older than the repository.
  Lsn seen_from_ = Lsn::max();
  std::array<std::array<Blob, 2>, kChunksAtOnce> buffers_;
  std::vector<ArchivedCommit> found_;  // Newest first.
};

}  // namespace

Result<std::vector<ArchivedCommit>> list_commits(Repository& repository, LogSearch& log,
                                                 const CommitQuery& query, const std::stop_token& stop) {
  return CommitLister(repository, log, query, stop).run();
}

}  // namespace tideline::repo
