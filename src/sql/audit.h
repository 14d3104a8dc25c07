// Who did what: see S26 in README.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/clock.h"

namespace tideline::sql {

struct AuditEntry {
  enum class Kind : char {
    kDefinition = 'd',
    kCommand = 'c',
    // These two stay with their node, which also logs them.
    kLogin = 'l',
    kRefusedLogin = 'r',
  };

  WallTime time;
  Kind kind = Kind::kDefinition;
  std::string author;  // The role that logged in, or the operator.
  std::string role;    // With whose rights, if that is another's.
  std::string client;
  std::string text;                  // The statement or the command, without its secrets.
  std::vector<std::string> objects;  // That a statement changed.

  // The whole of it, for a node's outbox.
  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static std::optional<AuditEntry> decode(ByteView encoded);
};

[[nodiscard]] std::string_view name_of(AuditEntry::Kind kind);

// The CommitPayload::author of a session. With its framing it takes at most 16 bytes.
struct CommitAuthor {
  std::uint32_t role = 0;  // That logged in.
  // "address:port". Of an IPv6 client only the last half of its address is kept, and no port.
  std::string client;

  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static std::optional<CommitAuthor> decode(ByteView encoded);
};

// A statement without its comments, and with '***' for each string that may hold a password.
[[nodiscard]] std::string without_secrets(std::string_view statement);

}  // namespace tideline::sql
