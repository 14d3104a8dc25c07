#include "node/archiving/archive_duty.h"

#include "base/logging.h"
#include "node/peers/standbys.h"
#include "repo/archive/chunk.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Duration kTick = 100ms;
// A new primary has enough to do, and its standbys are there within this time.
constexpr Duration kWaitForStandbys = 500ms;
constexpr std::size_t kMostBytesSearched = 16 * kMiB;

std::optional<WallTime> first_time_in(Log& log, Lsn from, Lsn until) {
  if (from >= until) return std::nullopt;
  Bytes buffer(kMaxRecordBytes, '\0');
  for (const Lsn last = std::min(until, from + kMostBytesSearched); from < last;) {
    const std::size_t got = log.read(from, until, buffer).value_or(0);
    if (got == 0) break;
    for (RecordCursor cursor({buffer.data(), got}, from); const auto record = cursor.next();) {
      if (const auto time = repo::logged_at(*record)) return time;
    }
    from = from + got;
  }
  return std::nullopt;
}

}  // namespace

ArchiveDuty::ArchiveDuty(Storage& storage, Links& links, RepositoryLink& link, const LogSender& sender,
                         IfAbsent if_absent)
    : config_(links.config),
      storage_(storage),
      links_(links),
      link_(link),
      sender_(sender),
      if_absent_(if_absent),
      rota_(links.config.name, links.config.archive_interval),
      task_(start_task("archive-duty", [this](const std::stop_token& stop) { run(stop); })) {}

ArchiveDuty::ArchiveDuty(const ArchiveDuty& first, WhichRepo which)
    : config_(first.config_),
      storage_(first.storage_),
      links_(first.links_),
      link_(first.link_),
      sender_(first.sender_),
      if_absent_(IfAbsent::kWait),
      which_(which),
      first_(&first),
      rota_(config_.name, config_.archive_interval),
      task_(start_task("second-duty", [this](const std::stop_token& stop) { run(stop); })) {}

CopyReport ArchiveDuty::copies() const {
  const MutexLock lock(mutex_);
  return copies_;
}

bool ArchiveDuty::drain(Instant deadline, const std::stop_token& stop) {
  const Lsn saved = storage_.log().saved().get();
  wanted_.raise(saved);
  bell_.ring();
  return drained_.wait(saved, deadline, stop);
}

repo::ArchiveStatus ArchiveDuty::status() const {
  const MutexLock lock(mutex_);
  repo::ArchiveStatus status{.archived = archived_.get()};
  status.delay = std::max(own_delay(), inherited_since_ ? now() - *inherited_since_ : Duration());
  if (!failure_.empty()) status.failure = Error{ErrorCode::kUnavailable, failure_};
  return status;
}

Duration ArchiveDuty::own_delay() const {
  return unarchived_.empty() ? Duration() : now() - unarchived_.front().first;
}

std::string ArchiveDuty::holder() const {
  const MutexLock lock(mutex_);
  return holder_;
}

void ArchiveDuty::run(const std::stop_token& stop) {
  note_inherited(false);
  note_saved();
  if ((first_ != nullptr || known_archived() > Lsn()) && links_.records.known()->members.size() > 1)
    bell_.sleep(kWaitForStandbys, stop);
  for (Backoff pause(1ms, kTick); !stop.stop_requested();) {
    const std::string name = rota_.choose(candidates(), now());
    Result<> outcome = name == rota_.holder() ? Result<>() : appoint(name, stop);
    if (outcome) outcome = check_on_holder(stop);
    if (!outcome && !stop.stop_requested()) {
      report_info("archive.passed_over", "{} cannot archive: {}", name, outcome.error().message);
      rota_.fail(name, now());
    } else if (bell_.sleep(pause.next(), stop)) {
      pause.reset();
    }
  }
}

Lsn ArchiveDuty::known_archived() const {
  return first_ != nullptr ? archived_.get() : std::max(archived_.get(), storage_.archived());
}

std::vector<ArchiveRota::Candidate> ArchiveDuty::candidates() const {
  std::vector<ArchiveRota::Candidate> fit;
  if (first_ == nullptr && known_archived() == Lsn()) return fit;  // Only the primary may begin an archive.
  const ShardRecord record = *links_.records.known();
  for (const StandbyProgress& standby : standbys_of(record, sender_)) {
    // The holder may fall behind for a moment. The archive's delay tells when that matters.
    const bool close = standby.keeps_up || (standby.connected && standby.name == rota_.holder());
    if (!close || !standby.serving || standby.limps) continue;
    const std::size_t burdens =
        (record.is_sync(standby.name) ? 1 : 0) + (links_.others->too_weak(standby.name) ? 1 : 0);
    const bool has_first = first_ != nullptr && first_->holder() == standby.name;
    fit.push_back({standby.name, 2 * (burdens * kMaxMembers + standby.feeds) + (has_first ? kMaxMembers : 0),
                   record.is_barred(standby.name)});
  }
  return fit;
}

// The old holder goes on until the new one has agreed.
Result<> ArchiveDuty::appoint(const std::string& name, const std::stop_token& stop) {
  if (name == config_.name) {
    deputy_.reset();
    own_work_.emplace(storage_, links_, link_, which_,
                      known_archived() == Lsn() ? if_absent_ : IfAbsent::kWait);
  } else {
    TRY(fault_point("archive.before_offer"));
    const ShardRecord record = *links_.records.known();
    const Member* member = record.member(name);
    if (member == nullptr) return fail(ErrorCode::kNotFound, "it is no longer a member");
    auto deputy = TRY(PeerConnection::connect(links_.peers->self(), peer_route(config_, *member),
                                              Purpose::kArchiveDuty, now() + config_.failover_timeout, stop));
    Bytes offer;
    Encoder(offer)
        .put(storage_.log().history().newest())
        .put(known_archived())
        .put_raw(link_.one(which_)->url());
    TRY(call(*deputy, which_ == WhichRepo::kFirst ? kArchiveOffer : kSecondArchiveOffer, offer, stop));
    own_work_.reset();
    deputy_ = std::move(deputy);
  }
  rota_.appoint(name, now());
  report_info("archive.duty", "{} archives{}", name,
              which_ == WhichRepo::kSecond ? " to the second repository" : "");
  const MutexLock lock(mutex_);
  holder_ = name;
  return {};
}

Result<Bytes> ArchiveDuty::call(PeerConnection& deputy, MessageType type, ByteView payload,
                                const std::stop_token& stop) const {
  const OnStop interrupt(stop, [&] { deputy.shutdown(); });
  return deputy.call(type, payload, now() + config_.failover_timeout * (type == kArchiveAsk ? 1 : 3));
}

Result<> ArchiveDuty::check_on_holder(const std::stop_token& stop) {
  const Lsn wanted = wanted_.get() > drained_.get() ? wanted_.get() : Lsn();
  const ArchiveReport report =
      own_work_ ? own_work_->ask(wanted)
                : TRY(ArchiveReport::decode(TRY(call(*deputy_, kArchiveAsk, bytes_of(wanted), stop))));
  const bool progressed = report.archived > archived_.get();
  archived_.raise(report.archived);
  note_saved();
  note_inherited(!report.failure.empty() || status().failure);
  Duration delay{};
  {
    const MutexLock lock(mutex_);
    delay = own_delay();
    // A new holder that has not failed yet is no news.
    if (!report.failure.empty() || report.archived > Lsn()) failure_ = report.failure;
    // That backups are lacking stands until a look shows otherwise. That none is does not.
    if (report.copies.lacking != CopyReport::kUnknown || copies_.lacking == 0) copies_ = report.copies;
    if (!report.copies.failure.empty()) copies_.failure = report.copies.failure;
  }
  // Filling one repository from the other may take days, and must not drive the duty onto the primary.
  if (progressed) progressed_at_ = now();
  if (link_.second() && (first_ != nullptr || archived_.get() < storage_.log().start()))
    delay = std::min(delay, now() - progressed_at_);
  drained_.raise(report.drained);
  rota_.observe({delay, progressed, !report.failure.empty()}, now());
  return {};
}

// The log's own times carry the delay across a change of primary.
void ArchiveDuty::note_inherited(bool archiving_fails) {
  Log& log = storage_.log();
  Lsn from = known_archived();
  // After a restart only the repository could say how far it got. Without it, the last look there stands in.
  if (from == Lsn() && first_ == nullptr && archiving_fails) {
    const Lsn seen = link_.tally_keeper().seen_at_least(Lsn::max());
    from = std::max(seen == Lsn::max() ? Lsn() : seen, log.start());
  }
  if (std::exchange(dated_from_, from) == from) return;
  const std::optional<WallTime> logged = first_time_in(log, from, log.history().entries().back().start);
  const MutexLock lock(mutex_);
  inherited_since_.reset();
  if (logged) inherited_since_ = now() - (wall_now() - *logged);
}

// Samples thin out with the delay, so that an outage of any length takes little memory.
void ArchiveDuty::note_saved() {
  const Lsn saved = storage_.log().saved().get();
  const MutexLock lock(mutex_);
  while (!unarchived_.empty() && unarchived_.front().second <= archived_.get()) unarchived_.pop_front();
  if (saved <= archived_.get()) return;
  if (unarchived_.empty() ||
      (saved > unarchived_.back().second &&
       now() - unarchived_.back().first >= (now() - unarchived_.front().first) / 100)) {
    unarchived_.emplace_back(now(), saved);
  }
}

}  // namespace tideline
