// Replaces the authority and every key of a ShardKit, in three rounds. Files of one round and of the next
// accept each other, so the shard serves throughout. The kit's own files say which round is due.
#pragma once

#include "cli/shard_kit.h"

namespace tideline::cli {

class KeyChange {
 public:
  enum class Round : std::uint8_t { kTrustBoth = 1, kUseNew, kDropOld };

  explicit KeyChange(const ShardKit& kit);

  [[nodiscard]] Result<Round> due() const;
  // Refuses until every member runs with the last round's files. One that is cut short stays due.
  [[nodiscard]] Result<> write(Round round) const;

 private:
  [[nodiscard]] Result<> require_installed(Round due) const;
  [[nodiscard]] Result<> replace_keys(const Identity& authority) const;
  [[nodiscard]] Result<> trust(const std::string& authorities) const;

  const ShardKit& kit_;
  const Path secrets_;
  const Path next_authority_;  // Outside `secrets_`, which new nodes get.
};

}  // namespace tideline::cli
