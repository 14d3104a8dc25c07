#include "node/peers/notice_file.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLNOTICE", 1};

std::uint64_t stored_in(const Path& file) {
  const Bytes stored = read_file(file).value_or(Bytes());
  return Decoder(kFormat.open(stored).value_or(ByteView())).get<std::uint64_t>();
}

}  // namespace

NoticeFile::NoticeFile(const Path& data_dir)
    : file_(data_dir / data_folder::kNotice), newest_(stored_in(file_)) {}

Result<> NoticeFile::store(std::uint64_t generation) {
  const std::scoped_lock lock(writing_);
  if (generation <= newest_) return {};
  TRY(replace_file(file_, kFormat.seal(bytes_of(generation))));
  newest_ = generation;
  return {};
}

}  // namespace tideline
