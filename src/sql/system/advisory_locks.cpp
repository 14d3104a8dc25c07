// pg_advisory_lock() and its kin.
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

using enum TypeId;

txn::AdvisoryKey key_of(const Call& call) {
  const auto first = static_cast<std::uint64_t>(call.integer(0));
  if (call.args.size() == 1) return {first, false};
  return {first << 32 | static_cast<std::uint32_t>(call.integer(1)), true};
}

bool is_shared(const Call& call) { return function_name(call.expr).ends_with("_shared"); }

Value lock(const Call& call) {
  Runtime& runtime = call.environment().session();
  // A lock here would keep nobody on the primary out, and would outlive a promotion.
  if (runtime.in_recovery()) runtime.require_writable(fmt::format("{}()", function_name(call.expr)));
  runtime.move_to_present();  // So that later statements see the last holder's work.
  const bool waits = call.result_type() == kVoid;
  const bool for_session = !function_name(call.expr).contains("_xact_");
  const Result<bool> granted =
      runtime.transaction.lock_advisory({key_of(call), is_shared(call), for_session}, waits);
  if (!granted && granted.error().code == ErrorCode::kTooLarge)
    throw SqlError(sqlstate::kOutOfMemory, "{}", granted.error().message);
  if (!granted) throw SqlError(granted.error());
  runtime.claims_leadership = true;
  return waits ? Value::bytes({}) : Value::boolean(*granted);
}

Value unlock(const Call& call) {
  Runtime& runtime = call.environment().session();
  if (runtime.transaction.unlock_advisory({key_of(call), is_shared(call), true})) {
    runtime.claims_leadership = true;  // It says that the lock was held until now.
    return Value::boolean(true);
  }
  runtime.warn("01000",
               fmt::format("you don't own a lock of type {}Lock", is_shared(call) ? "Share" : "Exclusive"));
  return Value::boolean(false);
}

Value unlock_all(const Call& call) {
  call.environment().session().transaction.unlock_all_advisory();
  return Value::bytes({});
}

}  // namespace

void add_advisory_locks(FunctionTable& table) {
  for (const std::vector<TypeId>& key : {std::vector{kInt8}, std::vector{kInt4, kInt4}}) {
    for (const std::string_view name : {"pg_advisory_lock", "pg_advisory_lock_shared",
                                        "pg_advisory_xact_lock", "pg_advisory_xact_lock_shared"})
      table.add(name, key, kVoid, lock).with_effect();
    for (const std::string_view name : {"pg_try_advisory_lock", "pg_try_advisory_lock_shared",
                                        "pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared"})
      table.add(name, key, kBool, lock).with_effect();
    for (const std::string_view name : {"pg_advisory_unlock", "pg_advisory_unlock_shared"})
      table.add(name, key, kBool, unlock).with_effect();
  }
  table.add("pg_advisory_unlock_all", {}, kVoid, unlock_all).with_effect();
}

}  // namespace tideline::sql
