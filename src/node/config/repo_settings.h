// The repository's options, from a node's settings.
#pragma once

#include <algorithm>

#include "node/config/config.h"
#include "repo/store/options.h"
#include "txn/summary.h"

namespace tideline {

[[nodiscard]] inline repo::RepositoryOptions repository_options(const Config& config,
                                                                const std::string& shard_id = {}) {
  return {.url = config.repo,
          .shard_id = shard_id,
          .key = config.repo_key.value,
          .compression_level = static_cast<int>(config.repo_compression),
          .s3 = {.endpoint = config.s3_endpoint,
                 .region = config.s3_region,
                 .access_key = config.s3_access_key,
                 .secret_key = config.s3_secret_key.value,
                 .credentials_file = config.s3_credentials_file,
                 .credentials_command = config.s3_credentials_command,
                 .virtual_hosted = config.s3_addressing == "virtual",
                 .ca_file = config.s3_ca_file}};
}

[[nodiscard]] inline repo::ArchiveOptions archive_options(const Config& config) {
  repo::ArchiveOptions options{.max_delay = config.archive_interval,
                               .is_large = txn::CommitSummary::is_large};
  if (config.log_segment != 0) {  // Simulations write little log.
    options.run_bytes = config.log_segment;
    options.runs_merged = 3;
  }
  return options;
}

[[nodiscard]] inline repo::BackupOptions backup_options(const Config& config) {
  return {.archive_patience = repo::BackupOptions().archive_patience + config.archive_interval};
}

// Between a primary's pulses, and between looks at the second repository.
[[nodiscard]] inline Duration upkeep_interval(const Config& config) {
  return std::clamp<Duration>(2 * config.archive_interval, 1s, 1min);
}

[[nodiscard]] inline repo::ScheduleOptions schedule_options(const Config& config) {
  if (!config.backup_at) return {};
  return {.every = config.backup_interval,
          .at = config.backup_at->after_midnight,
          .full_every = config.backup_full_every,
          .max_rate = config.backup_max_rate};
}

}  // namespace tideline
