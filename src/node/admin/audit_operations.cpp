#include "node/admin/audit_operations.h"

#include "base/crypto.h"
#include "node/config/units.h"

namespace tideline::admin {
namespace {

using sql::AuditEntry;
using Stop = const std::stop_token&;

Json json_of_entries(const std::vector<AuditEntry>& entries) {
  Json all = Json::array();
  for (const AuditEntry& entry : entries) {
    all.push_back({{"time", format_time(entry.time)},
                   {"kind", name_of(entry.kind)},
                   {"author", entry.author},
                   {"role", entry.role},
                   {"client", entry.client},
                   {"text", entry.text},
                   {"objects", entry.objects}});
  }
  return all;
}

Result<Json> ask_engine(Node& node, const std::function<Result<Json>(sql::Engine&)>& question) {
  Json answer;
  TRY(node.with_sql([&](sql::Engine& engine) -> Result<> {
    answer = TRY(question(engine));
    return {};
  }));
  return answer;
}

// One page. The next begins a microsecond after its last entry.
Result<Json> list_trail(Node& node, const Json& given) {
  constexpr std::size_t kPageEntries = 1000;
  const WallTime since =
      given.contains("since") ? TRY(parse_time(given.at("since").get<std::string>())) : WallTime();
  return ask_engine(node, [&](sql::Engine& engine) -> Result<Json> {
    return json_of_entries(TRY(engine.audit_trail(since, kPageEntries)));
  });
}

Result<Json> take_entries(Node& node, const Json& given, const Caller& caller) {
  if (!caller.name.empty()) return fail(ErrorCode::kDenied, "only a node may add to the audit trail");
  std::vector<AuditEntry> entries;
  for (const std::string& text : given.at("entries").get<std::vector<std::string>>()) {
    std::optional<AuditEntry> entry = AuditEntry::decode(from_base64(text).value_or(Bytes()));
    if (!entry) return fail(ErrorCode::kInvalid, "an entry is malformed");
    entries.push_back(*std::move(entry));
  }
  TRY(node.with_sql([&](sql::Engine& engine) { return engine.add_to_audit_trail(entries, 1s); }));
  return Json::object();
}

}  // namespace

void add_audit_operations(Routes& routes, Node& node, AuditOutbox& outbox) {
  auto& all = routes.operations;
  all["audit.list"].run = [&node](const Json& given, Stop, const Caller&) { return list_trail(node, given); };
  all["audit.add"].run = [&node](const Json& given, Stop, const Caller& caller) {
    return take_entries(node, given, caller);
  };
  all["audit.local"].run = [&node, &outbox](const Json&, Stop, const Caller&) -> Result<Json> {
    const auto logins = [](sql::Engine& engine) -> Result<Json> {
      return json_of_entries(engine.recent_logins());
    };
    return Json{{"logins", ask_engine(node, logins).value_or(Json::array())},
                {"waiting", json_of_entries(outbox.waiting())}};
  };
  all["role.name"].run = [&node](const Json& given, Stop, const Caller&) {
    return ask_engine(node, [&](sql::Engine& engine) -> Result<Json> {
      return Json{{"name", engine.name_role(given.at("oid"))}};
    });
  };
}

}  // namespace tideline::admin
