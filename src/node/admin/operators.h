// Operators' own tokens. A file beside the admin token has a line for each: the name, and the token's
// SHA-256.
#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "runtime/file.h"

namespace tideline::admin {

using Operators = std::map<std::string, std::string>;  // By name, the digest in hexadecimal.

[[nodiscard]] inline Path operators_file(const Path& admin_token_file) {
  return admin_token_file.parent_path() / "operators";
}

[[nodiscard]] std::string digest_of_token(std::string_view token);
// None if there is no such file.
[[nodiscard]] Result<Operators> read_operators(const Path& file);
[[nodiscard]] Result<> write_operators(const Path& file, const Operators& operators);

}  // namespace tideline::admin
