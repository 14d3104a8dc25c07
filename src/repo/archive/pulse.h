// What a running primary tells the repository every few seconds, in pulses/<timeline>-<its id>-<count>.
// A copy of a whole shard has the original's id and key, so only this shows that there are two.
//
// Where Repository::keeps_removed(), they are nested, so that no folder ever holds many names. A name in one
// level is a folder of the next:
//
//   pulses-0/<timeline>-<its id>-<count / 16384>
//   pulses-1/<that name>/<timeline>-<its id>-<count / 128>
//   pulses-2/<that name>/<timeline>-<its id>-<count>
//
// A name at the top with "-ended" after it hides the timeline's pulses so far, since they may not be
// removable.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "log/history.h"
#include "repo/store/repository.h"
#include "runtime/folder_identity.h"

namespace tideline::repo {

// Slots are rows, so a loss of log may take one's creation back. Their names here let it be shown as lost.
struct SlotNames {
  std::set<std::string> present;
  std::set<std::string> before_loss;  // Until each that is missing has been saved as lost.
};

struct Pulse {
  History history;
  std::uint64_t count = 0;
  Duration interval{};
  WallTime time;
  Lsn saved;              // At that time, or later.
  Lsn members_need;       // The oldest log that a registered replica lacks.
  bool admitted = false;  // Whether its history may be archived here.
  Timeline rival;         // A primary that it saw while it knew that it still led. Zero if none.
  Lsn archived;           // The repository held the log up to here. Zero if unknown.
  bool moved = false;     // Its rival is only presumed, since none of its shard's nodes is where it was.
  FolderIdentity
      place;  // FolderIdentity::of_path() of its data folder. Its inode is zero if that is unknown.
  Lsn slots_need = Lsn::max();  // The oldest log that a replication slot needs.
  SlotNames slots;
  bool heeds_fence = false;  // No node of 0.6.0, which knows of no fence, can lead its shard.
  bool before_0_6 = false;   // Of its primary's release. It is not stored, but shows by the pulse's length.

  [[nodiscard]] Timeline timeline() const { return history.newest(); }
  [[nodiscard]] bool in_conflict() const { return !admitted || rival != Timeline(); }
  // A pulse that stays the same for this long has stopped.
  [[nodiscard]] Duration silence() const { return 3 * interval; }
  [[nodiscard]] Bytes encode() const;
  static Result<Pulse> decode(ByteView bytes);
};

// The latest of each timeline, oldest timeline first.
struct LastPulses {
  std::vector<Pulse> intact;
  std::vector<Timeline> damaged;
};
[[nodiscard]] Result<LastPulses> read_last_pulses(Repository& repository, const std::stop_token& stop);
// Only the intact ones, so a missing pulse proves nothing. A primary that runs soon replaces a damaged one.
[[nodiscard]] Result<std::vector<Pulse>> read_pulses(Repository& repository, const std::stop_token& stop);
// In place of that timeline's others.
[[nodiscard]] Result<> store_pulse(Repository& repository, const Pulse& pulse, const std::stop_token& stop);
[[nodiscard]] Result<> remove_pulses(Repository& repository, Timeline timeline, const std::stop_token& stop);

// Removes the pulses that a primary without the right to delete has left behind.
[[nodiscard]] Result<> sweep_pulses(Repository& repository, const std::stop_token& stop);

// What the newest primary before that timeline has left for it.
[[nodiscard]] SlotNames inherited_slots(const std::vector<Pulse>& pulses, std::uint64_t timeline,
                                        std::uint64_t last_loss);

// Names the histories and the remedy, if two shards use the repository.
[[nodiscard]] std::optional<std::string> conflict_among(const std::vector<Pulse>& pulses);

// Such as "2-3fa9c1d0", since two copies of a shard count their timelines alike.
[[nodiscard]] std::string name_of(Timeline timeline);
[[nodiscard]] inline std::uint32_t id_prefix_of(Timeline timeline) { return timeline.id >> 32U; }

[[nodiscard]] bool descends(const History& history, Timeline from);

}  // namespace tideline::repo
