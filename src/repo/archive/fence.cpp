#include "repo/archive/fence.h"

#include "repo/archive/claim.h"
#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr Duration kLookGap = 20ms;
constexpr const char* kWithdrawn = "-withdrawn";

std::string fence_key(std::uint64_t term) { return "fences/" + numbered_name<1>({term}); }

std::string answer_key(Timeline timeline) {
  return "fences/stopped-" + numbered_name<2>({timeline.number, timeline.id});
}

// kExists if it is another's.
Result<> put_fence(Repository& repository, std::uint64_t term, const std::stop_token& stop) {
  const std::uint64_t mark = random_id();
  return repository.put(fence_key(term), bytes_of(mark), stop);
}

// A shard looks only for the term after its own, so none may be left out.
Result<> put_fences_until(Repository& repository, std::uint64_t last, const std::stop_token& stop) {
  std::uint64_t term = last;
  while (term > 0 && !TRY(repository.store().has(fence_key(term), stop))) --term;
  while (term < last) TRY(put_fence(repository, ++term, stop));
  return {};
}

Result<Timeline> newest_timeline(Repository& repository, const std::stop_token& stop) {
  return TRY(ArchiveIndex::open_timeline(repository, 0, stop)).history().newest();
}

Result<std::optional<Lsn>> read_answer(Repository& repository, const std::stop_token& stop) {
  const Timeline newest = TRY(newest_timeline(repository, stop));
  const std::string key = answer_key(newest);
  if (!TRY(repository.store().has(key, stop)) || TRY(repository.store().has(key + kWithdrawn, stop)))
    return std::nullopt;
  const Bytes bytes = TRY(repository.get(key, stop));
  Decoder in(bytes);
  const Lsn stopped_at = in.get<Lsn>();
  if (!in.finished()) return fail(ErrorCode::kCorrupt, "{} is damaged: it is malformed", key);
  ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(repository, 0, stop));
  if (archive.history().newest() != newest || TRY(archive.end()) < stopped_at) return std::nullopt;
  return stopped_at;
}

}  // namespace

Result<FenceOutcome> fence_off(Repository& repository, Duration patience, const std::stop_token& stop) {
  TRY(repository.connect_to_write(stop));
  std::uint64_t term = term_of(TRY(newest_timeline(repository, stop)));
  TRY(put_fences_until(repository, term, stop));
  for (++term; TRY(repository.store().has(fence_key(term), stop));) ++term;
  const bool answered_earlier = TRY(read_answer(repository, stop)).has_value();
  const Result<> placed = put_fence(repository, term, stop);
  if (!placed && placed.error().code == ErrorCode::kExists)
    return fail(ErrorCode::kConflict, "another shard that follows {} is being promoted", repository.url());
  TRY(placed);

  for (const Instant deadline = now() + patience; sleep_for(kLookGap, stop);) {
    const std::optional<Lsn> stopped_at = TRY(read_answer(repository, stop));
    if (stopped_at || now() >= deadline) return FenceOutcome{term, stopped_at, answered_earlier};
  }
  return fail(ErrorCode::kStopped, "stopped");
}

Result<> take_over(Repository& repository, const History& history, const std::stop_token& stop) {
  const std::uint64_t term = term_of(history.newest());
  TRY(put_fences_until(repository, term, stop));
  // Its archiver may have begun already, but only a claim removes the pulses of the old term.
  const ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(repository, 0, stop));
  if (archive.history().newest() == Timeline() || term_of(archive.claim().history.newest()) >= term)
    return {};
  return claim(repository, history, stop);
}

Result<bool> is_fenced(Repository& repository, Timeline timeline, const std::stop_token& stop) {
  const std::string key = fence_key(term_of(timeline) + 1);
  if (!TRY(repository.store().has(key, stop))) return false;
  TRY(repository.connect(stop));  // The place may be another shard's.
  return true;
}

Result<> require_unfenced(Repository& repository, Timeline timeline, const std::stop_token& stop) {
  if (!TRY(is_fenced(repository, timeline, stop))) return {};
  return fail(ErrorCode::kDenied, "{}", describe_fence(repository.url()));
}

Result<bool> was_taken_over(Repository& repository, Timeline timeline, const std::stop_token& stop) {
  return term_of(TRY(newest_timeline(repository, stop))) > term_of(timeline);
}

Result<> answer_fence(Repository& repository, Timeline timeline, Lsn stopped_at,
                      const std::stop_token& stop) {
  return repository.put(answer_key(timeline), bytes_of(stopped_at), stop);
}

Result<> withdraw_answer(Repository& repository, Timeline timeline, const std::stop_token& stop) {
  TRY(repository.connect_to_write(stop));
  return repository.put(answer_key(timeline) + kWithdrawn, {}, stop);
}

std::string describe_fence(const std::string& url) {
  return fmt::format(
      "another site was promoted, and has left a fence in {}. To make this one its follower, run `tideline "
      "follow`",
      url);
}

}  // namespace tideline::repo
