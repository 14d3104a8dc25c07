// has_table_privilege() and its kin. They ask what statements ask, so the two cannot disagree.
#include <algorithm>
#include <map>
#include <ranges>

#include "sql/catalog/roles.h"
#include "sql/catalog/routine.h"
#include "sql/exec/execution.h"
#include "sql/expr/function.h"
#include "sql/system/objects.h"
#include "sql/types/object_names.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;
namespace may = privilege;

// Only an owner or a superuser has it.
constexpr Privileges kOfOwner = 0;

struct Right {
  std::string_view name;
  Privileges bit;
};
constexpr auto kTableRights = std::to_array<Right>({{"select", may::kSelect},
                                                    {"insert", may::kInsert},
                                                    {"update", may::kUpdate},
                                                    {"references", may::kReferences},
                                                    {"delete", may::kDelete},
                                                    {"truncate", may::kTruncate},
                                                    {"trigger", may::kTrigger},
                                                    {"maintain", kOfOwner}});
constexpr auto kColumnRights = std::span(kTableRights).first<4>();
constexpr auto kSequenceRights =
    std::to_array<Right>({{"usage", may::kUsage}, {"select", may::kSelect}, {"update", may::kUpdate}});
constexpr auto kSchemaRights = std::to_array<Right>({{"usage", may::kUsage}, {"create", may::kCreate}});
constexpr auto kDatabaseRights = std::to_array<Right>({{"connect", may::kUsage},
                                                       {"temporary", may::kTemporary},
                                                       {"temp", may::kTemporary},
                                                       {"create", may::kCreate}});

// The arguments are perhaps a role, the object, perhaps a column, and a list of rights of which any will do.
class Question {
 public:
  Question(const Call& call, std::span<const Right> known, bool has_column = false)
      : runtime(call.environment().session()),
        catalog(runtime.catalog()),
        call_(call),
        object_at_(call.args.size() - (has_column ? 3 : 2)),
        known_(known) {
    if (object_at_ > 0) role_ = call.type_of(0) == kOid ? call.oid(0) : role_named(call.text(0));
  }

  [[nodiscard]] bool is_by_name() const { return call_.type_of(object_at_) == kText; }
  [[nodiscard]] std::string_view name() const { return call_.text(object_at_); }
  [[nodiscard]] Oid oid() const { return call_.oid(object_at_); }

  // Any of them. There are no grant options, so those are the owner's.
  [[nodiscard]] Privileges wanted() const {
    constexpr std::string_view kOption = " with grant option";
    const std::string list = lowercase(call_.args.back().as_bytes());
    Privileges all = kOfOwner;
    for (const auto piece : std::views::split(list.empty() ? std::string_view(",") : list, ',')) {
      std::string_view word = trim_spaces({piece.begin(), piece.end()});
      const bool with_option = word.ends_with(kOption);
      if (with_option) word.remove_suffix(kOption.size());
      const auto found = std::ranges::find(known_, word, &Right::name);
      if (found == known_.end())
        throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", word);
      if (!with_option) all |= found->bit;
    }
    return all;
  }

  // Runs `test` as the role in question.
  Value answer(auto test) const {
    if (role_ && std::ranges::count(std::views::values(catalog.roles), *role_, &StoredRole::oid) == 0)
      throw unsupported("asking for the privileges of a role that is not a user's");
    std::optional<ActingRole> acting;
    if (role_) acting.emplace(runtime, *role_);
    return Value::boolean(runtime.role(catalog).superuser || test());
  }

  Runtime& runtime;
  const Catalog& catalog;

 private:
  [[nodiscard]] Oid role_named(std::string_view name) const {
    return name == "public" ? kEveryRole : parse_object_name(kRegrole, quote_identifier(name), runtime);
  }

  const Call& call_;
  std::size_t object_at_;
  std::span<const Right> known_;
  std::optional<Oid> role_;
};

const ListedRelation* relation_in(const Question& question) {
  return relation_with_oid(question.catalog,
                           question.is_by_name()
                               ? parse_object_name(kRegclass, question.name(), question.runtime)
                               : question.oid());
}

Value on_relation(const Question& question, const ListedRelation* relation,
                  std::uint16_t column = kWholeObject) {
  const Privileges wanted = question.wanted();
  if (relation == nullptr) return {};
  return question.answer([&] {
    if (relation->object != nullptr)
      return question.runtime.may(question.catalog, *relation->object, wanted, column);
    if (relation->index != nullptr) return question.runtime.role(question.catalog).acts_for(relation->owner);
    return (wanted & may::kSelect) != 0 && relation->name != "pg_authid";
  });
}

Value on_table(const Call& call) {
  const Question question(call, kTableRights);
  return on_relation(question, relation_in(question));
}

Value on_any_column(const Call& call) {
  const Question question(call, kColumnRights);
  return on_relation(question, relation_in(question), kAnyColumn);
}

Value on_column(const Call& call) {
  const Question question(call, kColumnRights, true);
  const ListedRelation* relation = relation_in(question);
  const std::size_t at = call.args.size() - 2;
  const bool by_name = call.type_of(at) == kText;
  const auto is_it = [&](const Attribute& column) {
    return column.type.id != kUnknown &&
           (by_name ? column.name == call.text(at) : column.number == call.integer(at));
  };
  if (!by_name && call.integer(at) < 0) throw unsupported("a system column");
  if (relation == nullptr) return on_relation(question, nullptr);
  if (const auto column = std::ranges::find_if(relation->attributes, is_it);
      column != relation->attributes.end())
    return on_relation(question, relation, static_cast<std::uint16_t>(column->number - 1));
  if (!by_name) return on_relation(question, nullptr);
  throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", call.text(at),
                 relation->name);
}

Value on_sequence(const Call& call) {
  const Question question(call, kSequenceRights);
  const ListedRelation* relation = relation_in(question);
  if (relation != nullptr && relation->sequence == nullptr)
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", relation->name);
  return on_relation(question, relation);
}

Value on_schema(const Call& call) {
  const Question question(call, kSchemaRights);
  const Oid schema =
      question.is_by_name()
          ? parse_object_name(kRegnamespace, quote_identifier(question.name()), question.runtime)
          : question.oid();
  const Privileges wanted = question.wanted();
  const bool built_in =
      schema == kPublicSchemaOid || schema == kCatalogSchemaOid || schema == kInformationSchemaOid;
  if (!built_in && !question.catalog.schemas.contains(schema)) return {};
  return question.answer([&] {
    return (wanted != kOfOwner || !built_in) &&
           question.runtime.may_in_schema(question.catalog, schema, wanted);
  });
}

Value on_function(const Call& call) {
  static constexpr auto kRights = std::to_array<Right>({{"execute", may::kExecute}});
  const Question question(call, kRights);
  const Oid oid = question.is_by_name() ? parse_object_name(kRegprocedure, question.name(), question.runtime)
                                        : question.oid();
  const Privileges wanted = question.wanted();
  const Routine* routine = find_routine(question.catalog, oid);
  if (routine == nullptr && oid >= kFirstUserOid) return {};
  return question.answer([&] {
    return routine == nullptr ? wanted != kOfOwner : question.runtime.may(question.catalog, *routine, wanted);
  });
}

// Any name stands for the one database.
Value on_database(const Call& call) {
  const Question question(call, kDatabaseRights);
  const Privileges wanted = question.wanted();
  if (!question.is_by_name() && question.oid() != kDatabaseOid) return {};
  return question.answer([&] {
    return (wanted & may::kUsage) != 0 ||
           ((wanted & may::kTemporary) != 0 && question.runtime.may_create_temporary(question.catalog)) ||
           ((wanted & may::kCreate) != 0 && question.runtime.role(question.catalog).may_create_schemas);
  });
}

Value on_role(const Call& call) {
  Runtime& runtime = call.environment().session();
  const Catalog& catalog = runtime.newer_rights() ? *runtime.newer_rights() : runtime.catalog();
  const auto role_at = [&](std::size_t i) {
    return call.type_of(i) == kOid ? call.oid(i)
                                   : parse_object_name(kRegrole, quote_identifier(call.text(i)), runtime);
  };
  const Oid member = call.args.size() == 3 ? role_at(0) : runtime.user_oid();
  const Oid group = role_at(call.args.size() - 2);
  const StoredRole* asked = catalog.find_role(member);
  bool has_it = asked != nullptr && asked->superuser;
  const std::map<std::string_view, bool GroupGrant::*> kinds{
      {"member", nullptr}, {"usage", &GroupGrant::inherit}, {"set", &GroupGrant::set}};
  const std::string list = lowercase(call.args.back().as_bytes());
  for (const auto piece : std::views::split(list.empty() ? std::string_view(",") : list, ',')) {
    std::string_view word = trim_spaces({piece.begin(), piece.end()});
    const bool as_admin = word.ends_with(" with admin option") || word.ends_with(" with grant option");
    if (as_admin) word = word.substr(0, word.find(' '));
    if (!kinds.contains(word))
      throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", word);
    has_it = has_it || (as_admin ? find_administrator(catalog, member, group) != 0
                                 : std::ranges::count(groups_of(catalog, member, kinds.at(word)), group) > 0);
  }
  return Value::boolean(has_it);
}

}  // namespace

void add_privilege_functions(FunctionTable& table) {
  for (const TypeId group : {kName, kOid}) {
    table.add("pg_has_role", {group, kText}, kBool, on_role).stable();
    for (const TypeId member : {kName, kOid})
      table.add("pg_has_role", {member, group, kText}, kBool, on_role).stable();
  }
  const auto add = [&](std::string_view name, const std::vector<TypeId>& parameters, FunctionBody body) {
    table.add(name, parameters, kBool, body).stable();
    for (const TypeId role : {kName, kOid}) {
      std::vector<TypeId> with_role = parameters;
      with_role.insert(with_role.begin(), role);
      // It changes the session's role for a moment, so its statement must have no helper threads.
      table.add(name, std::move(with_role), kBool, body).changing();
    }
  };
  for (const TypeId object : {kText, kOid}) {
    add("has_table_privilege", {object, kText}, on_table);
    add("has_any_column_privilege", {object, kText}, on_any_column);
    add("has_sequence_privilege", {object, kText}, on_sequence);
    add("has_schema_privilege", {object, kText}, on_schema);
    add("has_function_privilege", {object, kText}, on_function);
    add("has_database_privilege", {object, kText}, on_database);
    for (const TypeId column : {kText, kInt2})
      add("has_column_privilege", {object, column, kText}, on_column);
  }
}

}  // namespace tideline::sql
