// A few words in the machine's memory. They outlive their process, but not a reboot, and no copy of a disk
// takes them along. Changing them takes no system call.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string>

#include "runtime/file.h"

namespace tideline {

using RunFile = std::array<std::atomic<std::uint64_t>, 8>;

// kExclusive fails while another process has the file in that way, even a frozen one.
enum class RunFileUse : bool { kShared, kExclusive };

// A new one holds zeros. Its folder is $TIDELINE_RUN_DIR; else /run/tideline, if that is in memory and this
// user may write there; else /dev/shm/tideline-UID.
[[nodiscard]] Result<std::shared_ptr<RunFile>> open_run_file(const std::string& name,
                                                             RunFileUse use = RunFileUse::kShared);
void remove_run_file(const std::string& name);

// For what belongs to the machine too, but must outlive a reboot. It is $TIDELINE_MARK_DIR; else
// /var/lib/tideline-marks, if this user may write there; else /var/tmp/tideline-UID.
[[nodiscard]] Result<Path> mark_folder();

}  // namespace tideline
