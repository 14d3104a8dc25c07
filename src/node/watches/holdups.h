// What commits wait for, found by looking at the sessions. It costs nothing until somebody asks.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "sql/engine.h"

namespace tideline {

class Holdups {
 public:
  enum class Cause : std::uint8_t { kLock, kDisk, kStandby, kFlowControl, kProcessor };
  static constexpr auto kNames =
      std::to_array<std::string_view>({"lock", "disk", "standby", "flow_control", "processor"});

  // A session that waits for a lock counts for whatever the lock's holder waits for.
  void look_at(std::span<const sql::SessionInfo> sessions);

  // Sessions that waited for it, on average over the looks.
  [[nodiscard]] double sessions(std::size_t cause) const;
  // Of the sessions that kept others waiting and waited for nothing themselves, the one with the oldest
  // transaction.
  [[nodiscard]] const std::optional<sql::SessionInfo>& holder() const { return holder_; }
  [[nodiscard]] Duration oldest_transaction() const { return oldest_transaction_; }

 private:
  std::size_t looks_ = 0;
  std::array<std::size_t, kNames.size()> seen_{};
  std::optional<sql::SessionInfo> holder_;
  Duration oldest_transaction_{};
};

// Over a moment.
struct CommitWatch {
  Holdups holdups;
  double commits_per_second = 0;
  double cores_used = 0;  // By this node.
};

// Takes a quarter of a second, unless no session is at work.
[[nodiscard]] CommitWatch watch_commits(sql::Engine& engine, const Histogram& commit_times,
                                        const std::stop_token& stop);

}  // namespace tideline
