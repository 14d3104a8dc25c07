#include "pgwire/requests.h"

#include <algorithm>

#include "sql/error.h"

namespace tideline::pgwire {
namespace {

using sql::WireFormat;
using sql::sqlstate::kFeatureNotSupported;
using sql::sqlstate::kProtocolViolation;
using Settings = decltype(sql::Login::settings);

// Splits at white space, which a backslash escapes.
std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (std::isspace(static_cast<unsigned char>(text[i])) != 0) {
      words.emplace_back();
    } else if (text[i] != '\\' || ++i < text.size()) {
      words.back().push_back(text[i]);
    }
  }
  std::erase(words, "");
  return words;
}

Outcome<Settings> decode_options(std::string_view options) {
  Settings settings;
  const std::vector<std::string> words = split_words(options);
  for (std::size_t i = 0; i < words.size(); ++i) {
    std::string word = words[i];
    if (word == "-c" && i + 1 < words.size()) word += words[++i];
    const std::size_t equals = word.find('=');
    if ((!word.starts_with("-c") && !word.starts_with("--")) || equals == std::string::npos) {
      return fatal(kFeatureNotSupported, fmt::format("the connection option \"{}\" is not supported", word),
                   "Write each option as -c NAME=VALUE.");
    }
    std::string name = word.substr(2, equals - 2);
    std::ranges::replace(name, '-', '_');
    settings.emplace_back(std::move(name), word.substr(equals + 1));
  }
  return settings;
}

Outcome<> decode_formats(Fields& in, std::vector<WireFormat>& formats) {
  formats.clear();
  for (auto left = in.number<std::uint16_t>(); left > 0 && in.ok(); --left) {
    const auto code = in.number<std::int16_t>();
    if (code != 0 && code != 1) {
      return error(sql::sqlstate::kInvalidParameterValue, fmt::format("unsupported format code: {}", code));
    }
    formats.push_back(static_cast<WireFormat>(code));
  }
  return {};
}

}  // namespace

std::unexpected<Diagnostic> error(std::string_view sqlstate, std::string message, std::string hint) {
  return std::unexpected(
      Diagnostic{.sqlstate = std::string(sqlstate), .message = std::move(message), .hint = std::move(hint)});
}

std::unexpected<Diagnostic> fatal(std::string_view sqlstate, std::string message, std::string hint) {
  auto failure = error(sqlstate, std::move(message), std::move(hint));
  failure.error().severity = "FATAL";
  return failure;
}

std::unexpected<Diagnostic> Fields::malformed() const {
  return error(kProtocolViolation, in_.ok() ? "invalid message format" : "insufficient data left in message");
}

Outcome<Startup> decode_startup(ByteView packet) {
  Fields in(packet);
  const auto version = in.number<std::uint32_t>();
  if (version >> 16 != kProtocolVersion >> 16) {
    return fatal(kFeatureNotSupported, fmt::format("unsupported frontend protocol {}.{}: server supports 3.0",
                                                   version >> 16, version & 0xFFFFU));
  }
  Startup startup{.newer_version = version != kProtocolVersion};
  sql::Login& login = startup.login;
  for (std::string_view name = in.text(); !name.empty(); name = in.text()) {
    const std::string_view value = in.text();
    if (name == "user") {
      login.user = value;
    } else if (name == "database") {
      login.database = value;
    } else if (name == "options") {
      // First, so that a parameter of the same name wins.
      const Settings options = TRY(decode_options(value));
      login.settings.insert(login.settings.begin(), options.begin(), options.end());
    } else if (name == "replication") {
      login.replicates = value == "database";
      if (!login.replicates && value != "false" && value != "off" && value != "no" && value != "0") {
        return fatal(kFeatureNotSupported, "physical replication is not supported",
                     "Use \"tideline backup create\" or \"tideline node add\".");
      }
    } else if (name.starts_with("_pq_.")) {
      startup.unknown_extensions.emplace_back(name);
    } else {
      login.settings.emplace_back(name, value);
    }
  }
  if (!in.finish()) return fatal(kProtocolViolation, "invalid startup packet layout");
  if (login.user.empty()) {
    return fatal(sql::sqlstate::kInvalidAuthorization, "no user name specified in startup packet");
  }
  if (login.database.empty()) login.database = login.user;
  return startup;
}

Outcome<> ParseRequest::decode(ByteView body) {
  Fields in(body);
  statement = in.text();
  text = in.text();
  parameter_types.clear();
  for (auto left = in.number<std::uint16_t>(); left > 0 && in.ok(); --left) {
    parameter_types.push_back(in.number<std::uint32_t>());
  }
  return in.finish();
}

Outcome<> BindRequest::decode(ByteView body) {
  constexpr std::uint32_t kNull = 0xFFFFFFFF;
  Fields in(body);
  portal = in.text();
  statement = in.text();
  TRY(decode_formats(in, parameter_formats));
  const std::size_t formats = parameter_formats.size();
  const std::size_t count = in.number<std::uint16_t>();
  if (formats > 1 && formats != count) {
    return error(kProtocolViolation,
                 fmt::format("bind message has {} parameter formats but {} parameters", formats, count));
  }
  parameters.clear();
  for (std::size_t i = 0; i < count && in.ok(); ++i) {
    sql::BoundParameter& parameter = parameters.emplace_back();
    if (const auto size = in.number<std::uint32_t>(); size != kNull) parameter.bytes = in.bytes(size);
    if (formats > 0) parameter.format = parameter_formats[formats == 1 ? 0 : i];
  }
  TRY(decode_formats(in, result_formats));
  return in.finish();
}

Outcome<Target> decode_target(ByteView body) {
  Fields in(body);
  const auto kind = in.number<std::uint8_t>();
  const std::string_view name = in.text();
  TRY(in.finish());
  if (kind != 'P' && kind != 'S')
    return error(kProtocolViolation, fmt::format("invalid message subtype {}", kind));
  return Target{kind == 'P', name};
}

}  // namespace tideline::pgwire
