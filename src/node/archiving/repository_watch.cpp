#include "node/archiving/repository_watch.h"

#include "base/logging.h"
#include "node/common/waiting.h"
#include "node/config/repo_settings.h"
#include "repo/archive/refill.h"

namespace tideline {
namespace {

constexpr Duration kTick = 500ms;
constexpr int kArchiveIntervalsBetweenLooks = 10;
constexpr Duration kLongestGap = 1min;
constexpr int kTicksBetweenMendings = 10;
constexpr int kStandbysLookLessOften = 3;

}  // namespace

RepositoryWatch::RepositoryWatch(Storage& storage, Standing& standing, Links& links, RepositoryLink& link)
    : config_(links.config),
      storage_(storage),
      standing_(standing),
      links_(links),
      link_(link),
      options_(repository_options(links.config)),
      task_(start_task("repo-watch", [this](const std::stop_token& stop) { watch(stop); })) {}

Duration RepositoryWatch::gap_between_looks(const Config& config) {
  return std::clamp<Duration>(config.archive_interval * kArchiveIntervalsBetweenLooks, kTick, kLongestGap);
}

// They are used once the old ones fail.
void RepositoryWatch::reload(const Config& config) {
  const std::scoped_lock lock(mutex_);
  options_ = repository_options(config);
  options_.url = config_.repo;
}

repo::RepositoryOptions RepositoryWatch::options() const {
  const std::scoped_lock lock(mutex_);
  repo::RepositoryOptions options = options_;
  options.shard_id = links_.records.known()->id;
  return options;
}

void RepositoryWatch::describe(NodeStatus& status) const {
  // A copy of the shard leaves the original's repository behind, and loses nothing by that.
  if (!links_.joined || link_.tally_keeper().home().state() != Home::State::kMoved)
    status.last_repository = last_place_.get();
  const std::scoped_lock lock(mutex_);
  if (status.state == NodeState::kPrimary) status.repository = inspection_;
  status.repository_error = error_;
  status.lacks_second_repo = lacks_second_;
  if (!links_.joined) return;
  const bool share_url = !config_.repo.empty() && config_.repo == config_.second_repo;
  status.repository_counts = {
      {share_url ? address_with_endpoint(config_) : config_.repo, link_.tally_keeper().tally()->known()},
      {share_url ? address_with_endpoint(config_.for_second()) : config_.second_repo,
       link_.tally_keeper().tally_of_second()->known()}};
  status.repository_counts.erase("");
}

void RepositoryWatch::watch(const std::stop_token& stop) {
  if (config_.repo.empty()) return;
  const Duration gap = gap_between_looks(config_);
  repo::Inspector inspector;
  NodeState looked_as = NodeState::kCatchingUp;
  std::uint64_t ticks_without_archive = 0;
  for (Instant due; sleep_for(kTick, stop);) {
    const Standing::View view = standing_.view();
    if (!view.serving() || links_.records.follows()) continue;
    if (last_place_.is_configured()) last_place_.confirm();
    if (!storage_.knows_of_archive()) {
      // It may have stopped before it noted its archive, which it cannot find again if a history is lost.
      if (view.state == NodeState::kPrimary && ++ticks_without_archive % kTicksBetweenMendings == 0)
        (void)refill(*link_.repository(), Lsn(), stop);
      continue;
    }
    const bool new_role = std::exchange(looked_as, view.state) != view.state;
    if (!new_role && now() < due) continue;
    const bool leads = view.state == NodeState::kPrimary;
    if (new_role) {
      inspector = repo::Inspector();
      const std::scoped_lock lock(mutex_);
      inspection_.reset();
    }
    const Result<> looked = [&]() -> Result<> {
      if (!repository_) {
        repository_ = TRY(repo::Repository::open(options(), link_.tally_keeper().tally()));
      }
      if (config_.second_repo.empty()) {
        const std::vector<repo::Pin> pins = TRY(repo::named_pins(*repository_, stop));
        const std::scoped_lock lock(mutex_);
        lacks_second_ = std::ranges::any_of(pins, &repo::Pin::is_for_other);
      }
      if (leads) return inspect(inspector, stop);
      TRY(repo::check_writable(*repository_, stop));
      return refill(*repository_, Lsn(), stop);
    }();
    if (looked) last_place_.confirm();
    // One that hangs limits the threads that it leaves behind.
    if (!looked && repository_ && !repository_->store().hangs()) repository_.reset();
    // After a new mount, only another call shows that the hang is over.
    if (looked && !link_.require_no_hang()) (void)link_.repository()->connect(stop);
    if (!looked && looked.error().code == ErrorCode::kStopped) continue;
    due = now() + (!looked ? std::min<Duration>(gap, 2s) : leads ? gap : gap * kStandbysLookLessOften);
    const std::scoped_lock lock(mutex_);
    if (!looked && error_.empty()) report_warning("archive.unreadable", "{}", looked.error().message);
    error_ = looked ? "" : looked.error().message;
  }
}

Result<> RepositoryWatch::inspect(repo::Inspector& inspector, const std::stop_token& stop) {
  const auto look = [&] {
    // After an accepted loss of data, the archive may once have been ahead of this log.
    const Lsn archived = std::min(storage_.archived(), standing_.report().end);
    return inspector.look(*repository_, archived, kListingsForEachLook, stop);
  };
  // The nodes keep this log until the archive has it, whether or not a restore needs it yet.
  if (storage_.released() < std::exchange(archived_at_last_look_, storage_.archived()))
    (void)refill(*repository_, storage_.released(), stop);
  auto found = look();
  if (found ? !found->losses.gaps.empty() : repo::is_about_contents(found.error())) {
    if (refill(*repository_, found ? found->losses.gaps.front().from : Lsn(), stop)) found = look();
  }
  const std::vector<std::string> losses = TRY(found).losses.describe();
  const std::scoped_lock lock(mutex_);
  const auto known = inspection_ ? inspection_->losses.describe() : std::vector<std::string>();
  for (const std::string& loss : losses) {
    if (std::ranges::find(known, loss) == known.end()) report_error("archive.lost", "{}", loss);
  }
  inspection_ = *std::move(found);
  return {};
}

Result<> RepositoryWatch::refill(repo::Repository& repository, Lsn from, const std::stop_token& stop) {
  const auto log = storage_.borrow_log();
  if (!log) return fail(ErrorCode::kStopped, "the log is closed");
  const EitherStop either(stop, log.recalled());
  const std::uint64_t bytes = TRY(repo::refill_archive(repository, *log, from, storage_.archived(),
                                                       archive_options(config_), either.token()));
  if (bytes > 0)
    report_warning("archive.refilled", "put back {} bytes of log that the repository had lost", bytes);
  return {};
}

}  // namespace tideline
