#pragma once

#include <memory>
#include <string>

#include "repo/backup/manifest.h"

namespace tideline::repo {

// A restore believes that a page which an incremental lacks is as its parent has it. This asks the log
// instead: kCorrupt unless the backup holds every edit between its parent's start and its own.
[[nodiscard]] Result<> check_against_log(const std::shared_ptr<Repository>& repository, const std::string& id,
                                         const BackupPlan& plan, const History& history,
                                         const std::stop_token& stop);

}  // namespace tideline::repo
