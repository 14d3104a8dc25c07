// An operation is `POST /v1/NAME` with a JSON object. Its answer is lines of JSON: any number of
// {"progress": ...}, then one {"result": ...} or {"error": {"code": ..., "message": ...}}.
#pragma once

#include <nlohmann/json.hpp>

#include "base/result.h"

namespace tideline::admin {

using Json = nlohmann::json;

inline constexpr std::string_view kRevokedCaller = "the caller's certificate is revoked";
inline constexpr std::string_view kOperationPrefix = "/v1/";
inline constexpr std::string_view kHealthPrefix = "/health/";
// Beside any operation's arguments: who the caller says that it is.
inline constexpr const char* kCallerField = "by";

[[nodiscard]] std::string line_of(const Json& value);
[[nodiscard]] std::string last_line(const Result<Json>& outcome);
[[nodiscard]] Result<Json> outcome_of(const Json& last_line);
[[nodiscard]] int http_status_of(ErrorCode code);

}  // namespace tideline::admin
