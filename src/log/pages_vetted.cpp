#include "log/pages_vetted.h"

#include "base/checksum.h"
#include "log/data_folder.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLVETTED", 1};

struct Note {
  std::uint64_t count;
  std::uint8_t next_differ;
};

Note read_note(const Path& data_dir) {
  const Bytes stored = read_file(data_dir / data_folder::kPagesVetted).value_or(Bytes());
  Decoder in(kFormat.open(stored).value_or(ByteView()));
  return {in.get<std::uint64_t>(), in.get<std::uint8_t>()};
}

}  // namespace

std::uint64_t pages_vetted(const Path& data_dir) { return read_note(data_dir).count; }

bool next_pages_differ(const Path& data_dir) { return read_note(data_dir).next_differ != 0; }

Result<> note_pages_vetted(const Path& data_dir, std::uint64_t count, bool next_differ) {
  Bytes note;
  Encoder(note).put(count).put(static_cast<std::uint8_t>(next_differ));
  return replace_file(data_dir / data_folder::kPagesVetted, kFormat.seal(note));
}

}  // namespace tideline
