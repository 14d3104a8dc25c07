#include "log/pages_vetted.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLVETTED", 1};

}  // namespace

std::uint64_t pages_vetted(const Path& data_dir) {
  const Bytes stored = read_file(data_dir / data_folder::kPagesVetted).value_or(Bytes());
  return Decoder(kFormat.open(stored).value_or(ByteView())).get<std::uint64_t>();
}

Result<> note_pages_vetted(const Path& data_dir, std::uint64_t count) {
  return replace_file(data_dir / data_folder::kPagesVetted, kFormat.seal(bytes_of(count)));
}

}  // namespace tideline
