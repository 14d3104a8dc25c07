#include "repair/spread_pages.h"

#include <algorithm>

#include "base/memory.h"
#include "pages/page.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// The primary reads a whole range for its digests. For scattered pages, it is cheaper to send them itself.
std::optional<PageRange> dense_range(std::span<const PageId> pages) {
  constexpr std::uint64_t kMostReadForEach = 4;
  if (pages.empty()) return std::nullopt;
  const auto [first, last] = std::ranges::minmax(pages);
  const PageRange range{first, number_of(last) - number_of(first) + 1};
  return range.count <= kMostReadForEach * pages.size() ? std::optional(range) : std::nullopt;
}

}  // namespace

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

// Empty once no standby is left.
template <class Ask>
auto SpreadPages::from_standby(const Ask& ask) -> std::optional<Answer<Ask>> {
  while (true) {
    const auto idlest = std::ranges::min_element(standbys_, {}, [](const Standby& standby) {
      return std::pair(standby.dropped.load(), standby.busy.load());
    });
    if (idlest == standbys_.end() || idlest->dropped) return std::nullopt;
    ++idlest->busy;
    auto answer = ask(*idlest->pages);
    --idlest->busy;
    if (answer || answer.error().code == ErrorCode::kStopped) return answer;
    idlest->dropped = true;
  }
}

template <class Ask>
auto SpreadPages::from_primary_unless_damaged(const Ask& ask) -> Answer<Ask> {
  TRY(begin_primary());
  auto answer = ask(primary_);
  if (answer || answer.error().code != ErrorCode::kCorrupt) return answer;
  if (auto other = from_standby(ask)) return *std::move(other);
  primary_is_damaged_ = true;
  return answer;
}

// A standby goes on serving when it follows another primary, so it is asked for its history afterwards.
template <class Ask>
auto SpreadPages::from_any_of_this_history(const Ask& ask) -> Answer<Ask> {
  const auto ask_and_check = [&](PageSource& standby) -> Answer<Ask> {
    auto answer = ask(standby);
    if (answer && TRY(standby.begin(promised_)).history != history_)
      return fail(ErrorCode::kUnavailable, "the source changed timeline");
    return answer;
  };
  if (auto answer = from_standby(ask_and_check)) return *std::move(answer);
  return from_primary_unless_damaged(ask);
}

Result<std::vector<Lsn>> SpreadPages::logged_at(std::span<const PageId> pages) {
  return from_any_of_this_history([&](PageSource& source) { return source.logged_at(pages); });
}

Result<std::vector<ByteView>> SpreadPages::read_records(std::span<const Lsn> ends, ByteSpan into) {
  return from_any_of_this_history([&](PageSource& source) { return source.read_records(ends, into); });
}

// The answer is small, and the primary's memory usually reaches back furthest.
Result<std::vector<PageRange>> SpreadPages::changed_since(Lsn since) {
  TRY(begin_primary());
  return primary_.changed_since(since);
}

Result<Lsn> SpreadPages::read(std::span<const PageId> pages, ByteSpan into) {
  const auto read_all = [&](PageSource& source) { return source.read(pages, into); };
  if (trusts_standbys_) return from_any_of_this_history(read_all);
  const std::optional<PageRange> range = prefers_primary_ ? std::nullopt : dense_range(pages);
  const std::optional<Result<Lsn>> sent = range ? from_standby(read_all) : std::nullopt;
  if (!range || !sent) return from_primary_unless_damaged(read_all);
  if (!*sent) return *sent;
  return std::max(**sent, TRY(replace_differing(*range, pages, into)));
}

// Most of those have merely changed in between.
Result<Lsn> SpreadPages::replace_differing(PageRange range, std::span<const PageId> pages, ByteSpan copies) {
  const std::vector<Digest> digests = TRY(digest(range));
  if (digests.size() != range.count) return fail(ErrorCode::kUnavailable, "it sent too few checksums");
  std::vector<PageId> differing;
  std::vector<char*> places;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    char* const copy = &copies[i * kPageBytes];
    if (Digest::of(copy) == digests[number_of(pages[i]) - number_of(range.first)]) continue;
    differing.push_back(pages[i]);
    places.push_back(copy);
  }
  if (differing.empty()) return Lsn();
  const AlignedBuffer right(differing.size() * kPageBytes, AlignedBuffer::Pages::kSmall);
  const Lsn newest = TRY(
      from_primary_unless_damaged([&](PageSource& source) { return source.read(differing, right.span()); }));
  for (std::size_t i = 0; i < places.size(); ++i)
    std::memcpy(places[i], right.data() + i * kPageBytes, kPageBytes);
  return newest;
}

Result<std::vector<PageSource::Digest>> SpreadPages::digest(PageRange range) {
  return from_primary_unless_damaged([&](PageSource& source) { return source.digest(range); });
}

}  // namespace tideline
