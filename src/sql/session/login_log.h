// Who has logged in to this node, or tried to. A standby cannot write, so this is no part of the audit trail.
#pragma once

#include <deque>

#include "runtime/sync.h"
#include "sql/engine.h"

namespace tideline::sql {

// Thread-safe.
class LoginLog {
 public:
  // Also writes it to the node's log. `refusal` is empty for a login that succeeded.
  void note(const Login& login, std::string_view refusal);
  void note_wrong_password(const Login& login);  // The server has logged it.
  [[nodiscard]] std::vector<AuditEntry> recent() const;

 private:
  void keep(AuditEntry entry);

  mutable Mutex mutex_;
  // Apart, so that no stranger can push the logins that succeeded out.
  std::deque<AuditEntry> admitted_ GUARDED_BY(mutex_);
  std::deque<AuditEntry> refused_ GUARDED_BY(mutex_);
};

}  // namespace tideline::sql
