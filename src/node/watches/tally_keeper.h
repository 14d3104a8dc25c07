#pragma once

#include "node/peers/peers.h"
#include "node/peers/record_cache.h"
#include "repo/tally.h"

namespace tideline {

// Keeps a node's repo::Tally up with the primary's, and over restarts. Thread-safe.
class TallyKeeper {
 public:
  TallyKeeper(const Config& config, RecordCache& records, Peers& peers);

  [[nodiscard]] const std::shared_ptr<repo::Tally>& tally() const { return tally_; }
  // Before a node follows, since it may lead a moment later. Only its first leader is asked.
  [[nodiscard]] Result<> hear_from(const Member& leader, const std::stop_token& stop);

  // Whether a primary has said, since this node started, that the shard had never archived. All log that the
  // node has had since is still there, unless it has heard of an archive.
  [[nodiscard]] bool primary_had_no_archive() const { return primary_had_no_archive_; }

 private:
  void run(const std::stop_token& stop);
  void ask_shard(const std::stop_token& stop);
  // kUnsupported from a node of 0.3.0.
  Result<> ask(const Member& member, const std::stop_token& stop);

  const Config& config_;
  RecordCache& records_;
  Peers& peers_;
  const std::shared_ptr<repo::Tally> tally_;
  std::atomic<bool> primary_had_no_archive_ = false;
  std::atomic<bool> has_followed_ = false;
  std::atomic<bool> has_canvassed_ = false;
  std::atomic<std::uint64_t> unaware_timeline_ = 0;  // One whose primary is of 0.3.0, and keeps no tally.
  Doorbell heard_;
  Task task_;
};

}  // namespace tideline
