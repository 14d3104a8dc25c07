#include "repo/restore/abandoned.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace tideline::repo {

std::string AbandonedHistory::describe() const {
  const std::string times =
      first_time > last_time
          ? ""
          : fmt::format(", with commits from {} to {}", format_time(first_time), format_time(last_time));
  return fmt::format("--timeline {} was given up from {} to {}{}", timeline, fork, log.end(), times);
}

Result<std::vector<AbandonedHistory>> abandoned_histories(Repository& repository, const ArchiveIndex& present,
                                                          const std::stop_token& stop) {
  std::set<Timeline> timelines;
  for (const ArchiveIndex::Stream& stream : present.streams()) timelines.insert(stream.name.timeline);
  std::vector<AbandonedHistory> found;
  for (const Timeline timeline : std::views::reverse(timelines)) {
    if (timeline == present.history().newest()) continue;
    auto log = LogSearch::open(repository, {timeline.number, id_prefix_of(timeline)}, stop);
    if (!log && is_about_contents(log.error())) continue;
    LogSearch search = TRY(std::move(log));
    const Lsn fork = search.history().fork_from(present.history());
    const auto holds_it = [&](const AbandonedHistory& later) {
      return later.log.history().fork_from(search.history()) >= search.end();
    };
    if (search.end() <= fork || std::ranges::any_of(found, holds_it)) continue;
    const bool shares_number = std::ranges::count(timelines, timeline.number, &Timeline::number) > 1;
    AbandonedHistory history{.timeline = shares_number ? name_of(timeline) : std::to_string(timeline.number),
                             .fork = fork,
                             .log = std::move(search)};
    const auto last = TRY(history.log.last_commit(history.log.end(), Lsn::max()));
    if (last && last->position > fork) {
      history.first_time = TRY(history.log.first_commit_time(fork)).value_or(last->time);
      history.last_time = last->time;
    }
    found.push_back(std::move(history));
  }
  return found;
}

}  // namespace tideline::repo
