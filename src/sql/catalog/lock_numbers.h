// An object's own lock is its oid. These are added to an oid to give its other locks.
#pragma once

#include <cstdint>

namespace tideline::sql {

// CREATE INDEX and GRANT rewrite a relation's record without keeping each other out of its rows.
inline constexpr std::uint64_t kDefinitionLock = std::uint64_t{1} << 32;
// Alone, for whatever changes which roles there are, or which of them are superusers that can log in.
inline constexpr std::uint64_t kRolesLock = std::uint64_t{2} << 32;
inline constexpr std::uint64_t kLongWorkLock = std::uint64_t{3} << 32;
// Alone. Held weakly to change rows or to put a table in a schema, and strongly to publish many tables.
inline constexpr std::uint64_t kAllWritersLock = std::uint64_t{6} << 32;
// With the hash of a function's name: see ddl/index_needs.h.
inline constexpr std::uint64_t kFunctionNameLock = std::uint64_t{7} << 32;

}  // namespace tideline::sql
