#pragma once

#include <mutex>

#include "runtime/sync.h"
#include "sql/engine.h"
#include "sql/parser/parser.h"
#include "sql/session/slow_log.h"

namespace tideline::sql {

// What a session is doing, for operators. The session writes it, and any thread may read it.
class ShownActivity {
 public:
  ShownActivity(std::uint32_t id, const Login& login)
      : identity_{.id = id,
                  .user = login.user,
                  .database = login.database.empty() ? login.user : login.database,
                  .client_address = login.client_address} {}

  void set_user(std::uint32_t oid);
  void set_application(std::string name);
  // `text` is empty unless it differs from the script's in its literals.
  void run(const std::shared_ptr<const Script>& script, std::string_view text, Instant transaction_started,
           Instant started);
  void rest(TransactionStatus status, Instant since);
  // Only for the session itself.
  void report_slow(SlowLog& log, Duration took, std::string_view outcome) const;

  [[nodiscard]] SessionInfo read(std::optional<Wait> answer_awaits) const;

 private:
  const Instant connected_at_ = now();
  const std::shared_ptr<const TaskWaits> waits_ = TaskWaits::watch_this_task();
  TimeWaited waited_before_;  // The present statement.
  mutable Mutex mutex_;       // Guards all below.
  SessionInfo identity_;
  std::shared_ptr<const Script> script_;
  std::string text_;
  bool active_ = false;
  TransactionStatus status_ = TransactionStatus::kIdle;
  Instant transaction_started_ = connected_at_;
  std::optional<Instant> statement_started_;
  Instant state_changed_ = connected_at_;
};

}  // namespace tideline::sql
