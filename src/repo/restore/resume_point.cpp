#include "repo/restore/resume_point.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline::repo {
namespace {

constexpr Format kFormat{"TLRESUME", 1};

Path path_in(const Path& data_dir) { return data_dir / data_folder::kResumePoint; }

std::optional<Lsn> get_position(Decoder& in) {
  const auto position = in.get<Lsn>();
  return position == Lsn::max() ? std::nullopt : std::optional(position);
}

}  // namespace

std::optional<ResumePoint> ResumePoint::read(const Path& data_dir) {
  const Bytes sealed = read_file(path_in(data_dir)).value_or(Bytes());
  Decoder in(kFormat.open(sealed).value_or(ByteView()));
  ResumePoint resumed{in.get<Mark>(), in.get<std::uint64_t>(), {.slice_pages = in.get<std::uint64_t>()}};
  resumed.progress.beyond = get_position(in);
  while (in.ok() && !in.finished()) resumed.progress.slices.push_back(get_position(in));
  return in.ok() ? std::optional(std::move(resumed)) : std::nullopt;
}

Result<> ResumePoint::write(const Path& data_dir) const {
  Bytes bytes;
  Encoder out(bytes);
  out.put(target).put(page_count).put(progress.slice_pages).put(progress.beyond.value_or(Lsn::max()));
  for (const std::optional<Lsn>& slice : progress.slices) out.put(slice.value_or(Lsn::max()));
  return replace_file(path_in(data_dir), kFormat.seal(bytes));
}

Result<> ResumePoint::remove(const Path& data_dir) {
  if (!path_exists(data_dir / data_folder::kPages)) return {};
  TRY(remove_file(path_in(data_dir)));
  return sync_directory(data_dir / data_folder::kPages);
}

}  // namespace tideline::repo
