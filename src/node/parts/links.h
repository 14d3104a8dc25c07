// A node's ways to the rest of its shard: etcd, the other members and the repository. Thread-safe.
#pragma once

#include "node/parts/following.h"
#include "node/parts/settings_keeper.h"
#include "node/peers/notice_file.h"
#include "node/peers/peer_watch.h"
#include "node/peers/peers.h"
#include "node/peers/record_cache.h"
#include "node/peers/strays.h"
#include "node/repository/repository_link.h"
#include "replication/peer_server.h"
#include "runtime/promise.h"
#include "shard/losses.h"

namespace tideline {

class Links {
 public:
  // See RecordCache for the last two.
  Links(const Config& given, std::string shard_id, std::function<void(const ShardRecord&)> on_read)
      : config(given), settings(given), records(given, std::move(shard_id), std::move(on_read)) {}

  // For the role thread, once it knows the shard's id.
  [[nodiscard]] Result<> join(const std::string& shard_id, Incarnation incarnation);
  // For a command that counts this node's own report, which shows no log for a while after join().
  [[nodiscard]] Result<> await_own_report() const;
  [[nodiscard]] bool is_member(const ShardRecord& record) const {
    return record.has(config.name, config.peer_address);
  }

  const Config& config;  // As at the start.
  SettingsKeeper settings;
  RecordCache records;
  NoticeFile notice{config.data_dir};
  Strays strays;
  Following following;
  std::atomic<bool> address_confirmed = false;  // See identity.h.
  std::atomic<bool> address_was_taken = false;  // Another process has answered at it.

  // Archived log that the record could not account for. The repository may not show it a second time.
  Mutex unexplained_mutex;
  ArchivedLog unexplained;

  // Set by join(). Other threads must see `joined` first.
  std::unique_ptr<PeerServer> peer_server;
  std::unique_ptr<Peers> peers;
  std::unique_ptr<PeerWatch> others;
  RepositoryLink repo{config};
  std::atomic<bool> joined = false;
  const Promise<bool> report_is_whole;
};

}  // namespace tideline
