// What the sessions of one node do with slots. Any node serves them, and has the primary make the changes.
#pragma once

#include "changes/replication_command.h"
#include "changes/saved_log.h"
#include "changes/slot_lease.h"

namespace tideline::changes {

// A node's ways to the rest of its shard.
struct SlotLinks {
  std::string node;
  std::uint64_t log_limit = UINT64_MAX;
  // Calls SlotService::answer() there.
  std::function<Result<Bytes>(ByteView request, Instant deadline, const std::stop_token&)> ask_primary;
  std::function<sql::PastLoss()> past_loss;
  OpenArchive open_archive;  // These two are empty without a repository.
  FindArchiveStart find_archive_start;
};

// Outlives the sessions. Thread-safe.
class SlotService final : public sql::ReplicationSlots {
 public:
  SlotService(txn::Database& database, SlotLinks links) : database_(database), links_(std::move(links)) {}

  // Once the database is writable.
  [[nodiscard]] Result<> lead(SlotKeeper::Tenure tenure);
  // Null until then.
  [[nodiscard]] SlotKeeper* keeper() const { return keeper_; }
  [[nodiscard]] Result<Bytes> answer(ByteView request, const std::stop_token& stop);
  // Fails every wait for the primary or for a standby, now and later.
  void interrupt() { interrupted_.request_stop(); }

  void admit(sql::Runtime& session) override;
  [[nodiscard]] bool is_command(std::string_view text) const override { return is_replication_command(text); }
  void run_command(sql::Runtime& session, std::string_view text, bool in_block) override;
  void begin_request(sql::Runtime& session) override;
  std::vector<Slot> list(sql::Runtime& session) override;
  [[nodiscard]] std::uint64_t log_limit() const override { return links_.log_limit; }
  [[nodiscard]] sql::PastLoss past_loss() const override { return links_.past_loss(); }
  Lsn create(sql::Runtime& session, std::string_view name, std::string_view plugin, bool temporary) override;
  Lsn advance(sql::Runtime& session, std::string_view name, Lsn to) override;
  void drop(sql::Runtime& session, std::string_view name) override;
  void import_snapshot(sql::Runtime& session, std::string_view name) override;
  void end_session(std::uint32_t session) noexcept override;

 private:
  using Lease = std::shared_ptr<SlotLease>;
  struct Export {
    explicit Export(txn::Database& database) : transaction(database) {}

    std::string name;
    txn::Transaction transaction;
    txn::Snapshot snapshot;
  };
  // What a session keeps between requests.
  struct Belongings {
    std::map<std::string, Lease, std::less<>> temporary_slots;
    std::shared_ptr<Export> exported;
  };

  // Each gives its tag.
  std::string_view run(sql::Runtime& session, const IdentifySystem& command);
  std::string_view run(sql::Runtime& session, const CreateSlot& command);
  std::string_view run(sql::Runtime& session, const AlterSlot& command);
  std::string_view run(sql::Runtime& session, const DropSlot& command);
  std::string_view run(sql::Runtime& session, const StartReplication& command);

  // `take_snapshot` gives the position at which the slot is to begin. Optional.
  Lsn create(sql::Runtime& session, const CreateSlot& command, const std::function<Lsn()>& take_snapshot);
  [[nodiscard]] Lease take(sql::Runtime& session, std::string_view name);
  [[nodiscard]] Lease own_temporary(sql::Runtime& session, std::string_view name);
  [[nodiscard]] SlotRequest request_of(sql::Runtime& session, SlotRequest::Kind kind,
                                       std::string_view name) const;
  // Waits until the deadline for another holder to go. Also gives when it last asked.
  std::pair<Slot, Instant> insist(sql::Runtime& session, const SlotRequest& request, Instant deadline);
  [[nodiscard]] Lease lease(sql::Runtime& session, const SlotRequest& request);
  [[nodiscard]] Result<Slot> ask(SlotRequest request, Instant deadline, const std::stop_token& stop);
  void give_back(const Slot& slot);
  // False if no primary answered.
  [[nodiscard]] bool try_release(const Slot& slot, const std::stop_token& stop);
  void release_owed(const std::stop_token& stop);
  void await_replay(sql::Runtime& session, Lsn position) const;
  void require_own_history(const Slot& slot) const;
  [[nodiscard]] StreamAccount account_of(sql::Runtime& session);

  txn::Database& database_;
  const SlotLinks links_;
  const std::uint64_t run_ = random_id() >> 32 | 1;  // The upper half of its sessions' tokens.
  std::stop_source interrupted_;
  StreamPool stream_pool_;
  std::unique_ptr<SlotKeeper> owned_keeper_;
  std::atomic<SlotKeeper*> keeper_ = nullptr;
  std::uint64_t led_timeline_ = 0;  // Set before keeper_.

  Mutex mutex_;
  std::map<std::int64_t, Belongings> sessions_ GUARDED_BY(mutex_);

  Mutex owed_mutex_;
  std::map<std::uint64_t, Slot> owed_ GUARDED_BY(owed_mutex_);  // Releases that no primary took, by token.
  Task releaser_ GUARDED_BY(owed_mutex_);                       // Once there was one.
};

}  // namespace tideline::changes
