// The two stored forms of an object:
//
//   whole    header | blocks, each compressed or raw | AES-256-GCM tag, if encrypted | CRC32C
//   framed   header | the directory's length | directory | frames, each compressed or raw | CRC32C
//
//   directory = count | for each frame, its length as contents and as stored | the writer's note
//
// The directory and each frame have a seal of their own, so that they can be read alone.
// Checksums and tags also cover the shard's id and the object's key, so an object that was
// renamed, or copied from another repository, counts as damaged.
#pragma once

#include <string>

#include "repo/store/frames.h"

namespace tideline::repo {

// Thread-safe.
class Codec {
 public:
  // An empty `master_key` means no encryption.
  Codec(std::string shard_id, Bytes master_key, int compression_level)
      : shard_id_(std::move(shard_id)), master_key_(std::move(master_key)), level_(compression_level) {}

  [[nodiscard]] Result<> encode(const std::string& key, ByteView contents, Blob& stored,
                                Pace pace = Pace::kFlatOut) const;
  [[nodiscard]] Result<> encode_in_frames(const std::string& key, ByteView contents, const Framing& framing,
                                          Blob& stored, Pace pace = Pace::kFlatOut) const;
  // For either form. Overwrites `stored`.
  [[nodiscard]] Result<> decode(const std::string& key, Blob& stored, Blob& contents) const;

  static constexpr std::size_t kLeadBytes = 52;
  // By an object's first kLeadBytes: where its directory ends. Nothing, unless it is framed.
  [[nodiscard]] static std::optional<std::uint64_t> directory_end(ByteView stored);
  // For the first bytes of a framed object.
  [[nodiscard]] Result<FrameDirectory> decode_directory(const std::string& key, ByteView stored) const;
  // For the stored bytes of those frames, which it overwrites.
  [[nodiscard]] Result<> decode_frames(const std::string& key, const FrameDirectory& directory,
                                       FrameDirectory::Span frames, ByteSpan stored, Blob& contents) const;

 private:
  [[nodiscard]] std::string name_of(const std::string& key) const { return shard_id_ + '/' + key; }
  [[nodiscard]] FrameSeal seal_for(const std::string& key, ByteView header) const {
    return {master_key_, Bytes(header) + name_of(key)};
  }

  const std::string shard_id_;
  const Bytes master_key_;
  const int level_;
};

}  // namespace tideline::repo
