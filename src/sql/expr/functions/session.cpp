// Functions that read or change the session: settings, sequences and sleep.
#include <algorithm>

#include "sql/expr/function.h"
#include "sql/settings.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

Value setting(const Call& call, std::string_view name, bool missing_is_null = false) {
  if (const std::optional<std::string> value = call.environment().setting(lowercase(name)))
    return call.keep(*value);
  if (missing_is_null && unknown_setting(name).state == sqlstate::kUndefinedObject) return {};
  throw unknown_setting(name);
}

Value set_config(const Call& call) {
  if (call[0].is_null()) throw SqlError(sqlstate::kNullValueNotAllowed, "SET requires parameter name");
  if (call[1].is_null()) throw unsupported("set_config with a NULL value");
  call.environment().set_setting(lowercase(call.text(0)), call.text(1), call[2].is_true());
  return setting(call, call.text(0));
}

Value sleep(const Call& call) {
  constexpr double kLongestSeconds = 1e9;  // Keeps a deadline within the clock's range.
  if (call.real(0) > 0) {
    call.environment().sleep(
        std::chrono::ceil<Duration>(std::chrono::duration<double>(std::min(call.real(0), kLongestSeconds))));
  }
  return Value::bytes({});
}

Value set_sequence(const Call& call) {
  call.environment().set_value(call.oid(0), call.integer(1), call.args.size() == 2 || call[2].is_true());
  return call[1];
}

}  // namespace

void add_session_functions(FunctionTable& table) {
  for (const std::string_view name : {"CURRENT_USER", "CURRENT_ROLE", "USER", "current_user"})
    table.add(name, {}, kName, [](const Call& c) { return setting(c, "current_user"); }).stable();
  for (const std::string_view name : {"SESSION_USER", "session_user"}) {
    table.add(name, {}, kName, [](const Call& c) { return setting(c, "session_authorization"); }).stable();
  }
  for (const std::string_view name : {"CURRENT_CATALOG", "current_database"}) {
    table.add(name, {}, kName, [](const Call& c) { return setting(c, "database"); }).stable();
  }
  table
      .add("version", {}, kText,
           [](const Call& c) {
             return c.keep(fmt::format("PostgreSQL {}, compatible server by Tideline",
                                       setting(c, "server_version").as_bytes()));
           })
      .stable();
  table.add("current_setting", {kText}, kText, [](const Call& c) { return setting(c, c.text(0)); }).stable();
  table
      .add("current_setting", {kText, kBool}, kText,
           [](const Call& c) { return setting(c, c.text(0), c[1].is_true()); })
      .stable();
  table.add("set_config", {kText, kText, kBool}, kText, set_config).changing().taking_nulls();
  table
      .add("pg_is_in_recovery", {}, kBool,
           [](const Call& c) { return Value::boolean(c.environment().in_recovery()); })
      .changing();
  table
      .add("pg_backend_pid", {}, kInt4,
           [](const Call& c) { return Value::integer(c.environment().backend_id()); })
      .stable();
  table.add("pg_sleep", {kFloat8}, kVoid, sleep).changing();
  table
      .add("pg_typeof", {kAnyType}, kRegtype,
           [](const Call& c) { return Value::integer(shown_oid(c.type_of(0))); })
      .stable()
      .taking_nulls();

  table
      .add("nextval", {kRegclass}, kInt8,
           [](const Call& c) { return Value::integer(c.environment().next_value(c.oid(0))); })
      .with_effect();
  table
      .add("currval", {kRegclass}, kInt8,
           [](const Call& c) { return Value::integer(c.environment().current_value(c.oid(0))); })
      .with_effect();
  table.add("lastval", {}, kInt8, [](const Call& c) { return Value::integer(c.environment().last_value()); })
      .with_effect();
  table.add("setval", {kRegclass, kInt8}, kInt8, set_sequence).with_effect();
  table.add("setval", {kRegclass, kInt8, kBool}, kInt8, set_sequence).with_effect();
}

}  // namespace tideline::sql
