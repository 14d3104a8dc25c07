#include "node/config/shard_settings.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>

#include "node/config/units.h"

namespace tideline {
namespace {

bool is_of_schedule(const std::string& key) { return scope_of(key) == Scope::kSchedule; }

bool has(const SettingValues& values, const std::string& key, const std::string& value) {
  const auto found = values.find(key);
  return found != values.end() && found->second == value;
}

// In `files`: what one node's file said when the shard was given a value. Files need not agree.
std::string key_for(const std::string& node, const std::string& key) { return node + "." + key; }

// In `files` too: that a command gave the value, which may equal theirs. No node has such a name.
std::string key_of_command(const std::string& key) { return key_for("(set)", key); }

// In `files` too: the id of the data folder beside which a member's file was noted.
std::string key_of_folder(const std::string& node) { return key_for(node, "(folder)"); }

// In `files` too: a value for the schedule in which a member's file differed when it was last heard.
constexpr std::string_view kBeforeWish = ".(wish).";

// In `files` too: that the values are an older shard's, and this one's files have yet to be compared.
constexpr const char* kInherited = "(inherited)";

std::string folder_of(const std::string& node, const MemberFiles& files) {
  const auto found = files.folders.find(node);
  return found == files.folders.end() ? "" : found->second;
}

// A new machine may have an old member's name. 0.5.0 tells no id, so an upgraded node may be a new one too.
bool is_noted(const SettingValues& noted, const std::string& node, const MemberFiles& files) {
  return files.known.contains(node) && has(noted, key_of_folder(node), folder_of(node, files));
}

// What all members' files had before any edit, if that is the same.
std::optional<std::string> noted_of_all(const SettingValues& noted, const std::string& key) {
  std::optional<std::string> common;
  for (const auto& [name, id] : noted) {
    if (!name.ends_with(key_of_folder(""))) continue;
    const auto own = noted.find(key_for(name.substr(0, name.rfind('.')), key));
    if (own == noted.end() || common.value_or(own->second) != own->second) return std::nullopt;
    common = own->second;
  }
  return common;
}

// Whether every member came with the value that all files now have, so that nobody has edited one.
bool came_with_members(const SettingValues& noted, const std::string& key, const std::string& value,
                       const MemberFiles& files) {
  const auto had_another = [&](const auto& member) {
    return is_noted(noted, member.first, files) && !has(noted, key_for(member.first, key), value);
  };
  return !noted.contains(kInherited) && std::ranges::none_of(files.known, had_another);
}

bool bears_on_expiry(const std::string& key) {
  return key.contains("_keep") || key == "backup_interval" || key == "backup_grace_intervals";
}

// All files agree on `value`, which is not what they last agreed on.
void follow_change(StoredSettings& shard, const std::string& key, const std::string& value, bool is_default,
                   const MemberFiles& files) {
  bool edited = shard.files.contains(key);
  if (edited && is_of_schedule(key) && has(shard.values, key, value)) {
    // The files only repeat what a command gave. One of 0.5.0 left no word of that.
    edited = false;
    if (!shard.files.contains(kInherited)) shard.files[key_of_command(key)] = value;
  } else if (edited && is_of_schedule(key)) {
    // Those files may be older or newer. They stay overruled(), so expiry heeds both values.
    if ((is_default || bears_on_expiry(key)) && came_with_members(shard.files, key, value, files)) return;
    // A file that has lost a line shows the default. That is no edit of a value that a command gave.
    if (is_default)
      edited = has(shard.values, key, shard.files[key]) && !shard.files.contains(key_of_command(key));
  }
  shard.files[key] = value;
  if (edited) {
    shard.values.erase(key);
    shard.files.erase(key_of_command(key));
  }
  if (is_of_schedule(key)) shard.values.try_emplace(key, value);
}

// Notes each member's schedule as it came, or as all files last agreed on it once its own has had that.
void note_members(SettingValues& noted, const MemberFiles& files) {
  std::erase_if(noted, [&, before = noted](const auto& entry) {
    const std::size_t dot = entry.first.rfind('.');
    if (dot == std::string::npos) return false;
    const std::string node = entry.first.substr(0, dot);
    const std::string key = entry.first.substr(dot + 1);
    return (is_of_schedule(key) || entry.first == key_of_folder(node)) &&
           entry.first != key_of_command(key) && !is_noted(before, node, files);
  });
  for (const auto& [node, file] : files.known) {
    noted[key_of_folder(node)] = folder_of(node, files);
    for (const auto& [key, value] : file) {
      if (is_of_schedule(key) && (has(noted, key, value) || !noted.contains(key_for(node, key))))
        noted[key_for(node, key)] = value;
    }
  }
}

// For an expiry that cannot ask those members. note_members() drops the notes of former ones.
void note_wishes(StoredSettings& shard, const MemberFiles& files) {
  for (const auto& [node, file] : files.known) {
    const std::string prefix = node + std::string(kBeforeWish);
    std::erase_if(shard.files, [&](const auto& entry) { return entry.first.starts_with(prefix); });
    for (const auto& [key, value] : overruled(shard, file)) shard.files[prefix + key] = value;
  }
}

// The log's buffer is rounded up. The rest of a node takes some too.
std::uint64_t memory_needed(const Config& config) {
  constexpr std::uint64_t kSpareBytes = 512 * kMiB;
  return config.cache_size + std::bit_ceil(config.log_buffer) + kSpareBytes;
}

}  // namespace

Config with_values(Config config, const SettingValues& values) {
  for (const auto& [key, value] : values) (void)config.set_shared(key, value);
  return config;
}

SettingValues values_at_start(const StoredSettings& shard, const std::string& node,
                              const SettingValues& file) {
  SettingValues values = shard.values;
  std::erase_if(values, [&](const auto& entry) {
    const std::string& key = entry.first;
    const auto before = shard.files.find(shard.files.contains(key_for(node, key)) ? key_for(node, key) : key);
    return scope_of(key) == Scope::kAtRestart && before != shard.files.end() &&
           !has(file, key, before->second);
  });
  return values;
}

Result<> check_memory(const SettingValues& values, const SettingValues& file, std::uint64_t memory_bytes) {
  const Config own = with_values({}, file);
  const std::uint64_t needed = memory_needed(with_values(own, values));
  if (needed <= std::max(memory_bytes, memory_needed(own))) return {};
  return fail(ErrorCode::kInvalid,
              "with that cache_size and log_buffer a node needs {} of memory, but has {}",
              format_size(needed), format_size(memory_bytes));
}

SettingValues within_memory(SettingValues values, const SettingValues& file, std::uint64_t memory_bytes) {
  if (check_memory(values, file, memory_bytes)) return values;
  values.erase("cache_size");
  values.erase("log_buffer");
  return values;
}

StoredSettings follow_files(StoredSettings shard, const MemberFiles& files) {
  for (const auto& [node, file] : files.known) {
    for (const auto& [key, value] : file) {
      if (shard.values.contains(key) && !is_of_schedule(key))
        shard.files.try_emplace(key_for(node, key), value);
    }
  }
  if (!files.silent.empty()) {
    note_wishes(shard, files);
    return shard;
  }
  const SettingValues defaults = Config().shared_values();
  for (const auto& [key, value] : files.known.begin()->second) {
    const auto agrees = [&](const auto& member) { return has(member.second, key, value); };
    if (!std::ranges::all_of(files.known, agrees)) continue;
    if (!has(shard.files, key, value)) follow_change(shard, key, value, has(defaults, key, value), files);
  }
  shard.files.erase(kInherited);
  note_members(shard.files, files);
  note_wishes(shard, files);
  return shard;
}

Result<StoredSettings> with_changes(StoredSettings shard, const SettingChanges& changes) {
  for (const auto& [key, value] : changes) {
    Config trial;
    TRY(trial.set_shared(key, value.value_or(trial.shared_values()[key])));
    shard.values.erase(key);
    if (value) shard.values[key] = trial.shared_values().at(key);
    if (value && is_of_schedule(key)) {
      shard.files[key_of_command(key)] = shard.values[key];
      // That also overrules files which came with new members.
      if (const auto common = noted_of_all(shard.files, key)) shard.files[key] = *common;
      continue;
    }
    // Else an earlier edit of one file would pass for a later one; see values_at_start().
    shard.files.erase(key);
    const std::string of_any_node = key_for("", key);
    std::erase_if(shard.files, [&](const auto& entry) { return entry.first.ends_with(of_any_node); });
  }
  return shard;
}

StoredSettings inherited_from(const StoredSettings& old_shard) {
  StoredSettings settings{.values = old_shard.values, .files = Config().shared_values()};
  std::erase_if(settings.values, [](const auto& entry) { return !is_of_schedule(entry.first); });
  settings.files[kInherited] = "";
  for (const auto& [key, value] : settings.values) {
    if (old_shard.files.contains(key_of_command(key))) settings.files[key_of_command(key)] = value;
  }
  return settings;
}

Duration grace_of(const Config& config) {
  constexpr Duration kLongestInterval = 24h * 30;  // So that the product cannot overflow.
  return static_cast<Duration::rep>(config.backup_grace_intervals) *
         std::min(config.backup_interval, kLongestInterval);
}

std::optional<repo::Keep::Log> log_to_keep(const Config& config) {
  if (config.log_keep == Duration()) return std::nullopt;
  const auto turns = config.backup_at ? config.log_keep / config.backup_interval : 0;
  return repo::Keep::Log{config.log_keep, static_cast<std::size_t>(turns) + 1};
}

std::vector<Config> wishes_of(const StoredSettings& shard, const MemberFiles& files) {
  std::vector<Config> wishes;
  for (const auto& [node, file] : files.known) {
    wishes.push_back(with_values(with_values({}, file), shard.values));
    wishes.push_back(with_values(wishes.back(), overruled(shard, file)));
  }
  std::map<std::string, SettingValues> unheard;
  for (const auto& [name, value] : shard.files) {
    const std::size_t at = name.rfind(kBeforeWish);
    if (at != std::string::npos && !files.known.contains(name.substr(0, at)))
      unheard[name.substr(0, at)][name.substr(at + kBeforeWish.size())] = value;
  }
  for (const auto& [node, file] : unheard)
    wishes.push_back(with_values(with_values({}, shard.values), overruled(shard, file)));
  return wishes;
}

Result<std::optional<repo::Keep>> retention(const StoredSettings& shard, const MemberFiles& files,
                                            WhichRepo which) {
  const bool settled = shard.values.contains("backup_keep") && shard.values.contains("backup_interval");
  if (!settled && !files.silent.empty()) {
    return fail(ErrorCode::kUnavailable,
                "nothing expires until the settings of {} are known, or `tideline settings set` has given "
                "backup_keep and backup_interval",
                fmt::join(files.silent, " and "));
  }
  std::vector<Config> wishes = wishes_of(shard, files);
  repo::Keep most(0, {});
  bool keeps_all = false;
  bool keeps_all_log = false;
  repo::Keep::Log log;
  for (Config& wish : wishes) {
    if (which == WhichRepo::kSecond) wish = wish.for_second();
    most.grace = std::max(most.grace, grace_of(wish));
    most.months = std::max<std::size_t>(most.months, wish.backup_keep_monthly);
    // A span too long to count is as good as for ever.
    const bool for_ever = wish.backup_keep == 0 ||
                          std::cmp_greater(wish.backup_keep, Duration::max() / 2 / wish.backup_interval);
    const Duration window = for_ever ? Duration()
                                     : static_cast<Duration::rep>(wish.backup_keep - 1) *
                                           std::chrono::ceil<std::chrono::seconds>(wish.backup_interval);
    keeps_all |= for_ever;
    keeps_all_log |= for_ever && !log_to_keep(wish);
    most.backups = std::max<std::size_t>(most.backups, wish.backup_keep);
    most.window = std::max(*most.window, window);
    const repo::Keep::Log wished = log_to_keep(wish).value_or(repo::Keep::Log{window, wish.backup_keep});
    log = {std::max(log.span, wished.span), std::max(log.backups, wished.backups)};
  }
  if (keeps_all_log) return std::nullopt;
  if (keeps_all) most.backups = std::numeric_limits<std::size_t>::max();
  if (std::ranges::any_of(wishes, [](const Config& wish) { return log_to_keep(wish).has_value(); }))
    most.log = log;
  return most;
}

SettingValues overruled(const StoredSettings& shard, const SettingValues& file) {
  SettingValues found;
  for (const auto& [key, value] : file) {
    if (!is_of_schedule(key) || !shard.values.contains(key) || !shard.files.contains(key)) continue;
    if (!has(shard.values, key, value) && !has(shard.files, key, value)) found[key] = value;
  }
  return found;
}

}  // namespace tideline
