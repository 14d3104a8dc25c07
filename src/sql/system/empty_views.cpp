// Clients ask after kinds of object that users cannot create here.
#include <ranges>

#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

struct EmptyView {
  Oid oid;
  std::string_view name;
  std::string_view columns;  // Each type, with a colon, comes before its columns.
};

constexpr auto kEmptyViews = std::to_array<EmptyView>({
    {3381, "pg_statistic_ext",
     "oid: oid stxrelid stxnamespace stxowner name: stxname int2: stxstattarget _char: stxkind"},
    {3541, "pg_range", "oid: rngtypid rngsubtype rngmultitypid rngcollation rngsubopc"},
    {3118, "pg_foreign_table", "oid: ftrelid ftserver _text: ftoptions"},
    {2328, "pg_foreign_data_wrapper",
     "oid: oid fdwowner fdwhandler fdwvalidator name: fdwname _text: fdwacl fdwoptions"},
    {1417, "pg_foreign_server",
     "oid: oid srvowner srvfdw name: srvname text: srvtype srvversion _text: srvacl srvoptions"},
    {3394, "pg_init_privs", "oid: objoid classoid int4: objsubid char: privtype _text: initprivs"},
    {2605, "pg_cast", "oid: oid castsource casttarget castfunc char: castcontext castmethod"},
    {3576, "pg_transform", "oid: oid trftype trflang regproc: trffromsql trftosql"},

    {2617, "pg_operator",
     "oid: oid oprnamespace oprowner oprleft oprright name: oprname char: oprkind regproc: oprcode"},
    {2753, "pg_opfamily", "oid: oid opfmethod opfnamespace opfowner name: opfname"},
    {2602, "pg_amop", "oid: oid amopfamily"},
    {2603, "pg_amproc", "oid: oid amprocfamily"},
    {3601, "pg_ts_parser",
     "oid: oid prsnamespace name: prsname regproc: prsstart prstoken prsend prsheadline prslextype"},
    {3764, "pg_ts_template", "oid: oid tmplnamespace name: tmplname regproc: tmplinit tmpllexize"},
    {3600, "pg_ts_dict", "oid: oid dictnamespace dictowner dicttemplate name: dictname text: dictinitoption"},
    {3602, "pg_ts_config", "oid: oid cfgnamespace cfgowner cfgparser name: cfgname"},
    {2607, "pg_conversion", "oid: oid connamespace conowner name: conname"},
    {3466, "pg_event_trigger",
     "oid: oid evtowner evtfoid name: evtname evtevent char: evtenabled _text: evttags"},
    {2995, "pg_largeobject_metadata", "oid: oid lomowner _text: lomacl"},
    {2396, "pg_shdescription", "oid: objoid classoid text: description"},
    {3592, "pg_shseclabel", "oid: objoid classoid text: provider label"},
    {6243, "pg_parameter_acl", "oid: oid text: parname _text: paracl"},
    {12006, "pg_seclabels", "oid: objoid classoid int4: objsubid text: provider label"},
});

}  // namespace

void add_empty_views(std::vector<SystemView>& views) {
  for (const auto& [oid, name, columns] : kEmptyViews) {
    SystemView view{
        oid,
        name,
        {},
        [](const Catalog&, Environment&, const SystemView::Selection&, const SystemView::Emit&) {}};
    TypeId type = TypeId::kUnknown;
    for (const auto piece : std::views::split(columns, ' ')) {
      const std::string_view word(piece.begin(), piece.end());
      if (word.ends_with(':')) {
        type = find_type(word.substr(0, word.size() - 1)).value_or(TypeId::kUnknown);
      } else {
        view.fields.push_back({word, type});
      }
    }
    views.push_back(std::move(view));
  }
}

}  // namespace tideline::sql
