// The rules by which settings belong to the shard, and not to one node's file. No I/O.
//
// A value becomes the shard's by `tideline settings set`, or when all members' files change to it. So no
// single file, however old, can take a backup from the shard.
#pragma once

#include "node/config/config.h"
#include "repo/store/stored_settings.h"
#include "repo/upkeep/expire.h"

namespace tideline {

using repo::SettingValues;
using repo::StoredSettings;

// What the members' files say. `silent` names those that did not tell.
struct MemberFiles {
  std::map<std::string, SettingValues> known;
  std::vector<std::string> silent;
  std::map<std::string, std::string> folders;  // The id of each one's data folder.
};

// A key without a value goes back to what the files say.
using SettingChanges = std::map<std::string, std::optional<std::string>>;

// Keys and values that this release does not know are left out.
[[nodiscard]] Config with_values(Config config, const SettingValues& values);

// The shard's values, but for those that take effect at a start and were edited later in this node's `file`.
[[nodiscard]] SettingValues values_at_start(const StoredSettings& shard, const std::string& node,
                                            const SettingValues& file);

// Fails if `values` ask for more memory than a node with this `file` has, and than the file itself does.
[[nodiscard]] Result<> check_memory(const SettingValues& values, const SettingValues& file,
                                    std::uint64_t memory_bytes);
// Without the sizes that fail it. A node that died of them could not be told of better ones.
[[nodiscard]] SettingValues within_memory(SettingValues values, const SettingValues& file,
                                          std::uint64_t memory_bytes);

// These two leave the version as it is.
[[nodiscard]] StoredSettings follow_files(StoredSettings shard, const MemberFiles& files);
[[nodiscard]] Result<StoredSettings> with_changes(StoredSettings shard, const SettingChanges& changes);
// The schedule alone, for a new shard whose files may not name one.
[[nodiscard]] StoredSettings inherited_from(const StoredSettings& old_shard);

// See repo/upkeep/grace.h.
[[nodiscard]] Duration grace_of(const Config& config);

// What `log_keep` asks for.
[[nodiscard]] std::optional<repo::Keep::Log> log_to_keep(const Config& config);

enum class WhichRepo : bool { kFirst, kSecond };

// What the shard asks for, and what each edit does that has not reached every file yet.
[[nodiscard]] std::vector<Config> wishes_of(const StoredSettings& shard, const MemberFiles& files);

// The most that the shard, or an edit that has not reached every file yet, would keep. Nothing for all.
// Fails if the shard has no such values yet and a member is silent.
[[nodiscard]] Result<std::optional<repo::Keep>> retention(const StoredSettings& shard,
                                                          const MemberFiles& files,
                                                          WhichRepo which = WhichRepo::kFirst);

// Those of a file's values for the schedule that are neither the shard's nor what all files last agreed on.
[[nodiscard]] SettingValues overruled(const StoredSettings& shard, const SettingValues& file);

}  // namespace tideline
