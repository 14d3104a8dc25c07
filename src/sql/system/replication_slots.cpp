// pg_replication_slots, and the functions of slots and of positions in the log.
#include "sql/replication_slots.h"
#include "pages/pages.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/moving.h"
#include "sql/system/view_builder.h"
#include "sql/types/log_position.h"
#include "sql/types/numeric.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct ListedSlot : ReplicationSlot {
  std::uint64_t spare_bytes = 0;
};

PageCache& cache_of(const Runtime& runtime) { return runtime.services.database.cache(); }

std::vector<ListedSlot> list_slots(const Catalog& /*catalog*/, Environment& environment) {
  Runtime& runtime = environment.session();
  ReplicationSlots* slots = runtime.services.engine.slots();
  std::vector<ListedSlot> all;
  if (slots == nullptr) return all;
  for (ReplicationSlot& slot : slots->list(runtime)) {
    const std::uint64_t held = cache_of(runtime).log().saved().get().bytes_since(slot.restart);
    all.push_back({std::move(slot), slots->log_limit() - std::min(held, slots->log_limit())});
  }
  return all;
}

// As PostgreSQL writes a record. No name of a slot needs quotes.
Value name_and_position(const Call& call, Lsn position) {
  return call.keep(fmt::format("({},{})", call.text(0), position));
}

Value name_field(const Call& call) {
  return Value::bytes(call.text(0).substr(1, call.text(0).find(',') - 1));
}

Value position_field(const Call& call) {
  const std::string_view rest = call.text(0).substr(call.text(0).find(',') + 1);
  return position_value(must(Lsn::parse(rest.substr(0, rest.size() - 1))));
}

Function& add_slot_function(FunctionTable& table, std::string_view name, std::vector<TypeId> parameters,
                            FunctionBody body, std::string_view position_name) {
  Function& added = table.add(name, std::move(parameters), kText, body).with_effect();
  added.packed_fields = {{.name = "slot_name", .result = kName, .body = name_field},
                         {.name = position_name, .result = kLsn, .body = position_field}};
  return added;
}

Value create_slot(const Call& call) {
  Runtime& runtime = call.environment().session();
  const auto flag = [&](std::size_t at) { return call.args.size() > at && call[at].is_true(); };
  if (flag(3)) throw unsupported("two-phase commit");
  before_lasting_effect(runtime.client, flag(2) ? Tie::kTemporarySlot : Tie::kNone);
  return name_and_position(call, slots_of(runtime).create(runtime, call.text(0), call.text(1), flag(2)));
}

Value advance_slot(const Call& call) {
  Runtime& runtime = call.environment().session();
  before_lasting_effect(runtime.client);
  return name_and_position(call, slots_of(runtime).advance(runtime, call.text(0), position_in(call[1])));
}

Value drop_slot(const Call& call) {
  Runtime& runtime = call.environment().session();
  before_lasting_effect(runtime.client);
  slots_of(runtime).drop(runtime, call.text(0));
  return Value::bytes({});
}

// These three serve subscribers: see changes/subscriber/slot_identity.h.
std::optional<Timeline> timeline_of_creation(const Call& call) {
  Runtime& runtime = call.environment().session();
  for (const ReplicationSlot& slot : slots_of(runtime).list(runtime)) {
    if (slot.name == call.text(0)) return slot.timeline;
  }
  return std::nullopt;
}

Value timeline_of_slot(const Call& call) {
  const std::optional<Timeline> created_on = timeline_of_creation(call);
  return created_on ? Value::integer(static_cast<std::int64_t>(created_on->number)) : Value();
}

// That of its creation and all later ones, oldest first, with spaces between them.
Value timeline_ids_of_slot(const Call& call) {
  const std::optional<Timeline> created_on = timeline_of_creation(call);
  if (!created_on) return {};
  const History history = cache_of(call.environment().session()).log().history();
  std::string ids = std::to_string(created_on->id);
  for (const History::Entry& entry : history.entries()) {
    if (entry.timeline.number > created_on->number) ids += fmt::format(" {}", entry.timeline.id);
  }
  return call.keep(std::move(ids));
}

Value past_loss(const Call& call) {
  return Value::integer(std::to_underlying(slots_of(call.environment().session()).past_loss()));
}

Value saved_on_primary(const Call& call) {
  Runtime& runtime = call.environment().session();
  if (runtime.in_recovery()) {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "recovery is in progress")
        .with_hint("On a standby, use pg_last_wal_replay_lsn().");
  }
  // A commit that came in the same round trip may not be saved yet, but will be when the answer leaves.
  return position_value(std::max(cache_of(runtime).log().saved().get(), runtime.transaction.dependency()));
}

Value position_on_standby(const Call& call) {
  Runtime& runtime = call.environment().session();
  const PageCache& cache = cache_of(runtime);
  if (!runtime.in_recovery()) {  // As in PostgreSQL, it stays where replay ended.
    const History history = cache.log().history();
    return history.entries().size() > 1 ? position_value(history.entries().back().start) : Value();
  }
  return position_value(function_name(call.expr).contains("replay") ? cache.applied()
                                                                    : cache.log().flushed().get());
}

Value await_position(const Call& call) {
  Runtime& runtime = call.environment().session();
  if (runtime.mode.repeatable() && runtime.mode.is_explicit) {
    throw SqlError(sqlstate::kActiveTransaction,
                   "this transaction's snapshot would not show what it waits for")
        .with_hint("Wait before BEGIN.");
  }
  const Lsn position = position_in(call[0]);
  for (Duration pause = 50us; cache_of(runtime).applied() < position;
       pause = std::min<Duration>(2 * pause, 1ms)) {
    if (!runtime.in_recovery() && cache_of(runtime).applied() < position)
      throw SqlError(sqlstate::kInvalidParameterValue, "{} is past the end of the primary's log", position);
    runtime.sleep(pause);
  }
  if (runtime.mode.repeatable() && must(runtime.transaction.snapshot()).position() < position)
    runtime.mode.has_outwaited_snapshot = true;
  return Value::bytes({});
}

Value distance(const Call& call) {
  return numeric_from_integer(Int128{call.integer(0)} - call.integer(1), 0, call.arena());
}

}  // namespace

void require_replication_right(Runtime& session) {
  const StoredRole& role = session.role(*session.latest_catalog());
  if (role.superuser || role.replicates) return;
  throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to use replication slots")
      .with_detail("Only roles with the REPLICATION attribute may use replication slots.");
}

ReplicationSlots& slots_of(Runtime& session) {
  ReplicationSlots* slots = session.services.engine.slots();
  if (slots == nullptr) throw unsupported("replication outside a running node");
  return *slots;
}

void add_slot_view(std::vector<SystemView>& views) {
  using R = const ListedSlot&;
  views.push_back(
      ViewBuilder<ListedSlot>(12090, "pg_replication_slots", list_slots)
          .column("slot_name", kName, &ReplicationSlot::name)
          .column("plugin", kName, "pgoutput")
          .column("slot_type", kText, "logical")
          .column("datoid", kOid, kDatabaseOid)
          .column("database", kName,
                  [](R, const Reader& reader) { return reader.environment.session().database_name; })
          .column("temporary", kBool, &ReplicationSlot::temporary)
          .column("active", kBool, [](R r) { return static_cast<bool>(r.holder); })
          .column("active_pid", kInt4, [](R r) { return only_if(r.holder.session != 0, r.holder.session); })
          .columns({"xmin", "catalog_xmin"}, kOid, Value())
          .column("restart_lsn", kLsn, [](R r) { return only_if(!r.lost(), position_value(r.restart)); })
          .column("confirmed_flush_lsn", kLsn, [](R r) { return position_value(r.confirmed); })
          .column("wal_status", kText, [](R r) { return r.lost() ? "lost" : "reserved"; })
          .column("safe_wal_size", kInt8, [](R r) { return only_if(!r.lost(), r.spare_bytes); })
          .column("two_phase", kBool, false)
          .column("two_phase_at", kLsn, Value())
          .column("conflicting", kBool, false)
          .column("invalidation_reason", kText,
                  [](R r) {
                    return only_if(r.lost(),
                                   r.loss == SlotLoss::kTooFarBehind ? "wal_removed" : "history_changed");
                  })
          .column("failover", kBool, true)
          .column("synced", kBool, false)
          .column("active_node", kText,
                  [](R r) { return only_if(static_cast<bool>(r.holder), r.holder.node); })
          .build());
}

void add_slot_functions(FunctionTable& table) {
  const std::vector<Function::ParameterName> names{
      {"slot_name"}, {"plugin"}, {"temporary", "false"}, {"twophase", "false"}, {"failover", "false"}};
  add_slot_function(table, "pg_create_logical_replication_slot", {kName, kName, kBool, kBool, kBool},
                    create_slot, "lsn")
      .named(names);
  add_slot_function(table, "pg_replication_slot_advance", {kName, kLsn}, advance_slot, "end_lsn");
  table.add("pg_drop_replication_slot", {kName}, kVoid, drop_slot).with_effect();
  table.add("tideline_slot_timeline", {kName}, kInt8, timeline_of_slot).changing();
  table.add("tideline_slot_timeline_ids", {kName}, kText, timeline_ids_of_slot).changing();
  table.add("tideline_past_loss", {}, kInt4, past_loss).changing();
  for (const std::string_view name :
       {"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn"})
    table.add(name, {}, kLsn, saved_on_primary).changing();
  for (const std::string_view name : {"pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn"})
    table.add(name, {}, kLsn, position_on_standby).changing();
  table.add("tideline_await_lsn", {kLsn}, kVoid, await_position).with_effect();
  for (const std::string_view name : {"pg_wal_lsn_diff", "-"})
    table.add(name, {kLsn, kLsn}, kNumeric, distance);
  for (const std::string_view name : {"+", "-"}) table.refuse(name, {kLsn, kNumeric});
}

}  // namespace tideline::sql
