#pragma once

#include "node/roles/following/repair_choice.h"

namespace tideline {

// Decides when a standby that streams may let clients in (I11 and I14).
class Admission {
 public:
  Admission(const FollowingNode& node, LeaderLink& link, RepairChoice& choice)
      : node_(node), link_(link), choice_(choice) {}

  // Before the stream starts. Clients that are in already may stay.
  void begin();
  // Once replay runs. Gives no error if it ends without serving, as when the stream is lost.
  [[nodiscard]] Result<> await_serving(const std::stop_token& stop);
  // From any thread.
  [[nodiscard]] bool serving() const { return serving_; }

 private:
  [[nodiscard]] bool await_passing_of_lost_numbers(const std::stop_token& stop);
  [[nodiscard]] Result<> catch_up(const std::stop_token& stop);
  [[nodiscard]] bool await_vetting(const std::stop_token& stop);
  void await_unrivalled_primary(const std::stop_token& stop);
  [[nodiscard]] bool is_needed_in_sync_set(const ShardRecord& record) const;
  [[nodiscard]] bool await_sync_set(const std::stop_token& stop);

  const FollowingNode& node_;
  LeaderLink& link_;
  RepairChoice& choice_;
  std::atomic<bool> serving_ = false;
};

}  // namespace tideline
