// What every kind of restore does to its folder. These are in restore.cpp.
#pragma once

#include "repo/restore/restore.h"

namespace tideline::repo {

// Fails unless a restore may have the folder.
[[nodiscard]] Result<std::unique_ptr<Control>> open_restore_folder(const Path& data_dir,
                                                                   const RestoreOptions& options);
// From then on no node serves it, or takes it for a new folder.
[[nodiscard]] Result<> mark_restore_unfinished(Control& control, Lsn target,
                                               const std::optional<Origin>& origin = std::nullopt,
                                               const std::string& shard_id = {});
// The control file stays too.
[[nodiscard]] Result<> remove_all_but_pages(const Path& data_dir);
[[nodiscard]] Result<> mark_restore_finished(Control& control, std::uint64_t page_count);

}  // namespace tideline::repo
