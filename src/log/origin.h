#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace tideline {

// The backup and log that a folder was restored from on demand; see pages/README.md.
struct Origin {
  Lsn position;                  // The restore's target. No absent page is past it.
  std::uint64_t page_count = 0;  // Only pages below this can be absent. Zero once the node is whole.
  bool read_only = false;        // It takes no writes, and fetches only what is read.
  Bytes address;                 // See repo/restore/on_demand.h.

  void encode(Encoder& out) const {
    out.put(position).put(page_count).put(static_cast<std::uint8_t>(read_only)).put_sized(address);
  }
  static Origin decode(Decoder& in) {
    return {in.get<Lsn>(), in.get<std::uint64_t>(), in.get<std::uint8_t>() != 0, Bytes(in.get_sized())};
  }
  bool operator==(const Origin&) const = default;
};

}  // namespace tideline
