#include "pages/page.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"

namespace tideline {
namespace {

constexpr std::uint32_t kPageVersion = 2;
constexpr std::uint32_t kVersionWithoutDigest = 1;
constexpr std::uint32_t kNoVersion = ~0U;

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

// Values that end in their own CRC32C all leave the same CRC32C behind, so the body's checksum cannot
// tell a stale one in a torn page from its successor. A digest with another polynomial can.
std::uint32_t compute_header_crc(const char* page) {
  const std::uint32_t fields = crc32c({page, offsetof(PageHeader, header_crc)});
  if (load<PageHeader>(page).version == kVersionWithoutDigest) return fields;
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
  const std::uint32_t difference = linear_crc({target, bytes.size()}) ^ linear_crc(bytes);
  state_body_crc(page,
                 stated_body_crc(page) ^ append_zeros(difference, kPageBodyBytes - offset - bytes.size()));
  std::memmove(target, bytes.data(), bytes.size());
}

void clear_page(char* page) { std::memset(page, 0, kPageBytes); }

void seal_page(PageId id, char* page) {
  if (page_position(page) == Lsn()) return;  // Never written.
  store(page + offsetof(PageHeader, version), kPageVersion);
  store(page + offsetof(PageHeader, number), static_cast<std::uint32_t>(number_of(id)));
  store(page + offsetof(PageHeader, header_crc), compute_header_crc(page));
}

void break_seal(char* page) { store(page + offsetof(PageHeader, version), kNoVersion); }

bool page_is_intact(PageId id, const char* page) {
  const auto header = load<PageHeader>(page);
  if (header.position == Lsn()) return page[0] == 0 && std::memcmp(page, page + 1, kPageBytes - 1) == 0;
  const bool known = header.version == kPageVersion || header.version == kVersionWithoutDigest;
  return known && header.number == static_cast<std::uint32_t>(number_of(id)) &&
         header.header_crc == compute_header_crc(page) && header.body_crc == compute_body_crc(page);
}

}  // namespace tideline
