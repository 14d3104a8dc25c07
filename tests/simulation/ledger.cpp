#include "simulation/ledger.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "simulation/stage.h"

namespace tideline::simulation {

bool covers(const Reach& larger, const Reach& smaller) {
  return std::ranges::equal(larger, smaller, std::greater_equal());
}

Ledger::Ledger() : transfers_(1) {}

TransferId Ledger::propose(std::size_t till, TransferId after, std::size_t from, std::size_t to,
                           std::int64_t amount) {
  Transfer transfer{till, after, transfers_[after].depth + 1, transfers_[after].sum};
  transfer.sum[from] -= amount;
  transfer.sum[to] += amount;
  transfers_.push_back(transfer);
  return transfers_.size() - 1;
}

// Only what is saved is acknowledged or shown, and saved transfers of a till form one line.
std::size_t Ledger::establish(std::size_t till, TransferId id, const std::string& where) {
  if (id >= transfers_.size() || (id != 0 && transfers_[id].till != till))
    broken("altered write", "{} has transfer {} in till {}", where, id, till);
  std::vector<TransferId>& line = saved_[till];
  line.resize(std::max(line.size(), transfers_[id].depth));
  for (TransferId at = id; at != 0 && line[transfers_[at].depth - 1] != at; at = transfers_[at].after) {
    if (transfers_[at].refused) broken("refused write appears", "{} has transfer {}", where, at);
    if (const TransferId other = std::exchange(line[transfers_[at].depth - 1], at); other != 0)
      broken("lost write", "{} has transfer {} in the place of {}, which was acknowledged or shown", where,
             at, other);
  }
  return transfers_[id].depth;
}

void Ledger::acknowledged(TransferId id, std::uint64_t serial) {
  const std::size_t till = transfers_[id].till;
  acknowledged_[till] = std::max(acknowledged_[till], establish(till, id, "the primary"));
  if (!serials_.insert(serial).second)
    broken("sequence value reused", "{} went to transfer {} too", serial, id);
}

void Ledger::refused(TransferId id) {
  Transfer& transfer = transfers_[id];
  transfer.refused = true;
  if (std::ranges::count(saved_[transfer.till], id) > 0)
    broken("refused write appears", "transfer {} was shown", id);
}

void Ledger::found_last(std::size_t till, TransferId id, const std::string& where) {
  establish(till, id, where);
}

void Ledger::told_of(TransferId id, bool exists, const Reach& before, const std::string& where) {
  const Transfer& transfer = transfers_[id];
  if (exists) {
    establish(transfer.till, id, where);
  } else if (transfer.depth <= before[transfer.till] && saved_[transfer.till][transfer.depth - 1] == id) {
    broken("stale read", "{} denies transfer {} as a primary, after it was saved", where, id);
  }
}

Reach Ledger::shown(const Snapshot& snapshot, const std::string& where) {
  Reach reach{};
  Balances balances{};
  for (std::size_t till = 0; till < kTills; ++till) {
    reach[till] = establish(till, snapshot.tills[till], where);
    std::ranges::transform(balances, transfers_[snapshot.tills[till]].sum, balances.begin(), std::plus());
  }
  if (balances != snapshot.balances)
    broken("mixed state", "{} has the balances {} at {}, not {}", where, snapshot.balances, reach, balances);

  const auto place = snapshots_.emplace(std::reduce(reach.begin(), reach.end()), reach).first;
  const Reach& before = (place == snapshots_.begin() ? place : std::prev(place))->second;
  const Reach& after = (std::next(place) == snapshots_.end() ? place : std::next(place))->second;
  if (place->second != reach || !covers(reach, before) || !covers(after, reach))
    broken("commits out of order", "{} shows {}, and others showed {}, {} and {}", where, reach, before,
           place->second, after);
  return reach;
}

Reach Ledger::saved() const {
  if (kept_) return *kept_;
  Reach reach{};
  std::ranges::transform(saved_, reach.begin(), std::ranges::size);
  return reach;
}

std::set<TransferId> Ledger::transfers_in(const Reach& reach) const {
  std::set<TransferId> ids;
  for (std::size_t till = 0; till < kTills; ++till)
    ids.insert(saved_[till].begin(), saved_[till].begin() + reach[till]);
  return ids;
}

}  // namespace tideline::simulation
