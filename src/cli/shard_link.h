// A command's way to a shard: its record in etcd, and its nodes' admin API.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/local_shard.h"
#include "node/admin/client.h"
#include "shard/record.h"
#include "shard/sites.h"

namespace tideline::cli {

using admin::Json;

// Who runs this command, by the environment. Under sudo, that is who asked for it.
[[nodiscard]] const std::string& caller();
[[nodiscard]] Member member_of(const Config& node);

struct NodeView {
  Member member;
  Json status;            // The node's own report; null if it gave none.
  std::string silence;    // Why it gave none.
  bool mistrust = false;  // It runs, but one side refuses the other's credentials or release.
  bool stopped = false;   // Its machine says that it does not run.
  bool too_old = false;   // It runs 0.5.0 or earlier, which is the cause of the mistrust.

  [[nodiscard]] bool answers() const { return !status.is_null(); }
  [[nodiscard]] std::string state() const {
    return answers() ? status.value("state", "") : mistrust ? "unknown" : "down";
  }
  [[nodiscard]] bool serves() const { return state() == "primary" || state() == "standby"; }
  // It has skipped log, and cannot lead until it is whole.
  [[nodiscard]] bool has_gap() const { return answers() && status.value("has_gap", false); }
  // Zero for a silent node.
  [[nodiscard]] Lsn position(const char* field) const;
  // Its timeline's number, and what it has flushed.
  [[nodiscard]] std::pair<std::uint64_t, Lsn> log_tip() const {
    return {answers() ? status.value("timeline", std::uint64_t{0}) : 0, position("flushed_lsn")};
  }
  [[nodiscard]] std::optional<ShardRecord> remembered_record() const;
  [[nodiscard]] std::uint64_t remembered_generation() const {
    return remembered_record().value_or(ShardRecord{}).generation;
  }
  // The state with its cause, such as "n2 is down: connection refused".
  [[nodiscard]] std::string describe() const;
};

// The shard at one moment, as far as it could be seen.
struct Survey {
  std::optional<ShardRecord> record;  // From etcd, or else the newest that a node remembers.
  std::optional<Error> etcd_error;
  std::vector<NodeView> nodes;

  // The node that serves as primary on the newest timeline; null if none does.
  [[nodiscard]] const NodeView* primary() const;
  [[nodiscard]] bool follows() const { return record && !record->follows.empty(); }
  // Whether there may be a primary that this command cannot talk to.
  [[nodiscard]] bool primary_is_hidden() const;
  // The errors of these three say what to do next.
  [[nodiscard]] Result<const NodeView*> require_primary() const;
  [[nodiscard]] Result<const NodeView*> require_member(std::string_view name) const;
  [[nodiscard]] Result<const NodeView*> require_answering(std::string_view name) const;
  // To the other nodes, one of a release that is too old looks dead, though it may well be saving writes.
  // For a change of the record, which needs no primary.
  [[nodiscard]] Result<Member> best_to_ask() const;
  [[nodiscard]] Result<> require_no_old_release() const;
};

// Thread-safe.
class ShardLink {
 public:
  static Result<ShardLink> open(const ShardChoice& choice);
  static Result<ShardLink> open(Config config);

  [[nodiscard]] const Config& config() const { return config_; }
  // Empty unless the shard was made by `cluster up` and named by --dir.
  [[nodiscard]] const std::optional<LocalShard>& local() const { return local_; }
  [[nodiscard]] ShardStore& store() const { return *store_; }

  // Asks etcd and every node at once. It takes a few seconds at most, whoever is down or frozen.
  [[nodiscard]] Survey survey() const;
  // Every node that etcd, these settings or any node that answers takes for a member, since each may be out
  // of date.
  [[nodiscard]] std::vector<NodeView> roll_call() const;
  [[nodiscard]] NodeView look_at(const Member& member) const;

  // Runs an operation of node/admin/operations.cpp.
  [[nodiscard]] Result<Json> call(const Member& node, std::string_view operation,
                                  const Json& arguments = Json::object(),
                                  const admin::CallOptions& options = {}) const;
  // The same, with a progress line.
  [[nodiscard]] Result<Json> call_with_progress(const Member& node, std::string_view operation,
                                                const Json& arguments = Json::object()) const;

  // For work that the command does itself: has a node put it into the audit trail, or says that none could.
  void record_command(const Json& what) const;

  // Shows progress until these nodes serve. Fails if a local one stops or one turns unusable.
  [[nodiscard]] Result<Survey> await_serving(const std::vector<std::string>& names,
                                             Instant deadline = kNever) const;

 private:
  ShardLink() = default;
  [[nodiscard]] std::vector<Member> known_members() const;
  [[nodiscard]] Result<ShardRecord> read_record_briefly() const;

  Config config_;
  std::optional<LocalShard> local_;
  admin::Credentials credentials_;
  std::shared_ptr<ShardStore> store_;
};

}  // namespace tideline::cli
