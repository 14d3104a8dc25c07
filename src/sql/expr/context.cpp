#include "sql/expr/context.h"

#include "sql/error.h"

namespace tideline::sql {

void Environment::sleep(Duration /*duration*/) { throw unsupported("sleeping here"); }
Value Environment::subquery(const Expr& /*expr*/, EvalContext& /*context*/) {
  throw unsupported("a subquery here");
}
std::int64_t Environment::next_value(Oid /*sequence*/) { throw unsupported("nextval here"); }
std::int64_t Environment::current_value(Oid /*sequence*/) { throw unsupported("currval here"); }
std::int64_t Environment::last_value() { throw unsupported("lastval here"); }
void Environment::set_value(Oid /*sequence*/, std::int64_t /*value*/, bool /*called*/) {
  throw unsupported("setval here");
}
std::optional<std::string> Environment::setting(std::string_view /*name*/) { return std::nullopt; }
void Environment::set_setting(std::string_view /*name*/, std::string_view /*value*/, bool /*local*/) {
  throw unsupported("set_config here");
}
bool Environment::in_recovery() { return false; }
std::int32_t Environment::backend_id() { return 0; }
const Catalog& Environment::catalog() { throw unsupported("reading the catalog here"); }
void Environment::check_domain(Oid /*domain*/, Value /*value*/, Arena& /*arena*/) {
  throw unsupported("a domain here");
}
Runtime& Environment::session() { throw unsupported("using the session here"); }

}  // namespace tideline::sql
