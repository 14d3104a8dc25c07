// The moments at which a shard's history did not simply go on. The shard's record lists them, and whatever
// must know whether saved log was given up reads that list.
#pragma once

#include <initializer_list>
#include <optional>

#include "log/history.h"

namespace tideline {

// Each promotion of another site begins a *term*, with a leap of the timeline's number that no run of
// failovers makes. So the number alone says which of two histories replaced the other.
inline constexpr std::uint64_t kTimelinesATerm = 1'000'000;
[[nodiscard]] inline std::uint64_t term_of(Timeline timeline) { return timeline.number / kTimelinesATerm; }
[[nodiscard]] inline std::uint64_t first_timeline_of(std::uint64_t term) {
  return term * kTimelinesATerm + 1;
}
// How many numbers in (`after`, `until`] the site that had `until` may have used.
[[nodiscard]] inline std::uint64_t timelines_between(std::uint64_t after, std::uint64_t until) {
  return std::min(until - after, until % kTimelinesATerm);
}

struct Break {
  enum class Kind : std::uint8_t {
    kLoss,            // An operator accepted that saved log may be gone.
    kAbandonment,     // An election gave up a timeline that had let no client in.
    kRollback,        // A running shard went back.
    kRestore,         // The shard went back to a restored folder, whose free pages are blank.
    kUndoneRollback,  // A node from before a rollback won, so its free pages are not the others'.
    kPromotion,       // It took the place of the shard that it followed, whose last log it may lack.
    kMove,            // The same, but that shard had stopped, and archived all that it acknowledged.
  };

  Kind kind = Kind::kLoss;
  // The claim that made it. Its election may have failed, so no history need have it. The id is zero if the
  // entry comes from a record of 0.6.0.
  Timeline timeline;
  // Where the new history begins. Empty until a timeline is recorded, or if the entry comes from 0.6.0.
  std::optional<Lsn> fork;
  // The timeline that it ended, if all the log that it gave up was read, so that sequences and slots know of
  // that. Empty if some is unread.
  std::optional<Timeline> all_read_of;
  bool follows_forgotten = false;  // The repository knew of an earlier loss that this list lacks.

  [[nodiscard]] bool began(Timeline other) const;
  // Whether a log with this history is from before the break, or from a line that never had it. A later
  // number alone proves nothing, since a recovery that lacks witnesses uses numbers again.
  [[nodiscard]] bool is_missed_by(const History& history) const;
  bool operator==(const Break&) const = default;
};

class Breaks {
 public:
  using Kinds = std::initializer_list<Break::Kind>;
  static constexpr std::size_t kMostEntries = 32;

  [[nodiscard]] const std::vector<Break>& entries() const { return entries_; }  // Oldest first.
  // When the list is full, the oldest goes that is not the newest of its kind.
  void add(const Break& next);
  // For those that were claimed after the timeline `recorded_before`.
  void note_fork(Timeline recorded_before, Lsn fork);

  // These give a break of the zero timeline if there was none.
  [[nodiscard]] Break newest_of(Kinds kinds) const;
  // It may have given up saved log,
  [[nodiscard]] Break last_cut() const;
  // and that may have had commits of clients.
  [[nodiscard]] Break last_loss() const;
  // No node from before it may lead,
  [[nodiscard]] Break last_rollback() const;
  // and each must compare all its pages.
  [[nodiscard]] Break last_restore() const;
  // With or without a loss.
  [[nodiscard]] Break last_promotion() const;
  // The folders were filled from a backup before this timeline began, or an earlier one.
  [[nodiscard]] Break last_refill() const;

  // Of those that may have given up commits, how many have a timeline's number in (`after`, `until`].
  [[nodiscard]] std::uint64_t count_losses(std::uint64_t after, std::uint64_t until) const;
  // Whether a log that leaves the shard's history in `shared`, and ends in `last`, may hold commits that were
  // given up unread.
  [[nodiscard]] bool left_unread(Timeline shared, Timeline last) const;

  bool operator==(const Breaks&) const = default;

 private:
  std::vector<Break> entries_;
};

}  // namespace tideline
