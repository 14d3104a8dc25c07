// Where an archive ends by the names of its objects, which can be read without its key.
#pragma once

#include "log/history.h"
#include "repo/store/store.h"

namespace tideline::repo {

struct NamedEnd {
  Timeline timeline;  // The newest that has log there.
  Lsn position;
};

// No name is authenticated, so this may only ever be a reason to refuse.
[[nodiscard]] Result<NamedEnd> named_end(Store& store, const std::stop_token& stop);

}  // namespace tideline::repo
