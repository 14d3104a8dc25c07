#include "pages/gap_pace.h"

namespace tideline {
namespace {

constexpr Duration kUsualTurn = 200ms;
constexpr Duration kLongestWait = 5s;

}  // namespace

// From that turn's own size. Many end at once, and their steps would otherwise multiply.
Result<> GapPace::give_way(Turn ended, const std::stop_token& stop) {
  if (heard_saved_) (void)position_.replayed.wait(heard_saved_(), now() + kLongestWait, stop);
  const Duration took = std::max(now() - ended.began, kUsualTurn / 2);
  batch_pages_ = std::clamp<std::size_t>(kUsualTurn * static_cast<Duration::rep>(ended.pages) / took,
                                         kLeastPages, kMostPages);
  if (stop.stop_requested()) return fail(ErrorCode::kStopped, "filling the gap was stopped");
  return {};
}

}  // namespace tideline
