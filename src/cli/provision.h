// Writes what a new shard needs: settings files, credentials and certificates.
#pragma once

#include <string>
#include <vector>

#include "base/certificates.h"
#include "node/config/config.h"

namespace tideline::cli {

using Settings = std::vector<std::string>;  // Each is KEY=VALUE or NODE.KEY=VALUE.

inline constexpr std::string_view kSecretsFolder = "secrets";

// A TOML file of settings. Its other lines and comments stay as they are.
class SettingsFile {
 public:
  explicit SettingsFile(std::string text) : text_(std::move(text)) {}

  // Checks each KEY=VALUE, and replaces the line of that key or adds one. Paths become absolute.
  [[nodiscard]] Result<> set(const Settings& settings);
  // For a path that counts from this file's folder.
  [[nodiscard]] std::string text_of(std::string_view key) const;  // Empty unless it has such a string.
  void set_path(std::string_view key, const Path& path);
  [[nodiscard]] Result<> write(const Path& file) const { return replace_file(file, text_); }

 private:
  void put(std::string_view key, const std::string& line);

  std::string text_;
};

// Those for one node as KEY=VALUE, or those for all nodes if `node` is empty.
[[nodiscard]] Settings settings_for(std::string_view node, const Settings& settings);
// Fails for an unknown key, a bad value or a node that is not among `nodes`.
[[nodiscard]] Result<> check_settings(const Settings& settings, const std::vector<std::string>& nodes);

// Makes the tokens, the peer secret and the superuser's password under `dir`, and names them in `shard`.
[[nodiscard]] Result<> make_credentials(const Path& dir, SettingsFile& shard);
// Lets libpq log in as the superuser.
[[nodiscard]] Result<> write_passfile(const Config& config);

// Fails unless the repository can be reached and belongs to no shard yet.
[[nodiscard]] Result<> check_repository_is_free(const Config& config);

// As STEM.crt and STEM.key.
[[nodiscard]] Result<> write_identity(const Path& stem, const Identity& identity);
[[nodiscard]] Result<Identity> read_identity(const Path& stem);

// What to bind for an address that others dial.
[[nodiscard]] Address listen_address(const Address& advertised);

}  // namespace tideline::cli
