// The stored form of catalog objects. Decoding leaves expressions unbound, and throws XX001 or, for
// a newer version, 0A000.
#pragma once

#include "sql/catalog/schema.h"

namespace tideline::sql {

[[nodiscard]] Bytes encode_record(const Table& table);
[[nodiscard]] Bytes encode_record(const Sequence& sequence);
[[nodiscard]] Bytes encode_record(const StoredRole& role);
[[nodiscard]] Bytes encode_record(const std::string& text);

void decode_record(ByteView record, Table& table);
void decode_record(ByteView record, Sequence& sequence);
void decode_record(ByteView record, StoredRole& role);
void decode_record(ByteView record, std::string& text);

}  // namespace tideline::sql
