#include "sql/exec/written_rows.h"

#include "sql/exec/runtime.h"

namespace tideline::sql {
namespace {

void add_to(WriteCounts& total, const auto& counts) {
  for (std::size_t write = 0; write < total.size(); ++write) total.at(write) += counts.at(write);
}

}  // namespace

std::shared_ptr<WrittenRows> make_written_rows() { return std::make_shared<WrittenRows>(); }

WrittenRows::Counter::Counter(std::shared_ptr<WrittenRows> all, const Catalog& catalog, Oid table)
    : all_(std::move(all)), stripe_(all_->stripes_.at(thread_number() % all_->stripes_.size())) {
  constexpr std::size_t kMostDropped = 1000;
  const MutexLock lock(stripe_.mutex);
  own_ = stripe_.live.emplace(stripe_.live.end());
  own_->table = table;
  if (stripe_.ended.size() > catalog.tables.size() + kMostDropped)
    std::erase_if(stripe_.ended, [&](const auto& entry) { return !catalog.tables.contains(entry.first); });
}

WrittenRows::Counter::~Counter() {
  const MutexLock lock(stripe_.mutex);
  add_to(stripe_.ended[own_->table], own_->rows);
  stripe_.live.erase(own_);
}

std::map<Oid, WriteCounts> WrittenRows::by_table() {
  std::map<Oid, WriteCounts> totals;
  for (Stripe& stripe : stripes_) {
    const MutexLock lock(stripe.mutex);
    for (const Live& live : stripe.live) add_to(totals[live.table], live.rows);
    for (const auto& [table, counts] : stripe.ended) add_to(totals[table], counts);
  }
  return totals;
}

}  // namespace tideline::sql
