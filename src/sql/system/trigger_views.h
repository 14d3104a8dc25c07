#pragma once

#include "sql/system/views.h"

namespace tideline::sql {

class FunctionTable;

inline constexpr Oid kPgTriggerOid = 2620;

void add_trigger_views(std::vector<SystemView>& views);
void add_trigger_functions(FunctionTable& table);

}  // namespace tideline::sql
