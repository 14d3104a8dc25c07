#pragma once

#include "node/parts/standing.h"
#include "node/peers/peer_watch.h"
#include "node/peers/record_cache.h"
#include "node/watches/gauges.h"
#include "node/watches/load_trial.h"

namespace tideline {

// Judges this node against its peers, publishes the verdict in its report, and moves the primary's role away
// from it if that would help. It works beside the role thread, which a hung disk may hold.
class HealthWatch {
 public:
  HealthWatch(const Config& config, Storage& storage, Standing& standing, RecordCache& records, Peers& peers,
              PeerWatch& others);

 private:
  void watch(const std::stop_token& stop);
  // The saved position of a primary that has flushed more, or zero.
  [[nodiscard]] Lsn unsaved_from();
  void publish(const Chart& chart, const std::optional<Symptom>& symptom);
  void relieve(const std::stop_token& stop);
  // Gives the reason why the role stays, if it does.
  [[nodiscard]] Result<> give_way(const Symptom& symptom, const std::stop_token& stop);
  [[nodiscard]] Result<> try_processor_of(const Member& successor, const Load& load,
                                          const std::stop_token& stop);
  [[nodiscard]] Result<> try_disk_of(const Member& successor, const Symptom& symptom,
                                     const std::stop_token& stop);

  void try_own_disk(const Symptom& symptom);

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  RecordCache& records_;
  Peers& peers_;
  PeerWatch& others_;

  std::atomic<Instant> gave_way_at_{};
  std::atomic<Instant> leads_since_ = kNever;
  std::atomic<int> times_given_way_ = 0;
  std::atomic<bool> inherited_ = false;  // It took over from a limping primary, and has not been well since.
  std::atomic<Lsn> stuck_at_{};          // Saving has stood still there for a timeout.
  std::atomic<Lsn> choked_at_{};         // And its link was then found to drop large packets.
  Instant well_enough_at_;               // The first task's.
  Instant next_trial_;                   // This and the next are the second's.
  Instant next_processor_trial_;
  Duration trial_gap_{};
  LoadTrial load_trial_{config_};  // The first task's.
  Doorbell verdict_;
  Doorbell own_trial_passed_;
  std::atomic<bool> trying_own_disk_ = false;
  Task own_trial_;
  Task watcher_;
  Task reliever_;
};

}  // namespace tideline
