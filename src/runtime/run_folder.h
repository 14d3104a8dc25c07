// Where the files of run_file.h lie.
#pragma once

namespace tideline {

// $TIDELINE_RUN_DIR may name a folder on a disk. Its files then outlive a reboot, and go back with a
// snapshot.
[[nodiscard]] bool is_run_folder_in_memory();

}  // namespace tideline
