#include "node/admin/operators.h"

#include <fmt/format.h>

#include <sstream>

#include "base/crypto.h"

namespace tideline::admin {

std::string digest_of_token(std::string_view token) {
  std::string digest;
  for (const char byte : sha256(token)) digest += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  return digest;
}

Result<Operators> read_operators(const Path& file) {
  const Result<Bytes> text = read_file(file);
  if (!text) return text.error().code == ErrorCode::kNotFound ? Result<Operators>() : fail(text.error());
  Operators operators;
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    std::string name;
    std::string digest;
    std::istringstream(line) >> name >> digest;
    if (name.empty() || name.starts_with('#')) continue;
    if (digest.size() != digest_of_token("").size() || !operators.emplace(name, digest).second)
      return fail(ErrorCode::kInvalid, "{}: {} needs one line, with the SHA-256 of a token", file.string(),
                  name);
  }
  return operators;
}

Result<> write_operators(const Path& file, const Operators& operators) {
  std::string text;
  for (const auto& [name, digest] : operators) text += fmt::format("{} {}\n", name, digest);
  return replace_file(file, text);
}

}  // namespace tideline::admin
