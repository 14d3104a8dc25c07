#pragma once

#include "repo/store.h"

namespace tideline::repo {

[[nodiscard]] std::unique_ptr<Store> open_folder_store(const Path& root, Urgency read_urgency);

}  // namespace tideline::repo
