// A transaction that makes or alters a sequence draws from a new tree. If it is open at a rollback's target,
// some of those numbers are in the log before that, and 0.5.0 did not log them again at its commit.
#pragma once

#include <set>

#include "repo/store/repository.h"
#include "sql/catalog/given_numbers.h"

namespace tideline {

class OpenMigrations {
 public:
  // Takes every record past the target, in order.
  [[nodiscard]] Result<> add(const Record& record);

  // Reads back from `target` to where those that have committed since made their trees, and forgets them.
  [[nodiscard]] Result<> add_their_numbers(sql::GivenNumbers& numbers,
                                           const std::shared_ptr<repo::Repository>& repository,
                                           const History& history, Lsn target, const std::stop_token& stop);

 private:
  // These hold the serials of trees.
  std::set<std::uint32_t> made_since_;
  std::set<std::uint32_t> made_before_;
};

}  // namespace tideline
