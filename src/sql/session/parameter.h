// Turns a parameter that a client sent into a value.
#pragma once

#include "sql/session/prepared.h"
#include "sql/types/text.h"

namespace tideline::sql {

// Reading a parameter of such a type takes a snapshot.
[[nodiscard]] inline bool is_read_by_catalog(TypeId type) {
  if (static_cast<Oid>(type) >= kFirstUserOid) return true;
  const TypeId scalar = is_array(type) ? info_of(type).element : type;
  return is_oid(scalar) && scalar != TypeId::kOid;
}

[[nodiscard]] inline Value read_parameter(Type type, const BoundParameter& parameter, Runtime& runtime,
                                          Arena& arena) {
  if (!parameter.bytes) return {};
  if (is_read_by_catalog(type.id)) (void)runtime.take_snapshot();
  const ByteView bytes = arena.copy(*parameter.bytes);
  if (parameter.format == WireFormat::kBinary) return parse_binary(type, bytes, runtime, arena);
  check_utf8(bytes);
  return parse_text(type, bytes, runtime, arena);
}

}  // namespace tideline::sql
