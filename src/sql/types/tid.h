// The type of ctid. Rows have no fixed place here, so a value is the row's primary key and a checksum of its
// columns. Statements can compare them, but no client can read or write one.
#pragma once

#include "sql/error.h"
#include "sql/types/type.h"

namespace tideline::sql {

inline constexpr TypeId kTid{27};

inline void refuse_tid(TypeId type) {
  if (type == kTid) throw unsupported("reading or writing a ctid").with_hint("Use the primary key.");
}

}  // namespace tideline::sql
