// The stored form of an object:
//
//   header | blocks, each compressed or raw | AES-256-GCM tag, if encrypted | CRC32C
//
// The checksum and the tag also cover the shard's id and the object's key, so an object that was
// renamed, or copied from another repository, counts as damaged.
#pragma once

#include <string>

#include "repo/store/store.h"

namespace tideline::repo {

// Thread-safe.
class Codec {
 public:
  // An empty `master_key` means no encryption.
  Codec(std::string shard_id, Bytes master_key, int compression_level)
      : shard_id_(std::move(shard_id)), master_key_(std::move(master_key)), level_(compression_level) {}

  [[nodiscard]] Result<> encode(const std::string& key, ByteView contents, Blob& stored,
                                Pace pace = Pace::kFlatOut) const;
  // Overwrites `stored`.
  [[nodiscard]] Result<> decode(const std::string& key, Blob& stored, Blob& contents) const;

 private:
  const std::string shard_id_;
  const Bytes master_key_;
  const int level_;
};

}  // namespace tideline::repo
