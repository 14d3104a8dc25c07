// What a record says about one page: bytes to overwrite, and the checksum that results.
//
//   edit  = page (varint), checksum (4), clears << 15 | length of the runs (2), runs
//   run   = offset in the body (2), length (varint), bytes
//
// An edit never depends on what the page held. So replaying all edits since the redo pointer turns
// any mixture of the page's versions since then into the newest: replay mends torn pages.
#pragma once

#include <optional>

#include "pages/page.h"

namespace tideline {

// 32 TiB.
inline constexpr std::uint64_t kMaxPageCount = 1ULL << 32;

struct Edit {
  PageId page;
  std::uint32_t body_crc;
  bool clears;
  ByteView runs;

  void encode(Bytes& out) const;
  // Empty, and `in` is spent, when the bytes are malformed.
  static std::optional<Edit> decode(Decoder& in);

  static constexpr std::uint16_t kClears = 1U << 15;
};

struct LoggedEdit {
  Edit edit;
  Lsn record_start;
  Lsn record_end;
  bool omitted = false;  // It is a large value, and the bytes of its runs were left in the log.
};

// Inline, since sorting a log does little else.
[[gnu::always_inline]] inline std::optional<Edit> Edit::decode(Decoder& in) {
  const std::uint64_t page = in.get_varint();
  const auto body_crc = in.get<std::uint32_t>();
  const auto length = in.get<std::uint16_t>();
  const ByteView runs = in.get_raw(length & (kClears - 1U));
  if (!in.ok() || page >= kMaxPageCount) return std::nullopt;
  return Edit{PageId{page}, body_crc, (length & kClears) != 0, runs};
}

// Calls `visit` with each edit of a record.
template <class Visit>
[[nodiscard]] Result<> for_each_edit(ByteView edits, Visit visit) {
  for (Decoder in(edits); !in.finished();) {
    const std::optional<Edit> edit = Edit::decode(in);
    if (!edit) return fail(ErrorCode::kCorrupt, "a log record holds a malformed page edit");
    visit(*edit);
  }
  return {};
}

// These two write to an Encoder, or to anything with its functions.
template <class Out>
void put_edit_head(Out& out, PageId page, std::uint32_t body_crc, bool clears, std::size_t run_bytes) {
  const auto length = static_cast<std::uint16_t>(run_bytes | (clears ? Edit::kClears : 0));
  out.put_varint(number_of(page)).put(body_crc).put(length);
}
template <class Out>
void put_run(Out& out, std::uint16_t offset, ByteView bytes) {
  out.put(offset).put_varint(bytes.size()).put_raw(bytes);
}

inline void append_run(Bytes& runs, std::uint16_t offset, ByteView bytes) {
  Encoder out(runs);
  put_run(out, offset, bytes);
}

// Calls `visit` with the offset and the bytes of each run. Stops with false at a malformed one.
template <class Visit>
bool for_each_run(const Edit& edit, Visit visit) {
  for (Decoder in(edit.runs); !in.finished();) {
    const std::size_t offset = in.get<std::uint16_t>();
    const ByteView bytes = in.get_sized();
    if (!in.ok() || offset + bytes.size() > kPageBodyBytes) return false;
    visit(offset, bytes);
  }
  return true;
}

// Applies the edit of the record that ends at `position`, unless the page has it already. A `torn`
// page takes every edit. Gives whether the page now is exactly a version of itself.
[[nodiscard]] bool apply_edit(char* page, bool torn, const Edit& edit, Lsn position);
// Its two halves, for a caller that applies many edits and then checks the page once. False if it is
// malformed.
[[nodiscard]] bool overwrite_body(char* page, const Edit& edit);
void stamp_page(char* page, const Edit& edit, Lsn position);

}  // namespace tideline
