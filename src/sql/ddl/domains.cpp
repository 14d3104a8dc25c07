// CREATE DOMAIN and ALTER DOMAIN.
#include <algorithm>

#include "sql/ddl/namespaces.h"
#include "sql/ddl/table_editor.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxDomainNesting = 100;

// The domain, then the one that it is over, and so on.
std::vector<const UserType*> lineage(const Catalog& catalog, Oid domain) {
  std::vector<const UserType*> all;
  for (; domain != 0; domain = all.back()->base_domain) all.push_back(catalog.types.at(domain).get());
  return all;
}

std::vector<const StoredExpr*> expressions_in(const UserType& domain) {
  std::vector<const StoredExpr*> all{&domain.default_value};
  for (const Check& check : domain.checks) all.push_back(&check.condition);
  return all;
}

class DomainEditor {
 public:
  DomainEditor(SchemaChange& change, UserType domain) : change_(change), domain_(std::move(domain)) {}

  void set_default(const Node* expression) {
    domain_.default_value = expression != nullptr ? bind(*expression, false) : StoredExpr();
    drop_if_null(domain_.default_value, domain_.base_domain);
  }

  void set_not_null(const std::string& name) {
    if (domain_.not_null.oid != 0) return;
    domain_.not_null = {.oid = change_.new_oid(), .name = constraint_name(name, "not_null")};
    verify_columns([](const std::string& column) { return NewConstraints{.not_null = {column}}; });
  }
  void drop_not_null() { domain_.not_null = {}; }

  void add_check(const PgQuery__Constraint& constraint) {
    if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_CHECK)
      throw SqlError(sqlstate::kSyntaxError, "this kind of constraint is not possible for domains")
          .at(constraint.location);
    refuse_other_fields(constraint.base,
                        {"contype", "conname", "raw_expr", "initially_valid", "skip_validation"});
    // A table's writers test every column of the domain, also one that an UPDATE leaves as it is.
    if (constraint.skip_validation != 0) throw unsupported("NOT VALID on a domain", constraint.location);
    const Check check{change_.new_oid(), constraint_name(constraint.conname, "check"),
                      bind(*constraint.raw_expr, true)};
    verify_columns(
        [&](const std::string& column) { return NewConstraints{.of_domains = {{column, {check}}}}; });
    domain_.checks.insert(std::ranges::upper_bound(domain_.checks, check.name, {}, &Check::name), check);
  }

  void drop_constraint(const std::string& name, bool missing_ok) {
    if (domain_.not_null.name == name) return drop_not_null();
    if (std::erase_if(domain_.checks, [&](const Check& check) { return check.name == name; }) > 0) return;
    const std::string absent =
        fmt::format(R"(constraint "{}" of domain "{}" does not exist)", name, domain_.name);
    if (!missing_ok) throw SqlError(sqlstate::kUndefinedObject, "{}", absent);
    change_.runtime.notice(kSuccess, absent + ", skipping");
  }

  void save() {
    const UserType* before = find_user_type(change_.catalog(), domain_.oid);
    limit_expressions(expressions_in(domain_),
                      before != nullptr ? expressions_in(*before) : std::vector<const StoredExpr*>());
    change_.save(domain_);
  }

 private:
  StoredExpr bind(const Node& expression, bool is_check) {
    const Table holder = table_of_value(domain_.base);
    TableScope scope(is_check ? &holder : nullptr, is_check ? "check constraints" : "DEFAULT expressions");
    ParameterTypes no_parameters;
    ExprBinder binder(scope, no_parameters, change_.runtime);
    const ExprPtr bound = is_check ? binder.bind_condition(expression, "CHECK")
                                   : binder.assign(binder.bind(expression), domain_.base, domain_.name);
    // The first could recurse without end. No DROP looks for the others.
    if (any_node(*bound, [](const Expr& node) {
          return function_name(node) == kDomainCheck || node.type.id == TypeId::kRegclass ||
                 calls_routine(node);
        }))
      throw unsupported("a domain, a relation or a user's function in a domain's expression");
    return to_stored(bound, holder.column_names(), change_.runtime);
  }

  [[nodiscard]] std::string constraint_name(const std::string& given, std::string_view suffix) const {
    const auto is_taken = [this](const std::string& name) {
      return domain_.not_null.name == name || std::ranges::count(domain_.checks, name, &Check::name) > 0;
    };
    if (!given.empty() && is_taken(given))
      throw SqlError(sqlstate::kDuplicateObject, R"(constraint "{}" for domain "{}" already exists)", given,
                     domain_.name);
    std::string name = given.empty() ? join_names(domain_.name, "", suffix) : given;
    for (int number = 1; is_taken(name); ++number)
      name = join_names(domain_.name, "", fmt::format("{}{}", suffix, number));
    return name;
  }

  // `catalog` is the column's own. A newer one may have lost both it and its domain.
  [[nodiscard]] bool governs(const Catalog& catalog, const Column& column) const {
    return std::ranges::count(lineage(catalog, column.domain), domain_.oid, &UserType::oid) > 0;
  }

  // Tests what the columns of this domain hold, and keeps their writers out until the commit.
  void verify_columns(const std::function<NewConstraints(const std::string& column)>& constraints) {
    const Catalog& before = change_.catalog();
    for (const auto& [oid, seen] : before.tables) {
      if (std::ranges::none_of(seen->columns, [&](const Column& column) { return governs(before, column); }))
        continue;
      change_.lock(oid, txn::LockMode::kBlockWrites);
      const Catalog& locked = change_.catalog();
      const Table* table = locked.find_table(oid);
      for (std::uint16_t i = 0; table != nullptr && i < std::ssize(table->columns); ++i) {
        if (governs(locked, table->columns[i]))
          verify_rows(change_.runtime, *table, constraints(table->columns[i].name));
      }
    }
  }

  SchemaChange& change_;
  UserType domain_;
};

}  // namespace

void add_domain_constraints(const Catalog& catalog, Oid domain, const std::string& column,
                            NewConstraints& constraints) {
  for (const UserType* each : lineage(catalog, domain)) {
    if (each->not_null.oid != 0) constraints.not_null.insert(column);
    for (const Check& check : each->checks) constraints.of_domains[column].push_back(check);
  }
}

void create_domain(SchemaChange& change, const Node& node) {
  const PgQuery__CreateDomainStmt& statement = *node.create_domain_stmt;
  refuse_other_fields(statement.base, {"domainname", "type_name", "constraints"});
  UserType domain = new_type(change, NODES(statement, domainname));
  const NamedType base = change.use_type(*statement.type_name);
  if (holds_composites(base.type.id)) throw unsupported("a domain over a composite type");
  domain.base = base.type;
  domain.base_domain = base.domain;
  const std::vector<const UserType*> bases = lineage(change.catalog(), base.domain);
  if (bases.size() == kMaxDomainNesting)
    throw SqlError(sqlstate::kStatementTooComplex, "domains may be nested {} deep at most",
                   kMaxDomainNesting);
  if (!bases.empty()) domain.default_value = bases[0]->default_value;

  DomainEditor editor(change, std::move(domain));
  std::set<PgQuery__ConstrType> given;
  for (const Node* item : NODES(statement, constraints)) {
    const PgQuery__Constraint& constraint = *item->constraint;
    const bool is_new = given.insert(constraint.contype).second;
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
      if (!is_new) throw SqlError(sqlstate::kSyntaxError, "multiple default expressions");
      editor.set_default(constraint.raw_expr);
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      editor.set_not_null(constraint.conname);
    } else if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      editor.add_check(constraint);
    }
  }
  if (given.contains(PG_QUERY__CONSTR_TYPE__CONSTR_NULL) &&
      given.contains(PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL))
    throw SqlError(sqlstate::kSyntaxError, "conflicting NULL/NOT NULL constraints");
  editor.save();
}

void alter_domain(SchemaChange& change, const Node& node) {
  const PgQuery__AlterDomainStmt& statement = *node.alter_domain_stmt;
  UserType domain = lock_type(change, NODES(statement, type_name), txn::LockMode::kExclusive);
  if (!domain.is_domain()) throw SqlError(sqlstate::kWrongObjectType, "{} is not a domain", domain.name);
  DomainEditor editor(change, std::move(domain));
  switch (*statement.subtype) {  // The parser's letters.
    case 'T':
      editor.set_default(statement.def);
      break;
    case 'N':
      editor.drop_not_null();
      break;
    case 'O':
      editor.set_not_null("");
      break;
    case 'C':
      editor.add_check(*statement.def->constraint);
      break;
    case 'X':
      editor.drop_constraint(statement.name, statement.missing_ok != 0);
      break;
    default:
      throw unsupported("ALTER DOMAIN ... VALIDATE CONSTRAINT");
  }
  editor.save();
}

}  // namespace tideline::sql
