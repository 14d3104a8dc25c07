// Reads together the rows that a client's waiting requests will ask for by key.
#pragma once

#include "sql/session/commands.h"
#include "sql/session/shared_statements.h"

namespace tideline::sql {

class ReadAhead {
 public:
  ReadAhead(Runtime& runtime, Commands& commands, SharedStatements& shared)
      : runtime_(runtime), commands_(commands), shared_(shared) {}

  // These two are as in Session.
  void anticipate(std::string_view statement, std::span<const BoundParameter> parameters, bool alone);
  void anticipate_unnamed(std::string_view text, std::span<const std::uint32_t> types);
  void expect(const KnownKeys& known, const Value* parameters);
  void read();

 private:
  Runtime& runtime_;
  Commands& commands_;
  SharedStatements& shared_;
  std::vector<Value> values_;
  Arena arena_{runtime_.memory};
  std::optional<std::shared_ptr<Prepared>> unnamed_;  // Null if its text is new.
  Bytes key_;                                         // Of a shared statement, or of a row.
};

}  // namespace tideline::sql
