#include "pages/page.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/checksum.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace tideline {
namespace {

constexpr std::uint32_t kPageLayout = 2;
constexpr std::uint32_t kLayoutWithoutDigest = 1;
constexpr std::uint32_t kNoLayout = ~0U;

std::uint32_t linear_crc(ByteView bytes) { return ~crc32c(bytes, ~0U); }

// Multiplication without carries. Bits are kept four apart, so that carries fall into the gaps.
std::uint64_t multiply_polynomials(std::uint32_t left, std::uint32_t right) {
  constexpr std::uint64_t kEveryFourth = 0x1111111111111111;
  std::uint64_t product = 0;
#pragma GCC unroll 4
  for (unsigned lane = 0; lane < 4; ++lane) {
    std::uint64_t sum = 0;
#pragma GCC unroll 4
    for (unsigned i = 0; i < 4; ++i) {
      sum ^= (left & kEveryFourth << i) * (right & kEveryFourth << ((lane - i) % 4));
    }
    product |= sum & kEveryFourth << lane;
  }
  return product;
}

// Entry n is x^(8n) modulo the CRC's polynomial: the effect of n more zero bytes.
constexpr auto kZeroRuns = [] {
  std::array<std::uint32_t, kPageBodyBytes + 1> powers{};
  std::uint32_t power = 1U << 31;
  for (std::uint32_t& entry : powers) {
    entry = power;
    for (int bit = 0; bit < 8; ++bit) power = (power >> 1) ^ ((power & 1) * 0x82F63B78U);
  }
  return powers;
}();

std::uint32_t append_zeros(std::uint32_t crc, std::size_t count) {
  const std::uint64_t product = multiply_polynomials(crc, kZeroRuns[count]) << 1;
  return static_cast<std::uint32_t>(product >> 32) ^
         linear_crc(bytes_of(static_cast<std::uint32_t>(product)));
}

#ifdef __x86_64__
// The library takes longer to set up than this takes for so many bytes.
constexpr std::size_t kMostShortPatchBytes = 256;

[[gnu::target("sse4.2,pclmul")]] std::uint32_t effect_of_short_patch(const char* present, ByteView bytes,
                                                                     std::size_t bytes_after) {
  const auto difference = [&]<class Word>(Word, std::size_t at) -> Word {
    return load<Word>(present + at) ^ load<Word>(bytes.data() + at);
  };
  const __m128i zeros = _mm_cvtsi32_si128(static_cast<int>(kZeroRuns[bytes_after]));
  std::uint64_t crc = 0;
  std::size_t at = 0;
  for (; at + 8 <= bytes.size(); at += 8) crc = _mm_crc32_u64(crc, difference(std::uint64_t{}, at));
  if ((bytes.size() & 4) != 0)
    crc = _mm_crc32_u32(crc, difference(std::uint32_t{}, std::exchange(at, at + 4)));
  if ((bytes.size() & 2) != 0)
    crc = _mm_crc32_u16(crc, difference(std::uint16_t{}, std::exchange(at, at + 2)));
  if ((bytes.size() & 1) != 0) crc = _mm_crc32_u8(crc, difference(std::uint8_t{}, at));
  const auto product = static_cast<std::uint64_t>(_mm_cvtsi128_si64(
                           _mm_clmulepi64_si128(_mm_cvtsi32_si128(static_cast<int>(crc)), zeros, 0)))
                       << 1;
  return static_cast<std::uint32_t>(product >> 32) ^ _mm_crc32_u32(0, static_cast<std::uint32_t>(product));
}
#endif

// How the body's checksum changes when `bytes` replace those at `present`.
std::uint32_t effect_of_patch(const char* present, ByteView bytes, std::size_t bytes_after) {
#ifdef __x86_64__
  if (bytes.size() <= kMostShortPatchBytes && __builtin_cpu_supports("sse4.2") &&
      __builtin_cpu_supports("pclmul"))
    return effect_of_short_patch(present, bytes, bytes_after);
#endif
  return append_zeros(linear_crc({present, bytes.size()}) ^ linear_crc(bytes), bytes_after);
}

// Values that end in their own CRC32C all leave the same CRC32C behind, so the body's checksum cannot
// tell a stale one in a torn page from its successor. A digest with another polynomial can.
std::uint32_t compute_header_crc(const char* page) {
  const std::uint32_t fields = crc32c({page, offsetof(PageHeader, header_crc)});
  if (load<PageHeader>(page).layout == kLayoutWithoutDigest) return fields;
  return crc32c(bytes_of(compute_body_digest(page)), fields);
}

}  // namespace

std::uint32_t compute_body_crc(const char* page) {
  return linear_crc({page + sizeof(PageHeader), kPageBodyBytes});
}
std::uint64_t compute_body_digest(const char* page) {
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(page + sizeof(PageHeader)),
                         kPageBodyBytes);
}
std::uint32_t stated_body_crc(const char* page) {
  return load<std::uint32_t>(page + offsetof(PageHeader, body_crc));
}
void state_body_crc(char* page, std::uint32_t crc) { store(page + offsetof(PageHeader, body_crc), crc); }

void patch_body(char* page, std::size_t offset, ByteView bytes) {
  char* const target = page_body(page) + offset;
  state_body_crc(
      page, stated_body_crc(page) ^ effect_of_patch(target, bytes, kPageBodyBytes - offset - bytes.size()));
  std::memmove(target, bytes.data(), bytes.size());
}

void clear_page(char* page) { std::memset(page, 0, kPageBytes); }

void seal_page(PageId id, char* page) {
  if (page_position(page) == Lsn()) return;  // Never written.
  store(page + offsetof(PageHeader, layout), kPageLayout);
  store(page + offsetof(PageHeader, number), static_cast<std::uint32_t>(number_of(id)));
  store(page + offsetof(PageHeader, header_crc), compute_header_crc(page));
}

void break_seal(char* page) { store(page + offsetof(PageHeader, layout), kNoLayout); }

bool page_is_intact(PageId id, const char* page) {
  const auto header = load<PageHeader>(page);
  if (header.position == Lsn()) return page[0] == 0 && std::memcmp(page, page + 1, kPageBytes - 1) == 0;
  const bool known = header.layout == kPageLayout || header.layout == kLayoutWithoutDigest;
  return known && header.number == static_cast<std::uint32_t>(number_of(id)) &&
         header.header_crc == compute_header_crc(page) && header.body_crc == compute_body_crc(page);
}

}  // namespace tideline
