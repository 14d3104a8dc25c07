#include "node/repository/tally_file.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLRTALLY", 1};

}  // namespace

// Earlier releases wrote fewer fields, and the rest read as zero.
Result<TallyFile> TallyFile::read(const Path& data_dir) {
  const Bytes stored = TRY(read_file(data_dir / data_folder::kRepositoryTally));
  Decoder in(TRY(kFormat.open(stored)));
  return TallyFile{in.get<std::uint64_t>(),
                   {in.get<Timeline>(), in.get<Lsn>()},
                   in.get<std::uint32_t>(),
                   in.get<std::uint64_t>(),
                   in.get<std::uint8_t>() != 0};
}

// A full disk must be able to free its log, so the file is then written in place. It is within one sector.
Result<> TallyFile::store(const Path& data_dir) const {
  Bytes payload;
  Encoder out(payload);
  out.put(count).put(seen.timeline).put(seen.before);
  out.put(second_url_checksum).put(second_count).put(static_cast<std::uint8_t>(notes_boots));
  const Bytes contents = kFormat.seal(payload);
  const Path path = data_dir / data_folder::kRepositoryTally;
  if (auto replaced = replace_file(path, contents); replaced || replaced.error().code != ErrorCode::kDiskFull)
    return replaced;
  const File file = TRY(File::open(path, {.write = true}));
  TRY(file.write_at(0, contents));
  TRY(file.sync());
  return sync_directory(data_dir);
}

bool TallyFile::has_second(const std::string& url) const { return crc32c(url) == second_url_checksum; }

std::uint64_t TallyFile::count_of_second(const std::string& url) const {
  return has_second(url) ? second_count : 0;
}

}  // namespace tideline
