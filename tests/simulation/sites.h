// Two sites for a script: its own shard in the east, and one in the west that follows it. Each has a
// repository, which is the other's second.
#pragma once

#include "runtime/task.h"
#include "simulation/script.h"

namespace tideline::simulation {

struct Site {
  std::string name;
  const char* far_mount;  // Of the other site's repository.
  std::vector<Host*> hosts;
};

class Sites {
 public:
  static constexpr const char* kRows = "SELECT amount, id FROM payments ORDER BY amount";

  [[nodiscard]] static Shape shape();
  // Creates the table of payments. The west has no node yet.
  explicit Sites(Script& script);

  // Returns once its nodes serve.
  void found_west(const std::function<void(Config&)>& adjust = [](Config&) {}, Duration delay = {});
  // It is no member yet.
  Host& add_western_host(const std::function<void(Config&)>& adjust = [](Config&) {});

  [[nodiscard]] const ShardRecord& record(const Site& site) const;
  [[nodiscard]] std::shared_ptr<repo::Repository> repository_of(const Site& site) const;
  void await(std::string_view what, const std::function<bool()>& holds);
  Host& await_primary(const Site& site);
  // Until every node that is on serves, under the primary if there is one.
  void await_health(const Site& site);
  void await_same_rows(const Site& follower, const Site& leader);
  void await_fence(const Site& site);
  Client::Rows sql(const Site& site, std::string_view text);
  void back_up(const Site& site);
  // Returns once the other site's repository has all that `site` has saved, and its backups.
  void await_copy(const Site& site);
  void compare_pages_of(const Site& site);

  // The commands. The first asks the node that has most log.
  Result<PromotionSummary> promote(const Site& site, const PromotionRequest& request);
  void follow(const Site& site, const Site& leader);

  static void power_off(const Site& site);
  static void power_on(const Site& site);
  void set_cut_off(bool cut_off) const;

  // Until the task ends. Each payment has an amount of its own, and some have a large receipt.
  [[nodiscard]] Task pay_at(const Site& site);
  void await_payments(std::size_t more);
  // Ends the run unless each acknowledged payment is at `site`, or else on a list of `returned`, which has
  // nothing that the site has. Those are forgotten then. Gives how many there were.
  std::size_t account_for_payments(const Site& site, const Site* returned = nullptr);

  Site east;
  Site west{"far", "store"};

 private:
  void pay(const Site& site, const std::stop_token& stop);
  [[nodiscard]] Host* primary(const Site& site) const;
  std::set<std::string> listed_amounts(const Site& site);

  Script& script_;
  std::deque<Host> western_hosts_;
  std::uint64_t last_amount_ = 0;
  std::map<std::string, std::string> acknowledged_;  // The id, by the amount.
  std::set<std::string> ids_;
};

}  // namespace tideline::simulation
