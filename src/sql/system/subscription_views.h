#pragma once

#include "sql/system/view_builder.h"

namespace tideline::sql {

inline constexpr Oid kPgSubscriptionOid = 6100;

void add_subscription_views(std::vector<SystemView>& views);

}  // namespace tideline::sql
