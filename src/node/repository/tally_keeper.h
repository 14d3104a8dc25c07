#pragma once

#include "node/peers/peers.h"
#include "node/peers/record_cache.h"
#include "node/repository/boot.h"
#include "node/repository/home.h"
#include "node/repository/tally_file.h"
#include "repo/store/tally.h"

namespace tideline {

// Keeps a node's repo::Tally up with the primary's, and over restarts. Thread-safe.
class TallyKeeper {
 public:
  using Seen = TallyFile::Seen;

  TallyKeeper(const Config& config, const std::string& shard_id, RecordCache& records, Peers& peers);

  [[nodiscard]] const std::shared_ptr<repo::Tally>& tally() const { return tally_; }
  [[nodiscard]] const std::shared_ptr<repo::Tally>& tally_of_second() const { return tally_of_second_; }
  // Before a node follows, since it may lead a moment later. Only its first leader is asked at once.
  [[nodiscard]] Result<> hear_from(const Member& leader, Timeline timeline, const std::stop_token& stop);

  // For Request::kTally.
  [[nodiscard]] Bytes answer(bool leads_without_archive) const;

  // The tally must already have the count of that look.
  void hear_seen(Seen seen);
  [[nodiscard]] Seen heard_seen() const;
  // It rises once that count is on this node's disk. So the node takes no copy for the repository that lacks
  // log which it has deleted, even after a crash. Zero if nothing has been heard.
  [[nodiscard]] Lsn seen_in(Timeline timeline) const;
  // Where a primary looks on from after a restart. No node deletes log that has not been seen, but a new
  // node's log may begin past that.
  [[nodiscard]] Lsn seen_at_least(Lsn log_start) const;

  // Has the primary call Repository::outdate_copies(), and learns the count.
  [[nodiscard]] Result<> ask_to_count_up(const Member& primary, const std::stop_token& stop);

  // Whether a primary, this node or one that it followed, knew that the shard had never archived. Unless the
  // node has heard of an archive since, it has deleted no log since either.
  [[nodiscard]] bool began_without_archive() const { return began_without_archive_; }
  void note_no_archive() { began_without_archive_ = true; }

  [[nodiscard]] Home& home() { return home_; }
  // Whether this node, and every member that answers, is in a new home.
  [[nodiscard]] bool all_have_moved(const std::stop_token& stop);
  // Whether its machine, and that of every member that answers, has booted since Boot was last settled.
  [[nodiscard]] bool all_have_booted(const std::stop_token& stop);
  void settle_boot() const { boot_.hear(Boot::State::kSettled); }

 private:
  void run(const std::stop_token& stop);
  void ask_shard(const std::stop_token& stop);
  void canvass(const ShardRecord& record, const std::stop_token& stop);
  Result<> ask(const Member& member, const std::stop_token& stop);

  const Config& config_;
  RecordCache& records_;
  Peers& peers_;
  const std::shared_ptr<repo::Tally> tally_;
  const std::shared_ptr<repo::Tally> tally_of_second_;
  const Result<TallyFile> found_ = TallyFile::read(config_.data_dir);
  const TallyFile earlier_ = found_.value_or(TallyFile());  // As heard before this node's restart.
  const Boot boot_;
  Home home_{config_.data_dir};
  std::atomic<bool> began_without_archive_ = false;
  std::atomic<bool> has_followed_ = false;
  std::atomic<bool> has_canvassed_ = false;
  mutable Mutex mutex_;  // Guards the next four.
  Member leader_;        // The last one followed. Without etcd, the record may not name it.
  Timeline leaders_timeline_;
  Seen heard_seen_;
  Seen stored_seen_;
  Doorbell heard_;
  Task task_;
};

}  // namespace tideline
