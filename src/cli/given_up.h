// What a rollback gives up, as the archived log past its target shows it.
#pragma once

#include "node/roles/archived_log.h"
#include "repair/rewind.h"
#include "sql/catalog/given_numbers.h"

namespace tideline::cli {

struct GivenUp {
  sql::GivenNumbers numbers;
  Discarded discarded;          // Of the shard's history until now.
  std::optional<Error> unread;  // Why part of that history is missing from both.
};

// `kept` is the history that the rollback makes, whose last timeline begins at the target. Numbers also count
// from histories that an earlier rollback gave up past there, since its node may never have led.
[[nodiscard]] Result<GivenUp> read_given_up(const std::shared_ptr<repo::Repository>& repository,
                                            const History& kept, const ArchivedLog& present);

}  // namespace tideline::cli
