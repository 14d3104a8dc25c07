#include "sql/audit.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>
#include <charconv>

#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kVersion4Bytes = 4;
constexpr std::size_t kKeptOfVersion6 = 8;

bool mentions_secret(std::string_view token) {
  const std::string text = lowercase(token);
  return text.contains("password") || (text.contains("://") && text.contains('@'));
}

// The code in a function's body, which is in dollar quotes or in plain ones.
std::string unquoted(std::string_view body) {
  const std::size_t quote = body[0] == '$' ? body.find('$', 1) + 1 : 1;
  std::string code;
  for (std::size_t i = quote; i + quote < body.size(); i += body[0] == '\'' && body[i] == '\'' ? 2 : 1)
    code += body[i];
  return code;
}

// Code may put a password together from any of its strings, so there `all` of them are masked.
std::string masked(std::string_view statement, bool all) {
  std::string shown;
  std::string_view previous;
  bool awaits_secret = false;
  Tokens tokens(statement);
  for (std::string_view token = tokens.next(); !token.empty();
       previous = std::exchange(token, tokens.next())) {
    if (!previous.empty() && previous.data() + previous.size() != token.data()) shown += ' ';
    if (!is_string_token(token)) {
      const std::string word = lowercase(token);
      // A string may be written U&'...', and go on in the next.
      awaits_secret = word.contains("password") || word == "connection" ||
                      (awaits_secret && (word == "u" || word == "&" || word == "=" || word == "to"));
      shown += token;
    } else if (!all && !awaits_secret && !mentions_secret(token)) {
      shown += token;
    } else {
      // A function's body must not escape the trail by having that word.
      const bool is_body = !all && lowercase(previous) == "as" && (token[0] == '$' || token[0] == '\'');
      shown += is_body ? fmt::format("$${}$$", masked(unquoted(token), true)) : "'***'";
      awaits_secret = true;
    }
  }
  return shown;
}

}  // namespace

std::string_view name_of(AuditEntry::Kind kind) {
  if (kind == AuditEntry::Kind::kDefinition) return "definition";
  if (kind == AuditEntry::Kind::kCommand) return "command";
  return kind == AuditEntry::Kind::kLogin ? "login" : "refused_login";
}

Bytes CommitAuthor::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.put_varint(role);
  const std::size_t colon = client.rfind(':');
  if (colon == std::string::npos) return bytes;
  std::string host = client.substr(0, colon);
  std::erase_if(host, [](char c) { return c == '[' || c == ']'; });
  if (constexpr std::string_view kMapped = "::ffff:"; host.starts_with(kMapped) && host.contains('.'))
    host.erase(0, kMapped.size());
  std::array<char, 2 * kKeptOfVersion6> address{};
  if (inet_pton(AF_INET, host.c_str(), address.data()) == 1) {
    std::uint16_t port = 0;
    std::from_chars(client.data() + colon + 1, client.data() + client.size(), port);
    out.put_raw({address.data(), kVersion4Bytes}).put(port);
  } else if (inet_pton(AF_INET6, host.c_str(), address.data()) == 1) {
    out.put_raw({address.data() + kKeptOfVersion6, kKeptOfVersion6});
  }
  return bytes;
}

std::optional<CommitAuthor> CommitAuthor::decode(ByteView encoded) {
  if (encoded.empty()) return std::nullopt;
  Decoder in(encoded);
  CommitAuthor author{static_cast<std::uint32_t>(in.get_varint())};
  if (in.rest().size() == kKeptOfVersion6) {
    author.client = "*";
    while (!in.rest().empty()) author.client += fmt::format(":{:x}", std::byteswap(in.get<std::uint16_t>()));
  } else if (!in.rest().empty()) {
    const auto address = in.get<std::array<std::uint8_t, kVersion4Bytes>>();
    author.client = fmt::format("{}.{}.{}.{}:{}", address[0], address[1], address[2], address[3],
                                in.get<std::uint16_t>());
  }
  return in.finished() ? std::optional(author) : std::nullopt;
}

std::string without_secrets(std::string_view statement) { return masked(statement, false); }

}  // namespace tideline::sql
