#include "sql/ddl/index_needs.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/lock_numbers.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/view.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::string_view kNoColumns("\0", 1);  // No column is so named.

std::uint64_t lock_of_name(std::string_view name) {
  return kFunctionNameLock | static_cast<std::uint32_t>(std::hash<std::string_view>()(name));
}

bool calls_routines(const Index& index) {
  return index.any_expression([](const Expr& root) { return any_node(root, calls_routine); });
}

// The tokens of a body, with names as the parser reads them.
class Words {
 public:
  explicit Words(std::string_view body) {
    Tokens tokens(body);
    for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
      all_.push_back(is_string_token(token) ? "'" : name_in(token));
      if (!is_string_token(token)) continue;
      const std::size_t start = (token[0] == '$' ? token.find('$', 1) : token.find('\'')) + 1;
      literals.push_back(token.substr(start, token.size() - start - (token[0] == '$' ? start : 1)));
    }
  }

  [[nodiscard]] std::size_t size() const { return all_.size(); }
  // Empty beyond either end.
  std::string operator[](std::size_t at) const { return at < size() ? all_[at] : ""; }
  [[nodiscard]] bool has(std::string_view word) const { return std::ranges::count(all_, word) > 0; }

  std::vector<std::string_view> literals;  // Without their quotes.

 private:
  std::vector<std::string> all_;
};

class Needs {
 public:
  // A word that may name a type.
  struct Name {
    std::string schema;  // Empty if it is sought in `path`.
    std::string name;
    std::string column;  // Before %TYPE.
    bool may_be_relation = false;

    auto operator<=>(const Name&) const = default;
  };

  Needs(Runtime& runtime, const Catalog& catalog, const Index& index) : catalog_(catalog) {
    (void)index.any_expression([&](const Expr& root) {
      return any_node(root, [&](const Expr& node) {
        if (!calls_routine(node)) return false;
        add_routine(node.index);
        for (const ExprPtr& argument : node.args) add_definer_of({argument->type}, types);
        return false;
      });
    });
    while (!unread_.empty()) {
      runtime.check_interrupts();
      const Routine& next = *unread_.back();
      unread_.pop_back();
      read_head(next);
      read_body(Words(next.body));
    }
  }

  std::map<Oid, ByteView> routines;  // With their records.
  std::set<std::string> called;
  std::set<Oid> types;  // Those that are not named by a body.
  std::set<Name> names;
  std::set<std::string> path{"public"};
  bool catches_errors = false;
  bool builds_statements = false;
  bool looks_up_unguarded_names = false;

 private:
  void add_routine(Oid oid) {
    const Routine* routine = find_routine(catalog_, oid);
    if (routine != nullptr && routine->volatility == Volatility::kImmutable &&
        routines.emplace(oid, routine->record).second)
      unread_.push_back(routine);
  }

  void read_head(const Routine& routine) {
    constexpr std::string_view kPath = "search_path=";
    for (const Oid used : types_used_by(routine)) {
      add_routine(used);
      types.insert(used);
    }
    for (const std::string_view setting : routine.settings) {
      if (!setting.starts_with(kPath)) continue;
      for (std::string& schema : split_identifiers(setting.substr(kPath.size()), ','))
        path.insert(std::move(schema));
    }
  }

  void add_call(const std::string& name) {
    if (!called.insert(name).second) return;
    for (const auto& [oid, routine] : catalog_.routines) {
      if (routine->name == name) add_routine(oid);
    }
  }

  // As in 'accounts'::regclass.
  void read_object_name(const Words& parts) {
    const bool is_qualified = parts[1] == ".";
    names.insert({is_qualified ? parts[0] : "", parts[is_qualified ? 2 : 0], std::string(kNoColumns), true});
  }

  void read_body(const Words& words) {
    if (words.has("regclass") || words.has("regtype")) {
      for (const std::string_view literal : words.literals) read_object_name(Words(literal));
    }
    for (const std::string_view type : {"regproc", "regprocedure", "regrole", "regnamespace"})
      looks_up_unguarded_names = looks_up_unguarded_names || words.has(type);
    bool declares = false;
    bool in_value = false;  // What a declaration has after its type.
    for (std::size_t at = 0; at < words.size(); ++at) {
      const std::string word = words[at];
      declares = word == "declare" || (declares && word != "begin");
      in_value = declares && (word == "=" || word == "default" || (in_value && word != ";"));
      if (word == "exception" && words[at + 1] == "when") catches_errors = true;
      if (word == "execute") builds_statements = true;
      if (words[at + 1] == "(") add_call(word);
      const bool is_qualified = words[at - 1] == ".";
      const std::string before = words[at - (is_qualified ? 3 : 1)];
      const bool has_column = words[at + 1] == "." && words[at + 3] == "%" && words[at + 4] == "type";
      const bool is_type =
          words[at + 1] != "." && (before == ":" || before == "as" || words[at + 1] == "'" ||
                                   (declares && !in_value && before != "declare" && before != ";"));
      names.insert(
          {is_qualified ? words[at - 2] : "", word, has_column ? words[at + 2] : "", has_column || is_type});
    }
  }

  const Catalog& catalog_;
  std::vector<const Routine*> unread_;
};

// What one catalog says of the types that are needed. A function can tell only if one of these ceases to
// hold.
class Facts {
 public:
  Facts(const Catalog& catalog, const Needs& needs) : catalog_(catalog), needs_(needs), unread_(needs.types) {
    for (const Needs::Name& name : needs.names) look_up(name);
    if (needs.builds_statements) {  // Only 0.5.0 made such an index. It may name any type.
      for (const auto& [oid, type] : catalog.types)
        look_up({.schema = std::string(schema_name(catalog, type->schema)), .name = type->name});
    }
    for (std::set<Oid> read; !unread_.empty();) {
      const Oid oid = unread_.extract(unread_.begin()).value();
      if (read.insert(oid).second && is_lasting(oid)) describe(oid);
    }
  }

  [[nodiscard]] bool hold_in(const Facts& later) const { return std::ranges::includes(later.all_, all_); }

  std::set<Oid> objects;  // That they are about.

 private:
  // Nothing may keep a session's end from dropping the others.
  [[nodiscard]] bool is_lasting(Oid oid) const {
    const Object* object = find_object_with_oid(catalog_, oid);
    return object != nullptr && !schema_name(catalog_, object->schema).starts_with(kTemporarySchemaAlias);
  }

  void look_up(const Needs::Name& name) {
    std::vector<Oid> meanings;
    const auto look_in = [&](const std::string& written) {
      const std::optional<Oid> schema = find_schema(catalog_, written);
      if (!schema) return;
      const UserType* type = find_user_type(catalog_, *schema, name.name);
      const RelationName* relation = name.may_be_relation ? catalog_.find_name(*schema, name.name) : nullptr;
      if (type == nullptr && relation == nullptr) return;
      const Oid oid = type != nullptr ? type->oid : relation->oid;
      if (!is_lasting(oid)) return;
      meanings.insert(meanings.end(), {*schema, oid});
      if (name.column.empty()) {
        unread_.insert(oid);
      } else {
        describe_fields(oid, name.column);
      }
    };
    if (name.schema.empty()) {
      std::ranges::for_each(needs_.path, look_in);
    } else {
      look_in(name.schema);
    }
    objects.insert(meanings.begin(), meanings.end());
    if (!meanings.empty()) all_.insert(fmt::format("{}.{} is {}", name.schema, name.name, meanings));
  }

  void describe(Oid oid) {
    objects.insert(oid);
    describe_fields(oid, "");
    const UserType* type = find_user_type(catalog_, oid);
    if (type == nullptr) return;
    for (const EnumLabel& label : type->labels)
      all_.insert(fmt::format("{} has {} as {}", oid, label.rank, label.text));
    if (needs_.catches_errors) all_.insert(fmt::format("{} has {} labels", oid, type->labels.size()));
    std::set<std::string> checks;
    for (const Check& check : type->checks) checks.insert(check.condition.text);
    if (type->not_null.oid != 0) checks.insert("NOT NULL");
    all_.insert(fmt::format("{} checks {}", oid, checks));
    if (type->is_domain()) add_definer_of({type->base, type->base_domain}, unread_);
  }

  // All, or `only` one.
  void describe_fields(Oid oid, const std::string& only) {
    std::string fact = fmt::format("{} holds", oid);
    for (const CompositeField& field :
         fields_of_row(catalog_, row_type_of(oid)).value_or(std::vector<CompositeField>())) {
      if (!only.empty() && field.name != only) continue;
      fact +=
          fmt::format(" {}", std::tuple(field.name, std::to_underlying(field.type.id), field.type.modifier,
                                        std::to_underlying(field.type.collation), field.domain));
      add_definer_of({field.type, field.domain}, unread_);
    }
    all_.insert(std::move(fact));
  }

  const Catalog& catalog_;
  const Needs& needs_;
  std::set<Oid> unread_;
  std::set<std::string> all_;
};

}  // namespace

void hold_needs_of(SchemaChange& change, const Index& index) {
  if (!calls_routines(index)) return;
  Runtime& runtime = change.runtime;
  // While it waits for some, it may come to need others.
  std::set<std::uint64_t> held;
  for (bool has_all = false; !std::exchange(has_all, true);) {
    const auto hold = [&](std::uint64_t number, txn::LockMode mode) {
      if (!held.insert(number).second) return;
      change.acquire(number, mode);
      has_all = false;
    };
    const Catalog& catalog = change.catalog();
    const Needs needs(runtime, catalog, index);
    if (needs.builds_statements) throw unsupported("in an index, a function that uses EXECUTE");
    if (needs.looks_up_unguarded_names)
      throw unsupported("in an index, a function that uses regproc, regprocedure, regrole or regnamespace");
    const Facts facts(catalog, needs);
    for (const auto& [oid, record] : needs.routines) hold(kDefinitionLock | oid, txn::LockMode::kRead);
    for (const Oid oid : facts.objects) hold(kDefinitionLock | oid, txn::LockMode::kRead);
    for (const std::string& name : needs.called) hold(lock_of_name(name), txn::LockMode::kBlockWrites);
  }

  // Functions are called as the snapshot has them.
  const Catalog& newest = change.catalog();
  if (newest.version == runtime.catalog().version) return;
  (void)runtime.take_snapshot();
  const Needs seen(runtime, runtime.catalog(), index);
  if (seen.routines != Needs(runtime, newest, index).routines ||
      !Facts(runtime.catalog(), seen).hold_in({newest, seen}))
    throw definition_conflict();
}

void await_indexes_calling(SchemaChange& change, std::string_view name) {
  change.acquire(lock_of_name(name), txn::LockMode::kWrite);
}

void hold_function_name(SchemaChange& change, std::string_view name) {
  change.acquire(lock_of_name(name), txn::LockMode::kBlockWrites);
}

void require_same_types_for_indexes(SchemaChange& change, const Catalog& before,
                                    const std::set<Oid>& changed) {
  const Catalog& catalog = change.catalog();
  const auto are_touched = [&](const Facts& facts) {
    return std::ranges::any_of(facts.objects, [&](Oid oid) { return changed.contains(oid); });
  };
  for (const auto& [oid, table] : catalog.tables) {
    if (!table->calls_routines) continue;
    for (const Index& index : table->indexes) {
      if (index.inherited_from != 0 || !calls_routines(index)) continue;
      const Needs needs(change.runtime, catalog, index);
      const Facts then(before, needs);
      const Facts now(catalog, needs);
      if (then.hold_in(now) || (!are_touched(then) && !are_touched(now))) continue;
      throw unsupported(
          fmt::format("changing or hiding a type or a column that a function of index {} names", index.name))
          .with_hint("Drop the index first, and make it again afterwards.");
    }
  }
}

}  // namespace tideline::sql
