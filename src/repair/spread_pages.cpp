#include "repair/spread_pages.h"

#include <algorithm>

#include "runtime/task.h"

namespace tideline {

SpreadPages::SpreadPages(std::span<PageSource* const> standbys, PageSource& primary, History history)
    : primary_(primary), history_(std::move(history)) {
  for (PageSource* pages : standbys) standbys_.emplace_back().pages = pages;
}

Result<CopyStart> SpreadPages::begin(Lsn at_least) {
  const std::scoped_lock lock(begin_mutex_);
  if (start_ && at_least <= start_->replay_start) return *start_;
  at_least = std::max(at_least, promised_.load());
  std::vector<std::optional<CopyStart>> starts(standbys_.size());
  TRY(parallel_for("page-sources", starts.size(), starts.size(), [&](std::size_t index) -> Result<> {
    Standby& standby = standbys_[index];
    if (standby.dropped) return {};
    if (auto start = standby.pages->begin(at_least); start && start->history == history_)
      starts[index] = *std::move(start);
    if (!starts[index]) standby.dropped = true;
    return {};
  }));
  std::erase(starts, std::nullopt);
  if (starts.empty()) {
    start_ = TRY(primary_.begin(at_least));
    primary_begun_ = true;
  } else {
    start_ = *std::ranges::min_element(starts, {}, [](const auto& start) { return start->replay_start; });
  }
  promised_ = start_->replay_start;
  return *start_;
}

// It is never behind a standby, so once is enough.
Result<> SpreadPages::begin_primary() {
  const std::scoped_lock lock(begin_mutex_);
  if (primary_begun_) return {};
  if (TRY(primary_.begin(promised_)).history != history_)
    return fail(ErrorCode::kUnavailable, "the source changed timeline");
  primary_begun_ = true;
  return {};
}

template <class Ask>
auto SpreadPages::from_any(const Ask& ask) {
  using Answer = decltype(ask(primary_));
  if (prefers_primary_) {
    if (const Result<> begun = begin_primary(); !begun) return Answer(fail(begun.error()));
    Answer answer = ask(primary_);
    if (answer || answer.error().code != ErrorCode::kCorrupt) return answer;
  }
  while (true) {
    const auto idlest = std::ranges::min_element(standbys_, {}, [](const Standby& standby) {
      return std::pair(standby.dropped.load(), standby.busy.load());
    });
    if (idlest == standbys_.end() || idlest->dropped) break;
    ++idlest->busy;
    Answer answer = ask(*idlest->pages);
    --idlest->busy;
    if (answer || answer.error().code == ErrorCode::kStopped) return answer;
    idlest->dropped = true;
  }
  if (const Result<> begun = begin_primary(); !begun) return Answer(fail(begun.error()));
  Answer answer = ask(primary_);
  if (!answer && answer.error().code == ErrorCode::kCorrupt) primary_is_damaged_ = true;
  return answer;
}

// The answer is small, and the primary's memory usually reaches back furthest.
Result<std::vector<PageRange>> SpreadPages::changed_since(Lsn since) {
  TRY(begin_primary());
  return primary_.changed_since(since);
}

Result<Lsn> SpreadPages::read(std::span<const PageId> pages, ByteSpan into) {
  return from_any([&](PageSource& source) { return source.read(pages, into); });
}

Result<std::vector<PageSource::Digest>> SpreadPages::digest(PageRange range) {
  return from_any([&](PageSource& source) { return source.digest(range); });
}

}  // namespace tideline
