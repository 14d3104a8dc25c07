#pragma once

#include "log/log.h"
#include "pages/files.h"
#include "runtime/task.h"
#include "runtime/watermark.h"

namespace tideline {

// Gives the disk space of logged pages back to the file system, each time that `redo` has moved.
[[nodiscard]] Task start_returning_places(PageFiles& files, const Log& log, const Watermark& redo);

}  // namespace tideline
