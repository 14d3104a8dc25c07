#include "node/watches/disk_trial.h"

#include "base/ids.h"
#include "base/memory.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr std::size_t kSmallBytes = 8 * kKiB;
constexpr std::size_t kLargeBytes = 256 * kKiB;
constexpr std::size_t kFileBytes = 4 * kMiB;
constexpr std::size_t kSmallPieces = 64;

Result<> transfer(const File& file, ByteSpan buffer, std::size_t piece_bytes, std::size_t count,
                  double pieces, Duration time) {
  std::vector<iovec> parts(count);
  std::vector<Transfer> transfers;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t offset = i * (kFileBytes / count);
    parts[i] = {&buffer[offset], piece_bytes};
    transfers.push_back({&file, offset, {&parts[i], 1}});
  }
  const Instant deadline = now() + time;
  for (std::size_t done = 0; done == 0 || static_cast<double>(done) < pieces; done += 2 * count) {
    TRY(write_all(transfers));
    TRY(read_all(transfers));
    if (now() > deadline)
      return fail(ErrorCode::kTimeout, "it made only {} transfers of {} bytes in time", done, piece_bytes);
  }
  return {};
}

}  // namespace

Result<> try_disk(const Path& folder, const Work& work, Duration time) {
  const Path path = folder / "trial";
  const File file = TRY(File::open(path, {.create = true, .urgency = Urgency::kCatchingUp, .direct = true}));
  TRY(remove_file(path));
  TRY(file.allocate(0, kFileBytes));
  const AlignedBuffer buffer(kFileBytes);
  std::ranges::fill(buffer.span(), 'x');
  TRY(file.write_at(0, view_of(buffer.span())));
  TRY(transfer(file, buffer.span(), kSmallBytes, kSmallPieces, work.operations, time));
  return transfer(file, buffer.span(), kLargeBytes, kFileBytes / kLargeBytes, work.bytes / kLargeBytes, time);
}

Path folder_on(Resource disk, const Path& data_dir) {
  return data_dir / (disk == Resource::kLogDisk ? data_folder::kLog : data_folder::kPages);
}

}  // namespace tideline
