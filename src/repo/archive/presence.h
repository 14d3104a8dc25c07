#pragma once

#include <functional>
#include <map>
#include <memory>

#include "repo/archive/archive_index.h"
#include "repo/archive/clock_watch.h"
#include "repo/archive/pulse.h"
#include "repo/archive/second_look.h"
#include "runtime/task.h"

namespace tideline::repo {

// Keeps a primary's pulse and tally, and watches the others'. Destruction is prompt.
class Presence {
 public:
  struct Primary {
    History history;
    std::uint64_t lossy_timeline = 0;  // Older ones were given up by an operator.
    Duration interval = 2s;
    std::function<Lsn()> saved;
    std::function<Lsn()> members_need;
    // Succeeds only if the node still led its own shard at some time after the call began.
    std::function<Result<>(const std::stop_token&)> confirm_role;
    std::function<Lsn()> archived;  // By its own archiver. Optional.
    std::function<Lsn()> log_end;   // Without it, `saved` stands in.
    std::function<WallTime()> wall_clock = wall_now;
    // Both are optional. Whether no node is where it was, and the word that this is the shard all the same.
    std::function<bool(const std::stop_token&)> all_have_moved;
    std::function<void()> settle;
    FolderIdentity place;            // See Pulse.
    std::optional<Lsn> seen_before;  // With `archived`, this gives it a SecondLook.
    SecondLook::OldestLog oldest_log;
    // Optional. Until it knows, what its predecessors said holds.
    std::function<std::optional<Lsn>()> slots_need;
    std::function<void(Lsn)> slots_are_spared;  // Optional. Hears that need once it is stored.
    // Optional. Runs before each pulse of a history that may be archived.
    std::function<Result<>(const std::stop_token&)> protect_original;
    // Optional. Gives the names for a pulse, once it can, and takes those of the last. `hurry` asks for
    // another.
    std::function<std::optional<SlotNames>(const SlotNames& last, std::stop_source hurry)> name_slots;
    std::uint64_t last_loss = 0;      // Saved log of older timelines may have been given up.
    std::uint64_t last_rollback = 0;  // Archived log of older timelines may have been given up.
    // Optional. Whether every machine has booted since the shard last knew that it is no copy.
    std::function<bool(const std::stop_token&)> all_have_booted;
    bool takes_over = false;            // Its term began with a promotion; see fence.h.
    std::function<bool()> heeds_fence;  // Optional. See Pulse.
  };

  Presence(std::shared_ptr<Repository> repository, Primary primary);

  // See SecondLook.
  [[nodiscard]] Lsn seen() const { return second_look_ ? second_look_->seen() : Lsn(); }
  [[nodiscard]] bool wait_for_second_look(Lsn to, Instant deadline, const std::stop_token& stop) {
    return !second_look_ || second_look_->wait(to, deadline, stop);
  }

  // Another shard was promoted in this one's place. It leaves no more pulses then.
  [[nodiscard]] bool fenced() const { return fenced_; }

  // Why the pulse, the count or the second look has not worked for that long. Archived log is kept meanwhile.
  [[nodiscard]] std::optional<Error> failure(Duration at_least = 5s) const;

 private:
  // An earlier primary of this shard, or else the original of which this one is a copy.
  struct Watched {
    std::uint64_t first_count;
    std::uint64_t count;
    Duration changed_at;  // See watched_for_.
  };

  void run(const std::stop_token& stop);
  void rest_until(Instant due, const std::stop_token& stop) const;
  void keep_tally(const std::stop_token& stop);
  // False if no pulse is due, since the node may not be the primary.
  Result<bool> beat(const std::stop_token& stop);
  // Whether the history that the repository has until now shows no sign of life.
  Result<bool> has_fallen_silent(ArchiveIndex& archive);
  Result<bool> may_claim(ArchiveIndex& archive, const std::stop_token& stop) const;
  [[nodiscard]] bool may_be_predecessor(const Pulse& pulse) const;
  [[nodiscard]] Result<bool> was_dismissed(Timeline timeline, const std::stop_token& stop) const;
  // The last timeline that the repository has from before every node moved. Zero unless that is in doubt.
  Result<Timeline> possible_original(const std::stop_token& stop);
  // Gives a rival, if there is one.
  Result<Timeline> look_at_others(const std::stop_token& stop);

  const std::shared_ptr<Repository> repository_;
  const Primary primary_;
  Pulse pulse_;
  bool knows_slots_ = false;
  std::stop_source hurry_;
  ClockWatch clock_;
  bool in_conflict_ = false;
  std::atomic<bool> fenced_ = false;
  std::map<Timeline, Watched> watched_;
  std::vector<Timeline> silent_;  // Predecessors and dismissed rivals, whose pulses are to go.
  bool others_run_ = false;
  Instant last_look_ = now();
  Duration watched_for_{};         // Silence is measured by this, to which a look adds at most one interval.
  Duration last_heard_{};          // Of any other primary.
  std::optional<Lsn> others_end_;  // Of their archive, at the last look.
  Trouble pulse_trouble_{"leaving the primary's pulse"};
  Trouble count_trouble_{"counting up"};
  Mutex mutex_;
  CondVar pulsed_;
  bool tally_due_ = false;  // Guarded by mutex_.
  std::unique_ptr<SecondLook> second_look_;
  Task tally_task_;
  Task task_;
};

}  // namespace tideline::repo
