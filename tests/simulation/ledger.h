// What clients did and saw, and the promises that this must satisfy.
//
// Each writer has a till, which names its last transfer, and each transfer knows the one before it. So the
// tills of a snapshot name every transfer in it, and from them its balances follow.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tideline::simulation {

inline constexpr std::size_t kTills = 3;
inline constexpr std::size_t kAccounts = 13;

using TransferId = std::uint64_t;  // 0 is what a new till names.
using Balances = std::array<std::int64_t, kAccounts>;
// How many transfers of each till a state holds.
using Reach = std::array<std::size_t, kTills>;

[[nodiscard]] bool covers(const Reach& larger, const Reach& smaller);

struct Snapshot {
  std::array<TransferId, kTills> tills{};
  Balances balances{};
};

// A broken promise ends the run.
class Ledger {
 public:
  Ledger();

  TransferId propose(std::size_t till, TransferId after, std::size_t from, std::size_t to,
                     std::int64_t amount);
  void acknowledged(TransferId id, std::uint64_t serial);
  void refused(TransferId id);
  // A writer has locked its till, and found this.
  void found_last(std::size_t till, TransferId id, const std::string& where);
  // An answer has told whether the transfer exists, to a question that was sent when `before` was saved.
  void told_of(TransferId id, bool exists, const Reach& before, const std::string& where);
  Reach shown(const Snapshot& snapshot, const std::string& where);

  // An operator accepts the loss of the rest. No transfer may follow.
  void give_up_all_but(const Reach& kept) { kept_ = kept; }

  // All that was acknowledged or shown so far, and not given up.
  [[nodiscard]] Reach saved() const;
  [[nodiscard]] Reach acknowledged() const { return acknowledged_; }
  [[nodiscard]] TransferId next_id() const { return transfers_.size(); }
  [[nodiscard]] std::uint64_t acknowledgements() const { return serials_.size(); }
  [[nodiscard]] std::set<TransferId> transfers_in(const Reach& reach) const;

 private:
  struct Transfer {
    std::size_t till = 0;
    TransferId after = 0;
    std::size_t depth = 0;
    Balances sum{};  // With those before it.
    bool refused = false;
  };

  std::size_t establish(std::size_t till, TransferId id, const std::string& where);

  std::vector<Transfer> transfers_;
  std::array<std::vector<TransferId>, kTills> saved_;
  std::map<std::size_t, Reach> snapshots_;  // By their count of transfers.
  std::set<std::uint64_t> serials_;
  Reach acknowledged_{};
  std::optional<Reach> kept_;
};

}  // namespace tideline::simulation
