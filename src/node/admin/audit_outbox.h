// Takes operators' commands to the audit trail. Only a primary can write that, and a command must work
// without one, so each entry waits in the data folder until a primary has saved it.
#pragma once

#include <list>

#include "node/admin/client.h"
#include "node/node.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "sql/audit.h"

namespace tideline::admin {

// Thread-safe.
class AuditOutbox {
 public:
  // `credentials` gives those with which to call another node.
  AuditOutbox(Node& node, const Path& data_dir, std::function<Credentials()> credentials);
  AuditOutbox(const AuditOutbox&) = delete;
  AuditOutbox& operator=(const AuditOutbox&) = delete;
  ~AuditOutbox() { node_.audit_keeper().withdraw(); }

  // Keeps the command, runs it, and only then lets it go on: the command may change the primary, or undo its
  // newest writes. The entries that it `endangers` so go with it. A command that was cut short by a crash
  // reaches the trail without an outcome.
  Result<Json> record(sql::AuditEntry command, std::vector<sql::AuditEntry> endangered,
                      const std::function<Result<Json>()>& run);
  [[nodiscard]] std::vector<sql::AuditEntry> waiting() const;

  // For a command that works on the folder of a stopped node.
  [[nodiscard]] static Result<> leave_in(const Path& data_dir, const sql::AuditEntry& command);

 private:
  struct Parcel {
    std::vector<sql::AuditEntry> entries;  // The command is the last.
    bool is_ready = false;
  };

  Parcel& keep(Parcel parcel);
  void work(const std::stop_token& stop);
  void store();
  bool deliver_ready(const std::stop_token& stop);  // False if some are left.
  Result<> deliver(std::span<const sql::AuditEntry> entries, const std::stop_token& stop);

  Node& node_;
  const Path file_;
  const std::function<Credentials()> credentials_;
  AuditKeeper keeper_;
  mutable Mutex mutex_;
  CondVar changed_;
  std::list<Parcel> parcels_ GUARDED_BY(mutex_);  // Only the task removes any, and only a ready one.
  std::uint64_t edits_ GUARDED_BY(mutex_) = 0;
  std::uint64_t stored_edits_ GUARDED_BY(mutex_) = 0;
  Task task_;
};

}  // namespace tideline::admin
