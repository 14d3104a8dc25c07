#include "cli/gateway_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <charconv>
#include <ranges>

#include "base/ids.h"
#include "cli/provision.h"
#include "node/config/units.h"

namespace tideline::cli {
namespace {

using GatewayValues = std::map<std::string, std::string>;

// A list becomes its items with commas between them, as `--set` has it.
Result<std::string> plain_text_of(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  if (!value.is_array()) return fail(ErrorCode::kInvalid, "it must be a text, a number or a list");
  std::vector<std::string> items;
  for (const toml::node& item : *value.as_array()) items.push_back(TRY(plain_text_of(item)));
  return fmt::format("{}", fmt::join(items, ","));
}

Result<GatewayValues> read_gateway_values(const Path& file) try {
  GatewayValues values;
  const toml::table table = toml::parse(TRY(read_file(file)));
  for (const auto& [key, value] : table) {
    const Result<std::string> text = plain_text_of(value);
    if (!text) return fail(text.error().context(fmt::format("{}: {}", file.string(), key.str())));
    values[std::string(key.str())] = *text;
  }
  return values;
} catch (const toml::parse_error& error) {
  return fail(ErrorCode::kInvalid, "{}, line {}: {}", file.string(), error.source().begin.line,
              error.description());
}

Result<> take_gateway_value(GatewayFile& into, std::string_view key, const std::string& value,
                            const Path& folder) {
  gateway::Options& options = into.options;
  const std::map<std::string_view, Path*> paths = {{"tls_ca_file", &into.tls.authority},
                                                   {"tls_cert_file", &into.tls.certificate},
                                                   {"tls_key_file", &into.tls.key},
                                                   {"monitor_token_file", &into.monitor_token_file}};
  if (paths.contains(key)) {
    *paths.at(key) = value.empty() ? Path() : folder / value;
  } else if (key == "listen") {
    options.listen = TRY(Address::parse(value));
  } else if (key == "read_listen" || key == "admin_listen") {
    std::optional<Address>& address = key == "read_listen" ? options.read_listen : into.admin_listen;
    if (!value.empty()) address = TRY(Address::parse(value));
  } else if (key == "nodes") {
    for (const auto node : std::views::split(value, ','))
      options.nodes.push_back(TRY(Address::parse({node.begin(), node.end()})));
  } else if (key == "max_connections") {
    const auto [end, error] =
        std::from_chars(value.data(), value.data() + value.size(), options.max_connections);
    if (error != std::errc() || end != value.data() + value.size() || options.max_connections == 0 ||
        options.max_connections > 1'000'000) {
      return fail(ErrorCode::kInvalid, "it must be a number from 1 to 1000000");
    }
  } else if (key == "memory") {
    options.memory_bytes = TRY(parse_size(value));
    if (options.memory_bytes < 4 * kMiB || options.memory_bytes > 1024 * kGiB)
      return fail(ErrorCode::kInvalid, "it must be from 4MiB to 1TiB");
  } else if (key == "primary_wait") {
    options.patience = TRY(parse_duration(value));
    // A primary keeps a session's receipt for ten minutes.
    if (options.patience < 1s || options.patience > 5min)
      return fail(ErrorCode::kInvalid, "it must be from 1s to 5min");
  } else if (key == "drain_time") {
    into.drain_time = TRY(parse_duration(value));
  } else {
    return fail(ErrorCode::kInvalid, "a gateway has no such setting; see docs/gateway.md");
  }
  return {};
}

Result<> check_gateway_file(const GatewayFile& loaded) {
  const gateway::Options& options = loaded.options;
  if (options.listen.host.empty() || options.nodes.empty())
    return fail(ErrorCode::kInvalid, "a gateway needs the settings listen and nodes");
  const TlsFiles& tls = loaded.tls;
  if (tls.authority.empty() != tls.certificate.empty() || tls.key.empty() != tls.certificate.empty())
    return fail(ErrorCode::kInvalid, "give all of tls_ca_file, tls_cert_file and tls_key_file, or none");
  std::vector<Address> all = options.nodes;
  for (const auto& own : {std::optional(options.listen), options.read_listen, loaded.admin_listen}) {
    if (own) all.push_back(*own);
  }
  const auto remote = std::ranges::find_if_not(all, &Address::is_loopback);
  if (loaded.uses_tls() || remote == all.end()) return {};
  return fail(
      ErrorCode::kInvalid,
      "{} is not on loopback, so the gateway needs a certificate; `tideline certificates gateway` makes one",
      remote->to_string());
}

}  // namespace

Result<GatewayFile> GatewayFile::load(const Path& file, const std::vector<std::string>& overrides) {
  GatewayValues values = TRY(read_gateway_values(file));
  for (const std::string& setting : overrides) {
    const std::size_t equals = setting.find('=');
    if (equals == std::string::npos) return fail(ErrorCode::kInvalid, "--set {}: write KEY=VALUE", setting);
    values[setting.substr(0, equals)] = setting.substr(equals + 1);
  }
  GatewayFile loaded;
  for (const auto& [key, value] : values) {
    if (const Result<> taken = take_gateway_value(loaded, key, value, file.parent_path()); !taken)
      return fail(taken.error().context(fmt::format("{}: {}", file.string(), key)));
  }
  if (const Result<> sound = check_gateway_file(loaded); !sound)
    return fail(sound.error().context(file.string()));
  return loaded;
}

Result<> write_gateway_file(const Path& folder, const Address& listen, const std::vector<Address>& nodes,
                            bool has_tls) {
  constexpr std::size_t kTokenBytes = 24;
  const auto port = [&](int after) {
    return toml_quoted(Address{listen.host, static_cast<std::uint16_t>(listen.port + after)}.to_string());
  };
  std::vector<std::string> quoted;
  quoted.reserve(nodes.size());
  for (const Address& node : nodes) quoted.push_back(toml_quoted(node.to_string()));
  std::string text = fmt::format(
      "# Settings of a gateway. It reads them when it starts.\nlisten = {}\nread_listen = {}\nadmin_listen = "
      "{}\n"
      "nodes = [{}]\nmonitor_token_file = \"{}/gateway_token\"\n",
      port(0), port(1), port(2), fmt::join(quoted, ", "), kSecretsFolder);
  if (has_tls) {
    text += fmt::format(
        "tls_ca_file = \"{0}/ca.crt\"\ntls_cert_file = \"{0}/tls.crt\"\ntls_key_file = \"{0}/tls.key\"\n",
        kSecretsFolder);
  }
  TRY(make_directories(folder / kSecretsFolder));
  TRY(replace_file(folder / kSecretsFolder / "gateway_token", random_hex(kTokenBytes) + "\n"));
  return replace_file(folder / kGatewayFile, text);
}

}  // namespace tideline::cli
