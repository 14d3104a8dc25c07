#include "cli/provision.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/ids.h"
#include "node/config/repo_settings.h"
#include "repo/store/repository.h"

namespace tideline::cli {
namespace {

constexpr std::size_t kSecretBytes = 24;

// The first and the last line of a setting, from 1, or zeros. A file that does not parse was refused at its
// loading.
std::pair<std::uint32_t, std::uint32_t> lines_of(std::string_view key, const std::string& text) try {
  const toml::table table = toml::parse(text);
  const toml::node* value = table.get(key);
  if (value == nullptr) return {};
  return {value->source().begin.line, value->source().end.line};
} catch (const toml::parse_error&) {
  return {};
}

std::string_view key_of(std::string_view assignment) {
  return assignment.substr(0, assignment.find_first_of(" \t="));
}

std::string_view node_of(std::string_view setting) {
  const std::size_t dot = key_of(setting).find('.');
  return setting.substr(0, dot == std::string_view::npos ? 0 : dot);
}

std::string passfile_field(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    if (letter == ':' || letter == '\\') escaped += '\\';
    escaped += letter;
  }
  return escaped;
}

}  // namespace

Result<> SettingsFile::set(const Settings& settings) {
  for (const std::string& setting : settings) put(key_of(setting), TRY(setting_as_toml(setting)));
  return {};
}

void SettingsFile::set_path(std::string_view key, const Path& path) {
  put(key, fmt::format("{} = {}\n", key, toml_quoted(path.string())));
}

std::string SettingsFile::text_of(std::string_view key) const try {
  return toml::parse(text_)[key].value_or(std::string());
} catch (const toml::parse_error&) {
  return {};
}

void SettingsFile::put(std::string_view key, const std::string& line) {
  const auto [first, last] = lines_of(key, text_);
  std::istringstream old(std::exchange(text_, {}));
  std::uint32_t number = 1;
  for (std::string present; std::getline(old, present); ++number) {
    if (number == first) text_ += line;
    if (number < first || number > last) text_ += present + "\n";
  }
  if (first == 0) text_ += line;
}

Settings settings_for(std::string_view node, const Settings& settings) {
  Settings chosen;
  for (const std::string& setting : settings) {
    if (node_of(setting) == node) chosen.push_back(setting.substr(node.empty() ? 0 : node.size() + 1));
  }
  return chosen;
}

Result<> check_settings(const Settings& settings, const std::vector<std::string>& nodes) {
  for (const std::string& setting : settings) {
    const std::string_view node = node_of(setting);
    if (!node.empty() && std::ranges::count(nodes, node) == 0) {
      return fail(ErrorCode::kInvalid, "--set {}: there is no node {}", key_of(setting), node);
    }
    TRY(setting_as_toml(settings_for(node, {setting}).front()));
  }
  return {};
}

Result<> make_credentials(const Path& dir, SettingsFile& shard) {
  TRY(make_directories(dir / kSecretsFolder));
  for (const std::string name : {"peer_secret", "admin_token", "monitor_token", "superuser_password"}) {
    const Path file = Path(kSecretsFolder) / name;
    TRY(replace_file(dir / file, random_hex(kSecretBytes) + "\n"));
    shard.set_path(name + "_file", file);
  }
  shard.set_path("passfile", Path(kSecretsFolder) / "pgpass");
  return {};
}

Result<> write_passfile(const Config& config) {
  if (config.passfile.empty() || path_exists(config.passfile)) return {};
  return replace_file(config.passfile, fmt::format("*:*:*:{}:{}\n", passfile_field(config.superuser),
                                                   passfile_field(config.superuser_password.value)));
}

Result<> check_repository_is_free(const Config& config) {
  const auto connected = TRY(repo::Repository::open(repository_options(config)))->connect({});
  if (!connected && connected.error().code == ErrorCode::kNotFound) return {};
  if (!connected && connected.error().code != ErrorCode::kDenied) return connected;
  return fail(ErrorCode::kExists, "{} cannot be a new shard's repository: {}", config.repo,
              connected ? "another shard has it; choose an empty place" : connected.error().message);
}

Result<> write_identity(const Path& stem, const Identity& identity) {
  TRY(replace_file(stem.string() + ".key", identity.key));
  return replace_file(stem.string() + ".crt", identity.certificate);
}

Result<Identity> read_identity(const Path& stem) {
  Identity identity;
  identity.certificate = TRY(read_file(stem.string() + ".crt"));
  identity.key = TRY(read_file(stem.string() + ".key"));
  return identity;
}

Address listen_address(const Address& advertised) {
  if (advertised.host.contains(':'))
    return advertised.is_loopback() ? advertised : Address{"::", advertised.port};
  if (advertised.host == "localhost") return {"127.0.0.1", advertised.port};
  return advertised.is_loopback() ? advertised : Address{"0.0.0.0", advertised.port};
}

}  // namespace tideline::cli
