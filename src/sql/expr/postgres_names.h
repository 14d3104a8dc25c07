#pragma once

#include <string_view>

namespace tideline::sql {

// Whether PostgreSQL 18 offers users a function or operator of this name. It decides between "not
// supported" and "does not exist" for a name that we lack.
[[nodiscard]] bool postgres_has_function(std::string_view name);

}  // namespace tideline::sql
