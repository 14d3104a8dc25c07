#include "repo/archive/second_look.h"

#include "repo/archive/refill.h"
#include "repo/store/patience.h"

namespace tideline::repo {
namespace {

constexpr Duration kPause = 250ms;

}  // namespace

SecondLook::SecondLook(std::shared_ptr<Repository> repository, History history, Lsn from,
                       std::function<Lsn()> archived, Duration patience, Duration longest_look)
    : repository_(std::move(repository)),
      history_(std::move(history)),
      archived_(std::move(archived)),
      patience_(patience),
      longest_look_(longest_look),
      seen_(from),
      task_(start_task("second-look", [this](const std::stop_token& stop) { run(stop); })) {}

void SecondLook::run(const std::stop_token& stop) {
  for (Instant keep_until = kNever; sleep_for(kPause, stop);) {
    const Lsn archived = archived_();
    const Result<bool> whole = archived > seen() ? look(archived, stop) : true;
    trouble_.note(whole ? Result<>() : fail(whole.error()));
    const bool has_gap = whole && !*whole;
    keep_until = has_gap ? std::min(keep_until, now() + patience_) : kNever;
    if (!whole || (has_gap && now() < keep_until)) continue;
    keep_until = kNever;
    seen_.raise(archived);
  }
}

Result<bool> SecondLook::look(Lsn to, const std::stop_token& stop) {
  const std::stop_source over;
  const OnStop on_stop(stop, [&] { over.request_stop(); });
  const Task timer = stop_after(longest_look_, over);
  auto whole = [&]() -> Result<bool> {
    TRY(repository_->outdate_copies(over.get_token()));
    ArchiveIndex archive = TRY(ArchiveIndex::open(*repository_, history_, over.get_token()));
    return TRY(lost_between(archive, seen(), to)).empty();
  }();
  if (whole || !over.stop_requested()) return whole;
  // One that hangs is reported, and tried again. But the store may only be slow, and no look would then ever
  // end.
  longest_look_ = std::min(2 * longest_look_, kOutagePatience);
  return fail(ErrorCode::kTimeout, "{} does not answer in time", repository_->url());
}

}  // namespace tideline::repo
