// The least that brings a data folder under a primary's history. A pure function; executor.h does it.
#pragma once

#include <optional>

#include "log/breaks.h"
#include "log/control.h"
#include "repair/absence.h"

namespace tideline {

struct PrimaryFacts {
  History history;  // Its newest timeline is the primary's own.
  Lsn log_start;
  Lsn log_end;
  Lsn saved;
  Lsn needed_by_others;         // The archive and the other members have all log before this.
  std::optional<Lsn> archived;  // Empty without an archive.
  bool starved = false;  // No standby saves its writes, so pages that it changed lately cannot leave it.

  // It saves nothing of its timeline before that is recorded.
  [[nodiscard]] bool recorded() const {
    return !history.entries().empty() && saved > history.entries().back().start;
  }
};

enum class ResyncCause : std::uint8_t {
  kNone,
  kAsked,
  kLogGone,  // What follows this node's log is nowhere to be had.
};

struct RepairFacts {
  ControlState state;
  std::optional<Lsn> log_end;  // Empty when the log cannot be opened.
  PrimaryFacts primary;
  Breaks breaks;  // The shard record's.
  ResyncCause resync = ResyncCause::kNone;
  std::uint64_t cache_bytes = 0;
  std::uint64_t redo_distance = 0;
  std::optional<Absence> absence;  // See worth_surveying(). Without it, the missed log is replayed.
};

// Which pages are copied. In the order of cost.
enum class PagesToCopy : std::uint8_t {
  kNone,
  kChanged,    // Catching up: those that changed since its redo pointer.
  kDiverged,   // A rewind: those that it changed past the fork.
  kDiffering,  // A resync or a clone: there is no log to go by.
};

struct RepairPlan {
  PagesToCopy pages = PagesToCopy::kNone;
  Lsn fork;           // Its log is the primary's up to here.
  bool cuts = false;  // It has log past that.
  // The log follows the primary's while pages are copied, so the node can save the writes that the copy waits
  // for.
  bool log_first = false;
  // A restore leaves free pages blank, so its pages take no log from before it, and must not mix with these.
  bool predates_restore = false;
  bool follows_rollback = false;  // The rewind goes by page versions too.
  // A resync: the pages before its mark are valid under the primary's history. A rewind: its log is cut
  // already.
  bool resumes = false;
  bool waits_for_record = false;  // Nothing may be done before the primary's timeline is recorded.
  Lsn log_from;                   // Where a new log starts at the latest.
  CatchUpCosts costs;             // Where both were weighed.
};

// Plan again after each repair, until no pages are to be copied.
[[nodiscard]] RepairPlan plan_repair(const RepairFacts& facts);

// Whether the node is so far behind that it should find out `absence`, and plan again.
[[nodiscard]] bool worth_surveying(const RepairFacts& facts);

// Whether pages on disk may lie past the fork from `target`, or a rewind is unfinished.
[[nodiscard]] bool needs_rewind(const ControlState& state, const History& target);

}  // namespace tideline
