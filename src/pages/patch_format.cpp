#include "pages/patch_format.h"

#include "log/data_folder.h"

namespace tideline::patch_format {
namespace {

constexpr std::size_t kVersionOffset = 8;
constexpr std::size_t kLengthOffset = 12;

}  // namespace

Bytes Contents::encode() const {
  Bytes list;
  Encoder out(list);
  out.put(earlier_bytes).put(earlier_checksum).put(checksum);
  for (const Slice& slice : slices)
    out.put_varint(slice.group_class)
        .put_varint(slice.offset - earlier_bytes)
        .put_varint(slice.bytes)
        .put(slice.checksum);
  return GroupEdits::Piece::of_remark(list);
}

std::optional<Contents> Contents::decode(ByteView payload) {
  const std::optional<ByteView> list = GroupEdits::Piece::remark_in(payload);
  if (!list) return std::nullopt;
  Decoder in(*list);
  Contents contents{in.get<std::uint64_t>(), in.get<std::uint32_t>(), in.get<std::uint32_t>(), {}};
  while (in.ok() && !in.finished()) {
    const auto group_class = static_cast<std::uint32_t>(in.get_varint());
    if (group_class >= kGroupClasses) return std::nullopt;
    contents.slices.push_back({contents.earlier_bytes + in.get_varint(),
                               static_cast<std::uint32_t>(in.get_varint()), in.get<std::uint32_t>(),
                               group_class});
  }
  return in.ok() ? std::optional(std::move(contents)) : std::nullopt;
}

std::string name_of(std::uint32_t number) { return fmt::format("{:02}.patches", number); }

Path folder_of(const Control& control) { return control.data_dir() / data_folder::kPatches; }

std::uint32_t version_of(ByteView head) { return load<std::uint32_t>(head.data() + kVersionOffset); }

std::uint64_t sealed_bytes(ByteView head) {
  const auto payload = load<std::uint64_t>(head.data() + kLengthOffset);
  return std::min<std::uint64_t>(payload, UINT64_MAX / 2) + kHeadBytes + sizeof(std::uint32_t);
}

std::uint32_t add_checksum(ByteView sealed, std::uint32_t earlier) {
  return crc32c(sealed.substr(sealed.size() - sizeof(std::uint32_t)), earlier);
}

}  // namespace tideline::patch_format
