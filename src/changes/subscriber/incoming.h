// Reads the messages of a replication stream with pgoutput, in version 1 of its protocol.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace tideline::changes::incoming {

struct Keepalive {
  bool wants_reply = false;
};
struct Begin {
  // A session with a replication origin may commit without a time.
  static Begin of(Lsn commit, std::int64_t time) { return {commit, time != 0 ? time : 1}; }

  Lsn commit;
  std::int64_t time = 0;  // Never zero, which in a StreamTail stands for no commit.
  std::uint32_t id = 0;
};
struct Commit {
  Lsn end;
  std::int64_t time = 0;
};
struct Relation {
  std::uint32_t id = 0;
  std::string schema;
  std::string name;
  std::vector<std::string> columns;
  std::vector<bool> in_identity;
  bool has_full_identity = false;
};
struct Field {
  enum Kind : char { kNull = 'n', kUnchanged = 'u', kText = 't', kBinary = 'b' };

  Kind kind = kNull;
  ByteView bytes;
};
struct RowChange {
  enum Action : char { kInsert = 'I', kUpdate = 'U', kDelete = 'D' };

  // An update that keeps the identity has no old row.
  [[nodiscard]] const std::vector<Field>& identity() const { return before.empty() ? after : before; }

  Action action = kInsert;
  std::uint32_t relation = 0;
  std::vector<Field> before;
  std::vector<Field> after;
};
struct Truncation {
  std::vector<std::uint32_t> relations;
  bool restarts_identity = false;
};
struct Remark {};  // A type's name or a transaction's origin, which change nothing.

struct Message {
  Lsn position;
  std::int64_t sent_at = 0;
  std::variant<Remark, Keepalive, Begin, Commit, Relation, RowChange, Truncation> content;
};

// Fields point into `bytes`. Throws 08P01.
[[nodiscard]] Message parse(ByteView bytes);

}  // namespace tideline::changes::incoming
