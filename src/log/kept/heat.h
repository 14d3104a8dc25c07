// How fast the needed records of each kept file die, compared with all others. Internal to the log.
#pragma once

#include <map>
#include <span>

#include "base/ids.h"

namespace tideline {

// It learns from one census to the next, and only guides a choice. So it may forget everything.
class FileHeat {
 public:
  struct Count {
    Lsn start;
    std::uint64_t pack;
    std::uint64_t records;
  };

  // Takes a census of all files. Those that it lacks are forgotten.
  void observe(std::span<const Count> files);
  // 1 where records die as fast as the average, and for a file of which little is known.
  [[nodiscard]] double of(Lsn start) const;

 private:
  struct Seen {
    std::uint64_t pack = 0;
    std::uint64_t records = 0;
    double died = 0;      // In both, older censuses count ever less.
    double expected = 0;  // Had all files been alike.
  };

  std::map<Lsn, Seen> files_;  // By start.
};

}  // namespace tideline
