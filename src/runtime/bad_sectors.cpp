#include "runtime/bad_sectors.h"

#include <algorithm>

#include "base/memory.h"
#include "runtime/clock.h"

namespace tideline {
namespace {

constexpr int kTries = 3;
constexpr Duration kPause = 10ms;

// Bad sectors come in runs, so it looks far apart.
bool another_block_reads(const File& file, ByteSpan scratch) {
  const std::uint64_t blocks = round_up_to_block(file.size().value_or(0)) / kDirectAlignment;
  return blocks > 1 &&
         std::ranges::any_of(std::array{blocks - 1, blocks / 2, std::uint64_t{0}}, [&](auto block) {
           return file.read_at(block * kDirectAlignment, scratch).has_value();
         });
}

Result<bool> is_bad(const File& file, std::uint64_t block, ByteSpan scratch) {
  for (int tries = 0; tries < kTries; ++tries) {
    const Result<std::size_t> got = file.read_at(block, scratch);
    if (got) return false;
    if (got.error().code != ErrorCode::kIo || !another_block_reads(file, scratch)) return fail(got.error());
    sleep_for(kPause);
  }
  return true;
}

}  // namespace

Result<std::uint64_t> find_bad_block(const File& file, std::uint64_t offset, std::uint64_t length) {
  const AlignedBuffer scratch(kDirectAlignment, AlignedBuffer::Pages::kSmall);
  for (std::uint64_t block = offset; block < offset + length; block += kDirectAlignment) {
    if (TRY(is_bad(file, block, scratch.span()))) return block;
  }
  return offset + length;
}

Result<std::size_t> read_past_bad_blocks(const File& file, std::uint64_t offset, ByteSpan into, char filler) {
  if (Result<std::size_t> got = file.read_at(offset, into); got || got.error().code != ErrorCode::kIo)
    return got;
  for (std::size_t done = 0; done < into.size();) {
    const std::size_t sound = TRY(find_bad_block(file, offset + done, into.size() - done)) - (offset + done);
    const std::size_t got = TRY(file.read_at(offset + done, into.subspan(done, sound)));
    if (got < sound) return done + got;
    const ByteSpan bad = into.subspan(done + sound, std::min(kDirectAlignment, into.size() - done - sound));
    std::ranges::fill(bad, filler);
    done += sound + bad.size();
  }
  return into.size();
}

}  // namespace tideline
