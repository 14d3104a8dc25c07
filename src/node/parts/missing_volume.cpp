#include "node/parts/missing_volume.h"

#include <algorithm>

#include "log/data_folder.h"
#include "repair/staged_rollback.h"

namespace tideline {
namespace {

Result<> require_files(const Path& folder, std::string_view suffix) {
  const auto names = path_exists(folder) ? TRY(list_directory(folder)) : std::vector<std::string>();
  if (std::ranges::any_of(names, [&](const std::string& name) { return name.ends_with(suffix); })) return {};
  return fail(ErrorCode::kNotFound, "{} is empty; if it has a volume of its own, mount that",
              folder.string());
}

// An idle node's log may begin at its very end. Only one that was just restarted there has no segment yet,
// and that is at or below the consistency point, or in a rewind.
bool has_retired_log(const ControlState& state) {
  return state.condition == Condition::kSound && state.log_start > state.consistency_point;
}

bool trusts_its_files(const ControlState& state) {
  if (state.condition == Condition::kUnusable) return StagedRollback::is_half_applied(state);
  return state.condition == Condition::kSound || state.condition == Condition::kRewinding;
}

}  // namespace

Result<> require_log_volume(const Control& control) {
  const ControlState state = control.state();
  const Path log = control.data_dir() / data_folder::kLog;
  const bool had_segments = std::max({state.log_reached, state.redo, state.ceiling}) > state.log_start ||
                            (has_retired_log(state) && !path_exists(log / data_folder::kKeepsRecords));
  return trusts_its_files(state) && had_segments ? require_files(log, ".log") : Result<>();
}

Result<> require_volumes(const Control& control) {
  TRY(require_log_volume(control));
  const ControlState state = control.state();
  if (!trusts_its_files(state) || state.page_count == 0) return {};
  return require_files(control.data_dir() / data_folder::kPages, ".pages");
}

}  // namespace tideline
