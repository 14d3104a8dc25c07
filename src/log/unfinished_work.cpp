#include "log/unfinished_work.h"

#include <algorithm>
#include <array>

namespace tideline {
namespace {

// By UnfinishedWork. Every release stores these words in the control file, so they are a part of its format,
// and must not be reworded.
constexpr std::array<std::string_view, 4> kStoredMarks = {
    "", "its rewind has not finished", "a rollback of its pages did not finish",
    "a restore into this folder did not finish; run it again"};

}  // namespace

UnfinishedWork unfinished_work(const ControlState& state) {
  const auto* mark = std::ranges::find(kStoredMarks, state.unusable_because);
  return mark == kStoredMarks.end() ? UnfinishedWork::kNone
                                    : static_cast<UnfinishedWork>(mark - kStoredMarks.begin());
}

void mark_unfinished(ControlState& state, UnfinishedWork work) {
  state.unusable_because = kStoredMarks.at(std::to_underlying(work));
}

}  // namespace tideline
