#include "sql/tickets.h"

#include <algorithm>

#include "base/crypto.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "txn/parts.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kRandomBytesOfTicket = 16;
constexpr std::size_t kMostRefused = 4096;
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

Ticket::~Ticket() {
  if (page_ != 0) is_revoked_ ? receipts_->wipe(page_) : receipts_->leave(page_);
}

void Ticket::refuse_here() {
  const MutexLock lock(issuer_.mutex_);
  if (issuer_.refused_.size() == kMostRefused) issuer_.refused_.pop_front();
  issuer_.refused_.push_back(session_);
}

bool Tickets::is_refused(std::uint32_t session) {
  const MutexLock lock(mutex_);
  return std::ranges::count(refused_, session) > 0;
}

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

// Page zero, the role, and a signature. The shard's secret has other uses, so it is not the key by itself.
Bytes Tickets::signed_secret(const StoredRole& role, const Holder& holder) const {
  Bytes key;
  Encoder(key).put_sized(holder.shard_secret).put_sized(role.verifier);
  Bytes facts;
  Encoder(facts).put(role.oid).put_sized(holder.gateway).put(holder.is_for_reads);
  facts += holder.is_for_reads ? holder.era_of_reader : era_;
  Bytes secret;
  Encoder(secret).put(PageNumber{0}).put(role.oid).put_raw(hmac_sha256(key, facts));
  return secret;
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
  auto ticket = std::make_unique<Ticket>(*this, holder.session);
  ticket->role_ = role->oid;
  ticket->secret = signed_secret(*role, holder);
  return ticket;
}

Result<> Tickets::give_page(Ticket& ticket, const Holder& holder) {
  txn::Receipts& receipts = *TRY(receipts_for_writing());
  Bytes secret = Bytes(sizeof(PageNumber), '\0') + random_hex(kRandomBytesOfTicket);
  const txn::Receipts::Held held =
      TRY(receipts.claim(receipt_key(digest(secret, holder)), ticket.role_, holder.evict));
  if (Result<> saved = await_saved_ticket(services_.database, held.position, holder); !saved) {
    receipts.wipe(held.page);
    return saved;
  }
  store(secret.data(), held.page);
  ticket.secret = std::move(secret);
  ticket.receipts_ = &receipts;
  ticket.page_ = held.page;
  return {};
}

Result<std::unique_ptr<Ticket>> Tickets::redeem(ByteView secret, const Holder& holder) {
  Decoder in(secret);
  const auto page = in.get<PageNumber>();
  auto ticket = std::make_unique<Ticket>(*this, holder.session);
  ticket->role_ = in.get<std::uint32_t>();
  if (!in.ok()) return fail(ErrorCode::kNotFound, "the ticket is malformed");
  if (page == 0 && is_refused(holder.session)) return fail(ErrorCode::kNotFound, "the session was ended");
  if (page != 0) {
    txn::Receipts& receipts = *TRY(receipts_for_writing());
    txn::Receipts::Held held =
        TRY(receipts.take_over(page, receipt_key(digest(secret, holder)), holder.evict, holder.deadline));
    ticket->receipts_ = &receipts;
    ticket->page_ = page;
    ticket->role_ = held.role;
    ticket->receipt = std::move(held.receipt);
    ticket->position = held.position;
    TRY(await_saved_ticket(services_.database, held.position, holder));
  }
  const auto catalog = TRY(services_.engine.saved_catalog(kPatienceForRoles));
  const StoredRole* role = catalog->find_role(ticket->role_);
  if (role == nullptr || (page == 0 && !same_secret(secret, signed_secret(*role, holder)))) {
    ticket->revoke();
    return fail(ErrorCode::kNotFound, "the session's role has been dropped, or its signature is void");
  }
  ticket->user = role->name;
  ticket->is_superuser = role->superuser;
  return ticket;
}

}  // namespace tideline::sql
