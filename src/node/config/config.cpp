#include "node/config/config.h"

#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <functional>
#include <sstream>
#include <variant>

#include "node/config/units.h"

namespace tideline {
namespace {

// One value, from a file or from `--set`, and the folder that relative paths in it count from.
struct Given {
  std::string text;
  Path folder;
};

enum class Shape : std::uint8_t { kText, kNumber, kList };

// How one kind of value is read into a Config, and shown again.
struct ValueKind {
  std::function<Result<>(Config&, const Given&)> read;
  std::function<std::string(const Config&)> show = [](const Config&) { return std::string(); };
  Shape shape = Shape::kText;
  bool is_path = false;
};

struct Setting {
  std::string_view group;
  std::string_view key;
  ValueKind field;
  std::string_view meaning;
  Scope scope = Scope::kNode;
};

Path resolve(const Given& given) {
  return given.text.empty() ? Path() : (given.folder / given.text).lexically_normal();
}

std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items;
  std::istringstream in{std::string(text)};
  for (std::string item; std::getline(in, item, ',');) {
    if (!item.empty()) items.push_back(item);
  }
  return items;
}

ValueKind text(std::string Config::* member) {
  return {[=](Config& config, const Given& given) -> Result<> {
            config.*member = given.text;
            return {};
          },
          [=](const Config& config) { return config.*member; }};
}

ValueKind name(std::string Config::* member) {
  ValueKind field = text(member);
  field.read = [=](Config& config, const Given& given) -> Result<> {
    if (!given.text.empty()) TRY(check_name("the name", given.text));
    config.*member = given.text;
    return {};
  };
  return field;
}

ValueKind on_off_or_checked(std::string Config::* member) {
  ValueKind field = text(member);
  field.read = [=](Config& config, const Given& given) -> Result<> {
    if (given.text != "on" && given.text != "off" && given.text != "checked")
      return fail(ErrorCode::kInvalid, "it must be on, off or checked");
    config.*member = given.text;
    return {};
  };
  return field;
}

ValueKind path(const std::function<Path&(Config&)>& place) {
  return {.read = [=](Config& config, const Given& given) -> Result<> {
            place(config) = resolve(given);
            return {};
          },
          .is_path = true};
}

ValueKind tls_file(TlsFiles Config::* files, Path TlsFiles::* which) {
  return path([=](Config& config) -> Path& { return config.*files.*which; });
}

ValueKind secret(Secret Config::* member) {
  return path([=](Config& config) -> Path& { return (config.*member).file; });
}

ValueKind address(Address Config::* member) {
  return {[=](Config& config, const Given& given) -> Result<> {
    config.*member = TRY(Address::parse(given.text));
    return {};
  }};
}

// `least` does not rule out 0 where that is the default, which stands for "no limit".
ValueKind size(std::uint64_t Config::* member, std::uint64_t least) {
  return {[=](Config& config, const Given& given) -> Result<> {
            const std::uint64_t bytes = TRY(parse_size(given.text));
            if (bytes < least && bytes != Config{}.*member) {
              return fail(ErrorCode::kInvalid, "it must be at least {}", format_size(least));
            }
            config.*member = bytes;
            return {};
          },
          [=](const Config& config) { return exact_size(config.*member); }};
}

// Waits are multiples of these settings, up to some thousands of the timeout, and must not overflow.
constexpr Duration kLongestInterval = 3650 * 24h;
constexpr Duration kLongestTimeout = 7 * 24h;

// A value above `most` is a way to say "never", and counts as `most`.
ValueKind duration(Duration Config::* member, Duration least, Duration most = kLongestInterval) {
  return {[=](Config& config, const Given& given) -> Result<> {
            const Duration value = TRY(parse_duration(given.text));
            if (value < least)
              return fail(ErrorCode::kInvalid, "it must be at least {}", format_duration(least));
            config.*member = std::min(value, most);
            return {};
          },
          [=](const Config& config) { return exact_duration(config.*member); }};
}

Result<std::uint64_t> parse_number(std::string_view text, std::uint64_t least, std::uint64_t most) {
  std::uint64_t value = 0;
  const auto parsed = std::from_chars(text.data(), text.data() + text.size(), value);
  if (parsed.ec != std::errc{} || parsed.ptr != text.data() + text.size() || value < least || value > most) {
    return fail(ErrorCode::kInvalid, "\"{}\" is not a whole number from {} to {}", text, least, most);
  }
  return value;
}

ValueKind number(std::uint64_t Config::* member, std::uint64_t least, std::uint64_t most) {
  return {[=](Config& config, const Given& given) -> Result<> {
            config.*member = TRY(parse_number(given.text, least, most));
            return {};
          },
          [=](const Config& config) { return std::to_string(config.*member); }, Shape::kNumber};
}

bool is_url(std::string_view text) { return text.find("://") != std::string_view::npos; }

ValueKind place(std::string Config::* member) {
  return {.read = [=](Config& config, const Given& given) -> Result<> {
            config.*member = is_url(given.text) ? given.text : resolve(given).string();
            return {};
          },
          .is_path = true};
}

Result<const Setting*> find_setting(std::string_view key);

// The second repository's value for `key`, which is read as the first's is. Empty text unsets it.
ValueKind twin(const std::string& key, bool is_path = false) {
  const auto read = [=](Config& config, const Given& given) -> Result<> {
    config.second_values.erase(key);
    if (given.text.empty()) return {};
    const ValueKind& field = TRY(find_setting(key))->field;
    Config trial;
    TRY(field.read(trial, given));
    config.second_values[key] = is_path ? resolve(given).string() : field.show(trial);
    return {};
  };
  const auto show = [=](const Config& config) {
    const auto value = config.second_values.find(key);
    return value == config.second_values.end() ? std::string() : value->second;
  };
  return {.read = read, .show = show, .is_path = is_path};
}

// As far as the text shows.
bool overlap(const Config& first, const Config& second) {
  const auto spelled = [](const Config& config) {
    constexpr std::string_view kFile = "file://";
    const std::string url = config.repo.substr(config.repo.starts_with(kFile) ? kFile.size() : 0);
    return (Path((is_url(url) ? config.s3_endpoint + '/' : "") + url) / "").lexically_normal().string();
  };
  return spelled(first).starts_with(spelled(second)) || spelled(second).starts_with(spelled(first));
}

Result<> read_endpoints(Config& config, const Given& given) {
  config.etcd_endpoints = split_list(given.text);
  for (const std::string& url : config.etcd_endpoints) {
    if (!url.starts_with("https://") && !url.starts_with("http://")) {
      return fail(ErrorCode::kInvalid, "\"{}\" is not a URL like https://etcd1:2379", url);
    }
  }
  return {};
}

ValueKind addresses(std::map<std::string, Address> Config::* member) {
  const auto read = [=](Config& config, const Given& given) -> Result<> {
    (config.*member).clear();
    for (const std::string& item : split_list(given.text)) {
      const std::size_t equals = item.find('=');
      if (equals == std::string::npos) return fail(ErrorCode::kInvalid, "\"{}\" is not NODE=HOST:PORT", item);
      (config.*member)[item.substr(0, equals)] = TRY(Address::parse(item.substr(equals + 1)));
    }
    return {};
  };
  return {.read = read, .shape = Shape::kList};
}

ValueKind addressing() {
  ValueKind field = text(&Config::s3_addressing);
  field.read = [](Config& config, const Given& given) -> Result<> {
    if (given.text != "path" && given.text != "virtual")
      return fail(ErrorCode::kInvalid, "it is `path` or `virtual`");
    config.s3_addressing = given.text;
    return {};
  };
  return field;
}

Result<> read_backup_time(Config& config, const Given& given) {
  config.backup_at.reset();
  if (given.text.empty()) return {};
  const auto time = parse_time("1970-01-01T" + given.text + "Z");
  if (!time || given.text.size() != std::string_view("HH:MM").size()) {
    return fail(ErrorCode::kInvalid, "\"{}\" is not a time of day in UTC, like 02:30", given.text);
  }
  config.backup_at = DailyTime{std::chrono::floor<std::chrono::minutes>(time->time_since_epoch())};
  return {};
}

std::string show_backup_time(const Config& config) {
  if (!config.backup_at) return "";
  const std::chrono::minutes time = config.backup_at->after_midnight;
  return fmt::format("{:02}:{:02}", time / 1h, time % 1h / 1min);
}

const std::vector<Setting>& settings() {
  using C = Config;
  using enum Scope;
  // clang-format off
  static const std::vector<Setting> table = {
    {"Node", "shard", name(&C::shard), "The shard's name, unique in its etcd."},
    {"Node", "name", name(&C::name), "This node's name, unique in its shard."},
    {"Node", "zone", name(&C::zone), "Its failure zone. Synchronous standbys are taken from zones other than the primary's."},
    {"Node", "data_dir", path(&C::data_dir), "The folder for pages and log."},
    {"Node", "superuser", text(&C::superuser), "The role that a new shard starts with."},
    {"Node", "database", text(&C::database), "The database name in the `conninfo` that `status` prints."},

    {"Network", "client_address", address(&C::client_address), "`HOST:PORT` at which SQL clients reach this node."},
    {"Network", "peer_address", address(&C::peer_address), "The same for other nodes."},
    {"Network", "admin_address", address(&C::admin_address), "The same for commands, metrics and health checks."},
    {"Network", "client_listen", address(&C::client_listen), "What to bind, when it is not `client_address`."},
    {"Network", "peer_listen", address(&C::peer_listen), "What to bind, when it is not `peer_address`."},
    {"Network", "admin_listen", address(&C::admin_listen), "What to bind, when it is not `admin_address`."},
    {"Network", "peer_routes", addresses(&C::peer_routes), "A list of `NODE=HOST:PORT` to dial in place of those nodes' `peer_address`."},
    {"Network", "admin_seeds", addresses(&C::admin_seeds), "A list of `NODE=HOST:PORT`, the admin addresses that commands try while etcd is away."},
    {"Network", "max_connections", number(&C::max_connections, 1, 100'000), "SQL connections that a node accepts.", kAtRestart},
    {"Network", "slow_statement_time", duration(&C::slow_statement_time, 0ms), "A statement that runs this long is logged as `sql.slow_statement`, without its literals. 0 logs none.", kAtRestart},

    {"Credentials", "tls_ca_file", tls_file(&C::tls, &TlsFiles::authority), "The authority that signed the nodes' certificates."},
    {"Credentials", "tls_cert_file", tls_file(&C::tls, &TlsFiles::certificate), "This node's certificate. It turns on TLS for client, peer and admin traffic, and is required off loopback."},
    {"Credentials", "tls_key_file", tls_file(&C::tls, &TlsFiles::key), "That certificate's key."},
    {"Credentials", "peer_secret_file", secret(&C::peer_secret), "The secret by which the nodes of a shard know each other."},
    {"Credentials", "admin_token_file", secret(&C::admin_token), "The token for commands and the admin API."},
    {"Credentials", "monitor_token_file", secret(&C::monitor_token), "A token that opens only the metrics."},
    {"Credentials", "superuser_password_file", secret(&C::superuser_password), "The superuser's password in a new shard. Change it later in SQL."},
    {"Credentials", "passfile", path(&C::passfile), "The libpq password file in the `conninfo` that `status` prints."},

    {"etcd", "etcd_endpoints", {.read = read_endpoints, .shape = Shape::kList}, "A list of URLs. `https` is required off loopback."},
    {"etcd", "etcd_prefix", text(&C::etcd_prefix), "Where shard records are kept."},
    {"etcd", "etcd_ca_file", tls_file(&C::etcd_tls, &TlsFiles::authority), "The authority that signed etcd's certificates."},
    {"etcd", "etcd_cert_file", tls_file(&C::etcd_tls, &TlsFiles::certificate), "The client certificate to show etcd."},
    {"etcd", "etcd_key_file", tls_file(&C::etcd_tls, &TlsFiles::key), "That certificate's key."},
    {"etcd", "etcd_user", text(&C::etcd_user), "A user, for an etcd with passwords."},
    {"etcd", "etcd_password_file", secret(&C::etcd_password), "That user's password."},
    {"etcd", "etcd_peers", addresses(&C::etcd_peers), "A list of `NODE=HOST:PORT` for `serve-etcd`. A member talks to the others on that port, and to clients on the one below."},
    {"etcd", "etcd_newcomer", name(&C::etcd_newcomer), "The member that `node add` or `node replace` last gave a place in that etcd. Its `serve-etcd` sets a former member's data aside."},
    {"etcd", "failover_timeout", duration(&C::failover_timeout, 50ms, kLongestTimeout), "How long a primary may be silent before it is replaced. A broken connection does not wait for it.", kAtRestart},
    {"etcd", "rejoin_deadline", duration(&C::rejoin_deadline, 1s, kLongestTimeout), "How soon a standby that returns must have caught up, even if writes must slow down for it.", kAtRestart},
    {"etcd", "rejoin_floor_percent", number(&C::rejoin_floor_percent, 10, 100), "Writes are never slowed below this share of their rate for that. 100 never slows them.", kAtRestart},

    {"Repository", "repo", place(&C::repo), "A folder that every node mounts, or `s3://BUCKET/PREFIX`."},
    {"Repository", "repo_key_file", secret(&C::repo_key), "With a key, backups, archived log and reports are encrypted. Keep a copy away from the nodes."},
    {"Repository", "s3_endpoint", text(&C::s3_endpoint), "The S3 service's URL. `https` is required off loopback."},
    {"Repository", "s3_region", text(&C::s3_region), "Its region. Without it, `AWS_REGION` or `us-east-1`."},
    {"Repository", "s3_access_key", text(&C::s3_access_key), "The access key's id."},
    {"Repository", "s3_secret_key_file", secret(&C::s3_secret_key), "The access key's secret."},
    {"Repository", "s3_credentials_file", path(&C::s3_credentials_file), "In place of those two: a file that something else keeps renewed, as JSON or in the form of `~/.aws/credentials`."},
    {"Repository", "s3_credentials_command", text(&C::s3_credentials_command), "Or a shell command that prints them, as an AWS `credential_process` does."},
    {"Repository", "s3_addressing", addressing(), "`path`, or `virtual` to put the bucket into the host's name."},
    {"Repository", "s3_ca_file", path(&C::s3_ca_file), "The authority that signed the service's certificate, if the system does not trust it."},
    {"Repository", "repo_compression", number(&C::repo_compression, 0, 19), "The zstd level. 0 turns compression off.", kAtRestart},
    {"Repository", "archive_interval", duration(&C::archive_interval, 10ms), "The longest that saved log waits to be archived.", kAtRestart},

    {"Second repository", "second_repo", place(&C::second_repo), "Another folder or bucket, which gets all log and backups too, and restores alone."},
    {"Second repository", "second_repo_key_file", secret(&C::second_repo_key), "Its own key. Required if the first has one; it may be the same."},
    {"Second repository", "second_s3_endpoint", twin("s3_endpoint"), "As `s3_endpoint`. This and the next eight take nothing from the first repository's settings."},
    {"Second repository", "second_s3_region", twin("s3_region"), "As `s3_region`."},
    {"Second repository", "second_s3_access_key", twin("s3_access_key"), "As `s3_access_key`."},
    {"Second repository", "second_s3_secret_key_file", secret(&C::second_s3_secret_key), "As `s3_secret_key_file`."},
    {"Second repository", "second_s3_credentials_file", twin("s3_credentials_file", true), "As `s3_credentials_file`."},
    {"Second repository", "second_s3_credentials_command", twin("s3_credentials_command"), "As `s3_credentials_command`."},
    {"Second repository", "second_s3_addressing", twin("s3_addressing"), "As `s3_addressing`."},
    {"Second repository", "second_s3_ca_file", twin("s3_ca_file", true), "As `s3_ca_file`."},
    {"Second repository", "second_repo_compression", twin("repo_compression"), "As `repo_compression`."},
    {"Second repository", "second_backup_keep", twin("backup_keep"), "Its own `backup_keep`. Unset, it is the first's.", kSchedule},
    {"Second repository", "second_backup_keep_monthly", twin("backup_keep_monthly"), "Its own `backup_keep_monthly`. Unset, it is the first's.", kSchedule},
    {"Second repository", "second_log_keep", twin("log_keep"), "Its own `log_keep`. Unset, it is the first's.", kSchedule},

    {"Scheduled backups", "backup_at", {read_backup_time, show_backup_time}, "A time of day in UTC, such as `\"02:30\"`. Setting it turns the schedule on.", kSchedule},
    {"Scheduled backups", "backup_interval", duration(&C::backup_interval, 1s), "The time between backups, counted from `backup_at`.", kSchedule},
    {"Scheduled backups", "backup_full_every", number(&C::backup_full_every, 1, 1000), "One backup in this many is full, and the rest are incremental.", kSchedule},
    {"Scheduled backups", "backup_keep", number(&C::backup_keep, 0, 100'000), "How many scheduled backups to keep, with every moment that they span. Those taken by hand do not count. 0 keeps all.", kSchedule},
    {"Scheduled backups", "backup_keep_monthly", number(&C::backup_keep_monthly, 0, 12'000), "For how many months the first full backup of each is kept too. These outlive the log, and then restore to their end marks.", kSchedule},
    {"Scheduled backups", "log_keep", duration(&C::log_keep, 0s, Duration::max()), "How far back every moment stays restorable. Older backups outlive the log. `0s` keeps all log from the oldest backup that `backup_keep` keeps.", kSchedule},
    {"Scheduled backups", "backup_grace_intervals", number(&C::backup_grace_intervals, 0, 1000), "For how many of `backup_interval` any expiry leaves the last state of an earlier timeline restorable, in case this shard is a copy.", kSchedule},
    // A limit spares a disk or link that other programs need. Off, since backups give way to commits by
    // themselves, and no one rate suits both night and peak. See journal/order-on-links.md.
    {"Scheduled backups", "backup_max_rate", size(&C::backup_max_rate, kMiB), "The most that a scheduled backup reads a second. 0 is no limit.", kSchedule},
    {"Scheduled backups", "verify_interval", duration(&C::verify_interval, 0s), "The time between verifications, which a standby runs. 0 is never.", kSchedule},
    {"Scheduled backups", "verify_dir", path(&C::verify_dir), "Where it restores the copy; `/var/tmp` if unset. Best on a disk of its own."},
    {"Scheduled backups", "verify_sql_file", path(&C::verify_sql_file), "Checks for that copy, as for `backup verify --sql`."},

    {"Memory and disk", "cache_size", size(&C::cache_size, 16 * kMiB), "The page cache, with its bookkeeping. Part of it holds pages compressed, when that spares reads.", kAtRestart},
    {"Memory and disk", "edit_memory", size(&C::edit_memory, 0), "The most of `cache_size` that may keep small changes, so that a page is written once for many. A node takes as much of it as pays. 0, and the limit, is three quarters.", kAtRestart},
    {"Memory and disk", "leaf_stubs", on_off_or_checked(&C::leaf_stubs), "Whether rows are inserted without reading their pages, with the help of a summary in memory. `checked` reads them all the same, and stops the node if a summary is wrong.", kAtRestart},
    {"Memory and disk", "query_memory", size(&C::query_memory, 64 * kMiB), "All that clients' statements, plans and cursors may hold. 0 is a quarter of `cache_size`, and at least 1 GiB.", kAtRestart},
    {"Memory and disk", "log_buffer", size(&C::log_buffer, 4 * kMiB), "Recent log kept in memory.", kAtRestart},
    {"Memory and disk", "log_limit", size(&C::log_limit, 64 * kMiB), "The most log to keep on disk; writes are refused beyond it. 0 is what the disk allows.", kAtRestart},
    // A limit keeps an absent standby from filling the nodes' disks. Off, since its return then depends on
    // the repository. Set it where the disks hold less log than an absence may take.
    {"Memory and disk", "standby_log_limit", size(&C::standby_log_limit, kMiB), "Once a standby is this far behind, the nodes leave its log to the archive, where expiry spares it, and it catches up from there. 0 keeps all of it on the nodes, until writes are refused.", kAtRestart},
    {"Memory and disk", "history_window", duration(&C::history_window, 0ms), "How long old rows stay readable with `SET tideline.as_of`. Each node needs about as much more disk as the log of that time. The window shrinks while room is short.", kAtRestart},
    {"Memory and disk", "standby_hold_time", duration(&C::standby_hold_time, 0ms), "How long a query on a standby may keep old row versions on the primary. An older one fails with \"snapshot too old\".", kAtRestart},
    {"Memory and disk", "standby_hold_log", size(&C::standby_hold_log, 0), "The same limit as an amount of log, which is about the disk space that such a query can cost each node.", kAtRestart},
    {"Memory and disk", "slot_log_limit", size(&C::slot_log_limit, kMiB), "The most log that a replication slot may keep in the archive. One that falls further behind is lost. No slot keeps log on a node.", kAtRestart},
    {"Memory and disk", "redo_distance", size(&C::redo_distance, kMiB), "The most log to replay after a crash; checkpoints aim at a quarter of this. Less gives a faster rejoin and more page writes.", kAtRestart},
    {"Memory and disk", "redo_time", duration(&C::redo_time, 100ms), "The same bound in time: how old the log that is replayed after a crash may be.", kAtRestart},
    {"Memory and disk", "page_check_interval", duration(&C::page_check_interval, 0ms), "The time in which a node compares all its pages with another's, in the background. `0s` turns that off.", kAtRestart},
    {"Memory and disk", "replay_threads", number(&C::replay_threads, 0, 256), "Threads that replay log. 0 suits the machine.", kAtRestart},
  };
  // clang-format on
  return table;
}

constexpr std::array kSecrets = {
    &Config::peer_secret,        &Config::admin_token,     &Config::monitor_token,
    &Config::superuser_password, &Config::etcd_password,   &Config::repo_key,
    &Config::s3_secret_key,      &Config::second_repo_key, &Config::second_s3_secret_key};

std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  for (std::size_t column = 0; column < row.size(); ++column) row[column] = column;
  for (const char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t column = 1; column < row.size(); ++column) {
      const std::size_t replaced = diagonal + (letter == to[column - 1] ? 0 : 1);
      diagonal = std::exchange(row[column], std::min({replaced, row[column] + 1, row[column - 1] + 1}));
    }
  }
  return row.back();
}

Result<const Setting*> find_setting(std::string_view key) {
  if (const auto exact = std::ranges::find(settings(), key, &Setting::key); exact != settings().end())
    return &*exact;
  const auto distance = [&](const Setting& setting) { return edit_distance(key.substr(0, 64), setting.key); };
  const Setting& nearest = *std::ranges::min_element(settings(), {}, distance);
  if (distance(nearest) <= 5 && distance(nearest) < key.size() / 2) {
    return fail(ErrorCode::kInvalid, "unknown setting \"{}\"; did you mean {}?", key, nearest.key);
  }
  return fail(ErrorCode::kInvalid, "unknown setting \"{}\"; `tideline settings` lists them all", key);
}

Result<const Setting*> apply(Config& config, std::string_view key, const Given& given) {
  const Setting* setting = TRY(find_setting(key));
  if (given.text.contains('\0')) return fail(ErrorCode::kInvalid, "{} holds a NUL character", key);
  if (const auto read = setting->field.read(config, given); !read) return fail(read.error().context(key));
  return setting;
}

Result<std::string> text_of(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  const auto* list = value.as_array();
  if (list == nullptr || !(list->empty() || list->is_homogeneous<std::string>())) {
    return fail(ErrorCode::kInvalid, "expected text in quotes, a whole number or a list of texts");
  }
  std::string joined;
  for (const toml::node& item : *list) joined += (joined.empty() ? "" : ",") + item.as_string()->get();
  return joined;
}

Result<toml::table> parse_toml(const Path& file) {
  const Bytes contents = TRY(read_file(file));
  try {
    return toml::parse(contents);
  } catch (const toml::parse_error& error) {
    return fail(ErrorCode::kInvalid, "{}:{}: {}", file.string(), error.source().begin.line,
                error.description());
  }
}

Result<> apply_file(Config& config, const Path& file, int depth) {
  constexpr int kDeepestInclude = 4;
  if (depth > kDeepestInclude) {
    return fail(ErrorCode::kInvalid, "{} is included too deeply; does it include itself?", file.string());
  }
  const toml::table table = TRY(parse_toml(file));
  const auto apply_entry = [&](std::string_view key, const toml::node& value) -> Result<> {
    if (value.is_table()) return fail(ErrorCode::kInvalid, "settings have no sections; remove [{}]", key);
    const Given given{TRY(text_of(value)), file.parent_path()};
    if (key == "include") return apply_file(config, resolve(given), depth + 1);
    TRY(apply(config, key, given));
    return {};
  };
  for (const bool includes : {true, false}) {
    for (const auto& [key, value] : table) {
      if ((key.str() == "include") != includes) continue;
      if (const auto applied = apply_entry(key.str(), value); !applied) {
        return fail(applied.error().context(fmt::format("{}:{}", file.string(), key.source().begin.line)));
      }
    }
  }
  return {};
}

Result<std::pair<std::string_view, Given>> split_assignment(std::string_view assignment) {
  const std::size_t equals = assignment.find('=');
  if (equals == std::string_view::npos)
    return fail(ErrorCode::kInvalid, "\"{}\" is not KEY=VALUE", assignment);
  return std::pair{assignment.substr(0, equals),
                   Given{std::string(assignment.substr(equals + 1)), absolute_path(".")}};
}

Result<> check_private(const Path& file) {
  using std::filesystem::perms;
  std::error_code unreadable;  // Reading it gives the better message.
  const perms mode = std::filesystem::status(file, unreadable).permissions();
  if (unreadable || (mode & (perms::others_all | perms::group_write)) == perms::none) return {};
  return fail(ErrorCode::kDenied, "{0} holds a secret but is open to other users; run: chmod 600 {0}",
              file.string());
}

Result<Config> finish(Config config, std::span<const std::string> overrides) {
  for (const std::string& assignment : overrides) {
    const auto [key, given] = TRY(split_assignment(assignment));
    TRY(apply(config, key, given));
  }
  for (const Path& key : {config.tls.key, config.etcd_tls.key, config.s3_credentials_file,
                          config.for_second().s3_credentials_file})
    TRY(check_private(key));
  for (const auto member : kSecrets) {
    if (!(config.*member).file.empty()) config.*member = TRY(Secret::read((config.*member).file));
  }
  if (config.superuser_password.value.contains('\0')) {
    return fail(ErrorCode::kInvalid,
                "{} has zero bytes, which no client can send in a password; save it as UTF-8",
                config.superuser_password.file.string());
  }
  if (config.client_listen.host.empty()) config.client_listen = config.client_address;
  if (config.peer_listen.host.empty()) config.peer_listen = config.peer_address;
  if (config.admin_listen.host.empty()) config.admin_listen = config.admin_address;

  for (const std::string& url : config.etcd_endpoints) {
    if (url.starts_with("https://")) continue;
    const auto host = Address::parse(std::string_view(url).substr(std::string_view("http://").size()));
    if (!host || !host->is_loopback()) {
      return fail(ErrorCode::kInvalid, "etcd at {} is off loopback, so it needs TLS; use an https URL", url);
    }
  }
  return config;
}

}  // namespace

Path absolute_path(const Path& path) {
  std::error_code unknown;
  const Path absolute = std::filesystem::absolute(path, unknown).lexically_normal();
  if (unknown) return path;
  return absolute.has_filename() ? absolute : absolute.parent_path();
}

Result<Secret> Secret::read(const Path& file) {
  TRY(check_private(file));
  Secret secret{file, TRY(read_file(file))};
  secret.value.erase(secret.value.find_last_not_of("\r\n") + 1);
  if (secret.value.empty())
    return fail(ErrorCode::kInvalid, "{} should hold a secret, but is empty", file.string());
  return secret;
}

Result<Config> Config::load(const Path& file, std::span<const std::string> overrides) {
  Config config;
  TRY(apply_file(config, absolute_path(file), 0));
  return finish(std::move(config), overrides);
}

Result<Config> Config::from_overrides(std::span<const std::string> overrides) {
  return finish({}, overrides);
}

Scope scope_of(std::string_view key) {
  const auto setting = std::ranges::find(settings(), key, &Setting::key);
  return setting == settings().end() ? Scope::kNode : setting->scope;
}

std::map<std::string, std::string> Config::shared_values() const {
  std::map<std::string, std::string> values;
  for (const Setting& setting : settings()) {
    if (setting.scope != Scope::kNode) values.emplace(setting.key, setting.field.show(*this));
  }
  return values;
}

Result<> Config::set_shared(std::string_view key, const std::string& value) {
  if (TRY(find_setting(key))->scope == Scope::kNode)
    return fail(ErrorCode::kInvalid, "{} is set only in the nodes' files; edit them, and restart in turn",
                key);
  TRY(apply(*this, key, {value}));
  return {};
}

Config Config::for_second() const {
  const Config defaults;
  Config second = *this;
  for (const Setting& setting : settings()) {
    if (setting.group == "Repository" && setting.key != "archive_interval")
      (void)setting.field.read(second, {setting.field.show(defaults)});
  }
  for (const auto& [key, value] : second_values) (void)apply(second, key, {value});
  second.repo = second_repo;
  second.repo_key = second_repo_key;
  second.s3_secret_key = second_s3_secret_key;
  second.second_repo.clear();
  return second;
}

Result<> Config::check_for_serving() const {
  const std::initializer_list<std::pair<std::string_view, bool>> needed = {
      {"shard", shard.empty()},
      {"name", name.empty()},
      {"data_dir", data_dir.empty()},
      {"client_address", client_address.host.empty()},
      {"peer_address", peer_address.host.empty()},
      {"admin_address", admin_address.host.empty()},
      {"peer_secret_file", peer_secret.value.empty()},
      {"admin_token_file", admin_token.value.empty()},
      {"superuser_password_file", superuser_password.value.empty()},
      {"etcd_endpoints", etcd_endpoints.empty()},
      {"repo", repo.empty()},
      {"tls_ca_file", uses_tls() && tls.authority.empty()},
      {"tls_key_file", uses_tls() && tls.key.empty()},
  };
  for (const auto& [key, missing] : needed) {
    if (missing)
      return fail(ErrorCode::kInvalid, "{} is not set; `tideline init` writes complete files", key);
  }
  if (!second_repo.empty() && overlap(*this, for_second()))
    return fail(ErrorCode::kInvalid, "repo and second_repo overlap; give each a place of its own");
  for (const Address& used :
       {client_address, peer_address, admin_address, client_listen, peer_listen, admin_listen}) {
    if (!used.is_loopback() && !uses_tls()) {
      return fail(ErrorCode::kInvalid,
                  "{} is off loopback, so it needs TLS; set tls_ca_file, tls_cert_file and tls_key_file",
                  used.to_string());
    }
  }
  return {};
}

Result<std::string> setting_as_toml(std::string_view assignment) {
  const auto [key, given] = TRY(split_assignment(assignment));
  Config scratch;
  const ValueKind& field = TRY(apply(scratch, key, given))->field;
  if (field.shape == Shape::kNumber) return fmt::format("{} = {}\n", key, field.show(scratch));
  if (field.shape == Shape::kText) {
    const bool resolves = field.is_path && !is_url(given.text);
    return fmt::format("{} = {}\n", key, toml_quoted(resolves ? resolve(given).string() : given.text));
  }
  std::string items;
  for (const std::string& item : split_list(given.text))
    items += (items.empty() ? "" : ", ") + toml_quoted(item);
  return fmt::format("{} = [{}]\n", key, items);
}

std::string toml_quoted(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream out;
  out << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string settings_reference() {
  std::string out;
  std::string_view group;
  const Config defaults;
  for (const Setting& setting : settings()) {
    if (std::exchange(group, setting.group) != setting.group) {
      out += fmt::format("{}### {}\n\n| Setting | Default | Meaning |\n|---|---|---|\n",
                         out.empty() ? "" : "\n", group);
    }
    const std::string shown = setting.field.show(defaults);
    out += fmt::format("| `{}` | {} | {} |\n", setting.key, shown.empty() ? "" : "`" + shown + "`",
                       setting.meaning);
  }
  return out;
}

Result<> check_name(std::string_view what, std::string_view name) {
  const auto allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_';
  };
  if (!name.empty() && name.size() < 64 && name[0] != '-' && std::ranges::all_of(name, allowed)) return {};
  return fail(ErrorCode::kInvalid,
              "{} \"{}\" must be 1 to 63 letters, digits, '-' or '_', and not start with '-'", what, name);
}

}  // namespace tideline
