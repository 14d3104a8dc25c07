#include "pages/replay_target.h"

#include "pages/parts.h"

namespace tideline {

Watermark& ReplayTarget::replayed() const { return parts_.position.replayed; }
Lsn ReplayTarget::redo() const { return parts_.checkpointer.redo().get(); }
bool ReplayTarget::consistent() const { return parts_.position.consistent(); }
std::optional<Error> ReplayTarget::damage() const { return parts_.loader.damage(); }

Lsn ReplayTarget::admit(Lsn position, const std::stop_token& stop) const {
  return parts_.checkpointer.admit_replay(position, stop);
}

bool ReplayTarget::may_omit(const LogSource& source, const Record& record) const {
  return &source == &parts_.log && parts_.logged.needs_no_bytes_of(record);
}

void ReplayTarget::note_dispatched(Lsn end) const { parts_.position.dispatched = end; }
void ReplayTarget::note_caught_up() const { parts_.note_caught_up(EditBudget::Role::kStandby); }

}  // namespace tideline
