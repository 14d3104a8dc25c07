#include "replication/quorum.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr std::ptrdiff_t kLongestToldLineage = 32;

bool contains(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

Lsn newest_start(const History& history) {
  CHECK(!history.entries().empty());
  return history.entries().back().start;
}

}  // namespace

Quorum::Quorum(Log& log) : log_(log), timeline_start_(newest_start(log.history())) {}

void Quorum::count(std::vector<std::string> members, std::function<void(Lsn)> saving_alone) {
  const std::lock_guard lock(mutex_);
  counted_ = std::move(members);
  saving_alone_ = std::move(saving_alone);
  only_self_ = saving_alone_ != nullptr;
  limit_log();
  raise_saved();
  if (only_self_ && !confirmed_.closed()) confirmed_.raise(Lsn(newest_ticket()));
}

bool Quorum::awaits(const std::string& seat) const {
  const std::lock_guard lock(mutex_);
  return counted_.empty() || contains(counted_, seat);
}

void Quorum::close() {
  const std::lock_guard lock(mutex_);
  confirmed_.close();
  log_.let_marks_wait(false);
  limit_log();
  heard_.notify_all();
}

Lineage Quorum::admit(const std::string& name, Incarnation process) {
  const std::lock_guard lock(mutex_);
  auto& [last, lineage] = admissions_[name];
  if (std::exchange(last, process) != process || lineage.empty()) {
    const bool returns = process != Incarnation::kNone && std::ranges::count(lineage, process) > 0;
    lineage.push_back(returns ? Incarnation{random_id() | 1} : process);
    if (const auto displaced = standbys_.find(name); displaced != standbys_.end()) {
      displaced->second.stream_id = 0;
      displaced->second.progress.connected = false;
    }
  }
  return {lineage.end() - std::min(std::ssize(lineage), kLongestToldLineage), lineage.end()};
}

bool Quorum::join(const std::string& name, Incarnation incarnation, std::uint64_t stream_id,
                  const stream::Ack& first) {
  const std::lock_guard lock(mutex_);
  if (admissions_.at(name).lineage.back() != incarnation) return false;
  Standby& standby = standbys_[name];
  if (stream_id < standby.stream_id) return false;
  standby = {
      {.name = name, .incarnation = incarnation, .connected = true}, stream_id, seat_of(name, incarnation)};
  standby.progress.joined_at = log_.written().get();
  record(standby, first, first.flushed);
  limit_log();
  return true;
}

bool Quorum::hear(const std::string& name, std::uint64_t stream_id, const stream::Ack& ack, Lsn marked) {
  const WakeBatch wakes;
  const std::lock_guard lock(mutex_);
  Standby& standby = standbys_.at(name);
  if (standby.stream_id != stream_id) return false;
  record(standby, ack, marked);
  return true;
}

void Quorum::hear_room(const std::string& name, std::uint64_t stream_id, LogRoom room) {
  const std::lock_guard lock(mutex_);
  if (Standby& standby = standbys_.at(name); standby.stream_id == stream_id) standby.progress.room = room;
  limit_log();
}

void Quorum::rule_out(std::vector<std::string> streams) {
  const std::lock_guard lock(mutex_);
  ruled_out_ = std::move(streams);
  limit_log();
}

// One standby with room is enough, counted or not, if it may take the place of a member that stops flushing.
void Quorum::limit_log() {
  std::optional<LogRoom> best;
  for (const auto& [name, standby] : standbys_) {
    if (!standby.progress.connected || std::ranges::count(ruled_out_, name) != 0) continue;
    const Lsn replayed = standby.progress.replayed;  // Zero while it copies pages.
    const LogRoom room =
        standby.progress.room.less(replayed == Lsn() ? 0 : log_.new_page_bytes_since(replayed));
    best = {std::max(room.for_writes, best.value_or(room).for_writes),
            std::max(room.for_deletions, best.value_or(room).for_deletions)};
  }
  // While none is connected, their last word holds: they must take all that is written meanwhile to elect.
  if (only_self_ || confirmed_.closed()) best = LogRoom{};
  if (best) log_.limit_to(*best);
}

void Quorum::leave(const std::string& name, std::uint64_t stream_id) {
  const std::lock_guard lock(mutex_);
  if (Standby& standby = standbys_.at(name); standby.stream_id == stream_id)
    standby.progress.connected = false;
  limit_log();
  raise_saved();  // Marks may now be needed at once.
}

void Quorum::record(Standby& standby, const stream::Ack& ack, Lsn marked) {
  standby.marked = marked;
  StandbyProgress& progress = standby.progress;
  progress.last_heard = now();
  progress.flushed = ack.flushed;
  progress.replayed = ack.replayed;
  progress.oldest_snapshot = ack.oldest_snapshot;
  progress.serving = ack.serving != 0;
  progress.unread = ack.serving == stream::Ack::kServesUnread;
  heard_.notify_all();
  if (confirmed_.closed() || !contains(counted_, standby.seat)) return;
  raise_saved();
  confirmed_.raise(Lsn(ack.probe));
}

bool Quorum::is_counted(const std::string& name, std::uint64_t stream_id) const {
  const auto found = standbys_.find(name);
  return !confirmed_.closed() && found != standbys_.end() && contains(counted_, found->second.seat) &&
         found->second.stream_id == stream_id && found->second.progress.connected;
}

bool Quorum::counts(const std::string& name, std::uint64_t stream_id) const {
  const std::lock_guard lock(mutex_);
  return is_counted(name, stream_id);
}

bool Quorum::hear_echo(const std::string& name, std::uint64_t stream_id, std::uint64_t probe) {
  const std::lock_guard lock(mutex_);
  if (!is_counted(name, stream_id)) return false;
  confirmed_.raise(Lsn(probe));
  return true;
}

void Quorum::on_local_flush() {
  const WakeBatch wakes;
  const std::lock_guard lock(mutex_);
  heard_.notify_all();
  raise_saved();
}

// An election that cannot trust the primary hears both members. So after a lost disk and a damaged tail, it
// finds the third copy, and needs no mark to show the damage.
Lsn Quorum::flushed_on_three() {
  const Lsn own = log_.flushed().get();
  Lsn best;
  Lsn worst = Lsn::max();
  std::size_t members = 0;
  for (const auto& [name, standby] : standbys_) {
    if (!standby.progress.connected || !contains(counted_, standby.seat)) continue;
    ++members;
    best = std::max(best, standby.progress.flushed);
    worst = std::min(worst, standby.progress.flushed);
  }
  const bool possible = members >= 2 && late_marks_allowed_;
  const Lsn on_three = possible ? std::min(own, worst) : Lsn();
  if (possible) mark_timing_.note(std::min(own, best), on_three, log_.mark_time(), now());
  const bool late = possible && mark_timing_.late();
  if (marks_late_.exchange(late) != late) log_.let_marks_wait(late);
  return on_three;
}

Lsn Quorum::best_mark(const std::vector<std::string>& members) const {
  Lsn best;
  for (const auto& [name, standby] : standbys_) {
    if (standby.progress.connected && contains(members, standby.seat)) best = std::max(best, standby.marked);
  }
  return best;
}

void Quorum::raise_saved() {
  if (confirmed_.closed()) return;
  const Lsn marked =
      std::min({log_.flushed().get(), log_.marked(), only_self_ ? Lsn::max() : best_mark(counted_)});
  const Lsn saved = std::max(marked, flushed_on_three());
  // The inherited tail is safe only behind a record of this timeline; until then a log from a
  // timeline in between could still outrank it (I10).
  if (saved <= timeline_start_) return;
  if (saving_alone_) saving_alone_(saved);
  log_.saved().raise(saved);
}

bool Quorum::wait_for_flush(const std::vector<std::string>& members, Lsn position, Instant deadline,
                            const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  // A sync set that changes may leave the third copy behind, so both marks must be there.
  const auto settled = [&] {
    return confirmed_.closed() ||
           (best_mark(members) >= position && log_.marked() >= std::min(position, log_.saved().get()));
  };
  return heard_.wait_until(lock, stop, deadline, settled) && !confirmed_.closed();
}

std::vector<StandbyProgress> Quorum::standbys() const {
  const std::lock_guard lock(mutex_);
  std::vector<StandbyProgress> all;
  all.reserve(standbys_.size());
  for (const auto& [name, standby] : standbys_) all.push_back(standby.progress);
  return all;
}

Result<> Quorum::await_confirmation(std::uint64_t ticket, Instant deadline, const std::stop_token& stop) {
  const bool confirmed = only_self_ || confirmed_.wait(Lsn(ticket), deadline, stop);
  if (confirmed_.closed()) return fail(ErrorCode::kStopped, "this node is no longer the primary; reconnect");
  if (confirmed) return {};
  if (stop.stop_requested()) return fail(ErrorCode::kCancelled, "cancelled while waiting for a standby");
  return fail(ErrorCode::kTimeout, "no synchronous standby confirms that this node is still the primary");
}

}  // namespace tideline
