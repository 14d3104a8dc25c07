#include "node/watches/home.h"

#include "base/checksum.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLNDHOME", 1};

}  // namespace

Home::Home(const Path& data_dir) : file_(data_dir / "home"), present_(FolderIdentity::of(data_dir)) {
  if (!present_) return;
  const Bytes stored = read_file(file_).value_or(Bytes());
  const Result<ByteView> earlier = kFormat.open(stored);
  if (!earlier) {
    state_ = State::kUnknown;
  } else if (present_->differs_from(Decoder(*earlier).get<FolderIdentity>())) {
    state_ = State::kMoved;
  }
}

void Home::hear(State theirs) {
  if (theirs == State::kSettled) return settle();
  const std::lock_guard lock(writing_);
  if (theirs != State::kMoved || state_ != State::kUnknown) return;
  state_ = State::kMoved;
  (void)replace_file(file_, kFormat.seal(bytes_of(FolderIdentity())));
}

// If it cannot be stored, the question only comes up again at the next start.
void Home::settle() {
  const std::lock_guard lock(writing_);
  if (state_.exchange(State::kSettled) != State::kSettled && present_)
    (void)replace_file(file_, kFormat.seal(bytes_of(*present_)));
}

}  // namespace tideline
