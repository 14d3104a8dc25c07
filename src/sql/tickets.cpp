#include "sql/tickets.h"

#include "base/crypto.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "txn/parts.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kRandomBytesOfTicket = 16;
constexpr Duration kPatienceForRoles = 2s;
static_assert(Ticket::kReceiptBytes <= txn::Receipts::kCapacity);

txn::Receipts::Key receipt_key(ByteView digest) { return load<txn::Receipts::Key>(digest.data()); }

Result<> await_saved_ticket(txn::Database& database, Lsn position, const Tickets::Holder& holder) {
  const Watermark& saved = database.cache().log().saved();
  while (!saved.wait(position, now() + 20ms)) {
    if (saved.closed() || !holder.waits()) return fail(ErrorCode::kStopped, "the login was interrupted");
    if (now() >= holder.deadline) return fail(ErrorCode::kTimeout, "no standby has saved the login");
  }
  return {};
}

}  // namespace

Ticket::~Ticket() { is_revoked_ ? receipts_.wipe(page) : receipts_.leave(page); }

std::uint64_t Tickets::timeline_led() const { return services_.leads() ? timeline_.load() : 0; }

Lsn Tickets::log_end() const { return services_.database.cache().applied(); }

void Tickets::lead(std::uint64_t timeline, Bytes era) {
  era_ = std::move(era);
  timeline_ = timeline;
}

// A page number comes first in a secret. It is known only after the claim, so it is left out here.
Bytes Tickets::digest(ByteView secret, const Holder& holder) const {
  Bytes all;
  Encoder(all).put_sized(secret.substr(sizeof(PageNumber))).put_sized(holder.gateway).put_sized(era_);
  return sha256(all);
}

// As for a deletion, since whoever frees a full disk may come through a gateway.
Result<txn::Receipts*> Tickets::receipts_for_writing() const {
  txn::Primary* primary = services_.database.parts().primary.load();
  if (primary == nullptr || timeline_led() == 0)
    return fail(ErrorCode::kReadOnly, "this node is not the primary");
  TRY(services_.database.parts().admit(true));
  return primary->receipts.get();
}

Result<std::unique_ptr<Ticket>> Tickets::issue(const std::string& user, const Holder& holder) {
  const auto catalog = TRY(services_.engine.saved_catalog(kPatienceForRoles));
  const StoredRole* role = catalog->find_role(user);
  if (role == nullptr) return fail(ErrorCode::kNotFound, "the role has been dropped");
  txn::Receipts& receipts = *TRY(receipts_for_writing());
  Bytes secret = Bytes(sizeof(PageNumber), '\0') + random_hex(kRandomBytesOfTicket);
  const txn::Receipts::Held held =
      TRY(receipts.claim(receipt_key(digest(secret, holder)), role->oid, holder.evict));
  auto ticket = std::make_unique<Ticket>(receipts, held.page);
  if (const Result<> saved = await_saved_ticket(services_.database, held.position, holder); !saved) {
    ticket->revoke();
    return fail(saved.error());
  }
  store(secret.data(), held.page);
  ticket->secret = std::move(secret);
  return ticket;
}

Result<std::unique_ptr<Ticket>> Tickets::redeem(ByteView secret, const Holder& holder) {
  if (secret.size() <= sizeof(PageNumber)) return fail(ErrorCode::kNotFound, "the ticket is malformed");
  txn::Receipts& receipts = *TRY(receipts_for_writing());
  txn::Receipts::Held held = TRY(receipts.take_over(
      load<PageNumber>(secret.data()), receipt_key(digest(secret, holder)), holder.evict, holder.deadline));
  auto ticket = std::make_unique<Ticket>(receipts, held.page);
  TRY(await_saved_ticket(services_.database, held.position, holder));
  const auto catalog = TRY(services_.engine.saved_catalog(kPatienceForRoles));
  const StoredRole* role = catalog->find_role(held.role);
  if (role == nullptr) {
    ticket->revoke();
    return fail(ErrorCode::kNotFound, "the session's role has been dropped");
  }
  ticket->receipt = std::move(held.receipt);
  ticket->position = held.position;
  ticket->user = role->name;
  ticket->is_superuser = role->superuser;
  return ticket;
}

}  // namespace tideline::sql
