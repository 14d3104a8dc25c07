#include "node/parts/missing_volume.h"

#include <algorithm>

#include "log/data_folder.h"

namespace tideline {
namespace {

Result<> require_files(const Path& folder, std::string_view suffix) {
  const auto names = path_exists(folder) ? TRY(list_directory(folder)) : std::vector<std::string>();
  if (std::ranges::any_of(names, [&](const std::string& name) { return name.ends_with(suffix); })) return {};
  return fail(ErrorCode::kNotFound, "{} is empty; if it has a volume of its own, mount that",
              folder.string());
}

}  // namespace

Result<> require_volumes(const Control& control) {
  const ControlState state = control.state();
  if (state.condition != Condition::kSound && state.condition != Condition::kRewinding) return {};
  if (std::max({state.log_reached, state.redo, state.ceiling}) > state.log_start)
    TRY(require_files(control.data_dir() / data_folder::kLog, ".log"));
  return state.page_count > 0 ? require_files(control.data_dir() / data_folder::kPages, ".pages")
                              : Result<>();
}

}  // namespace tideline
