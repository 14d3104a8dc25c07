#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/history.h"
#include "log/origin.h"
#include "runtime/file.h"
#include "runtime/sync.h"

namespace tideline {

class KeptLog;

enum class Condition : std::uint8_t { kSound, kRewinding, kResyncing, kUnusable };

// A file of patches to the page files; see pages/patches.h.
struct PatchFile {
  Lsn goal;   // Of the step of a checkpoint that wrote it.
  Lsn reach;  // Neither the goal nor any patch is past this.
  std::uint64_t bytes;
  std::uint64_t turn;  // Counts the classes of page groups that were repeated.
  std::uint32_t number;
  std::uint32_t checksum;

  bool operator==(const PatchFile&) const = default;
};
static_assert(sizeof(PatchFile) == 40);

// How far an unfinished resync has come; see repair/README.md.
struct ResyncMark {
  std::uint64_t pages = 0;  // The first so many are synced copies of the source's.
  Timeline timeline;        // The source's newest.
  Lsn replay_start;         // Each of those pages holds all changes up to here,
  Lsn newest;               // and none past here.

  bool operator==(const ResyncMark&) const = default;
};
static_assert(sizeof(ResyncMark) == 40);

__extension__ using PositionSum = unsigned __int128;

// All that a node must remember outside its pages and log.
struct ControlState {
  std::string shard_id;  // Empty until the node joins a shard.
  Condition condition = Condition::kSound;
  std::string unusable_because;
  History history;
  Timeline promised;  // The node acknowledges nothing from an older timeline.

  Lsn log_start;          // A record boundary; the node holds no log before it.
  Lsn log_reached;        // The log was durable through here. Only the log sets it.
  Lsn redo;               // Every change before it is synced in the page files or their patches (I4).
  Lsn ceiling;            // No page changed by this log is on disk past it, and the log reaches it (I3).
  Lsn consistency_point;  // No copied page is past it; the log may end below it.
  Lsn rewind_from;        // While rewinding: the earliest fork that pages were copied for.
  std::uint64_t page_count = 0;              // The page files were synced at this length.
  std::vector<PatchFile> patches;            // Oldest first.
  std::vector<PositionSum> version_digests;  // See pages/version_digests.h.
  std::optional<ResyncMark> resync_mark;
  std::optional<Origin> origin;  // Until every member is whole.
  // The node has leapt over log. Any page that changed past here may be out of date, or torn; see
  // pages/gap.h.
  std::optional<Lsn> gap_from;

  [[nodiscard]] bool lacks_pages() const { return origin && origin->page_count > 0; }
  [[nodiscard]] bool is_read_only() const { return origin && origin->read_only; }
  void note_whole() {
    if (origin) origin->page_count = 0;
  }
  bool operator==(const ControlState&) const = default;
};

// A data folder: its lock, and its control file. Thread-safe.
class Control {
 public:
  // What to do with a state that is damaged, or missing beside pages or log.
  enum class IfDamaged : bool {
    kFail,         // With kCorrupt.
    kAwaitResync,  // Start anew as unusable. To its shard, such a node is one with an empty disk.
  };

  // Creates the folder and an empty state where there is none. kConflict if another process has the folder.
  static Result<std::unique_ptr<Control>> open(const Path& data_dir, IfDamaged if_damaged = IfDamaged::kFail);
  // Looks without the lock.
  static Result<ControlState> peek(const Path& data_dir);
  virtual ~Control() = default;

  [[nodiscard]] virtual const Path& data_dir() const = 0;
  [[nodiscard]] virtual ControlState state() const = 0;
  // Atomic, durable on return, and possible on a full disk.
  [[nodiscard]] virtual Result<> update(const std::function<void(ControlState&)>& change) = 0;
  [[nodiscard]] virtual KeptLog& kept() const = 0;
};

[[nodiscard]] inline Result<> drop_resync_mark(Control& control) {
  if (!control.state().resync_mark) return {};
  return control.update([](ControlState& state) { state.resync_mark.reset(); });
}

}  // namespace tideline
