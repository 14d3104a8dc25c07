// The numbers that sequences gave in log of 0.4.0 or earlier. That names no sequence: it has only the bytes
// that changed in each one's page, and the page's checksum. The page from before that log has the rest.
#pragma once

#include <map>
#include <vector>

#include "log/record.h"
#include "pages/edit.h"
#include "tree/tree.h"

namespace tideline::sql {

class UnnamedRanges {
 public:
  // Takes every record of a history, in order.
  [[nodiscard]] Result<> add(const Record& record);
  void begin_history() { pages_.clear(); }

  // Whether a sequence that was created, altered or restarted in that log has given numbers. It has a new
  // page then, and nothing tells whose. Not encoded.
  [[nodiscard]] bool misses_some() const { return misses_some_; }

  // Numbers that `sequence` came to: among them the lowest and the highest, and the latest last.
  [[nodiscard]] Result<std::vector<std::int64_t>> reached_by(PageCache& cache, TreeId sequence) const;

  void encode(Bytes& out) const;
  static UnnamedRanges decode(Decoder& in);

 private:
  using State = std::array<char, sizeof(std::int64_t) + 1>;  // The number, and whether it was given.
  using Known = std::uint16_t;                               // A bit for each byte of it that the log wrote.

  struct Followed {
    enum class Use : std::uint8_t { kAsBefore, kNewTree, kNewSequence, kOther } use = Use::kAsBefore;
    State state{};
    Known known = 0;
  };
  struct Version {
    std::int64_t number;  // Zero in the bytes that are not known.
    std::uint64_t body_crc;
  };
  struct Extremes {
    Version lowest;
    Version highest;
    Version latest;
  };

  void note_cleared(const Edit& edit);
  void follow(const Edit& edit, bool named);

  std::map<PageId, Followed> pages_;
  std::map<std::pair<PageId, Known>, Extremes> versions_;
  bool misses_some_ = false;
};

}  // namespace tideline::sql
