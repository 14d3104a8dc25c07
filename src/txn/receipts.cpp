#include "txn/receipts.h"

#include "base/crypto.h"
#include "txn/meta.h"

namespace tideline::txn {
namespace {

constexpr std::size_t kPagesPerSweep = 64;

struct ReceiptHead {
  PageKind kind = PageKind::kReceipt;
  std::array<char, 3> unused{};
  PageNumber older = 0;
  Receipts::Key key{};  // Zeros while it is free.
  std::uint32_t role = 0;
  std::uint32_t takeovers = 0;
  std::uint32_t receipt_bytes = 0;
};
constexpr std::size_t kReceiptOffset = kPageBodyBytes - Receipts::kCapacity;
static_assert(sizeof(ReceiptHead) == 52 && sizeof(ReceiptHead) <= kReceiptOffset);

std::unexpected<Error> unknown_key() { return fail(ErrorCode::kNotFound, "no receipt page has that key"); }

}  // namespace

Result<std::unique_ptr<Receipts>> Receipts::open(Space& space) {
  const PagePin meta = TRY(space.cache().pin_written(kMetaPage));
  const auto newest = load<PageNumber>(ReadLatch(meta).body() + kNewestReceiptPageOffset);
  return std::unique_ptr<Receipts>(new Receipts(space, newest));
}

void Receipts::store(Change& change, const WriteLatch& page, ByteView receipt) {
  CHECK(kind_of(page.body()) == PageKind::kReceipt && receipt.size() <= kCapacity);
  change.set(page, offsetof(ReceiptHead, receipt_bytes), static_cast<std::uint32_t>(receipt.size()));
  change.write(page, kReceiptOffset, receipt);
}

void Receipts::hold(PageNumber page, Eviction eviction) {
  State& state = pages_[page];
  abandoned_.erase({std::exchange(state.left_at, kNever), page});
  state.eviction = std::move(eviction);
}

void Receipts::abandon(PageNumber page) {
  const Instant time = now();
  pages_[page] = {.left_at = time};
  abandoned_.emplace(time, page);
  released_.notify_all();
}

Result<PageNumber> Receipts::add_page() {
  const PagePin meta_pin = TRY(cache_.pin_written(kMetaPage));
  Space::Claim claim = TRY(space_.reserve(kReceiptPageOwner));
  const WriteLatch added(claim.page());
  const WriteLatch meta(meta_pin);
  Change change(cache_);
  change.clear(added);
  change.set(added, 0, ReceiptHead{.older = load<PageNumber>(meta.body() + kNewestReceiptPageOffset)});
  change.set(meta, kNewestReceiptPageOffset, claim.number());
  const WriteLatch map(claim.map());
  claim.record(change, map);
  change.commit();
  return claim.number();
}

// Nothing of the last holder's replies stays.
Result<Lsn> Receipts::give_to(PageNumber page, const Key& key, std::uint32_t role) {
  const PagePin pin = TRY(cache_.pin_written(page_id(page)));
  const WriteLatch latch(pin);
  const ReceiptHead head{.older = load<ReceiptHead>(latch.body()).older, .key = key, .role = role};
  Change change(cache_);
  change.clear(latch);
  change.set(latch, 0, head);
  return change.commit();
}

Result<Receipts::Held> Receipts::claim(const Key& key, std::uint32_t role, Eviction eviction) {
  MutexLock lock(mutex_);
  PageNumber page = 0;
  if (!free_.empty()) {
    page = free_.back();
    free_.pop_back();
  } else if (pages_.size() >= kMostPages && !abandoned_.empty()) {
    page = abandoned_.begin()->second;
  } else {
    lock.unlock();
    page = TRY(add_page());
    lock.lock();
  }
  hold(page, [] {});  // Whoever has its old key must not end the new session.
  lock.unlock();
  const Result<Lsn> position = give_to(page, key, role);
  lock.lock();
  if (!position) {
    abandon(page);
    return fail(position.error());
  }
  hold(page, std::move(eviction));
  return Held{.page = page, .role = role, .position = *position};
}

// The number comes from outside, and a page that is free or another owner's can hold anything.
Result<bool> Receipts::has_key(PageNumber page, const Key& key) {
  if (page < Space::kExtentPages || page / Space::kExtentPages >= space_.extents()) return false;
  if (!TRY(Space::owns(cache_, kReceiptPageOwner, page))) return false;
  const PagePin pin = TRY(cache_.pin_written(page_id(page)));
  return same_secret(view_of(key), view_of(load<ReceiptHead>(ReadLatch(pin).body()).key));
}

Result<Receipts::Held> Receipts::take_over(PageNumber page, const Key& key, Eviction eviction,
                                           Instant deadline) {
  if (!TRY(has_key(page, key))) return unknown_key();
  const PagePin pin = TRY(cache_.pin_written(page_id(page)));
  MutexLock lock(mutex_);
  // The key is read again each time, as the page may have been wiped and given to another meanwhile.
  for (;; released_.wait_until(lock, std::min(deadline, now() + 10ms))) {
    if (load<ReceiptHead>(ReadLatch(pin).body()).key != key) return unknown_key();
    const auto known = pages_.find(page);
    if (known == pages_.end() || !known->second.eviction) break;
    if (now() >= deadline) return fail(ErrorCode::kTimeout, "the session's earlier link has not ended yet");
    known->second.eviction();
  }
  hold(page, std::move(eviction));
  lock.unlock();

  // Once this record is saved, no later primary can have a commit of the session that this one lacks.
  const WriteLatch latch(pin);
  const auto head = load<ReceiptHead>(latch.body());
  Change change(cache_);
  change.set(latch, offsetof(ReceiptHead, takeovers), head.takeovers + 1);
  const Lsn position = change.commit();
  return Held{page, head.role,
              Bytes(latch.body() + kReceiptOffset, std::min<std::size_t>(head.receipt_bytes, kCapacity)),
              position};
}

void Receipts::leave(PageNumber page) {
  const MutexLock lock(mutex_);
  abandon(page);
}

void Receipts::wipe(PageNumber page) {
  if (!give_to(page, {}, 0)) return leave(page);
  const MutexLock lock(mutex_);
  pages_[page] = {};
  free_.push_back(page);
  released_.notify_all();
}

Result<> Receipts::survey() {
  const PagePin pin = TRY(cache_.pin_written(page_id(unseen_)));
  const MutexLock lock(mutex_);
  const auto head = load<ReceiptHead>(ReadLatch(pin).body());
  if (head.kind != PageKind::kReceipt)
    return fail(ErrorCode::kCorrupt, "page {} is listed as a receipt page, but is none", unseen_);
  const PageNumber page = std::exchange(unseen_, head.older);
  if (!pages_.try_emplace(page).second) return {};  // It has been taken over.
  head.key == Key{} ? free_.push_back(page) : abandon(page);
  return {};
}

Result<bool> Receipts::sweep(Instant time) {
  for (std::size_t done = 0; done < kPagesPerSweep; ++done) {
    if (unseen_ != 0) {
      TRY(survey());
      continue;
    }
    MutexLock lock(mutex_);
    if (abandoned_.empty() || abandoned_.begin()->first + kKeptFor > time) return false;
    if (!cache_.log().admit_deletion()) return false;
    const PageNumber page = abandoned_.begin()->second;
    hold(page, [] {});
    lock.unlock();
    wipe(page);
  }
  return true;
}

}  // namespace tideline::txn
