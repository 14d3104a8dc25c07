#include "sql/session/login_log.h"

#include "base/logging.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMostKept = 5000;
constexpr std::size_t kMostShownBytes = 200;

AuditEntry entry_for(const Login& login, std::string_view refusal) {
  return {.time = wall_now(),
          .kind = refusal.empty() ? AuditEntry::Kind::kLogin : AuditEntry::Kind::kRefusedLogin,
          .author = login.user.substr(0, kMaxNameBytes),
          .client = login.client_address,
          .text = std::string(refusal.substr(0, kMostShownBytes))};
}

}  // namespace

void LoginLog::note(const Login& login, std::string_view refusal) {
  if (login.client_address.empty()) return;  // The node's own work.
  AuditEntry entry = entry_for(login, refusal);
  if (refusal.empty()) {
    report_info("client.login", "\"{}\" from {}", entry.author, entry.client);
  } else {
    report_warning("client.login_refused", "\"{}\" from {}: {}", entry.author, entry.client, entry.text);
  }
  keep(std::move(entry));
}

void LoginLog::note_wrong_password(const Login& login) {
  keep(entry_for(login, "wrong or expired password, or unknown user"));
}

void LoginLog::keep(AuditEntry entry) {
  const MutexLock lock(mutex_);
  std::deque<AuditEntry>& kept = entry.kind == AuditEntry::Kind::kLogin ? admitted_ : refused_;
  if (kept.size() == kMostKept) kept.pop_front();
  kept.push_back(std::move(entry));
}

std::vector<AuditEntry> LoginLog::recent() const {
  const MutexLock lock(mutex_);
  std::vector<AuditEntry> all(admitted_.begin(), admitted_.end());
  all.insert(all.end(), refused_.begin(), refused_.end());
  return all;
}

}  // namespace tideline::sql
