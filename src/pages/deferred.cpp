#include "pages/deferred.h"

#include <shared_mutex>

namespace tideline {

void EditChain::append(const Edit& edit, Lsn record_end) {
  Encoder(edits_).put_varint(record_end.bytes_since(start_));
  edit.encode(edits_);
}

bool EditChain::apply(char* page, bool torn) const {
  for_each([&](const Edit& edit, Lsn position) { torn = !apply_edit(page, torn, edit, position); });
  return !torn;
}

DeferredEdits::Slot::Slot(DeferredEdits& all, PageId page)
    : all_(all), page_(page), stripe_(all.stripes_[number_of(page) % kStripes]), lock_(stripe_.latch) {}

EditChain* DeferredEdits::Slot::chain() const {
  const auto found = stripe_.chains.find(number_of(page_));
  return found == stripe_.chains.end() ? nullptr : &found->second;
}

const EditChain& DeferredEdits::Slot::append(const Edit& edit, Lsn record_start, Lsn record_end) {
  const auto [entry, added] = stripe_.chains.try_emplace(number_of(page_), record_start);
  EditChain& chain = entry->second;
  const std::size_t had = added ? 0 : chain.memory();
  chain.append(edit, record_end);
  if (chain.memory() != had) all_.memory_.fetch_add(chain.memory() - had, std::memory_order_relaxed);
  return chain;
}

void DeferredEdits::Slot::erase() {
  const auto found = stripe_.chains.find(number_of(page_));
  if (found == stripe_.chains.end()) return;
  all_.memory_.fetch_sub(found->second.memory(), std::memory_order_relaxed);
  stripe_.chains.erase(found);
}

bool DeferredEdits::holds(PageId page) const {
  const Stripe& stripe = stripes_[number_of(page) % kStripes];
  const std::shared_lock lock(stripe.latch);
  return stripe.chains.contains(number_of(page));
}

std::optional<EditChain> DeferredEdits::copy_of(PageId page) const {
  const Stripe& stripe = stripes_[number_of(page) % kStripes];
  const std::shared_lock lock(stripe.latch);
  const auto found = stripe.chains.find(number_of(page));
  if (found == stripe.chains.end()) return std::nullopt;
  return found->second;
}

std::vector<OwedPage> DeferredEdits::owed_before(Lsn position) const {
  std::vector<OwedPage> pages;
  for (const Stripe& stripe : stripes_) {
    const std::shared_lock lock(stripe.latch);
    for (const auto& [page, chain] : stripe.chains) {
      if (chain.since() < position) pages.push_back({PageId{page}, chain.since()});
    }
  }
  return pages;
}

}  // namespace tideline
