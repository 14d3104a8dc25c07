#include "repo/store/codec.h"

#include <zstd.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/ids.h"
#include "repo/store/crypto.h"

namespace tideline::repo {
namespace {

constexpr std::array<char, 8> kMagic = {'T', 'L', 'O', 'B', 'J', 'E', 'C', 'T'};
constexpr std::uint32_t kVersion = 1;

struct Header {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kVersion;
  std::uint32_t encrypted = 0;
  std::uint64_t content_bytes = 0;
  std::array<std::uint64_t, 3> salt{};  // Gives each object a key of its own.
};
static_assert(sizeof(Header) == 48);

// A block is its stored length, then its bytes. It is raw when that length is its contents' length.
using BlockLength = std::uint32_t;
constexpr std::size_t kBlockBytes = 256 * kKiB;
// Data that saves less than an eighth is not worth the processor time, and its neighbours are likely
// the same: after such a block, ever more are stored raw without trying, up to this many.
constexpr std::size_t kMaxSkippedBlocks = 15;
constexpr std::size_t kSampleBytes = 32 * kKiB;  // In doubt, so much of a block is tried first.

// Up to about 100 microseconds of work each.
constexpr std::size_t kCompressionStepBytes = 64 * kKiB;
constexpr std::size_t kChecksumStepBytes = kMiB;

using Compressor = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

// Zero if it saves too little. `out` has room for the most that a block can become.
std::size_t compress(const Compressor& context, ByteView block, char* out, int level, Pace pace) {
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), block.size());
  ZSTD_outBuffer packed{out, ZSTD_compressBound(kBlockBytes), 0};
  const std::size_t step = pace == Pace::kGiveWay ? kCompressionStepBytes : block.size();
  for (ZSTD_inBuffer plain{block.data(), 0, 0}; plain.size < block.size(); end_step(pace)) {
    plain.size = std::min(plain.size + step, block.size());
    const ZSTD_EndDirective then = plain.size < block.size() ? ZSTD_e_flush : ZSTD_e_end;
    if (ZSTD_compressStream2(context.get(), &packed, &plain, then) != 0) return 0;
  }
  return packed.pos < block.size() - block.size() / 8 ? packed.pos : 0;
}

char* write_blocks(ByteView contents, char* out, int level, Pace pace) {
  const Compressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::size_t to_skip = 0;
  std::size_t last_skip = 0;
  bool compressed_last = false;
  for (std::size_t at = 0; at < contents.size(); at += kBlockBytes, end_step(pace)) {
    const ByteView block = contents.substr(at, kBlockBytes);
    char* body = out + sizeof(BlockLength);
    std::size_t size = 0;
    if (to_skip > 0) {
      --to_skip;
    } else if (level != 0) {
      const bool promising = compressed_last || block.size() <= kSampleBytes ||
                             compress(context, block.substr(0, kSampleBytes), body, level, pace) != 0;
      if (promising) size = compress(context, block, body, level, pace);
      compressed_last = size != 0;
      to_skip = last_skip = size != 0 ? 0 : std::min(4 * last_skip + 3, kMaxSkippedBlocks);
    }
    if (size == 0) size = block.copy(body, block.size());
    store(out, static_cast<BlockLength>(size));
    out = body + size;
  }
  return out;
}

bool read_blocks(ByteView blocks, ByteSpan contents) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  Decoder in(blocks);
  for (std::size_t at = 0; at < contents.size(); at += kBlockBytes) {
    const ByteSpan into = contents.subspan(at, std::min(kBlockBytes, contents.size() - at));
    const ByteView block = in.get_raw(in.get<BlockLength>());
    if (block.size() == into.size()) {
      block.copy(into.data(), into.size());
    } else if (ZSTD_decompressDCtx(context.get(), into.data(), into.size(), block.data(), block.size()) !=
               into.size()) {
      return false;
    }
  }
  return in.finished();
}

}  // namespace

Result<> Codec::encode(const std::string& key, ByteView contents, Blob& stored, Pace pace) const {
  const std::size_t most = sizeof(Header) + contents.size() +
                           (contents.size() / kBlockBytes + 1) * sizeof(BlockLength) + sizeof(Tag) +
                           sizeof(std::uint32_t);
  if (most > kMaxObjectBytes) return fail(ErrorCode::kTooLarge, "{} is too large for an object", key);
  stored.resize(most + ZSTD_compressBound(kBlockBytes));
  Header header{.encrypted = master_key_.empty() ? 0U : 1U, .content_bytes = contents.size()};
  if (header.encrypted != 0) std::ranges::generate(header.salt, random_id);
  store(stored.data(), header);

  const std::string name = shard_id_ + '/' + key;
  char* blocks = stored.data() + sizeof header;
  char* end = write_blocks(contents, blocks, level_, pace);
  if (header.encrypted != 0) {
    store(end, encrypt(derive_key(master_key_, bytes_of(header)), name, {blocks, end}, pace));
    end += sizeof(Tag);
  }
  std::uint32_t checksum = crc32c(name);
  const ByteView covered(stored.data(), end);
  for (std::size_t at = 0; at < covered.size(); at += kChecksumStepBytes, end_step(pace)) {
    checksum = crc32c(covered.substr(at, kChecksumStepBytes), checksum);
  }
  store(end, checksum);
  stored.resize(end + sizeof(std::uint32_t) - stored.data());
  return {};
}

Result<> Codec::decode(const std::string& key, Blob& stored, Blob& contents) const {
  const auto damaged = [&](std::string_view why) {
    return fail(ErrorCode::kCorrupt, "{} is damaged: {}", key, why);
  };
  const std::size_t tag_bytes = master_key_.empty() ? 0 : sizeof(Tag);
  if (stored.size() < sizeof(Header) + tag_bytes + sizeof(std::uint32_t)) return damaged("it is too short");
  const std::string name = shard_id_ + '/' + key;
  char* checksum = stored.data() + stored.size() - sizeof(std::uint32_t);
  const auto header = load<Header>(stored.data());
  if (header.magic != kMagic ||
      load<std::uint32_t>(checksum) != crc32c({stored.data(), checksum}, crc32c(name))) {
    return damaged("wrong checksum");
  }
  if (header.version != kVersion) {
    return fail(ErrorCode::kUnsupported,
                "{} has format version {}, and this release reads {}; upgrade Tideline", key, header.version,
                kVersion);
  }
  if ((header.encrypted != 0) == master_key_.empty())
    return damaged("its encryption is not the repository's");

  const ByteSpan blocks(stored.data() + sizeof header, checksum - tag_bytes);
  if (header.encrypted != 0 &&
      !decrypt(derive_key(master_key_, bytes_of(header)), name, blocks, load<Tag>(checksum - tag_bytes))) {
    return damaged("it fails authentication");
  }
  if (header.content_bytes > kMaxObjectBytes) return damaged("it is too large");
  contents.resize(header.content_bytes);
  if (!read_blocks(view_of(blocks), contents.span())) return damaged("it does not decompress");
  return {};
}

}  // namespace tideline::repo
