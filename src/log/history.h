#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace tideline {

// One primary's tenure. The random id tells apart two claims of one number.
struct Timeline {
  std::uint64_t number = 0;
  std::uint64_t id = 0;
  auto operator<=>(const Timeline&) const = default;
};

// Which timeline wrote each stretch of a log, oldest first. Empty before a shard's first primary.
class History {
 public:
  struct Entry {
    Timeline timeline;
    Lsn start;  // Where its first record begins.
    bool operator==(const Entry&) const = default;
  };

  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  // The zero timeline when empty.
  [[nodiscard]] Timeline newest() const;
  // The timeline of the record that begins at `start`.
  [[nodiscard]] Timeline timeline_from(Lsn start) const;
  // The timeline of the record that ends at `end`; the zero timeline at position 0.
  [[nodiscard]] Timeline timeline_until(Lsn end) const;
  // Where the first timeline that starts past `position` does so; Lsn::max() if none does.
  [[nodiscard]] Lsn next_branch_after(Lsn position) const;
  // This history up to `start`, continued by `next`.
  [[nodiscard]] History branch(Timeline next, Lsn start) const;
  // Logs under the two histories are the same before this position; Lsn::max() if they never part.
  [[nodiscard]] Lsn fork_from(const History& other) const;

  [[nodiscard]] Bytes encode() const;
  static Result<History> decode(ByteView bytes);
  bool operator==(const History&) const = default;

 private:
  std::vector<Entry> entries_;
};

}  // namespace tideline
