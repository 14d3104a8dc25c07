// The catalogs that list users' views.
#include "sql/plan/view_text.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using R = const View*;

std::vector<R> all_views(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<R> all;
  for (const auto& [oid, view] : catalog.views) all.push_back(view.get());
  return all;
}

template <bool Materialized>
std::vector<R> views_that(const Catalog& catalog, Environment& environment) {
  std::vector<R> all = all_views(catalog, environment);
  std::erase_if(all, [](R r) { return r->materialized != Materialized; });
  return all;
}

ViewBuilder<R> list_of(Oid oid, std::string_view title, ViewBuilder<R>::Source source, std::string_view name,
                       std::string_view owner) {
  return ViewBuilder<R>(oid, title, source)
      .column("schemaname", kName,
              [](R r, const Reader& reader) { return schema_name(reader.catalog, r->schema); })
      .column(name, kName, &View::name)
      .column(owner, kName, [](R r, const Reader& reader) { return role_name(reader.catalog, r->owner); });
}

ViewValue definition(R r, const Reader& reader) { return definition_of_view(r->oid, reader.environment); }

}  // namespace

std::optional<std::string> definition_of_view(Oid oid, Environment& environment) {
  const auto& views = environment.catalog().views;
  if (!views.contains(oid)) return std::nullopt;
  return " " + view_definition(*views.at(oid), environment.session()) + ";";
}

void add_views_of_views(std::vector<SystemView>& views) {
  views.push_back(ViewBuilder<R>(kPgRewriteOid, "pg_rewrite", all_views)
                      .column("oid", kOid, &View::rule_oid)
                      .column("rulename", kName, "_RETURN")
                      .column("ev_class", kOid, &View::oid)
                      .column("ev_type", kChar, '1')
                      .column("ev_enabled", kChar, 'O')
                      .column("is_instead", kBool, true)
                      .build());
  views.push_back(list_of(12020, "pg_views", views_that<false>, "viewname", "viewowner")
                      .column("definition", kText, definition)
                      .build());
  const auto has_indexes = [](R r, const Reader& reader) {
    return !reader.catalog.tables.at(r->oid)->indexes.empty();
  };
  const auto is_populated = [](R r, const Reader& reader) {
    return !reader.catalog.tables.at(r->oid)->unpopulated;
  };
  views.push_back(list_of(12007, "pg_matviews", views_that<true>, "matviewname", "matviewowner")
                      .column("tablespace", kName, Value())
                      .column("hasindexes", kBool, has_indexes)
                      .column("ispopulated", kBool, is_populated)
                      .column("definition", kText, definition)
                      .build());
}

}  // namespace tideline::sql
