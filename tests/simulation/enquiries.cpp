#include "simulation/enquiries.h"

#include <fmt/ranges.h>

#include "simulation/load.h"

namespace tideline::simulation {
namespace {

constexpr Duration kPatience = 3s;

// 0 before the first.
TransferId recent_transfer(const Ledger& ledger) {
  return ledger.next_id() - 1 - dice().below(std::min(ledger.next_id(), kTills));
}

// Rows must be right as they arrive, whatever becomes of the transaction.
Result<> read_after_writing(Client& client, Ledger& ledger, const std::string& where) {
  const char* const writes = dice().one_in(2) ? "INSERT INTO transfers VALUES (-1, 0)"
                                              : "SELECT FROM transfers ORDER BY id LIMIT 1 FOR UPDATE";
  TRY(client.query(fmt::format("BEGIN; {}", writes), kPatience));
  // If this node is being deposed, that is until its successor has acknowledged something.
  const std::uint64_t acknowledged = ledger.acknowledgements();
  eventually(kPatience, [&] { return ledger.acknowledgements() > acknowledged + 1; });
  const Reach saved = ledger.saved();
  // This first: the books of a deposed primary mostly hold an unsaved commit, for which their reader waits.
  if (const TransferId id = recent_transfer(ledger); id != 0) {
    const auto rows = TRY(client.query(fmt::format("SELECT id FROM transfers WHERE id = {}", id), kPatience));
    ledger.told_of(id, !rows.empty(), saved, where);
  }
  const Reach reach = ledger.shown(snapshot_in(TRY(client.query(kReadBooks, kPatience)), where), where);
  if (!covers(reach, saved))
    broken("stale read", "{} shows {} to a writer, after {} were saved", where, reach, saved);
  TRY(client.query("ROLLBACK", kPatience));
  return {};
}

// A count must be right as it arrives, whatever becomes of its transaction.
Result<> count_a_recent_transfer(Client& client, Ledger& ledger, const std::string& where) {
  const TransferId id = recent_transfer(ledger);
  if (id == 0) return {};
  const Reach saved = ledger.saved();
  TRY(client.query(fmt::format("BEGIN; UPDATE transfers SET copies = copies WHERE id = {}", id), kPatience));
  ledger.told_of(id, client.tag() == "UPDATE 1", saved, where);
  TRY(client.query("ROLLBACK", kPatience));
  return {};
}

void keep_asking(const Host& host, Ledger& ledger, Result<> (*ask)(Client&, Ledger&, const std::string&)) {
  for (; !host.stray; pass(dice().between(20ms, 200ms))) {
    if (!host.is(NodeState::kPrimary)) continue;
    for (auto client = Client::connect(host.config, kPatience); client && !host.stray;
         pass(dice().spread(5ms, 100ms))) {
      if (const Result<> asked = ask(*client, ledger, host.machine.name); !asked) {
        require_excusable(asked.error(), host);
        break;
      }
      count("enquiries");
    }
  }
}

}  // namespace

void start_enquiries(const Host& host, Ledger& ledger) {
  for (const auto ask : {read_after_writing, count_a_recent_transfer})
    start_task("enquirer", [&host, &ledger, ask](const std::stop_token&) {
      keep_asking(host, ledger, ask);
    }).detach();
}

}  // namespace tideline::simulation
