// The shard's settings on one node. The primary keeps them in the repository and hands them to the others,
// which tell it what their files say. Each node has a copy in its data folder. See
// node/config/shard_settings.h.
#pragma once

#include "log/history.h"
#include "node/config/shard_settings.h"
#include "runtime/task.h"

namespace tideline {

class Links;

struct SettingsView {
  StoredSettings shard;
  SettingValues file;
  SettingValues running;
  SettingValues at_next_start;
};

// Thread-safe.
class SettingsKeeper {
 public:
  // What the primary does, for as long as it leads.
  class Lead {
   public:
    Lead(Links& links, History history);
    [[nodiscard]] Result<> change(const SettingChanges& changes, const std::stop_token& stop);
    // From the repository and the members as they are now.
    [[nodiscard]] Result<std::optional<repo::Keep>> retention(WhichRepo which, const std::stop_token& stop);

   private:
    void run(const std::stop_token& stop);
    MemberFiles exchange(const std::stop_token& stop);
    Result<StoredSettings> settle(const MemberFiles& files, const SettingChanges& changes,
                                  const std::stop_token& stop);

    Links& links_;
    const History history_;
    Task task_;
  };

  // `config` comes from with_shard_settings().
  explicit SettingsKeeper(const Config& config);

  // The node's settings, with the schedule as it is now.
  [[nodiscard]] Config current() const;
  [[nodiscard]] SettingsView view() const;
  void reload(const Config& from_file);
  // Takes the primary's StoredSettings, and gives this node's file in their form.
  [[nodiscard]] Result<Bytes> answer(ByteView told);

 private:
  void accept(const StoredSettings& shard);
  // Random, and kept with the copy. Empty while it cannot be stored.
  std::string folder_id();
  void store_copy(StoredSettings copy);  // Under copying_.

  const Config& config_;
  Mutex copying_;        // Taken first.
  StoredSettings copy_;  // What the data folder has. Guarded by copying_.
  mutable Mutex mutex_;  // Guards the next two.
  StoredSettings shard_;
  SettingValues file_;
};

// With the shard's values, from the copy in the data folder.
[[nodiscard]] Config with_shard_settings(Config from_file);

// Leaves the schedule of the repository's shard in a restored folder. Gives it, if it has one.
[[nodiscard]] Result<SettingValues> inherit_schedule(repo::Repository& repository, const Path& data_dir);
// Leaves all of them, in a restored folder that goes on as the same shard.
[[nodiscard]] Result<> keep_shard_settings(repo::Repository& repository, const Path& data_dir);

}  // namespace tideline
