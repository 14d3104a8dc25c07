// What the configuration can say about a repository and the work done on it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.h"
#include "runtime/clock.h"
#include "runtime/file.h"

namespace tideline::repo {

// How long a backup, restore, verification or expiry waits for a repository that has stopped answering.
inline constexpr Duration kOutagePatience = 10min;

struct S3Options {
  std::string endpoint;  // "https://host[:port]". Falls back on AWS_ENDPOINT_URL; there is no default host.
  std::string region;    // Falls back on AWS_REGION, then on us-east-1.
  // When empty: AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN from the environment.
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  // Either gives credentials that are renewed; see s3_credentials.h.
  Path credentials_file;
  std::string credentials_command;
  bool virtual_hosted = false;           // Put the bucket in the host name instead of the path.
  Path ca_file;                          // Empty: the system's authorities.
  std::uint64_t part_bytes = 16 * kMiB;  // Larger objects go up in parallel parts. At least 5 MiB.
  Duration timeout = 20s;                // For connecting, and for a transfer that makes no progress.
  int attempts = 6;
};

struct RepositoryOptions {
  std::string url;  // "/folder", "file:///folder" or "s3://bucket/prefix". One for each shard.
  // The shard that the repository must belong to. Empty for a command that runs without a shard.
  std::string shard_id;
  std::string key;            // For encryption: 16 characters or more. Empty: no encryption.
  int compression_level = 1;  // zstd's; 0 turns compression off.
  S3Options s3;
  Urgency read_urgency = Urgency::kBulk;  // From a folder.
};

struct ArchiveOptions {
  std::uint64_t chunk_bytes = 8 * kMiB;
  Duration max_delay = 1s;  // Saved log waits at most this long for its chunk to fill.
  // At most, and only as many as are needed. One to S3 carries some 40 MB/s, and takes 16 MiB of memory.
  std::size_t threads = 32;
  // Each of these is a folder that one request lists.
  std::size_t chunks_in_batch = 1000;
  std::size_t batches_in_stream = 900;
  std::uint64_t run_bytes = 64 * kMiB;  // Of log, for each of the shortest runs.
  std::uint64_t runs_merged = 32;       // Into one of the next length.
  std::uint64_t room_for_runs = kGiB;   // A folder gets a run only while this and the run's length are free.
  // Whether a commit's summary shows a change so large that `tideline log` should find it quickly. Optional.
  bool (*is_large)(ByteView summary) = nullptr;
};

struct BackupOptions {
  std::size_t threads = 0;  // 0 suits the machine.
  std::uint64_t piece_bytes = 8 * kMiB;
  Duration lease = 15s;             // A backup that is silent for this long lists as failed.
  Duration archive_patience = 30s;  // How long it waits for an archive that makes no progress.
  Duration patience = kOutagePatience;
};

// Backups fall due at `at` past midnight UTC, and at each multiple of `every` from there.
struct ScheduleOptions {
  Duration every{};  // Zero: no schedule.
  Duration at = 2h;
  std::size_t full_every = 1;  // Each Nth backup is full, and those between are incremental.
  std::uint64_t max_rate = 0;  // Bytes a second; 0 is unlimited.
};

}  // namespace tideline::repo
