// What the mounts of this machine mean for a path.
#pragma once

#include <string_view>

#include "runtime/file.h"

namespace tideline {

// Leads to this folder for as long as it is open, whatever comes to have its name.
[[nodiscard]] Path lasting_path_of(const File& folder);

// kInvalid if the folder is on a mount that may go on denying a file which another machine has made.
[[nodiscard]] Result<> require_fresh_lookups(const Path& folder);
// Whether that is so of the device "MAJOR:MINOR", by the text of /proc/self/mountinfo.
[[nodiscard]] bool remembers_absence(std::string_view mountinfo, std::string_view device);

}  // namespace tideline
