// The part of Runtime that judges rights: see S12 in ../README.md.
#include "sql/audit.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/roles.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/view.h"
#include "sql/exec/runtime.h"

namespace tideline::sql {
namespace {

bool holds(const StoredRole& user, const Grants& grants, Privileges any_of) {
  const auto is_granted = [&](Oid grantee) {
    const auto grant = grants.find(grantee);
    return grant != grants.end() && (grant->second & any_of) != 0;
  };
  return is_granted(kEveryRole) || std::ranges::any_of(user.inherited, is_granted);
}

bool holds(const StoredRole& user, const Object& object, Privileges any_of, std::uint16_t column) {
  const auto gives_it = [&](const auto& entry) {
    return (column == kAnyColumn || column == entry.first) && holds(user, entry.second, any_of);
  };
  return user.inherits_from(object.owner) || holds(user, object.grants, any_of) ||
         std::ranges::any_of(object.column_grants, gives_it);
}

bool limits(const Table& table, const StoredRole& user) {
  return table.row_security.enabled && !user.superuser && !user.bypasses_policies &&
         (table.row_security.forced || !user.inherits_from(table.owner));
}

// Whether a right on it as it is `now` would show or do no more on it as it was `then`.
bool gives_the_same(const Catalog& then, const Catalog& now, Oid oid) {
  if (const Table* table = then.find_table(oid)) {
    const Table& newer = *now.tables.at(oid);
    return table->tree == newer.tree && table->dropped_columns.size() == newer.dropped_columns.size();
  }
  if (const View* view = find_view(then, oid)) {
    const View& newer = *now.views.at(oid);
    return view->text == newer.text && encode_fields(view->mentions, RecordVersion::kExtended) ==
                                           encode_fields(newer.mentions, RecordVersion::kExtended);
  }
  const auto code = [oid](const Catalog& catalog) {
    const Routine& routine = *catalog.routines.at(oid);
    return std::tie(routine.body, routine.settings);
  };
  return !then.routines.contains(oid) || code(then) == code(now);
}

std::string_view kind_of(const Catalog& catalog, Oid oid) {
  if (const Routine* routine = find_routine(catalog, oid)) return routine->kind();
  if (catalog.sequences.contains(oid)) return "sequence";
  return catalog.views.contains(oid) ? "view" : "table";
}

SqlError denied(const Catalog& catalog, const Object& object) {
  return {sqlstate::kInsufficientPrivilege, "permission denied for {} {}", kind_of(catalog, object.oid),
          object.name};
}

}  // namespace

const Catalog& Runtime::rights(const Catalog& in) const {
  return frame_->newer_rights_ && frame_->newer_rights_->version > in.version ? *frame_->newer_rights_ : in;
}

const Object* Runtime::with_rights(const Catalog& in, const Object& object) const {
  const Catalog& newest = rights(in);
  return &newest == &in || object.oid < kFirstUserOid ? &object : find_object_with_oid(newest, object.oid);
}

bool Runtime::may_create_temporary(const Catalog& in) const {
  const auto is_granted = [&](Oid grantee) { return rights(in).grants_temporary(grantee); };
  return is_granted(kEveryRole) || role(in).superuser || std::ranges::any_of(role(in).inherited, is_granted);
}

const StoredRole& Runtime::role(const Catalog& in) const {
  const StoredRole* found = rights(in).find_role(role_oid());
  if (found == nullptr)
    throw SqlError(sqlstate::kInvalidAuthorization, "the role of this session was dropped");
  return *found;
}

Oid Runtime::owner_of(const Catalog& in, const Object& code) const {
  const Catalog& newest = rights(in);
  if (&newest == &in) return code.owner;
  const Object* now = with_rights(in, code);
  const Routine* routine = find_routine(newest, code.oid);
  const View* view = find_view(newest, code.oid);
  if (now != nullptr && now->owner == code.owner && (routine == nullptr || routine->security_definer) &&
      (view == nullptr || !view->security_invoker))
    return code.owner;

  // These gain nothing by it. The owner of a view only reads its tables: the user runs its functions.
  if (const StoredRole* user = newest.find_role(user_oid())) {
    if (in.views.contains(code.oid) && (user->superuser || user->reads_all)) return user_oid();
    if (user->superuser && newest.find_role(code.owner) != nullptr) return code.owner;
  }
  if (!mode.in_past()) throw changed_definition(code);
  throw denied(in, code)
      .with_origin(SqlError::Origin::kRefusalOfSession)
      .with_detail("It no longer runs with the rights of the role that owned it then.");
}

bool Runtime::may(const Catalog& in, const Object& object, Privileges any_of, std::uint16_t column) const {
  const StoredRole& user = role(in);
  Privileges everywhere = user.reads_all ? privilege::kSelect : 0;
  if (user.writes_all) everywhere |= privilege::kInsert | privilege::kUpdate | privilege::kDelete;
  if (user.superuser || (everywhere & any_of) != 0) return true;
  // Who lost what before an object was dropped is not known, so its own grants end with it.
  const Object* now = with_rights(in, object);
  if (now == nullptr || !holds(user, *now, any_of, column)) return false;
  // A right does not reach back to rows, columns or code that were removed before it.
  return now == &object || holds(user, object, any_of, column) ||
         (!mode.in_past() && gives_the_same(in, rights(in), object.oid));
}

void Runtime::require(const Catalog& in, const Object& object, Privileges any_of,
                      std::uint16_t column) const {
  if (may(in, object, any_of, column)) return;
  // A retry may find what the right is for, or the function that has taken this one's place.
  const Object* now = with_rights(in, object);
  if (!mode.in_past() &&
      (now != nullptr ? holds(role(in), *now, any_of, column) : in.routines.contains(object.oid)))
    throw changed_definition(object);
  throw denied(in, object);
}

std::vector<const RowSecurity*> Runtime::row_security_of(const Catalog& in, const Table& table) const {
  const Table* now = &rights(in) == &in ? nullptr : rights(in).find_table(table.oid);
  std::vector<const RowSecurity*> all;
  if (now != nullptr && now->row_security.enabled && limits(*now, role(in)))
    all.push_back(&now->row_security);
  // As with a privilege, a wider policy does not reach back to rows that were removed before it.
  const bool own_counts = now == nullptr || mode.in_past() || !gives_the_same(in, rights(in), table.oid);
  if (own_counts && table.row_security.enabled && limits(table, role(in)) &&
      (all.empty() || *all[0] != table.row_security))
    all.push_back(&table.row_security);
  return all;
}

bool Runtime::may_see_any_row(const Catalog& in, const Table& table) const {
  // The row may have come to a partition through a parent that hides it.
  const auto hides_rows = [&](const Table* each) { return !row_security_of(in, *each).empty(); };
  return may(in, table, privilege::kSelect) && std::ranges::none_of(lineage_of(in, table), hides_rows);
}

Settings::ChosenRole Runtime::choose_role(std::string_view name) {
  // It would leave the owner's code, or the session that called it, with rights that nobody meant to give.
  if (lent_user != 0 || frame_->bars_writes || frame_->is_for_index) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "cannot set parameter \"role\" within security-definer function or restricted operation");
  }
  if (name == "none") return {};
  const Catalog& catalog = *latest_catalog();
  const StoredRole* chosen = find_any_role(catalog, name);
  if (chosen == nullptr) throw SqlError(sqlstate::kInvalidParameterValue, "role \"{}\" does not exist", name);
  const StoredRole* login = catalog.find_role(login_oid);
  if (login == nullptr || !may_become(catalog, *login, chosen->oid))
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to set role \"{}\"", name);
  if (chosen->oid < kFirstUserOid) throw unsupported("SET ROLE to a predefined role");
  return {chosen->oid, chosen->superuser};
}

std::optional<AuditEntry> Runtime::audit_entry(std::string text, std::vector<std::string> objects) {
  if (!services.may_write_new_formats()) return std::nullopt;
  return AuditEntry{.time = wall_now(),
                    .author = setting("session_authorization").value_or(""),
                    .role = user_oid() != login_oid ? role(*latest_catalog()).name : "",
                    .client = client_address,
                    .text = std::move(text),
                    .objects = std::move(objects)};
}

void Runtime::begin_signing() {
  signs_commits_ = services.may_write_new_formats();
  if (signs_commits_) transaction.set_author(CommitAuthor{login_oid, client_address}.encode());
}

}  // namespace tideline::sql
