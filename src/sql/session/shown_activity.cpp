#include "sql/session/shown_activity.h"

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kShownBytes = 1024;
constexpr std::size_t kMaxKeptBytes = 16 * kKiB;  // A longer text is not kept alive just to be shown.

}  // namespace

void ShownActivity::set_user(std::uint32_t oid) {
  const std::scoped_lock lock(mutex_);
  identity_.user_oid = oid;
}

void ShownActivity::set_application(std::string name) {
  const std::scoped_lock lock(mutex_);
  identity_.application = std::move(name);
}

void ShownActivity::run(const std::shared_ptr<const Script>& script, std::string_view text,
                        Instant transaction_started, Instant started) {
  waited_before_ = waits_->so_far();
  const std::scoped_lock lock(mutex_);
  script_ = script;
  text_.clear();
  if (!text.empty()) text_ = clip_to_bytes(text, kShownBytes);
  active_ = true;
  transaction_started_ = transaction_started;
  statement_started_ = state_changed_ = started;
}

void ShownActivity::report_slow(SlowLog& log, Duration took, std::string_view outcome) const {
  TimeWaited waited = waits_->so_far();
  waited.for_locks -= waited_before_.for_locks;
  for (std::size_t i = 0; i < kWaits.size(); ++i) waited.by_kind[i] -= waited_before_.by_kind[i];
  log.report({took, identity_.id, identity_.user, script_ ? std::string_view(script_->text()) : "", outcome,
              waited});
}

void ShownActivity::rest(TransactionStatus status, Instant since) {
  const std::scoped_lock lock(mutex_);
  active_ = false;
  status_ = status;
  state_changed_ = since;
  if (script_ && script_->text().size() > kMaxKeptBytes) script_.reset();
}

SessionInfo ShownActivity::read(std::optional<Wait> answer_awaits) const {
  const std::scoped_lock lock(mutex_);
  SessionInfo info = identity_;
  info.seen_at = now();
  info.connected_for = info.seen_at - connected_at_;
  info.state = "idle";
  if (status_ == TransactionStatus::kOpen) info.state = "idle in transaction";
  if (status_ == TransactionStatus::kFailed) info.state = "idle in transaction (aborted)";
  info.waits_for = answer_awaits ? answer_awaits : waits_->current();
  // Pages are read ahead before their statement runs.
  if (active_ || info.waits_for == Wait::kRead || info.waits_for == Wait::kFrame) info.state = "active";
  if (answer_awaits) info.state = kWaitingForStandby;
  if (statement_started_) info.statement_age = info.seen_at - *statement_started_;
  info.state_age = info.seen_at - state_changed_;
  if (info.state != "idle" && transaction_started_ != kNever)
    info.transaction_age = info.seen_at - transaction_started_;
  if (script_) info.statement = text_.empty() ? clip_to_bytes(script_->text(), kShownBytes) : text_;
  // A URI has its password without that word.
  const std::string words = lowercase(info.statement);
  if (const std::size_t at = words.find("connection", words.find("subscription"));
      at != std::string::npos && words.contains("://"))
    info.statement = info.statement.substr(0, at) + "CONNECTION ...";
  if (const std::size_t at = lowercase(info.statement).find("password"); at != std::string::npos) {
    info.statement = info.statement.substr(0, at) + "PASSWORD ...";
  }
  return info;
}

}  // namespace tideline::sql
