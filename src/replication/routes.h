// Who sends the log to whom. No I/O. A route decides only speed: log proves itself, whoever brought it.
#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "runtime/clock.h"

namespace tideline {

// The primary sends at least this many copies, so that losing any one standby delays no commit.
inline constexpr std::size_t kDirectCopies = 2;
// Log this far before the primary's end is drawn from helpers too.
inline constexpr std::uint64_t kOldBytes = 32 * kMiB;

struct Place {
  std::string name;
  std::string zone;
  bool awaited = false;      // Commits may wait for it.
  bool fit = false;          // It answers, and keeps up.
  bool has_old_log = false;  // It is less than kOldBytes behind.
  bool may_relay = false;    // In a mesh.
  bool starved = false;      // It is behind, and its helpers have not sufficed.
  bool sound = false;
  Lsn flushed{};
  Duration round_trip{};
};

struct Route {
  std::string feeder;                // Empty for the primary, which also stands in for a feeder that fails.
  std::vector<std::string> helpers;  // Whom else to draw on while far behind. An empty name is the primary.
  bool awaited = false;
  // In a mesh, in place of the feeder: who brings each share. Empty names are the primary.
  std::vector<std::string> shares;
  std::uint64_t stripe_bytes = 0;

  [[nodiscard]] bool starved() const { return std::ranges::count(helpers, std::string()) > 0; }
  [[nodiscard]] Bytes encode() const;
  static Result<Route> decode(ByteView bytes);
  bool operator==(const Route&) const = default;
};

// A route for each standby. A standby is fed from its own zone if it can be, and by whoever feeds fewest.
[[nodiscard]] std::map<std::string, Route> plan_routes(const std::string& primary_zone,
                                                       std::span<const Place> standbys);

// Turns those routes into a mesh, where it can be: the primary sends each share once, to a standby that
// passes it on.
void weave_mesh(std::map<std::string, Route>& routes, std::span<const Place> standbys,
                std::uint64_t stripe_bytes);

}  // namespace tideline
