#pragma once

#include "repo/store/store.h"

namespace tideline::repo {

// A call fails once none has ended for `silence`.
[[nodiscard]] std::unique_ptr<Store> open_folder_store(const Path& root, Urgency read_urgency,
                                                       Duration silence = 30s);

// Whether a call to any folder was stopped or given up, and may still take effect.
[[nodiscard]] bool has_abandoned_calls();

}  // namespace tideline::repo
