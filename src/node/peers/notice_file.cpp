#include "node/peers/notice_file.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "log/data_folder.h"
#include "shard/notice.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLNOTICE", 1};

std::uint64_t stored_in(const Path& file) {
  const Result<Bytes> stored = read_file(file);
  if (!stored) return stored.error().code == ErrorCode::kNotFound ? 0 : NoticeFile::kUnreadable;
  const auto payload = kFormat.open(*stored);
  return payload ? Decoder(*payload).get<std::uint64_t>() : NoticeFile::kUnreadable;
}

}  // namespace

NoticeFile::NoticeFile(const Path& data_dir)
    : file_(data_dir / data_folder::kNotice), newest_(stored_in(file_)) {}

Result<> NoticeFile::store(std::uint64_t notice) {
  const MutexLock lock(writing_);
  if (newest_ == kUnreadable) return fail(ErrorCode::kUnavailable, "{} cannot be read", file_.string());
  const std::uint64_t merged = merge_notices(newest_, notice);
  return merged == newest_ ? Result<>() : write(merged);
}

void NoticeFile::mend(std::uint64_t generation) {
  if (newest_ != kUnreadable) return;
  const MutexLock lock(writing_);
  if (newest_ == kUnreadable) newest_ = stored_in(file_);  // The error may have passed.
  if (newest_ == kUnreadable && write(generation))
    report_warning("notice.mended", "wrote {} anew, since it could not be read; check this node's disk",
                   file_.string());
}

Result<> NoticeFile::write(std::uint64_t generation) {
  TRY(replace_file(file_, kFormat.seal(bytes_of(generation))));
  newest_ = generation;
  return {};
}

}  // namespace tideline
