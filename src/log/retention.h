// Decides which log may be deleted, on every node in every role (I12).
//
// R1. Log goes only when it is archived, behind the redo pointer, and behind every live Hold.
// R2. The floor only rises. hold() and raise_floor() share one lock, so a backup either gets its log
//     or is refused before it starts.
//
// Thread-safe, and does no I/O. Holds live in memory, and nothing counts as archived at first: after
// a start, retake the holds, then call set_archived(). All positions are record boundaries.
#pragma once

#include <list>
#include <mutex>
#include <string>
#include <vector>

#include "base/ids.h"
#include "runtime/sync.h"

namespace tideline {

class Retention {
 public:
  struct Need {
    std::string owner;  // As operators see it: "archive", "checkpoint", "standby n2", ...
    Lsn from;
  };

  // Releases on destruction, and must not outlive the log.
  class Hold {
   public:
    Hold() = default;
    Hold(Hold&& other) noexcept { *this = std::move(other); }
    Hold& operator=(Hold&& other) noexcept;
    ~Hold();

    // Either way, but never below the floor.
    void move_to(Lsn from);
    [[nodiscard]] Lsn position() const;
    explicit operator bool() const { return retention_ != nullptr; }

   private:
    friend class Retention;
    Retention* retention_ = nullptr;
    std::list<Need>::iterator need_;
  };

  explicit Retention(Lsn floor) : floor_(floor) {}

  // kNotFound when `from` is below the floor.
  [[nodiscard]] Result<Hold> hold(std::string owner, Lsn from);
  // Holds all the log that is left.
  [[nodiscard]] Hold hold_all(std::string owner);
  // Only rises. Pass Lsn::max() on a shard without an archive.
  void set_archived(Lsn archived);
  // What was archived past `fork` belongs to a history that has been given up.
  void cut_archived(Lsn fork);

  // Everyone who needs log, the one who needs the oldest first.
  [[nodiscard]] std::vector<Need> needs() const;

  // For the log itself. What raise_floor() would give now.
  [[nodiscard]] Lsn deletable(Lsn redo);
  // For the log itself. Gives the new floor; what lies below it may be deleted.
  [[nodiscard]] Lsn raise_floor(Lsn redo);
  // For the log itself, when it drops everything and continues at `start`.
  void restart_at(Lsn start);

 private:
  Hold add(std::string owner, Lsn from);
  [[nodiscard]] Lsn oldest_needed() const;

  mutable Mutex mutex_;  // Guards all below.
  std::list<Need> holds_;
  Lsn archived_;
  Lsn redo_;
  Lsn floor_;
};

}  // namespace tideline
