// Patch files keep the pending edits through a restart. Each step of a checkpoint *spills* into the last.
//
//   file     = spills
//   spill    = `TLPATCHS` envelopes of pieces in the order of their classes, and one with the contents.
//              Each is padded to 4 KiB
//   piece    = group (4), a bit for each page whose earlier entries no longer count (4), length (4), entries
//   contents = the file's length before the spill (8), its checksum then (4) and before this envelope (4),
//              slices
//   slice    = class (varint), distance from the spill's start (varint), length (varint), checksum (4)
//
// For entries, see group_edits.h. A slice holds one class's pieces. The contents are the runs of a dead
// entry, in a piece that forgets nothing, so 0.6.0 passes over them. Its own spills have none.
//
// In version 1 a file is one envelope of edits, each after its position (8).
// The files are `patches/NUMBER.patches`. The control file says which of them count, and in what order.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "log/control.h"
#include "pages/group_edits.h"

namespace tideline::patch_format {

inline constexpr Format kFormat{"TLPATCHS", 2};
inline constexpr Format kLooseEdits{"TLPATCHS", 1};
inline constexpr std::size_t kHeadBytes = 20;  // Of an envelope, before its payload.
// No envelope of contents is longer.
inline constexpr std::size_t kMostContentsBytes = 24 * kKiB;

struct Slice {
  std::uint64_t offset;  // In the file.
  std::uint32_t bytes;
  std::uint32_t checksum;
  std::uint32_t group_class;
  std::uint32_t file = 0;  // For the reader.
};

struct Contents {
  std::uint64_t earlier_bytes = 0;
  std::uint32_t earlier_checksum = 0;
  std::uint32_t checksum = 0;
  std::vector<Slice> slices;

  // The payload of their envelope.
  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static std::optional<Contents> decode(ByteView payload);
};

[[nodiscard]] std::string name_of(std::uint32_t number);
[[nodiscard]] Path folder_of(const Control& control);

// What the envelope that begins with `head` says of itself. It may be damaged.
[[nodiscard]] std::uint32_t version_of(ByteView head);
[[nodiscard]] std::uint64_t sealed_bytes(ByteView head);

// An envelope ends in its checksum, and a file's is that of all those.
[[nodiscard]] std::uint32_t add_checksum(ByteView sealed, std::uint32_t earlier);

}  // namespace tideline::patch_format
