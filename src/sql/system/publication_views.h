#pragma once

#include "sql/system/views.h"

namespace tideline::sql {

class FunctionTable;

inline constexpr Oid kPgPublicationOid = 6104;

void add_publication_views(std::vector<SystemView>& views);
void add_publication_functions(FunctionTable& table);

}  // namespace tideline::sql
