// What `restore` and `cluster up --from-repo` share.
#pragma once

#include "cli/command.h"

namespace tideline::cli {

struct TargetFlags {
  std::optional<Lsn> lsn;
  std::optional<WallTime> time;
  std::string name;
};

// --to-lsn, --to-time and --to-name.
void add_target_options(Command& command, TargetFlags& target);

// Restores from `source.repo`, showing the plan and the progress on standard error.
[[nodiscard]] Result<> restore_into(const Config& source, const TargetFlags& target, const Path& data_dir);

}  // namespace tideline::cli
