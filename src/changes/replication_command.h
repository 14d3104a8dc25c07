// The commands of PostgreSQL's replication protocol, which have a grammar of their own.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"

namespace tideline::changes {

struct IdentifySystem {};

struct CreateSlot {
  enum class Snapshot : std::uint8_t { kExport, kUse, kNothing };

  std::string slot;
  std::string plugin;
  bool temporary = false;
  Snapshot snapshot = Snapshot::kExport;
};

// Only FAILOVER, which every slot has.
struct AlterSlot {
  std::string slot;
};

struct DropSlot {
  std::string slot;
  bool waits = false;
};

struct StartReplication {
  std::string slot;
  Lsn from;
  std::vector<std::string> publications;
  bool binary = false;
  bool messages = false;
  bool only_own = false;  // origin 'none'
};

using ReplicationCommand = std::variant<IdentifySystem, CreateSlot, AlterSlot, DropSlot, StartReplication>;

// Otherwise it is SQL.
[[nodiscard]] bool is_replication_command(std::string_view text);
// Throws sql::SqlError.
[[nodiscard]] ReplicationCommand parse_replication_command(std::string_view text);

}  // namespace tideline::changes
