#include "changes/slot_keeper.h"

#include <algorithm>

#include "base/logging.h"
#include "pages/pages.h"
#include "sql/catalog/audit_trail.h"
#include "sql/error.h"

namespace tideline::changes {
namespace {

using Kind = SlotRequest::Kind;

constexpr Duration kSweepGap = 1s;
constexpr Duration kArchiveLookGap = 10s;
constexpr char kAuditedMark = 0x40;  // In place of a kind: an entry comes first. 0.6.0 refuses that.

Result<> record(txn::Transaction& transaction, const std::optional<sql::AuditEntry>& entry) try {
  if (entry) sql::add_fact_to_trail(transaction, *entry);
  return {};
} catch (const sql::SqlError& error) {
  return fail(ErrorCode::kUnavailable, "the audit trail cannot be written: {}", error.message);
}

}  // namespace

Bytes SlotRequest::encode() const {
  Bytes head;
  if (entry) Encoder(head).put(kAuditedMark).put_sized(entry->encode());
  return head + static_cast<char>(kind) + encode_slot(slot);
}

Result<SlotRequest> SlotRequest::decode(ByteView bytes) {
  Decoder in(bytes);
  std::optional<sql::AuditEntry> entry;
  if (bytes.starts_with(kAuditedMark)) {
    in.get<char>();
    entry = sql::AuditEntry::decode(in.get_sized());
    if (!entry) return fail(ErrorCode::kInvalid, "malformed request about a slot");
  }
  const auto kind = in.get<Kind>();
  if (kind > Kind::kDrop) return fail(ErrorCode::kUnsupported, "unknown request about a slot");
  return SlotRequest{kind, TRY(decode_slot(in.rest())), std::move(entry)};
}

Result<std::unique_ptr<SlotKeeper>> SlotKeeper::open(txn::Database& database, Tenure tenure) {
  txn::Transaction transaction(database);
  transaction.begin();
  const std::vector<Slot> slots = TRY(read_slots(transaction));
  return std::make_unique<SlotKeeper>(database, std::move(tenure), slots);
}

SlotKeeper::SlotKeeper(txn::Database& database, Tenure tenure, const std::vector<Slot>& slots)
    : database_(database), tenure_(std::move(tenure)) {
  for (const Slot& slot : slots) {
    slots_[slot.name] = slot;
    if (!slot.temporary) first_names_.insert(slot.name);
  }
  need_ = present_need();
  if (slots.empty() && tenure_.lossy_timeline == 0) return;
  sweep();
  start_sweeping();
}

Result<Slot> SlotKeeper::answer(const SlotRequest& request, Instant deadline, const std::stop_token& stop) {
  const bool lasts = !request.slot.temporary;
  const bool announces = request.kind == Kind::kCreate && lasts;
  MutexLock lock(mutex_);
  if (announces) announced_.insert(request.slot.name);
  lock.unlock();
  Result<Slot> outcome = take_turn(request, deadline, stop);
  lock.lock();
  if (announces) announced_.extract(request.slot.name);
  lock.unlock();
  TRY(await_saved(deadline, stop));
  TRY(tenure_.confirm_role(deadline, stop));
  // A name that lingers would only come back as lost.
  if (request.kind == Kind::kDrop && outcome && !outcome->temporary)
    await_new_pulse(std::min(deadline, now() + kSweepGap), stop);
  return outcome;
}

Result<Slot> SlotKeeper::take_turn(const SlotRequest& request, Instant deadline,
                                   const std::stop_token& stop) {
  if (request.kind == Kind::kCreate) {
    if (!request.slot.temporary && !find(request.slot.name) && !await_new_pulse(deadline, stop))
      return fail(ErrorCode::kTimeout, "the repository has not been told of the new slot");
    TRY(await_spared(deadline, stop));
  }
  const MutexLock turn(turn_);
  TRY(store_forgotten());
  return decide(request);
}

bool SlotKeeper::await_new_pulse(Instant deadline, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  if (!creating_) next_restart_ = std::max(next_restart_, database_.start_of_open_notes());
  const std::uint64_t begun = pulses_begun_;
  const std::stop_source hurry = hurry_pulse_;
  lock.unlock();
  hurry.request_stop();
  while (last_stored_pulse_ <= begun) {
    if (now() > deadline || !sleep_for(5ms, stop)) return false;
  }
  return true;
}

void SlotKeeper::begin_pulse(const std::set<std::string>& before_loss, std::stop_source hurry_next) {
  const MutexLock lock(mutex_);
  hurry_pulse_ = std::move(hurry_next);
  if (++pulses_begun_ > 1) return;
  std::ranges::set_difference(before_loss, first_names_, std::inserter(before_loss_, before_loss_.end()));
  lacks_forgotten_ = !before_loss_.empty();
}

void SlotKeeper::note_spared(Lsn need) {
  const MutexLock lock(mutex_);
  spared_from_ = need;
  last_stored_pulse_ = pulses_begun_;
}

std::set<std::string> SlotKeeper::lasting_names() const {
  const MutexLock lock(mutex_);
  std::set<std::string> names(announced_.begin(), announced_.end());
  for (const auto& [name, slot] : slots_) {
    if (!slot.temporary) names.insert(name);
  }
  return names;
}

std::set<std::string> SlotKeeper::names_before_loss() const {
  const MutexLock lock(mutex_);
  return before_loss_;
}

// A slot begins only afterwards, so no expiry that missed the news can take its log.
Result<> SlotKeeper::await_spared(Instant deadline, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  if (!creating_) next_restart_ = std::max(next_restart_, database_.start_of_open_notes());
  while (next_restart_ < spared_from_.load()) {
    lock.unlock();
    if (now() > deadline || !sleep_for(10ms, stop))
      return fail(ErrorCode::kTimeout, "the repository has not been told to keep the log for the new slot");
    lock.lock();
  }
  return {};
}

Result<> SlotKeeper::keep_as_lost(const std::string& name) {
  const MutexLock turn(turn_);
  TRY(store_as_lost(name));
  const MutexLock lock(mutex_);
  first_names_.insert(name);
  return {};
}

// One that is there is judged by its own record.
Result<> SlotKeeper::store_as_lost(const std::string& name) {
  if (const std::optional<Slot> found = find(name); found && !found->temporary) return {};
  const Lsn start = database_.cache().log().history().entries().back().start;
  return store({.name = name,
                .shard_id = tenure_.shard_id,
                .timeline = tenure_.timeline,
                .restart = start,
                .confirmed = start,
                .loss = sql::SlotLoss::kHistoryChanged});
}

Result<> SlotKeeper::store_forgotten() {
  MutexLock lock(mutex_);
  if (!lacks_forgotten_) return {};
  const std::set<std::string> names = before_loss_;
  lock.unlock();
  for (const std::string& name : names) TRY(store_as_lost(name));
  lock.lock();
  lacks_forgotten_ = false;
  return {};
}

Result<Slot> SlotKeeper::decide(const SlotRequest& request) {
  const Slot& asked = request.slot;
  const std::optional<Slot> found = find(asked.name);
  if (!found && request.kind == Kind::kCreate) return create(request);
  if (!found) return fail(ErrorCode::kNotFound, "replication slot \"{}\" does not exist", asked.name);

  Slot slot = judged(*found);
  const bool renews = request.kind == Kind::kRenew || request.kind == Kind::kRenewIdle;
  if (slot.holder.token != asked.holder.token) {
    if (request.kind == Kind::kCreate)
      return fail(ErrorCode::kExists, "replication slot \"{}\" already exists", slot.name);
    if ((renews && !slot.lost()) || request.kind == Kind::kRelease)
      return fail(ErrorCode::kConflict, "this session no longer holds replication slot \"{}\"", slot.name);
    if (is_held(slot, slot.temporary ? kAbandonedAfter : kLeaseTime)) {
      return fail(ErrorCode::kConflict, "replication slot \"{}\" is active for PID {} on node {}", slot.name,
                  slot.holder.session, slot.holder.node);
    }
  }
  if (request.kind == Kind::kDrop || (request.kind == Kind::kRelease && asked.temporary)) {
    TRY(erase(slot.name, request.entry));
    return slot;
  }
  slot.holder = request.kind == Kind::kRelease || slot.lost() ? sql::SlotHolder() : asked.holder;
  if (request.kind == Kind::kRenewIdle) {
    const MutexLock lock(mutex_);
    idle_progress_[slot.name] = std::max(idle_progress_[slot.name], asked.confirmed);
  } else if (!slot.lost()) {
    slot.restart = std::max(slot.restart, asked.restart);
    slot.confirmed = std::max(slot.confirmed, asked.confirmed);
  }
  TRY(store(slot));  // A stream whose progress cannot be stored pauses, as its lease runs out.
  heard_[slot.name] = now();
  return slot;
}

Result<Slot> SlotKeeper::create(SlotRequest request) {
  if (slots().size() >= kMaxSlots)
    return fail(ErrorCode::kTooLarge, "all {} replication slots are in use; drop one", kMaxSlots);
  MutexLock lock(mutex_);
  request.slot.restart = next_restart_ = std::max(next_restart_, database_.start_of_open_notes());
  creating_ = true;
  lock.unlock();
  Result<Slot> created = store_new(std::move(request));
  lock.lock();
  creating_ = false;
  return created;
}

Result<Slot> SlotKeeper::store_new(SlotRequest request) {
  Slot& wanted = request.slot;
  txn::Transaction transaction(database_);
  transaction.begin();
  // After `restart` was chosen, so that no transaction that commits later has a change before that.
  wanted.confirmed = TRY(transaction.latest_snapshot()).position();
  (void)TRY(transaction.commit());
  wanted.shard_id = tenure_.shard_id;
  wanted.timeline = tenure_.timeline;
  TRY(store(wanted, request.entry));
  heard_[wanted.name] = now();
  start_sweeping();
  return wanted;
}

Result<> SlotKeeper::store(const Slot& slot, const std::optional<sql::AuditEntry>& entry) {
  const std::optional<Slot> before = find(slot.name);
  if (before == slot) return {};
  txn::Transaction transaction(database_);
  transaction.begin();
  if (before || slot.lost()) transaction.mark_as_vital();
  TRY(before ? put_slot(transaction, slot) : add_slot(transaction, slot));
  TRY(record(transaction, entry));
  const Lsn commit = TRY(transaction.commit());
  if (slot.lost() && !(before && before->lost()))
    report_warning("slot.lost", "replication slot {} is lost, since {}", slot.name, slot.why_lost());
  const MutexLock lock(mutex_);
  slots_[slot.name] = slot;
  last_commit_ = commit;
  need_ = std::min(need_, present_need());
  return {};
}

Result<> SlotKeeper::erase(const std::string& name, const std::optional<sql::AuditEntry>& entry) {
  txn::Transaction transaction(database_);
  transaction.begin();
  transaction.mark_as_vital();
  TRY(erase_slot(transaction, name));
  TRY(record(transaction, entry));
  const Lsn commit = TRY(transaction.commit());
  heard_.erase(name);
  const MutexLock lock(mutex_);
  slots_.erase(name);
  idle_progress_.erase(name);
  last_commit_ = commit;
  return {};
}

std::optional<Slot> SlotKeeper::find(const std::string& name) const {
  const MutexLock lock(mutex_);
  const auto found = slots_.find(name);
  return found == slots_.end() ? std::nullopt : std::optional(found->second);
}

// START_REPLICATION names no timeline, so where positions were used twice, a consumer would miss commits.
Slot SlotKeeper::judged(Slot slot) const {
  if (slot.lost()) return slot;
  if (slot.shard_id != tenure_.shard_id || slot.timeline.number < tenure_.lossy_timeline) {
    slot.loss = sql::SlotLoss::kHistoryChanged;
  } else if (database_.cache().log().saved().get().bytes_since(slot.restart) > tenure_.log_limit ||
             (!slot.holder && slot.restart < gone_before_.load())) {
    slot.loss = sql::SlotLoss::kTooFarBehind;
  }
  return slot;
}

bool SlotKeeper::is_held(const Slot& slot, Duration patience) const {
  const bool was_deposed = slot.holder.primary_of != 0 && slot.holder.primary_of != tenure_.timeline.number;
  const auto heard = heard_.find(slot.name);
  return slot.holder && !slot.lost() && !was_deposed &&
         now() < (heard == heard_.end() ? began_ : heard->second) + patience;
}

std::vector<Slot> SlotKeeper::with_idle_progress(std::vector<Slot> slots) const {
  const MutexLock lock(mutex_);
  for (Slot& slot : slots) {
    if (const auto shown = idle_progress_.find(slot.name); shown != idle_progress_.end())
      slot.confirmed = std::max(slot.confirmed, shown->second);
  }
  return slots;
}

std::vector<Slot> SlotKeeper::stored_slots() const {
  std::vector<Slot> all;
  const MutexLock lock(mutex_);
  all.reserve(slots_.size());
  for (const auto& [name, slot] : slots_) all.push_back(slot);
  return all;
}

Lsn SlotKeeper::present_need() const {
  Lsn oldest = Lsn::max();
  for (const auto& [name, slot] : slots_) {
    if (!slot.lost()) oldest = std::min(oldest, slot.restart);
  }
  return oldest;
}

Lsn SlotKeeper::need() {
  const MutexLock lock(mutex_);
  if (next_restart_ == Lsn() && slots_.empty() && !database_.has_logged_notes()) return need_;
  if (!creating_) next_restart_ = std::max(next_restart_, database_.start_of_open_notes());
  return std::min(need_, next_restart_);
}

Result<> SlotKeeper::await_saved(Instant deadline, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  const Lsn commit = last_commit_;
  lock.unlock();
  if (!database_.cache().log().saved().wait(commit, deadline, stop))
    return fail(ErrorCode::kTimeout, "no standby has saved the last change of a slot");
  lock.lock();
  if (commit != last_commit_) return {};
  need_ = present_need();
  if (!lacks_forgotten_) before_loss_.clear();
  return {};
}

void SlotKeeper::start_sweeping() {
  if (sweeper_.joinable()) return;
  sweeper_ = start_task("slot-sweeper", [this](const std::stop_token& stop) {
    while (sleep_for(kSweepGap, stop)) {
      sweep();
      (void)await_saved(now() + kSweepGap, stop);
    }
  });
  log_watcher_ = start_task("slot-log", [this](const std::stop_token& stop) {
    while (tenure_.find_archive_start && sleep_for(kArchiveLookGap, stop)) look_for_log(stop);
  });
}

// A hole in the archive condemns no slot, since it may yet be mended.
void SlotKeeper::look_for_log(const std::stop_token& stop) {
  const Log& log = database_.cache().log();
  MutexLock lock(mutex_);
  const Lsn oldest = present_need();
  lock.unlock();
  if (oldest >= log.start()) return;
  if (const Result<Lsn> start = tenure_.find_archive_start(log.history(), oldest, stop))
    gone_before_ = std::min(*start, log.start());
}

// What cannot be written now is found again by the next sweep.
void SlotKeeper::sweep() {
  const MutexLock turn(turn_);
  (void)store_forgotten();
  for (const Slot& stored : stored_slots()) {
    Slot slot = judged(stored);
    if (!is_held(slot, kAbandonedAfter)) slot.holder = {};
    (void)(slot.temporary && !slot.holder ? erase(slot.name) : store(slot));
  }
}

}  // namespace tideline::changes
