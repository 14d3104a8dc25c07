// What the members of a shard ask each other, beside streaming log and copying pages.
#pragma once

#include "replication/peer.h"
#include "shard/election.h"

namespace tideline {

// A new request gives its payload and its answer tagged fields; see base/fields.h.
enum class Request : MessageType {
  kProbe = 1,        // The generation of a leader's record, or nothing; gives a NodeReport.
  kFence = 2,        // A Fence; gives a NodeReport, made after the promise.
  kAwaitLeader = 3,  // Gives a NodeReport, once the node's campaign has reached streaming or ended.
  kReadLog = 4,      // A LogRequest; gives whole records.
  kTakeOver = 5,     // The Timeline to take over from, or nothing; gives nothing, once the node is primary.
  kStartBackup = 6,  // A repo::BackupRequest as JSON; gives nothing.
  kBackupProgress = 7,    // A backup's id; gives a repo::BackupProgress as JSON.
  kWhoAnswers = 8,        // A member's name; gives the Incarnation at its address.
  kTryDisk = 9,           // A Resource and the Work for that disk; gives nothing if it was done in time.
  kTryProcessor = 10,     // Gives try_processor().
  kNotice = 11,           // See shard/notice.h; gives a NodeReport, once that notice is durable.
  kRuleOutRivals = 12,    // Gives nothing, once the primary has done that anew.
  kCallBack = 13,         // The asker's name; gives nothing, once the node has got kLargeAnswer from that.
  kLargeAnswer = 14,      // Gives large_packet().
  kMissedLog = 17,        // See answer_about_missed_log().
  kHelpBackup = 20,       // See repo::BackupRunner::help().
  kConfirmSaved = 21,     // Gives Leader::confirmed_saved().
  kHurryArchive = 22,     // Gives nothing, once all that is saved is archived, or after some seconds.
  kStopWrites = 23,       // The name of a node that prepares a rollback; gives nothing. See write_stop.h.
  kRoomToGoBack = 24,     // A rollback's fork; gives nothing if the disk has room to follow it.
  kKeptRecords = 25,      // See answer_about_kept().
  kPassLostNumbers = 26,  // See roles/lost_numbers.h; gives nothing.
  kRollbackFence = 27,    // As kFence and kCloseForRollback. 0.6.0 sends it once its rollback is recorded.
  kMayServe =
      28,  // The Tenure that a standby follows; gives nothing. For these three, see roles/rollback_fence.h.
  kPermissions = 29,       // Gives Permissions.
  kCloseForRollback = 32,  // The Tenure that ends, or none for a trial; gives nothing once clients are out.
  kTally = 30,             // Gives repo::Tally::known(), whether it may make a repository, and Home::state().
  kSettings = 31,          // See SettingsKeeper::answer().
  kOrigin = 40,            // Gives an Origin; see roles/shared_origin.h.
  kSlots = 50,             // See changes::SlotService::answer().
};

struct Fence {
  Timeline timeline;
  std::string claimant;
};

struct Tenure {
  Timeline timeline;
};

struct Permissions {
  Timeline timeline;                             // Of the primary that gave them.
  std::map<std::string, Incarnation> processes;  // The last of each standby.
};

struct LogRequest {
  Lsn from;
  Lsn limit;
};

[[nodiscard]] Bytes encode(const NodeReport& report, FeatureLevel reader = kOwnLevel);
[[nodiscard]] Bytes encode(const Fence& fence);
[[nodiscard]] Bytes encode(const Tenure& tenure);
[[nodiscard]] Bytes encode(const Permissions& permissions);
[[nodiscard]] Bytes encode(const LogRequest& range);
[[nodiscard]] Result<NodeReport> decode_report(ByteView bytes);
[[nodiscard]] Result<Fence> decode_fence(ByteView bytes);
[[nodiscard]] Result<Timeline> decode_tenure(ByteView bytes);
[[nodiscard]] Result<Permissions> decode_permissions(ByteView bytes);
[[nodiscard]] Result<LogRequest> decode_log_request(ByteView bytes);

}  // namespace tideline
