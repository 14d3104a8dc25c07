#include "repo/archive/second_look.h"

#include "repo/archive/refill.h"
#include "repo/store/patience.h"

namespace tideline::repo {
namespace {

constexpr Duration kPause = 250ms;

}  // namespace

SecondLook::SecondLook(std::shared_ptr<Repository> repository, History history, Lsn from,
                       std::function<Lsn()> archived, OldestLog oldest_log, Duration longest_look)
    : repository_(std::move(repository)),
      history_(std::move(history)),
      archived_(std::move(archived)),
      oldest_log_(std::move(oldest_log)),
      longest_look_(longest_look),
      seen_(from),
      task_(start_task("second-look", [this](const std::stop_token& stop) { run(stop); })) {}

void SecondLook::run(const std::stop_token& stop) {
  while (sleep_for(kPause, stop)) {
    const Lsn archived = archived_();
    const Result<> whole = archived > seen() ? look(archived, stop) : Result<>();
    trouble_.note(whole);
    if (whole) seen_.raise(archived);
  }
}

Result<> SecondLook::look(Lsn to, const std::stop_token& stop) {
  const std::stop_source over;
  const OnStop on_stop(stop, [&] { over.request_stop(); });
  const Task timer = stop_after(longest_look_, over);
  auto whole = [&]() -> Result<> {
    TRY(repository_->outdate_copies(over.get_token()));
    ArchiveIndex archive = TRY(ArchiveIndex::open(*repository_, history_, over.get_token()));
    const std::vector<Gap> gaps = TRY(lost_between(archive, seen(), to));
    // Holding later log brings back none that every node lacks.
    if (gaps.empty() || (oldest_log_ && gaps.back().to <= oldest_log_(over.get_token()))) return {};
    return fail(ErrorCode::kCorrupt, "{}", gaps.back().describe());
  }();
  if (whole || !over.stop_requested()) return whole;
  // One that hangs is reported, and tried again. But the store may only be slow, and no look would then ever
  // end.
  longest_look_ = std::min(2 * longest_look_, kOutagePatience);
  return fail(ErrorCode::kTimeout, "{} does not answer in time", repository_->url());
}

}  // namespace tideline::repo
