// The half of Runtime that turns names into objects and back, by the session's search path.
#include <algorithm>

#include "sql/catalog/roles.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/parser/parser.h"
#include "sql/system/objects.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

const EnumLabel* find_label(const UserType* type, auto rank_or_text) {
  return type == nullptr ? nullptr : type->find_label(rank_or_text);
}

}  // namespace

bool Runtime::may_in_schema(const Catalog& in, Oid schema, Privileges any_of) const {
  const bool to_use = (any_of & privilege::kUsage) != 0;
  if (schema < kFirstUserOid && to_use) return true;
  const StoredRole& user = role(in);
  if (schema < kFirstUserOid)
    return schema == kPublicSchemaOid && (user.superuser || user.may_create_in_public);
  return (to_use && (user.reads_all || user.writes_all)) || may(in, *in.schemas.at(schema), any_of);
}

std::vector<Oid> Runtime::search_path(const Catalog& in, bool implicit) const {
  const std::vector<std::string>& names = settings.effects().search_path;
  std::vector<Oid> path;
  if (implicit && std::ranges::count(names, "pg_catalog") == 0) path.push_back(kCatalogSchemaOid);
  for (const std::string& name : names) {
    if (names_temporary_schema(name)) continue;
    const std::optional<Oid> schema =
        find_schema(in, name == "$user" && !in.schemas.empty() ? role(in).name : name);
    if (schema && std::ranges::count(path, *schema) == 0 && may_in_schema(in, *schema, privilege::kUsage))
      path.push_back(*schema);
  }
  return path;
}

std::vector<Oid> Runtime::relation_path(const Catalog& in) const {
  std::vector<Oid> path = search_path(in, true);
  if (!in.schemas.contains(temporary_schema)) return path;
  // It comes first, unless the setting gives it a place.
  const std::vector<std::string>& names = settings.effects().search_path;
  const auto named = std::ranges::find(names, kTemporarySchemaAlias);
  const auto comes_later = [&](Oid schema) {
    return named == names.end() || std::find(named, names.end(), schema_name(in, schema)) != names.end();
  };
  path.insert(std::ranges::find_if(path, comes_later), temporary_schema);
  return path;
}

std::optional<Oid> Runtime::schema_named(const Catalog& in, std::string_view name) const {
  if (name == kTemporarySchemaAlias && in.schemas.contains(temporary_schema)) return temporary_schema;
  const std::optional<Oid> found = find_schema(in, name);
  if (found && found != temporary_schema && names_temporary_schema(name))
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot access temporary objects of other sessions");
  return found;
}

std::vector<Oid> Runtime::schemas_meant(const Catalog& in, std::string_view schema) const {
  if (schema.empty()) return relation_path(in);
  const std::optional<Oid> found = schema_named(in, schema);
  if (!found) return {};
  if (!may_in_schema(in, *found, privilege::kUsage))
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for schema {}", schema);
  return {*found};
}

const RelationName* Runtime::resolve(const Catalog& in, std::string_view schema,
                                     std::string_view name) const {
  if (schema.empty() && in.schemas.empty())  // The usual case, without a search.
    return std::ranges::count(settings.effects().search_path, "public") > 0
               ? in.find_name(kPublicSchemaOid, name)
               : nullptr;
  for (const Oid each : schemas_meant(in, schema)) {
    if (const RelationName* found = in.find_name(each, name)) return found;
  }
  return nullptr;
}

const SystemView* Runtime::resolve_system_view(const Catalog& in, std::string_view schema,
                                               std::string_view name) const {
  if (schema.empty() && !name.starts_with("pg_") &&
      std::ranges::count(settings.effects().search_path, "information_schema") == 0)
    return nullptr;  // The usual case, without a search.
  for (const Oid each : schemas_meant(in, schema)) {
    if (const SystemView* view = find_system_view(each, name)) return view;
    if (in.find_name(each, name) != nullptr) break;
  }
  return nullptr;
}

const UserType* Runtime::resolve_type(const Catalog& in, std::string_view schema,
                                      std::string_view name) const {
  if (schema.empty() && find_type(name)) return nullptr;  // A built-in one hides it.
  for (const Oid each : schemas_meant(in, schema)) {
    if (const UserType* found = sql::find_user_type(in, each, name)) return found;
  }
  return nullptr;
}

std::optional<NamedType> Runtime::find_user_type(std::string_view schema, std::string_view name) const {
  const Catalog& catalog = *frame_->view_.catalog;
  const auto find = [&](std::string_view own) -> std::optional<NamedType> {
    if (schema.empty() && find_type(own)) return std::nullopt;  // A built-in one hides it.
    for (const Oid each : schemas_meant(catalog, schema)) {
      if (const UserType* type = sql::find_user_type(catalog, each, own)) return type->meaning();
      const RelationName* found = catalog.find_name(each, own);
      if (found != nullptr && (found->kind == RelationKind::kTable || found->kind == RelationKind::kView))
        return NamedType{row_type_of(found->oid)};
    }
    return std::nullopt;
  };
  if (const std::optional<NamedType> type = find(name)) return type;
  const std::optional<NamedType> element = name.starts_with('_') ? find(name.substr(1)) : std::nullopt;
  return element ? type_with_oid(catalog, element->oid() + 1) : std::nullopt;
}

std::optional<Oid> Runtime::find_relation(std::string_view name) const {
  const std::vector<std::string> parts = split_name(name);
  const std::string schema = parts.size() > 1 ? parts[parts.size() - 2] : "";
  if (const SystemView* view = resolve_system_view(*frame_->view_.catalog, schema, parts.back()))
    return view->oid;
  const RelationName* found = resolve(*frame_->view_.catalog, schema, parts.back());
  return found == nullptr ? std::nullopt : std::optional(found->oid);
}

std::optional<std::string> Runtime::relation_name(Oid relation) const {
  const ListedRelation* found = relation_with_oid(*frame_->view_.catalog, relation);
  if (found == nullptr) return std::nullopt;
  std::string bare = quote_identifier(found->name);
  return find_relation(bare) == relation ? bare
                                         : qualified_name(*frame_->view_.catalog, found->schema, found->name);
}

std::optional<Oid> Runtime::find_object(TypeId kind, std::string_view name) const {
  if (kind == TypeId::kRegtype) return parse_type(name, *this);
  if (kind == TypeId::kRegproc || kind == TypeId::kRegprocedure) return parse_routine_name(kind, name);
  const std::vector<std::string> parts = split_name(name);
  if (parts.size() != 1) throw SqlError(sqlstate::kInvalidName, "invalid name syntax");
  if (kind == TypeId::kRegnamespace) return find_schema(*frame_->view_.catalog, parts[0]);
  const StoredRole* found = find_any_role(*frame_->view_.catalog, parts[0]);
  return found == nullptr ? std::nullopt : std::optional(found->oid);
}

std::optional<std::string> Runtime::name_of_object(TypeId kind, Oid object) const {
  const Catalog& catalog = *frame_->view_.catalog;
  if (kind == TypeId::kRegproc || kind == TypeId::kRegprocedure) return routine_name(kind, object);
  if (kind == TypeId::kRegtype) {
    if (const TypeId type{object}; is_polymorphic(type) && type != kAnyType) return type_name(type);
    const bool is_row = object >= kFirstRowType && is_composite(TypeId{object});
    const Oid definer = is_row ? definer_of_row(TypeId{object}) : object;
    if (const UserType* type = sql::find_user_type(catalog, definer)) {
      return resolve_type(catalog, "", type->name) == type
                 ? quote_identifier(type->name)
                 : qualified_name(catalog, type->schema, type->name);
    }
    if (is_row) return relation_name(definer);
    const std::optional<NamedType> named = type_with_oid(catalog, object);
    return named ? std::optional(type_name(named->type, this)) : std::nullopt;
  }
  std::string_view name = kind == TypeId::kRegnamespace ? schema_name(catalog, object) : "";
  if (const StoredRole* found = kind == TypeId::kRegrole ? find_any_role(catalog, object) : nullptr)
    name = found->name;
  return name.empty() ? std::nullopt : std::optional(quote_identifier(name));
}

void Runtime::take_labels_of(const CatalogPtr& newer) {
  // pg_dump reads pg_enum as of its snapshot, and the rows that it writes must fit that.
  if (mode.repeatable() && is_read_only()) return;
  if (newer->types == (frame_->label_catalogs_.empty() ? catalog() : *frame_->label_catalogs_.back()).types)
    return;
  frame_->newer_labels_ = frame_->label_catalogs_.emplace_back(newer).get();
}

void Runtime::take_newest_labels() {
  if (frame_->view_.catalog && !catalog().types.empty()) take_labels_of(latest_catalog());
}

void Runtime::keep_types_of(const CatalogPtr& planned) {
  if (planned != shared_catalog()) frame_->kept_types_ = planned;
}

const Catalog& Runtime::catalog_of_type(Oid type) const {
  const Catalog* newer = frame_->newer_labels_;
  if (newer != nullptr && newer->types.contains(type)) return *newer;
  return frame_->kept_types_ && !frame_->view_.catalog->types.contains(type) ? *frame_->kept_types_
                                                                             : *frame_->view_.catalog;
}

const UserType* Runtime::find_enum(TypeId type) const {
  const auto oid = static_cast<Oid>(type);
  return sql::find_user_type(catalog_of_type(oid), oid);
}

std::int64_t Runtime::read_label(TypeId type, std::string_view label) const {
  if (const EnumLabel* found = find_label(find_enum(type), label)) return found->rank;
  throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
                 type_name(type, this), label);
}

void Runtime::write_label(TypeId type, std::int64_t rank, Bytes& out) const {
  CatalogPtr newer;
  const EnumLabel* label = find_label(find_enum(type), rank);
  if (label == nullptr) [[unlikely]] {
    // A row or a constraint may be newer than the labels. This may be a helper's thread.
    txn::Transaction reader(services.database);
    reader.begin();
    newer = services.catalogs.get(reader, must(reader.snapshot()));
    label = find_label(sql::find_user_type(*newer, static_cast<Oid>(type)), rank);
  }
  if (label == nullptr) {
    throw SqlError(sqlstate::kInvalidBinaryRepresentation, "invalid internal value for enum {}: {}",
                   type_name(type, this), rank);
  }
  out += label->text;
}

}  // namespace tideline::sql
