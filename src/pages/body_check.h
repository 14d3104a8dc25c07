// A second checksum of a page's body. Values that end in their own CRC32C all leave the same CRC32C behind,
// so only this one shows that a page which failed its seal has really been mended.
//
// An edit carries it as the offsets of two empty runs, before its others. Older programs apply those as any
// run. An edit of theirs has none, and one that clears its page needs none.
#pragma once

#include "pages/edit.h"

namespace tideline {

inline constexpr std::size_t kBodyCheckBytes = 6;
inline constexpr unsigned kCheckBitsInRun = 12;

// Only the low 2 * kCheckBitsInRun bits of a check count.
[[nodiscard]] std::uint32_t compute_body_check(const char* page);
[[nodiscard]] constexpr bool same_body_check(std::uint32_t one, std::uint32_t other) {
  return (one ^ other) % (1U << 2 * kCheckBitsInRun) == 0;
}
// A check is a sum. This is what the 8-byte words add to it that hold the body's bytes from `begin` to `end`.
[[nodiscard]] std::uint32_t body_check_share(const char* page, std::size_t begin, std::size_t end);
// The header of a changed page keeps the check in place of its seal, so that the body is seldom hashed whole.
// Whatever changes such a body must call patch_checked_body() or forget_body_check(), or the next edit would
// carry a stale check, and could not mend a torn page on any node.
[[nodiscard]] std::uint32_t body_check_of(const char* page);
// The same, and has the header keep it from now on.
[[nodiscard]] std::uint32_t kept_body_check(char* page);
void patch_checked_body(char* page, std::size_t offset, ByteView bytes);
void forget_body_check(char* page);
// For a page that was whole, and to which the edit was just applied.
void adopt_body_check(char* page, const Edit& edit);

template <class Out>
void put_body_check(Out& out, std::uint32_t check) {
  for (const std::uint32_t part : {check, check >> kCheckBitsInRun})
    put_run(out, static_cast<std::uint16_t>(part % (1U << kCheckBitsInRun)), {});
}

[[nodiscard]] bool has_body_check(const Edit& edit);
// Requires has_body_check().
[[nodiscard]] std::uint32_t stated_check(const Edit& edit);
// True if the edit has none.
[[nodiscard]] bool passes_body_check(const char* page, const Edit& edit);

}  // namespace tideline
