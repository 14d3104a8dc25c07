#include "node/repository/home.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLNDHOME", 1};

// Every start writes log. So if all of that is older than the folder, the node has last run in another.
bool is_younger_than_its_log(const Path& data_dir, const FolderIdentity& folder) {
  WallTime newest;
  for (const std::string& name :
       list_directory(data_dir / data_folder::kLog).value_or(std::vector<std::string>()))
    newest = std::max(newest, written_at(data_dir / data_folder::kLog / name).value_or(WallTime::max()));
  const WallTime born(std::chrono::microseconds(folder.born_ns / 1000));
  return newest != WallTime() && newest < born;
}

}  // namespace

Home::Home(const Path& data_dir)
    : file_(data_dir / data_folder::kHome), present_(FolderIdentity::of(data_dir)) {
  if (!present_) return;
  const Result<Bytes> stored = read_file(file_);
  const Result<ByteView> earlier = stored ? kFormat.open(*stored) : fail(stored.error());
  if (!earlier && earlier.error().code == ErrorCode::kNotFound) {
    state_ = State::kUnknown;
    if (is_younger_than_its_log(data_dir, *present_)) hear(State::kMoved);
  } else if (!earlier || present_->differs_from(Decoder(*earlier).get<FolderIdentity>())) {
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

void Home::hear(const std::vector<repo::Pulse>& pulses) {
  const std::optional<FolderIdentity> place = FolderIdentity::of_path(file_.parent_path());
  for (const repo::Pulse& pulse : pulses) {
    if (pulse.moved || (place && pulse.place.inode != 0 && place->differs_from(pulse.place)))
      hear(State::kMoved);
  }
}

// If it cannot be stored, the question only comes up again at the next start.
void Home::settle() {
  const std::lock_guard lock(writing_);
  if (state_.exchange(State::kSettled) != State::kSettled && present_)
    (void)replace_file(file_, kFormat.seal(bytes_of(*present_)));
}

}  // namespace tideline
