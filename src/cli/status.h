// `tideline status`: one report, printed as JSON or drawn for people.
#pragma once

#include <string>

#include "cli/shard_link.h"

namespace tideline::cli {

// For the superuser, in libpq's form.
[[nodiscard]] std::string conninfo(const Config& config, std::span<const NodeView> nodes);

// Also looks into the repository, briefly. docs/operations.md describes the fields.
[[nodiscard]] Json status_report(const ShardLink& link, const Survey& survey);
// What an operator should act on, each with its next step.
[[nodiscard]] std::vector<std::string> problems_of(const ShardLink& link, const Survey& survey);

[[nodiscard]] std::string draw_status(const Json& report);
// The forks of `timelines` and the complete ones of `backups`, in log order but not to scale.
[[nodiscard]] std::string draw_timelines(const Json& timelines, const Json& backups);

}  // namespace tideline::cli
