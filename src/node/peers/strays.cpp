#include "node/peers/strays.h"

#include "base/logging.h"

namespace tideline {
namespace {
constexpr Duration kMemory = 5s;  // A stray tries again several times a second.
}

void Strays::note(const std::string& name, const std::string& host) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(met_, [](const auto& met) { return met.second < now() - kMemory; });
  if (met_.insert_or_assign({name, host}, now()).second)
    report_warning("member.stray", "a second {} runs on {}, and is turned away; stop it", name, host);
}

std::vector<Stray> Strays::recent() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Stray> strays;
  for (const auto& [stray, when] : met_) {
    if (when >= now() - kMemory) strays.push_back(stray);
  }
  return strays;
}

}  // namespace tideline
