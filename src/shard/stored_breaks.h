// The list of breaks in the shard record's JSON. What reads it throws if that is malformed.
#pragma once

#include <nlohmann/json.hpp>

#include "log/breaks.h"

namespace tideline {

[[nodiscard]] nlohmann::json to_json(Timeline timeline);
[[nodiscard]] Timeline timeline_of(const nlohmann::json& json);

[[nodiscard]] nlohmann::json to_json(const Breaks& breaks);
[[nodiscard]] Breaks breaks_of(const nlohmann::json& list);

// 0.6.0 has five numbers in place of the list, and drops the list when it writes the record.
[[nodiscard]] nlohmann::json numbers_for_0_6(const Breaks& breaks);
[[nodiscard]] Breaks breaks_of_0_6(const nlohmann::json& record);

}  // namespace tideline
