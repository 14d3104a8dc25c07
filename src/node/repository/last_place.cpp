#include "node/repository/last_place.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLRPLACE", 1};

std::optional<LastPlace::Place> read_note(const Path& file) {
  const Bytes stored = read_file(file).value_or("");
  const Result<ByteView> payload = kFormat.open(stored);
  if (!payload && path_exists(file.parent_path() / data_folder::kArchiveBegun))
    return LastPlace::Place{LastPlace::kUnnoted};
  if (!payload) return std::nullopt;
  Decoder in(*payload);
  return LastPlace::Place{std::string(in.get_sized()), std::string(in.get_sized())};
}

}  // namespace

LastPlace::LastPlace(const Config& config)
    : file_(config.data_dir / data_folder::kRepositoryPlace),
      configured_{config.repo, config.s3_endpoint},
      noted_at_start_(read_note(file_)) {}

LastPlace::Place LastPlace::get() const {
  return outdated_ ? configured_ : noted_at_start_.value_or(configured_);
}

void LastPlace::confirm() {
  outdated_ = true;
  const MutexLock lock(writing_);
  if (noted_ == configured_) return;
  Bytes payload;
  Encoder(payload).put_sized(configured_.url).put_sized(configured_.s3_endpoint);
  if (replace_file(file_, kFormat.seal(payload))) noted_ = configured_;
}

void LastPlace::forget() {
  outdated_ = true;
  const MutexLock lock(writing_);
  noted_.reset();
  (void)remove_file(file_);
}

}  // namespace tideline
