#include "sql/system/policy_views.h"

#include "sql/catalog/policies.h"
#include "sql/exec/runtime.h"
#include "sql/plan/view_text.h"
#include "sql/types/object_names.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct ListedPolicy {
  const Table* table;
  const Policy* policy;
};

std::vector<ListedPolicy> all_policies(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<ListedPolicy> all;
  for (const auto& [oid, table] : catalog.tables) {
    for (const Policy& policy : table->row_security.policies) all.push_back({table.get(), &policy});
  }
  return all;
}

// It stands for the tree that PostgreSQL shows.
std::string label_of(const Policy& policy, Bytes Policy::* condition) {
  return fmt::format("{{POLICY {} {}}}", policy.oid, condition == &Policy::filter ? "USING" : "CHECK");
}

SystemView pg_policy() {
  using R = const ListedPolicy&;
  const auto label = [](Bytes Policy::* condition) {
    return
        [condition](R r) { return only_if(!(r.policy->*condition).empty(), label_of(*r.policy, condition)); };
  };
  return ViewBuilder<ListedPolicy>(kPgPolicyOid, "pg_policy", all_policies)
      .column("oid", kOid, [](R r) { return r.policy->oid; })
      .column("polname", kName, [](R r) { return r.policy->name; })
      .column("polrelid", kOid, [](R r) { return r.table->oid; })
      .column("polcmd", kChar, [](R r) { return std::to_underlying(r.policy->command); })
      .column("polpermissive", kBool, [](R r) { return r.policy->permissive; })
      .column("polroles", array_of(kOid),
              [](R r) { return ViewValue::integers(r.policy->roles, std::identity()); })
      .column("polqual", kText, label(&Policy::filter))
      .column("polwithcheck", kText, label(&Policy::check))
      .build();
}

SystemView pg_policies() {
  using R = const ListedPolicy&;
  const auto roles = [](R r, const Reader& reader) {
    std::set<std::string> names;
    for (const Oid role : r.policy->roles)
      names.insert(role == kEveryRole ? "public" : role_name(reader.catalog, role));
    ArrayBuilder list;
    for (const std::string& name : names) list.add(Value::bytes(name));
    Arena arena;
    return ViewValue(list.finish(arena));
  };
  const auto command = [](R r) {
    constexpr std::array kWords{"ALL", "SELECT", "INSERT", "UPDATE", "DELETE"};
    return kWords.at(std::string_view("*rawd").find(std::to_underlying(r.policy->command)));
  };
  const auto text = [](Bytes Policy::* condition) {
    return [condition](R r, const Reader& reader) {
      return policy_text(*r.table, label_of(*r.policy, condition), reader.environment);
    };
  };
  return ViewBuilder<ListedPolicy>(12024, "pg_policies", all_policies)
      .column("schemaname", kName,
              [](R r, const Reader& reader) { return schema_name(reader.catalog, r.table->schema); })
      .column("tablename", kName, [](R r) { return r.table->name; })
      .column("policyname", kName, [](R r) { return r.policy->name; })
      .column("permissive", kText, [](R r) { return r.policy->permissive ? "PERMISSIVE" : "RESTRICTIVE"; })
      .column("roles", array_of(kName), roles)
      .column("cmd", kText, command)
      .column("qual", kText, text(&Policy::filter))
      .column("with_check", kText, text(&Policy::check))
      .build();
}

Value row_security_active(const Call& call) {
  Runtime& runtime = call.environment().session();
  const Table* table = runtime.catalog().find_table(
      call.type_of(0) == kText ? parse_object_name(kRegclass, call.text(0), runtime) : call.oid(0));
  return Value::boolean(table != nullptr && !runtime.row_security_of(runtime.catalog(), *table).empty());
}

}  // namespace

std::optional<std::string> policy_text(const Table& table, std::string_view listed,
                                       Environment& environment) {
  for (const Policy& policy : table.row_security.policies) {
    for (const auto condition : {&Policy::filter, &Policy::check}) {
      if (!(policy.*condition).empty() && listed == label_of(policy, condition))
        return condition_text(condition_in(policy.*condition), environment.session());
    }
  }
  return std::nullopt;
}

void add_policy_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_policy, pg_policies}) views.push_back(view());
}

void add_policy_functions(FunctionTable& table) {
  for (const TypeId relation : {kText, kOid})
    table.add("row_security_active", {relation}, kBool, row_security_active).stable();
}

}  // namespace tideline::sql
