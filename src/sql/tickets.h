// A ticket is a secret that a gateway gets at a login. With it, and no password, it resumes that session.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/ids.h"
#include "runtime/clock.h"
#include "sql/client.h"

namespace tideline::txn {
class Receipts;
}  // namespace tideline::txn

namespace tideline::sql {

struct Services;

// Holds the session's receipt page. Destroy it only when the session can commit no more.
class Ticket {
 public:
  static constexpr std::size_t kReceiptBytes = 8000;

  Ticket(txn::Receipts& receipts, std::uint32_t its_page) : page(its_page), receipts_(receipts) {}
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  ~Ticket();

  // The session is over for good.
  void revoke() { is_revoked_ = true; }

  const std::uint32_t page;
  Bytes secret;   // Of one that was issued.
  Bytes receipt;  // Of one that was redeemed: what its last commit stored.
  Lsn position;   // Likewise: that commit is before it.
  std::string user;
  bool is_superuser = false;

 private:
  txn::Receipts& receipts_;
  bool is_revoked_ = false;
};

// Thread-safe.
class Tickets {
 public:
  struct Holder {
    std::string gateway;          // The name in its certificate.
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

  // Only for a primary. Both return once what they wrote is saved.
  [[nodiscard]] Result<std::unique_ptr<Ticket>> issue(const std::string& user, const Holder& holder);
  // kNotFound if it is void or unknown, or its role is gone.
  [[nodiscard]] Result<std::unique_ptr<Ticket>> redeem(ByteView secret, const Holder& holder);

 private:
  [[nodiscard]] Result<txn::Receipts*> receipts_for_writing() const;
  [[nodiscard]] Bytes digest(ByteView secret, const Holder& holder) const;

  Services& services_;
  std::atomic<std::uint64_t> timeline_ = 0;
  Bytes era_;  // Read only once sessions may write, and never changed after that.
};

}  // namespace tideline::sql
