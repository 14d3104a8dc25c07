// A node's settings. One table in config.cpp drives parsing, `--set` and docs/configuration.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/clock.h"
#include "runtime/net.h"

namespace tideline {

class EtcdTls;

// A credential, which settings name by its private file. It has no formatter, so it cannot be logged.
struct Secret {
  Path file;
  std::string value;  // Empty when there is no file.

  // Refuses a file that is empty or open to other users.
  static Result<Secret> read(const Path& file);
};

// A time of day in UTC.
struct DailyTime {
  std::chrono::minutes after_midnight{};
};

// Whose a setting is. The shard can hold a value for all but the first kind; see shard_settings.h.
enum class Scope : std::uint8_t { kNode, kAtRestart, kSchedule };
[[nodiscard]] Scope scope_of(std::string_view key);

struct Config {
  std::string shard = "main";
  std::string name;
  std::string zone;
  Path data_dir;

  // Where others reach this node. The shard record holds these.
  Address client_address;
  Address peer_address;
  Address admin_address;
  // What it binds. Each defaults to the address above.
  Address client_listen;
  Address peer_listen;
  Address admin_listen;
  // By node name: dial this instead of the peer address in the shard record.
  std::map<std::string, Address> peer_routes;
  std::map<std::string, Address> admin_seeds;  // By node name: whom commands ask while etcd is away.

  // With a certificate, client, peer and admin traffic all use TLS. It is required off loopback.
  TlsFiles tls;
  std::shared_ptr<TlsContext> loaded_tls;  // Optional: one for all ports, so that one reload reaches them.
  Secret peer_secret;                      // Shared by the nodes of one shard.
  Secret admin_token;
  Secret monitor_token;  // Opens only metrics and health checks.
  std::string superuser = "tideline";
  Secret superuser_password;  // Gives the superuser's first password, when the catalog is created.
  std::string database = "tideline";
  Path passfile;

  std::vector<std::string> etcd_endpoints;  // URLs.
  std::string etcd_prefix = "/tideline";
  std::shared_ptr<EtcdTls> loaded_etcd_tls;  // Optional, like loaded_tls.
  TlsFiles etcd_tls;
  std::string etcd_user;
  Secret etcd_password;
  std::map<std::string, Address> etcd_peers;  // By node name: the members that `serve-etcd` runs.
  std::string etcd_newcomer;                  // It may have a former member's data.

  std::string repo;  // A folder, or s3://BUCKET/PREFIX.
  Secret repo_key;   // With a key, every object is encrypted.
  std::string s3_endpoint;
  std::string s3_region;
  std::string s3_access_key;
  Secret s3_secret_key;
  Path s3_credentials_file;
  std::string s3_credentials_command;
  std::string s3_addressing = "path";
  Path s3_ca_file;
  std::uint64_t repo_compression = 1;

  std::string second_repo;  // Empty if there is none.
  Secret second_repo_key;
  Secret second_s3_secret_key;
  std::map<std::string, std::string> second_values;  // Its other settings, by the keys of their twins.

  Duration archive_interval = 1s;
  std::optional<DailyTime> backup_at;
  Duration backup_interval = 24h;
  std::uint64_t backup_full_every = 7;  // Scheduled backups; those between are incremental.
  std::uint64_t backup_keep = 7;        // 0 never expires.
  std::uint64_t backup_keep_monthly = 0;
  Duration log_keep{};  // 0 is as long as backup_keep keeps backups.
  std::uint64_t backup_grace_intervals = 3;
  std::uint64_t backup_max_rate = 0;  // Bytes a second; 0 is no limit.
  Duration verify_interval{};         // 0 is never.
  Path verify_dir = "/var/tmp";
  Path verify_sql_file;

  std::uint64_t cache_size = kGiB;
  std::uint64_t query_memory = 0;
  std::uint64_t edit_memory = 0;
  // `checked` is for tests and for doubts: it reads every leaf that a stub would spare. See
  // journal/leaf-stubs.md.
  std::string leaf_stubs = "on";
  std::uint64_t log_buffer = 128 * kMiB;
  std::uint64_t log_limit = 0;    // 0 is what the disk allows.
  std::uint64_t log_segment = 0;  // Not a setting: simulations fix the size of segments. 0 goes by the rate.
  std::uint64_t standby_log_limit = 0;  // 0 is no limit.
  // It lets SQL read the past. Off, since at peak each minute takes 20 GB of every node's disk, and deleted
  // rows stay for that long. Turn it on where the disks have the room: journal/reading-the-past.md.
  Duration history_window{};
  Duration standby_hold_time = 10min;
  std::uint64_t standby_hold_log = 16 * kGiB;
  std::uint64_t slot_log_limit = 8192 * kGiB;
  std::uint64_t redo_distance = 2 * kGiB;
  Duration redo_time = 10s;
  Duration page_check_interval = 7 * 24h;  // Zero is never.
  std::uint64_t replay_threads = 0;        // 0 suits the machine.
  std::uint64_t max_connections = 2000;
  Duration slow_statement_time = 1s;
  Duration failover_timeout = 1s;
  Duration rejoin_deadline = 5min;
  std::uint64_t rejoin_floor_percent = 50;

  // In a running node: shared_values() as they were before the shard's were applied.
  std::map<std::string, std::string> file_values;

  // Each setting that the shard can hold, as text that is the same for equal values.
  [[nodiscard]] std::map<std::string, std::string> shared_values() const;
  [[nodiscard]] Result<> set_shared(std::string_view key, const std::string& value);

  // The same, with the second repository and its retention in place of the first.
  [[nodiscard]] Config for_second() const;

  [[nodiscard]] bool uses_tls() const { return !tls.certificate.empty(); }

  // Reads a TOML file, the files that it includes and the secrets that it names, then applies
  // `overrides` (KEY=VALUE). Relative paths count from the file that holds them. Errors name the line.
  static Result<Config> load(const Path& file, std::span<const std::string> overrides = {});
  // The same with no file. Relative paths count from the working folder.
  static Result<Config> from_overrides(std::span<const std::string> overrides);

  // What a running node needs beyond well-formed values: names, addresses, credentials, and TLS for
  // all that leaves loopback.
  [[nodiscard]] Result<> check_for_serving() const;
};

// "cache_size=8GiB" as a checked line of TOML.
[[nodiscard]] Result<std::string> setting_as_toml(std::string_view assignment);

[[nodiscard]] std::string toml_quoted(std::string_view text);

// Normalised, with no trailing slash.
[[nodiscard]] Path absolute_path(const Path& path);

// Every setting with its default and meaning, as Markdown tables.
[[nodiscard]] std::string settings_reference();

// For shards, nodes and zones: up to 63 letters, digits, `-` and `_`.
[[nodiscard]] Result<> check_name(std::string_view what, std::string_view name);

}  // namespace tideline
