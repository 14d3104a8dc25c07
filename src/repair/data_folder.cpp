#include "repair/data_folder.h"

namespace tideline {

Result<> DataFolder::restart_log(Lsn start, const History& history) {
  const Lsn end = log().end();
  close_log();
  // The files go first: after a crash, any that lay past the new start would pass for damage.
  if (start < end) TRY(Log::restart_closed(control(), end, control().state().history));
  TRY(Log::restart_closed(control(), start, history));
  return open_log();
}

}  // namespace tideline
