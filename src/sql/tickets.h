// A ticket is a secret that a gateway gets at a login. With it, and no password, it resumes that session.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "base/ids.h"
#include "runtime/clock.h"
#include "runtime/sync.h"
#include "sql/client.h"

namespace tideline::txn {
class Receipts;
}  // namespace tideline::txn

namespace tideline::sql {

class Tickets;
struct Services;
struct StoredRole;

// Holds the session's receipt page, if it has one. Destroy it only when the session can commit no more.
class Ticket {
 public:
  static constexpr std::size_t kReceiptBytes = 8000;

  Ticket(Tickets& issuer, std::uint32_t session) : issuer_(issuer), session_(session) {}
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  ~Ticket();

  // The session is over for good. Only a page can remember that.
  void revoke() { is_revoked_ = true; }
  // From any thread, for one without a page: this node, at least, does not take it again.
  void refuse_here();
  // Zero for none. For any thread.
  [[nodiscard]] std::uint32_t page() const { return page_; }

  Bytes secret;   // Unless the gateway has it already.
  Bytes receipt;  // Of one that was redeemed: what its last commit stored.
  Lsn position;   // Likewise: that commit is before it.
  std::string user;
  bool is_superuser = false;

 private:
  friend class Tickets;

  Tickets& issuer_;
  const std::uint32_t session_;
  txn::Receipts* receipts_ = nullptr;
  std::atomic<std::uint32_t> page_ = 0;
  std::uint32_t role_ = 0;
  bool is_revoked_ = false;
};

// Thread-safe.
class Tickets {
 public:
  struct Holder {
    std::string gateway;          // The name in its certificate.
    bool is_for_reads = false;    // Any node takes its ticket, which never has a page.
    Bytes era_of_reader;          // As this node knows it, since a standby has led none.
    std::uint32_t session = 0;    // Random, and the same on each of its links.
    ByteView shard_secret;        // Signs the tickets that have no page.
    std::function<void()> evict;  // From any thread: ends the session, without waiting.
    std::function<bool()> waits;  // False once it has given up.
    Instant deadline;
  };

  explicit Tickets(Services& services) : services_(services) {}

  // A ticket is good only in the era that issued it. A new one must begin whenever saved commits are given
  // up, since a receipt that went back with them would have its requests run again.
  void lead(std::uint64_t timeline, Bytes era);
  // Zero until that, and until sessions may write.
  [[nodiscard]] std::uint64_t timeline_led() const;
  [[nodiscard]] Lsn log_end() const;

  // It has no page, so it writes nothing. It is good until the role's password changes.
  [[nodiscard]] Result<std::unique_ptr<Ticket>> issue(const std::string& user, const Holder& holder);
  // Gives it another secret too. This and the next return once what they wrote is saved.
  [[nodiscard]] Result<> give_page(Ticket& ticket, const Holder& holder);
  // kNotFound if it is void or unknown, or its role is gone.
  [[nodiscard]] Result<std::unique_ptr<Ticket>> redeem(ByteView secret, const Holder& holder);

 private:
  friend class Ticket;

  [[nodiscard]] bool is_refused(std::uint32_t session);
  [[nodiscard]] Result<txn::Receipts*> receipts_for_writing() const;
  [[nodiscard]] Bytes digest(ByteView secret, const Holder& holder) const;
  [[nodiscard]] Bytes signed_secret(const StoredRole& role, const Holder& holder) const;

  Services& services_;
  std::atomic<std::uint64_t> timeline_ = 0;
  Bytes era_;  // Read only once sessions may write, and never changed after that.
  Mutex mutex_;
  std::deque<std::uint32_t> refused_ GUARDED_BY(mutex_);  // Sessions, oldest first.
};

}  // namespace tideline::sql
