// The shard's own settings, in settings/<version>. Every version stays, as a record of the changes.
#pragma once

#include <map>
#include <string>

#include "repo/store/repository.h"

namespace tideline::repo {

using SettingValues = std::map<std::string, std::string>;

struct StoredSettings {
  std::uint64_t version = 0;
  SettingValues values;  // These hold on every node, whatever its file says.
  SettingValues files;   // What all the nodes' files last agreed on.

  [[nodiscard]] std::string to_json() const;
  static Result<StoredSettings> from_json(std::string_view text);
  bool operator==(const StoredSettings&) const = default;
};

// The newest. Version 0 if there is none, and kCorrupt if it is damaged.
[[nodiscard]] Result<StoredSettings> load_settings(Repository& repository, const std::stop_token& stop);
// For the primary, which has a copy. Of one that is damaged it gives only the version.
[[nodiscard]] Result<StoredSettings> load_settings_to_mend(Repository& repository,
                                                           const std::stop_token& stop);
// kExists if another has stored that version.
[[nodiscard]] Result<> store_settings(Repository& repository, const StoredSettings& settings,
                                      const std::stop_token& stop);

}  // namespace tideline::repo
