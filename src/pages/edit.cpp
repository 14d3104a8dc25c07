#include "pages/edit.h"

namespace tideline {
namespace {
constexpr std::uint16_t kClears = 1U << 15;
}

void Edit::encode(Bytes& out) const {
  const auto length = static_cast<std::uint16_t>(runs.size() | (clears ? kClears : 0));
  Encoder(out).put_varint(number_of(page)).put(body_crc).put(length).put_raw(runs);
}

std::optional<Edit> Edit::decode(Decoder& in) {
  const std::uint64_t page = in.get_varint();
  const auto body_crc = in.get<std::uint32_t>();
  const auto length = in.get<std::uint16_t>();
  const ByteView runs = in.get_raw(length & (kClears - 1U));
  if (!in.ok() || page >= kMaxPageCount) return std::nullopt;
  return Edit{PageId{page}, body_crc, (length & kClears) != 0, runs};
}

bool apply_edit(char* page, bool torn, const Edit& edit, Lsn position) {
  if (!torn && page_position(page) >= position) return true;
  if (edit.clears) clear_page(page);
  const bool recompute = torn || edit.clears;
  for (Decoder in(edit.runs); !in.finished();) {
    const std::size_t offset = in.get<std::uint16_t>();
    const ByteView bytes = in.get_sized();
    if (!in.ok() || offset + bytes.size() > kPageBodyBytes) return false;
    if (recompute) {
      std::memcpy(page_body(page) + offset, bytes.data(), bytes.size());
    } else {
      patch_body(page, offset, bytes);
    }
  }
  const std::uint32_t actual = recompute ? compute_body_crc(page) : stated_body_crc(page);
  store(page, position);
  state_body_crc(page, edit.body_crc);
  return actual == edit.body_crc;
}

}  // namespace tideline
