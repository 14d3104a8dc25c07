#include "changes/slot_service.h"

#include <algorithm>
#include <charconv>

#include "changes/change_decoder.h"
#include "changes/message.h"
#include "changes/stream_sender.h"
#include "runtime/either_stop.h"
#include "sql/catalog/publications.h"
#include "sql/exec/runtime.h"
#include "sql/types/text.h"

namespace tideline::changes {
namespace {

using sql::must;
using sql::Runtime;
using sql::SqlError;
using sql::TypeId;
using Kind = SlotRequest::Kind;
namespace sqlstate = sql::sqlstate;

// A client that has just closed one connection may be quicker than that session's end.
constexpr Duration kPatienceWithHolder = 1s;
constexpr Duration kPatienceWithReplay = 5s;
// A node that stops or steps down waits for its sessions.
constexpr Duration kReleasePatience = 500ms;
constexpr Duration kReleaseGap = 200ms;

struct Field {
  std::string name;
  std::optional<std::string> value;
  TypeId type = TypeId::kText;
};

void send_row(sql::Client& client, const std::vector<Field>& fields) {
  std::vector<sql::ColumnDescription> columns;
  Bytes row;
  put_field(row, static_cast<std::int16_t>(fields.size()));
  for (const Field& field : fields) {
    columns.push_back({.name = field.name,
                       .type_oid = std::to_underlying(field.type),
                       .type_size = sql::declared_length(field.type)});
    put_field(row, field.value ? static_cast<std::int32_t>(field.value->size()) : -1);
    row += field.value.value_or("");
  }
  must(client.row_description(columns));
  must(client.data_row(row));
}

void check_slot_name(std::string_view name) {
  const auto is_allowed = [](char c) { return (c >= 'a' && c <= 'z') || sql::is_digit(c) || c == '_'; };
  if (!name.empty() && name.size() <= sql::kMaxNameBytes && std::ranges::all_of(name, is_allowed)) return;
  throw SqlError(sqlstate::kInvalidName, "invalid replication slot name \"{}\"",
                 sql::first_characters(name, 100))
      .with_hint("Use 1 to 63 lower case letters, digits and underscores.");
}

void require_untouched_snapshot(const Runtime& session, std::string_view what) {
  if (!session.mode.repeatable())
    throw SqlError(sqlstate::kFeatureNotSupported, "{} needs a REPEATABLE READ transaction", what);
  if (session.reads_past()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "{} cannot be used while reading the past", what)
        .with_hint("RESET tideline.as_of first.");
  }
  if (session.mode.has_queried || session.mode.in_savepoint)
    throw SqlError(sqlstate::kActiveTransaction, "{} must be called before any query or savepoint", what);
}

}  // namespace

Result<> SlotService::lead(SlotKeeper::Tenure tenure) {
  led_timeline_ = tenure.timeline.number;
  tenure.log_limit = links_.log_limit;
  tenure.find_archive_start = links_.find_archive_start;
  owned_keeper_ = TRY(SlotKeeper::open(database_, std::move(tenure)));
  keeper_ = owned_keeper_.get();
  return {};
}

Result<Bytes> SlotService::answer(ByteView request, const std::stop_token& stop) {
  SlotKeeper* keeper = keeper_;
  if (keeper == nullptr) return fail(ErrorCode::kUnavailable, "{} is not the primary", links_.node);
  const SlotRequest decoded = TRY(SlotRequest::decode(request));
  return encode_slot(TRY(keeper->answer(decoded, now() + kAbandonedAfter, stop)));
}

Result<Slot> SlotService::ask(SlotRequest request, Instant deadline, const std::stop_token& stop) {
  const EitherStop either(stop, interrupted_.get_token());
  if (interrupted_.stop_requested()) return fail(ErrorCode::kStopped, "{} no longer serves", links_.node);
  SlotKeeper* keeper = keeper_;
  if (keeper == nullptr)
    return decode_slot(TRY(links_.ask_primary(request.encode(), deadline, either.token())));
  request.slot.holder.primary_of = led_timeline_;
  return keeper->answer(request, deadline, either.token());
}

bool SlotService::try_release(const Slot& slot, const std::stop_token& stop) {
  const Result<Slot> answer = ask({Kind::kRelease, slot}, now() + kReleasePatience, stop);
  return answer || answer.error().code == ErrorCode::kConflict || answer.error().code == ErrorCode::kNotFound;
}

// A new primary keeps the slot for its holder for a while, so the last confirmations outlast an election.
void SlotService::give_back(const Slot& slot) {
  if (try_release(slot, {})) return;
  const MutexLock lock(owed_mutex_);
  owed_[slot.holder.token] = slot;
  if (!releaser_.joinable())
    releaser_ = start_task("slot-release", std::bind_front(&SlotService::release_owed, this));
}

void SlotService::release_owed(const std::stop_token& stop) {
  while (sleep_for(kReleaseGap, stop)) {
    MutexLock lock(owed_mutex_);
    auto owed = std::exchange(owed_, {});
    lock.unlock();
    std::erase_if(owed, [&](const auto& entry) { return try_release(entry.second, stop); });
    lock.lock();
    owed_.merge(owed);
  }
}

SlotRequest SlotService::request_of(Runtime& session, Kind kind, std::string_view name) const {
  sql::require_replication_right(session);
  check_slot_name(name);
  const sql::SlotHolder holder{run_ << 32 | random_id() >> 32, links_.node,
                               static_cast<std::uint32_t>(session.backend_id())};
  return {kind, {.name = std::string(name), .holder = holder}};
}

std::pair<Slot, Instant> SlotService::insist(Runtime& session, const SlotRequest& request, Instant deadline) {
  for (;; session.sleep(50ms)) {
    const Instant asked_at = now();
    Result<Slot> slot = ask(request, asked_at + kAbandonedAfter, session.killed());
    if (slot) return {*std::move(slot), asked_at};
    if (slot.error().code != ErrorCode::kConflict || asked_at > deadline) throw refusal_of(slot.error());
  }
}

SlotService::Lease SlotService::lease(Runtime& session, const SlotRequest& request) {
  const auto [slot, asked_at] = insist(session, request, now() + kPatienceWithHolder);
  require_usable(slot);
  return std::make_shared<SlotLease>(std::bind_front(&SlotService::ask, this),
                                     std::bind_front(&SlotService::give_back, this), slot, asked_at);
}

SlotService::Lease SlotService::own_temporary(Runtime& session, std::string_view name) {
  const MutexLock lock(mutex_);
  const auto& own = sessions_[session.backend_id()].temporary_slots;
  const auto found = own.find(name);
  return found == own.end() ? nullptr : found->second;
}

SlotService::Lease SlotService::take(Runtime& session, std::string_view name) {
  const SlotRequest request = request_of(session, Kind::kTake, name);
  Lease held = own_temporary(session, name);
  if (!held) held = lease(session, request);
  require_own_history(held->slot());
  return held;
}

// A node that has yet to hear of an accepted loss still takes what was given up for saved.
void SlotService::require_own_history(const Slot& slot) const {
  const History history = database_.cache().log().history();
  if (std::ranges::count(history.entries(), slot.timeline, &History::Entry::timeline) > 0) return;
  throw SqlError(sqlstate::kCannotConnectNow,
                 "node {} has not reached the timeline of replication slot \"{}\"", links_.node, slot.name);
}

void SlotService::await_replay(Runtime& session, Lsn position) const {
  const PageCache& cache = database_.cache();
  // Only a standby may have yet to receive it.
  const Instant deadline = session.in_recovery() ? now() + kPatienceWithReplay : Instant();
  for (; cache.applied() < position; session.sleep(1ms)) {
    const Lsn reached = cache.log().end();
    if (reached >= position || now() < deadline) continue;
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "position {} is ahead of the log of node {}, which ends at {}", position, links_.node,
                   reached)
        .with_hint("If the shard was rolled back or restored, copy the tables anew. Otherwise try again.");
  }
}

void SlotService::admit(Runtime& session) {
  if (keeper_ != nullptr) return;
  // No slot has the empty name.
  const Result<Slot> answer = ask({.kind = Kind::kRelease}, now() + kLeaseTime, session.killed());
  if (answer || answer.error().code == ErrorCode::kNotFound) return;
  throw SqlError(sqlstate::kCannotConnectNow,
                 "node {} serves no replication slot, since no primary answers: {}", links_.node,
                 answer.error().message);
}

void SlotService::run_command(Runtime& session, std::string_view text, bool in_block) {
  const ReplicationCommand command = parse_replication_command(text);
  const auto* creation = std::get_if<CreateSlot>(&command);
  const auto snapshot = creation != nullptr ? creation->snapshot : CreateSlot::Snapshot::kNothing;
  if (in_block &&
      (snapshot == CreateSlot::Snapshot::kExport || std::holds_alternative<StartReplication>(command)))
    throw SqlError(sqlstate::kActiveTransaction, "this command cannot run inside a transaction block");
  if (!in_block && snapshot == CreateSlot::Snapshot::kUse)
    throw SqlError(sqlstate::kNoActiveTransaction, "SNAPSHOT 'use' can only be used in transaction blocks");
  must(session.client.command_complete(
      std::visit([&](const auto& one) { return this->run(session, one); }, command)));
}

std::string_view SlotService::run(Runtime& session, const IdentifySystem& /*command*/) {
  const std::string shard_id = session.latest_catalog()->shard_id;
  std::uint64_t number = 0;
  std::from_chars(shard_id.data(), shard_id.data() + shard_id.size(), number, 16);
  const PageCache& cache = database_.cache();
  send_row(session.client,
           {{"systemid", std::to_string(number)},
            {"timeline", std::to_string(cache.log().history().newest().number), TypeId::kInt8},
            {"xlogpos", SavedLog::end_in(cache).to_string()},
            {"dbname", session.database_name}});
  return "IDENTIFY_SYSTEM";
}

Lsn SlotService::create(Runtime& session, const CreateSlot& command,
                        const std::function<Lsn()>& take_snapshot) {
  SlotRequest request = request_of(session, Kind::kCreate, command.slot);
  request.slot.temporary = command.temporary;
  request.entry = session.audit_entry(
      fmt::format("CREATE_REPLICATION_SLOT {}{}", command.slot, command.temporary ? " TEMPORARY" : ""),
      {command.slot});
  if (command.plugin != "pgoutput")
    throw sql::unsupported(fmt::format("output plugin \"{}\"", command.plugin)).with_hint("Use pgoutput.");
  if (!links_.open_archive) {
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "a replication slot needs the archive, and the shard has no repository; set `repo`");
  }
  const Lease held = lease(session, request);
  if (take_snapshot) {
    held->set_temporary(true);  // Until its position is final.
    await_replay(session, held->slot().confirmed);
    require_own_history(held->slot());
    held->advance({}, take_snapshot(), false);
    held->store_now(session.killed());
    held->set_temporary(command.temporary);
  }
  const MutexLock lock(mutex_);
  if (command.temporary) sessions_[session.backend_id()].temporary_slots[command.slot] = held;
  return held->slot().confirmed;
}

Lsn SlotService::create(Runtime& session, std::string_view name, std::string_view plugin, bool temporary) {
  // The keeper's transaction might wait for this one.
  if (session.transaction.has_written()) {
    throw SqlError(sqlstate::kActiveTransaction,
                   "cannot create logical replication slot in transaction that has performed writes");
  }
  return create(session, {std::string(name), std::string(plugin), temporary}, nullptr);
}

std::string_view SlotService::run(Runtime& session, const CreateSlot& command) {
  std::shared_ptr<Export> exported;
  std::function<Lsn()> take_snapshot;
  if (command.snapshot == CreateSlot::Snapshot::kUse) {
    require_untouched_snapshot(session, "SNAPSHOT 'use'");
    take_snapshot = [&] { return session.take_snapshot().position(); };
  } else if (command.snapshot == CreateSlot::Snapshot::kExport) {
    exported = std::make_shared<Export>(database_);
    exported->name = fmt::format("{:08X}-{:016X}-1", session.backend_id(), random_id());
    take_snapshot = [&] {
      exported->transaction.begin(txn::Isolation::kRepeatableRead);
      exported->snapshot = must(exported->transaction.snapshot());
      return exported->snapshot.position();
    };
  }
  const Lsn position = create(session, command, take_snapshot);
  {
    const MutexLock lock(mutex_);
    sessions_[session.backend_id()].exported = exported;
  }
  send_row(session.client, {{"slot_name", command.slot},
                            {"consistent_point", position.to_string()},
                            {"snapshot_name", exported ? std::optional(exported->name) : std::nullopt},
                            {"output_plugin", command.plugin}});
  return "CREATE_REPLICATION_SLOT";
}

std::string_view SlotService::run(Runtime& session, const AlterSlot& command) {
  (void)take(session, command.slot);
  return "ALTER_REPLICATION_SLOT";
}

std::string_view SlotService::run(Runtime& session, const DropSlot& command) {
  SlotRequest request = request_of(session, Kind::kDrop, command.slot);
  request.entry = session.audit_entry("DROP_REPLICATION_SLOT " + command.slot, {command.slot});
  const Lease own = own_temporary(session, command.slot);
  if (own) request.slot.holder = own->slot().holder;
  insist(session, request, command.waits ? kNever : now() + kPatienceWithHolder);
  const MutexLock lock(mutex_);
  sessions_[session.backend_id()].temporary_slots.erase(command.slot);
  return "DROP_REPLICATION_SLOT";
}

void SlotService::drop(Runtime& session, std::string_view name) { run(session, DropSlot{std::string(name)}); }

StreamAccount SlotService::account_of(Runtime& session) {
  return {.pool = &stream_pool_, .budget = &session.services.workspace.budget, .session = session.memory};
}

std::string_view SlotService::run(Runtime& session, const StartReplication& command) {
  const Lease held = take(session, command.slot);
  // A position of another history would make the stream skip all commits up to it.
  await_replay(session, command.from);
  for (const std::string& name : command.publications) {
    if (sql::find_publication(*session.latest_catalog(), name) != nullptr) continue;
    session.warn(sqlstate::kNotInPrerequisiteState,
                 fmt::format("publication \"{}\" does not exist, so it has no new changes", name));
  }
  // A standby's list of slots may be too old to show this.
  if (const Lsn confirmed = held->slot().confirmed; command.from != Lsn() && command.from < confirmed) {
    session.notice(sqlstate::kNotInPrerequisiteState,
                   fmt::format("{} has already been streamed, so it starts at {}", command.from, confirmed));
  }
  step_aside();
  SavedLog log(database_.cache(), links_.open_archive, session.killed(), account_of(session));
  send_stream(session, *held, log, command, account_of(session));
  must(session.client.command_complete("COPY 0"));
  return "START_REPLICATION";
}

Lsn SlotService::advance(Runtime& session, std::string_view name, Lsn to) {
  const Lease held = take(session, name);
  const Slot slot = held->slot();
  if (to < slot.confirmed) {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "cannot advance replication slot to {}, minimum is {}",
                   to, slot.confirmed);
  }
  to = std::clamp(SavedLog::end_in(database_.cache()), slot.confirmed, to);
  step_aside();
  // Only the log tells which transactions were open there.
  SavedLog log(database_.cache(), links_.open_archive, session.killed(), account_of(session));
  ChangeDecoder decoder(session.services, session,
                        {.restart = slot.restart, .confirmed = to, .account = account_of(session)});
  for (ByteView records; !(records = read_for_slot(log, decoder.position(), to)).empty();) {
    decoder.feed(records, [](Lsn, ByteView) {});
    session.check_interrupts();
  }
  held->advance(decoder.restart_for(to), to, false);
  held->store_now(session.killed());
  return to;
}

std::vector<Slot> SlotService::list(Runtime& session) {
  std::vector<Slot> slots = must(read_slots(session.transaction));
  if (const SlotKeeper* keeper = keeper_) slots = keeper->with_idle_progress(std::move(slots));
  // Here, the number of another node's session would name a stranger, whom someone might then terminate.
  for (Slot& slot : slots) {
    if (slot.holder.node != links_.node || slot.holder.token >> 32 != run_) slot.holder.session = 0;
  }
  return slots;
}

void SlotService::begin_request(Runtime& session) {
  const MutexLock lock(mutex_);
  sessions_[session.backend_id()].exported.reset();
}

void SlotService::import_snapshot(Runtime& session, std::string_view name) {
  require_untouched_snapshot(session, "SET TRANSACTION SNAPSHOT");
  std::shared_ptr<Export> exported;
  {
    const MutexLock lock(mutex_);
    for (const auto& [id, belongings] : sessions_) {
      if (belongings.exported && belongings.exported->name == name) exported = belongings.exported;
    }
  }
  if (!exported) {
    throw SqlError(sqlstate::kUndefinedObject, "snapshot \"{}\" does not exist", name)
        .with_hint(
            "It lasts until the next command of the session that created the slot, and only on that node.");
  }
  must(session.transaction.adopt(exported->snapshot));
  (void)session.take_snapshot();
}

void SlotService::end_session(std::uint32_t session) noexcept {
  MutexLock lock(mutex_);
  const auto belongings = sessions_.extract(session);
  lock.unlock();  // Giving a slot back takes a while.
}

}  // namespace tideline::changes
