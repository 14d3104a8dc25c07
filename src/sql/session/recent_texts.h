// Unnamed statements that are likely to come again, so that they are not parsed and planned each time.
#pragma once

#include "sql/session/commands.h"

namespace tideline::sql {

// An empty key stands for a text that is not worth keeping.
class RecentTexts {
 public:
  // A simple query is kept only if it has no literals: with them it seldom comes again.
  [[nodiscard]] static std::string_view key_of_query(std::string_view text);
  // Drivers that do not prepare send the same Parse again and again.
  [[nodiscard]] static std::string key_of_parse(std::string_view text, std::span<const std::uint32_t> types);

  // Null if unknown.
  [[nodiscard]] std::shared_ptr<Prepared> find(std::string_view key) const;
  void remember(std::string_view key, const std::shared_ptr<Prepared>& prepared);

 private:
  PreparedMap known_;
};

}  // namespace tideline::sql
