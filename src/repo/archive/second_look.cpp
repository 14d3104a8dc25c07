#include "repo/archive/second_look.h"

#include "repo/archive/refill.h"
#include "repo/store/patience.h"

namespace tideline::repo {
namespace {

constexpr Duration kPause = 250ms;
// A standby may archive while this node cannot reach the repository. That must not fill the disks.
constexpr Duration kLongestLook = 30s;
constexpr Duration kLatestReport = 2s;

// A run of looks that failed.
struct Outage {
  void note(Instant time, Lsn archived_by_then) {
    if (!began) began = time;
    if (archived && archived_by_then > *archived) archiving_elsewhere += kPause;
    if (time > *began + kLatestReport) archived = archived_by_then;
  }

  std::optional<Instant> began;
  std::optional<Lsn> archived;  // Once all that was stored before the outage has been reported.
  Duration archiving_elsewhere{};
};

}  // namespace

SecondLook::SecondLook(std::shared_ptr<Repository> repository, History history, Lsn from,
                       std::function<Lsn()> archived, Duration patience)
    : repository_(std::move(repository)),
      history_(std::move(history)),
      archived_(std::move(archived)),
      patience_(patience),
      seen_(from),
      task_(start_task("second-look", [this](const std::stop_token& stop) { run(stop); })) {}

void SecondLook::run(const std::stop_token& stop) {
  std::uint64_t refusals_settled = repository_->refusals_as_stale();
  Outage outage;
  for (Instant keep_until; sleep_for(kPause, stop);) {
    const Instant began = now();
    const Lsn archived = archived_();
    if (archived <= seen()) continue;
    const std::uint64_t refusals = repository_->refusals_as_stale();
    const Result<Lsn> whole_to = look(archived, stop);
    const bool has_gap = whole_to ? *whole_to < archived : keep_until != Instant();
    if (whole_to) {
      refusals_settled = refusals;
      outage = {};
    } else {
      // What comes back may be a copy that lacks this log, and a standby may have stored it in a stale one
      // before it heard the count. But if one archives on and on, only this node has the wrong place.
      outage.note(began, archived);
      const bool is_stale = repository_->refusals_as_stale() != refusals_settled;
      if (outage.archiving_elsewhere <= (is_stale ? patience_ : Duration())) {
        if (has_gap) keep_until = now() + patience_;
        continue;
      }
    }
    if (has_gap && keep_until == Instant()) keep_until = now() + patience_;
    if (!has_gap || now() > keep_until) {
      keep_until = {};
      seen_.raise(archived);
    }
  }
}

Result<Lsn> SecondLook::look(Lsn to, const std::stop_token& stop) {
  const std::stop_source over;
  const OnStop on_stop(stop, [&] { over.request_stop(); });
  const Task timer = stop_after(kLongestLook, over);
  // Without room for a count, a gap still shows.
  const Result<> counted = repository_->outdate_copies(over.get_token());
  ArchiveIndex archive = TRY(ArchiveIndex::open(*repository_, history_, over.get_token()));
  const std::vector<Gap> gaps = TRY(lost_between(archive, seen(), to));
  if (!gaps.empty()) return gaps.front().from;
  TRY(counted);
  return to;
}

}  // namespace tideline::repo
