// Tells a process that crashed from a disk that may have been put back: a copy has other folders, and a
// machine's snapshot needs a new boot.
#pragma once

#include "runtime/file.h"

namespace tideline {

// If it cannot be stored, the next start only needs the repository.
void note_leading(const Path& data_dir);
// In this very folder.
[[nodiscard]] bool has_led_since_boot(const Path& data_dir);

}  // namespace tideline
