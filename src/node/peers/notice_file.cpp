#include "node/peers/notice_file.h"

#include <ranges>

#include "base/checksum.h"
#include "base/logging.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLNOTICE", 1};

Notices stored_in(const Path& file) {
  const Result<Bytes> stored = read_file(file);
  if (!stored)
    return stored.error().code == ErrorCode::kNotFound ? Notices() : Notices{NoticeFile::kUnreadable};
  const auto payload = kFormat.open(*stored);
  if (!payload) return {NoticeFile::kUnreadable};
  Notices notices;
  for (Decoder in(*payload); !in.rest().empty();) notices.insert(in.get<std::uint64_t>());
  return notices;
}

}  // namespace

NoticeFile::NoticeFile(const Path& data_dir)
    : file_(data_dir / data_folder::kNotice), held_(stored_in(file_)) {}

Notices NoticeFile::held() const {
  const MutexLock lock(mutex_);
  return held_;
}

Result<> NoticeFile::store(std::uint64_t notice) {
  const MutexLock lock(writing_);
  const Notices before = held();
  if (before.contains(kUnreadable)) return fail(ErrorCode::kUnavailable, "{} cannot be read", file_.string());
  Notices merged = merge_notices(before, notice);
  return merged == before ? Result<>() : write(std::move(merged));
}

void NoticeFile::mend(std::uint64_t generation) {
  if (!held().contains(kUnreadable)) return;
  const MutexLock lock(writing_);
  if (held().contains(kUnreadable)) hold(stored_in(file_));  // The error may have passed.
  if (held().contains(kUnreadable) && write({generation}))
    report_warning("notice.mended", "wrote {} anew, since it could not be read; check this node's disk",
                   file_.string());
}

Result<> NoticeFile::write(Notices notices) {
  Bytes payload;
  // 0.5.0 reads only the first.
  for (const std::uint64_t notice : std::views::reverse(notices)) Encoder(payload).put(notice);
  TRY(replace_file(file_, kFormat.seal(payload)));
  hold(std::move(notices));
  return {};
}

void NoticeFile::hold(Notices notices) {
  const MutexLock lock(mutex_);
  held_ = std::move(notices);
}

}  // namespace tideline
