#include "node/repository/tally_keeper.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Duration kGap = 1s;

// For a node that finds no word in its machine's memory. 0.5.0 left none, but wrote this file with each
// count.
bool has_booted(const Result<TallyFile>& found, const Path& data_dir) {
  if (!found) return found.error().code != ErrorCode::kNotFound;
  return found->notes_boots || was_written_before_boot(data_dir / data_folder::kRepositoryTally);
}

}  // namespace

TallyKeeper::TallyKeeper(const Config& config, const std::string& shard_id, RecordCache& records,
                         Peers& peers)
    : config_(config),
      records_(records),
      peers_(peers),
      tally_(std::make_shared<repo::Tally>(std::bind_front(&TallyKeeper::ask_shard, this))),
      tally_of_second_(std::make_shared<repo::Tally>(std::bind_front(&TallyKeeper::ask_shard, this))),
      boot_(config, shard_id, has_booted(found_, config.data_dir)) {
  if (!found_ && found_.error().code != ErrorCode::kNotFound) tally_->lose();
  tally_->learn(earlier_.count);
  tally_of_second_->learn(earlier_.count_of_second(config_.second_repo));
  task_ = start_task("tally-keeper", [this](const std::stop_token& stop) { run(stop); });
}

void TallyKeeper::run(const std::stop_token& stop) {
  const Path& folder = config_.data_dir;
  if (!config_.repo.empty() && !path_exists(folder / data_folder::kRepositoryTally))
    (void)TallyFile().store(folder);  // While there is room.
  for (TallyFile stored = earlier_; !stop.stop_requested();) {
    if (!heard_.sleep(kGap, stop)) ask_shard(stop);
    const Seen heard = heard_seen();
    const TallyFile present{.count = tally_->known(),
                            .seen = heard != Seen() ? heard : earlier_.seen,
                            .second_url_checksum = crc32c(config_.second_repo),
                            .second_count = tally_of_second_->known(),
                            .notes_boots = true};
    if (present.count != 0 && present != stored && !present.store(folder)) continue;
    stored = present;
    const std::scoped_lock lock(mutex_);
    stored_seen_ = heard;
  }
}

Lsn TallyKeeper::seen_at_least(Lsn log_start) const {
  const Seen heard = heard_seen();
  const Seen seen = heard != Seen() ? heard : earlier_.seen;
  return seen != Seen() ? std::min(seen.before, log_start) : log_start;
}

void TallyKeeper::hear_seen(Seen seen) {
  const std::scoped_lock lock(mutex_);
  heard_seen_ = std::max(heard_seen_, seen);
}

TallyKeeper::Seen TallyKeeper::heard_seen() const {
  const std::scoped_lock lock(mutex_);
  return heard_seen_;
}

Lsn TallyKeeper::seen_in(Timeline timeline) const {
  const std::scoped_lock lock(mutex_);
  return stored_seen_.timeline == timeline ? stored_seen_.before : Lsn();
}

Bytes TallyKeeper::answer(bool leads_without_archive) const {
  const Seen seen = heard_seen();  // Before the count that it rests on.
  Bytes reply;
  Encoder(reply)
      .put(tally_->known())
      .put(static_cast<std::uint8_t>(leads_without_archive && began_without_archive_))
      .put(home_.state())
      .put(seen.timeline)
      .put(seen.before)
      .put_sized(config_.second_repo)
      .put(tally_of_second_->known())
      .put(boot_.state());
  return reply;
}

Result<> TallyKeeper::ask(const Member& member, const std::stop_token& stop) {
  const Bytes reply = TRY(peers_.call(member, Request::kTally, {}, now() + config_.failover_timeout, stop));
  Decoder in(reply);
  tally_->learn(in.get<std::uint64_t>());
  if (in.get<std::uint8_t>() != 0) note_no_archive();
  home_.hear(in.get<Home::State>());
  hear_seen({in.get<Timeline>(), in.get<Lsn>()});
  const bool has_same_second = in.get_sized() == config_.second_repo;
  if (const auto count = in.get<std::uint64_t>(); has_same_second) tally_of_second_->learn(count);
  boot_.hear(in.get<Boot::State>());
  return {};
}

Result<> TallyKeeper::ask_to_count_up(const Member& primary, const std::stop_token& stop) {
  const Bytes reply = TRY(peers_.call(primary, Request::kTally, "+", kNever, stop));
  tally_->learn(Decoder(reply).get<std::uint64_t>());
  return {};
}

Result<> TallyKeeper::hear_from(const Member& leader, Timeline timeline, const std::stop_token& stop) {
  {
    const std::scoped_lock lock(mutex_);
    leader_ = leader;
    leaders_timeline_ = timeline;
  }
  if (has_followed_) return {};
  TRY(ask(leader, stop));
  has_followed_ = true;
  heard_.ring();
  return {};
}

void TallyKeeper::ask_shard(const std::stop_token& stop) {
  const ShardRecord record = *records_.known();
  std::unique_lock lock(mutex_);
  const Member leader = leader_;
  const Timeline followed = leaders_timeline_;
  lock.unlock();
  if (followed > record.timeline) return (void)ask(leader, stop);
  if (record.primary != config_.name) {
    if (const Member* primary = record.member(record.primary)) (void)ask(*primary, stop);
    return;
  }
  // A node that leads straight after its start may have an old folder, and so asks all the others.
  if ((has_followed_ || has_canvassed_) && tally_->known() != 0) return;
  canvass(record, stop);
}

bool TallyKeeper::all_have_moved(const std::stop_token& stop) {
  if (home_.state() != Home::State::kSettled) canvass(*records_.known(), stop);
  // No member knows of an earlier home, as after an upgrade. Silence does not show that.
  const bool heard = has_canvassed_ || records_.known()->members.size() == 1;
  if (home_.state() == Home::State::kUnknown && heard && !stop.stop_requested()) home_.settle();
  return home_.state() == Home::State::kMoved;
}

bool TallyKeeper::all_have_booted(const std::stop_token& stop) {
  if (boot_.state() == Boot::State::kInDoubt) canvass(*records_.known(), stop);
  return boot_.state() == Boot::State::kInDoubt;
}

void TallyKeeper::canvass(const ShardRecord& record, const std::stop_token& stop) {
  const std::vector<Member>& members = record.members;
  (void)parallel_for("tally-ask", members.size(), members.size(), [&](std::size_t index) -> Result<> {
    if (members[index].name == config_.name) return {};
    if (ask(members[index], stop)) has_canvassed_ = true;
    return {};
  });
}

}  // namespace tideline
