#include "repo/store/codec.h"

#include <zstd.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/ids.h"
#include "repo/store/crypto.h"

namespace tideline::repo {
namespace {

constexpr std::array<char, 8> kMagic = {'T', 'L', 'O', 'B', 'J', 'E', 'C', 'T'};
constexpr std::uint32_t kWholeVersion = 1;
constexpr std::uint32_t kFramedVersion = 2;

struct Header {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kWholeVersion;
  std::uint32_t encrypted = 0;
  std::uint64_t content_bytes = 0;
  std::array<std::uint64_t, 3> salt{};  // Gives each object a key of its own.
};
static_assert(sizeof(Header) + sizeof(std::uint32_t) == Codec::kLeadBytes);

constexpr std::uint32_t kDirectoryPlace = ~0U;
constexpr std::size_t kDirectoryEntryBytes = 2 * sizeof(std::uint32_t);

// A block is its stored length, then its bytes. It is raw when that length is its contents' length.
using BlockLength = std::uint32_t;
constexpr std::size_t kBlockBytes = 256 * kKiB;
// Data that saves less than an eighth is not worth the processor time, and its neighbours are likely
// the same: after such a block, ever more are stored raw without trying, up to this many.
constexpr std::size_t kMaxSkippedBlocks = 15;
constexpr std::size_t kMaxSkippedFrames = 127;
constexpr std::size_t kSampleBytes = 32 * kKiB;  // In doubt, so much of a block is tried first.

// Up to about 100 microseconds of work each.
constexpr std::size_t kCompressionStepBytes = 64 * kKiB;
constexpr std::size_t kChecksumStepBytes = kMiB;

using Compressor = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;
using Decompressor = std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)>;

std::unexpected<Error> damaged(const std::string& key, std::string_view why) {
  return fail(ErrorCode::kCorrupt, "{} is damaged: {}", key, why);
}

// Says which blocks or frames are worth trying to compress.
class Attempts {
 public:
  Attempts(int level, std::size_t most_skipped)
      : most_skipped_(most_skipped), to_skip_(level == 0 ? SIZE_MAX : 0) {}

  bool is_due() {
    if (to_skip_ == 0) return true;
    --to_skip_;
    return false;
  }
  void note(bool saved) { to_skip_ = last_skip_ = saved ? 0 : std::min(4 * last_skip_ + 3, most_skipped_); }

 private:
  const std::size_t most_skipped_;
  std::size_t to_skip_;
  std::size_t last_skip_ = 0;
};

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
  Attempts attempts(level, kMaxSkippedBlocks);
  bool compressed_last = false;
  for (std::size_t at = 0; at < contents.size(); at += kBlockBytes, end_step(pace)) {
    const ByteView block = contents.substr(at, kBlockBytes);
    char* body = out + sizeof(BlockLength);
    std::size_t size = 0;
    if (attempts.is_due()) {
      const bool promising = compressed_last || block.size() <= kSampleBytes ||
                             compress(context, block.substr(0, kSampleBytes), body, level, pace) != 0;
      if (promising) size = compress(context, block, body, level, pace);
      compressed_last = size != 0;
      attempts.note(compressed_last);
    }
    if (size == 0) size = block.copy(body, block.size());
    store(out, static_cast<BlockLength>(size));
    out = body + size;
  }
  return out;
}

bool read_blocks(ByteView blocks, ByteSpan contents) {
  const Decompressor context(ZSTD_createDCtx(), ZSTD_freeDCtx);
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

void end_with_checksum(const std::string& name, char* end, Blob& stored, Pace pace) {
  std::uint32_t checksum = crc32c(name);
  const ByteView covered(stored.data(), end);
  for (std::size_t at = 0; at < covered.size(); at += kChecksumStepBytes, end_step(pace)) {
    checksum = crc32c(covered.substr(at, kChecksumStepBytes), checksum);
  }
  store(end, checksum);
  stored.resize(end + sizeof(std::uint32_t) - stored.data());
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

  const std::string name = name_of(key);
  char* blocks = stored.data() + sizeof header;
  char* end = write_blocks(contents, blocks, level_, pace);
  if (header.encrypted != 0) {
    store(end,
          Cipher(derive_key(master_key_, bytes_of(header))).encrypt(0, name, {blocks, end}, blocks, pace));
    end += sizeof(Tag);
  }
  end_with_checksum(name, end, stored, pace);
  return {};
}

Result<> Codec::decode(const std::string& key, Blob& stored, Blob& contents) const {
  const std::size_t tag_bytes = master_key_.empty() ? 0 : sizeof(Tag);
  if (stored.size() < sizeof(Header) + tag_bytes + sizeof(std::uint32_t))
    return damaged(key, "it is too short");
  const std::string name = name_of(key);
  char* checksum = stored.data() + stored.size() - sizeof(std::uint32_t);
  const auto header = load<Header>(stored.data());
  if (header.magic != kMagic ||
      load<std::uint32_t>(checksum) != crc32c({stored.data(), checksum}, crc32c(name))) {
    return damaged(key, "wrong checksum");
  }
  if (header.version != kWholeVersion && header.version != kFramedVersion) {
    return fail(ErrorCode::kUnsupported,
                "{} has format version {}, and this release reads {}; upgrade Tideline", key, header.version,
                kFramedVersion);
  }
  if ((header.encrypted != 0) == master_key_.empty())
    return damaged(key, "its encryption is not the repository's");
  if (header.version == kFramedVersion) {
    const ByteSpan all(stored.data(), checksum);
    const FrameDirectory directory = TRY(decode_directory(key, view_of(all)));
    return decode_frames(key, directory, directory.all(), all.subspan(directory.stored_starts.front()),
                         contents);
  }

  const ByteSpan blocks(stored.data() + sizeof header, checksum - tag_bytes);
  if (header.encrypted != 0 &&
      !Cipher(derive_key(master_key_, bytes_of(header)))
           .decrypt(0, name, view_of(blocks), blocks.data(), load<Tag>(checksum - tag_bytes))) {
    return damaged(key, "it fails authentication");
  }
  if (header.content_bytes > kMaxObjectBytes) return damaged(key, "it is too large");
  contents.resize(header.content_bytes);
  if (!read_blocks(view_of(blocks), contents.span())) return damaged(key, "it does not decompress");
  return {};
}

Result<> Codec::encode_in_frames(const std::string& key, ByteView contents, const Framing& framing,
                                 Blob& stored, Pace pace) const {
  const std::size_t count =
      framing.ends.empty() ? (contents.size() + kFrameBytes - 1) / kFrameBytes : framing.ends.size();
  Header header{.version = kFramedVersion,
                .encrypted = master_key_.empty() ? 0U : 1U,
                .content_bytes = contents.size()};
  std::ranges::generate(header.salt, random_id);
  FrameSeal seal = seal_for(key, bytes_of(header));
  const std::size_t directory_bytes =
      sizeof(std::uint32_t) + count * kDirectoryEntryBytes + framing.note.size() + seal.extra_bytes();
  const std::size_t most =
      kLeadBytes + directory_bytes + contents.size() + count * seal.extra_bytes() + sizeof(std::uint32_t);
  if (most > kMaxObjectBytes) return fail(ErrorCode::kTooLarge, "{} is too large for an object", key);
  stored.resize(0);
  stored.resize(most + ZSTD_compressBound(kBlockBytes));

  Bytes directory;
  Encoder entries(directory);
  entries.put(static_cast<std::uint32_t>(count));
  const Compressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  Attempts attempts(level_, kMaxSkippedFrames);
  char* out = stored.data() + kLeadBytes + directory_bytes;
  std::size_t at = 0;
  for (std::uint32_t place = 0; place < count; ++place) {
    const ByteView frame = contents.substr(at, framing.ends.empty() ? kFrameBytes : framing.ends[place] - at);
    CHECK(!frame.empty() && frame.size() <= kBlockBytes);
    ByteView body = frame;
    const bool tries = attempts.is_due();
    if (tries) {
      if (const std::size_t size = compress(context, frame, out, level_, Pace::kFlatOut)) body = {out, size};
      attempts.note(body.size() != frame.size());
    }
    entries.put(static_cast<std::uint32_t>(frame.size())).put(static_cast<std::uint32_t>(body.size()));
    out = seal.close(place, body, out);
    at += frame.size();
    if (at % (tries ? kCompressionStepBytes : kBlockBytes) < frame.size()) end_step(pace);
  }
  CHECK(at == contents.size());
  entries.put_raw(framing.note);
  store(stored.data(), header);
  store(stored.data() + sizeof header, static_cast<std::uint32_t>(directory_bytes));
  seal.close(kDirectoryPlace, directory, stored.data() + kLeadBytes);
  end_with_checksum(name_of(key), out, stored, pace);
  return {};
}

std::optional<std::uint64_t> Codec::directory_end(ByteView stored) {
  Decoder in(stored);
  const auto header = in.get<Header>();
  const auto directory_bytes = in.get<std::uint32_t>();
  if (!in.ok() || header.magic != kMagic || header.version != kFramedVersion) return std::nullopt;
  return kLeadBytes + directory_bytes;
}

Result<FrameDirectory> Codec::decode_directory(const std::string& key, ByteView stored) const {
  const std::uint64_t end = directory_end(stored).value_or(UINT64_MAX);
  if (end > std::min(stored.size(), kMaxObjectBytes)) return damaged(key, "it is too short");
  FrameDirectory directory{
      {0}, {static_cast<std::uint32_t>(end)}, {}, Bytes(stored.substr(0, sizeof(Header)))};
  FrameSeal seal = seal_for(key, directory.header);
  Bytes opened(stored.substr(kLeadBytes, end - kLeadBytes));
  if (!seal.open(kDirectoryPlace, opened, opened.data()))
    return damaged(key, "its directory has a wrong seal");
  opened.resize(opened.size() - seal.extra_bytes());

  Decoder in(opened);
  for (auto count = in.get<std::uint32_t>(); count > 0; --count) {
    const auto content_bytes = in.get<std::uint32_t>();
    const auto stored_bytes = in.get<std::uint32_t>();
    if (stored_bytes == 0 || stored_bytes > content_bytes || content_bytes > kBlockBytes ||
        std::max(directory.content_starts.back(), directory.stored_starts.back()) > kMaxObjectBytes)
      return damaged(key, "its directory is malformed");
    directory.content_starts.push_back(directory.content_starts.back() + content_bytes);
    directory.stored_starts.push_back(directory.stored_starts.back() + stored_bytes + seal.extra_bytes());
  }
  if (!in.ok() || directory.content_starts.back() != load<Header>(directory.header.data()).content_bytes)
    return damaged(key, "its directory is malformed");
  directory.note = in.rest();
  return directory;
}

Result<> Codec::decode_frames(const std::string& key, const FrameDirectory& directory,
                              FrameDirectory::Span frames, ByteSpan stored, Blob& contents) const {
  if (stored.size() != directory.stored(frames).bytes) return damaged(key, "it has the wrong length");
  contents.resize(0);
  contents.resize(directory.content_starts[frames.end] - directory.content_starts[frames.first]);
  FrameSeal seal = seal_for(key, directory.header);
  Decompressor context(nullptr, ZSTD_freeDCtx);
  char* from = stored.data();
  char* to = contents.data();
  for (std::size_t place = frames.first; place < frames.end; ++place) {
    const ByteView sealed(from, directory.stored({place, place + 1}).bytes);
    const std::size_t body_bytes = sealed.size() - seal.extra_bytes();
    const std::size_t content_bytes = directory.content_starts[place + 1] - directory.content_starts[place];
    const bool raw = body_bytes == content_bytes;
    if (!seal.open(place, sealed, raw ? to : from)) return damaged(key, "a frame has a wrong seal");
    if (!raw && !context) context.reset(ZSTD_createDCtx());
    if (!raw && ZSTD_decompressDCtx(context.get(), to, content_bytes, from, body_bytes) != content_bytes)
      return damaged(key, "it does not decompress");
    from += sealed.size();
    to += content_bytes;
  }
  return {};
}

}  // namespace tideline::repo
