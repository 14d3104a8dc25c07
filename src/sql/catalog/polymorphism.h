// Routines with parameters such as anyelement. In each call, all of those stand for one type or its array.
#pragma once

#include "sql/catalog/routine.h"

namespace tideline::sql {

[[nodiscard]] std::optional<TypeId> find_polymorphic_type(std::string_view name);
[[nodiscard]] bool is_polymorphic(const Routine& routine);
// Throws unless a call would settle every type of it.
void check_polymorphism(const Routine& routine);

// That type, for arguments of the `given` types in places of the `declared` ones. Nothing if they disagree.
[[nodiscard]] std::optional<TypeId> settle_polymorphic(const std::vector<TypeId>& declared,
                                                       std::span<const TypeId> given);
// The same of a call that is bound. kUnknown if the routine is not polymorphic.
[[nodiscard]] TypeId settled_type(const Routine& routine, std::span<const ExprPtr> arguments);
// The routine with real types in the place of polymorphic ones.
[[nodiscard]] Routine instance_of(const Routine& routine, TypeId settled);

}  // namespace tideline::sql
