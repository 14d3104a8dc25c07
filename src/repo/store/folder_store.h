#pragma once

#include "repo/store/store.h"

namespace tideline::repo {

[[nodiscard]] std::unique_ptr<Store> open_folder_store(const Path& root, Urgency read_urgency);

// Whether a call to any folder has given kStopped, and may still take effect.
[[nodiscard]] bool has_abandoned_calls();

}  // namespace tideline::repo
