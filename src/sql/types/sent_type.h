#pragma once

#include "sql/types/type.h"

namespace tideline::sql {

// For the oids inside a binary array or row. It may come from another server, where a user's type has another
// oid. So, as in PostgreSQL, only those of built-in types are compared.
[[nodiscard]] constexpr bool contradicts(Oid sent, Type expected) {
  return sent != expected.oid() && sent < kFirstUserOid && expected.oid() < kFirstUserOid;
}

}  // namespace tideline::sql
