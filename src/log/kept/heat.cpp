#include "log/kept/heat.h"

#include <algorithm>
#include <cmath>

namespace tideline {
namespace {

// A file's past fades while this share of all records dies.
constexpr double kMemory = 0.25;
// So many deaths at the average rate are assumed, or chance would decide among files that are alike.
constexpr double kAssumedDeaths = 32;
// A file whose records never die is still not worth copying for a little garbage.
constexpr double kLeastHeat = 0.125;

}  // namespace

void FileHeat::observe(std::span<const Count> files) {
  const auto earlier = [&](const Count& file) {
    const auto found = files_.find(file.start);
    const bool is_same = found != files_.end() && found->second.pack == file.pack;
    return is_same ? found->second : Seen{.pack = file.pack};
  };
  const auto deaths = [](const Seen& before, const Count& file) {
    return static_cast<double>(before.records - std::min(before.records, file.records));
  };
  double lived = 0;
  double died = 0;
  for (const Count& file : files) {
    const Seen before = earlier(file);
    lived += static_cast<double>(before.records);
    died += deaths(before, file);
  }
  const double share = died / std::max(lived, 1.0);
  const double fading = std::exp(-share / kMemory);
  std::map<Lsn, Seen> seen;
  for (const Count& file : files) {
    const Seen before = earlier(file);
    seen.emplace_hint(
        seen.end(), file.start,
        Seen{.pack = file.pack,
             .records = file.records,
             .died = before.died * fading + deaths(before, file),
             .expected = before.expected * fading + share * static_cast<double>(before.records)});
  }
  files_ = std::move(seen);
}

double FileHeat::of(Lsn start) const {
  const auto found = files_.find(start);
  if (found == files_.end()) return 1;
  return std::max(kLeastHeat,
                  (found->second.died + kAssumedDeaths) / (found->second.expected + kAssumedDeaths));
}

}  // namespace tideline
