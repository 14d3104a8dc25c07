// A rewrite or a TRUNCATE gives a table a new tree. If that commit is given up, no catalog knows the tree.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace tideline::txn {

// What a commit's summary has in place of a key for the creation of such a tree.
struct Successor {
  // In a list of discarded commits, a write to such a tree has this serial, and the label before its key.
  static constexpr std::uint32_t kSerial = UINT32_MAX - 1;

  std::uint32_t predecessor = 0;  // A tree's serial.
  Bytes key_layout;               // For the layer that makes the keys.

  [[nodiscard]] Bytes label() const {
    Bytes bytes;
    Encoder(bytes).put_varint(predecessor).put_sized(key_layout);
    return bytes;
  }

  // Takes a label off the front. Nothing if there is none, or it was cut short.
  static std::optional<Successor> take(ByteView& bytes) {
    Decoder in(bytes);
    Successor successor{static_cast<std::uint32_t>(in.get_varint()), Bytes(in.get_sized())};
    if (!in.ok()) return std::nullopt;
    bytes = in.rest();
    return successor;
  }
};

}  // namespace tideline::txn
