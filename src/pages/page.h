// The layout of a page. An all-zero page is valid: it is one that was never written.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace tideline {

inline constexpr std::size_t kPageBytes = 8192;

struct PageHeader {
  Lsn position;              // The end of the last record that changed the page.
  std::uint32_t body_crc;    // Kept current by every edit, and carried by every record.
  std::uint32_t layout;      // This field and the next two are set when a page leaves the cache.
  std::uint32_t number;      // The low half of the page's id, against misplaced writes.
  std::uint32_t header_crc;  // Also covers the body's digest.
};
static_assert(sizeof(PageHeader) == 24);

// Users of pages see only the body, which is 8-byte aligned; their offsets count from its start.
inline constexpr std::size_t kPageBodyBytes = kPageBytes - sizeof(PageHeader);

// The first byte of the body of a page that holds a large value. One record fills such a page.
inline constexpr char kLargeValueMark = 3;

struct PageBuffer {
  PageId id;
  char* page;  // Direct-I/O aligned.
};

inline void sort_and_deduplicate(std::vector<PageId>& pages) {
  std::ranges::sort(pages);
  pages.erase(std::unique(pages.begin(), pages.end()), pages.end());
}

inline Lsn page_position(const char* page) { return load<Lsn>(page); }

inline char* page_body(char* page) { return page + sizeof(PageHeader); }

// The checksum of a body is a CRC32C without its inversions. That makes it linear: an edit updates it
// at the cost of the bytes changed, and a body of zeros has the checksum zero.
[[nodiscard]] std::uint32_t compute_body_crc(const char* page);
// A CRC-64, which sees changes that the checksum cannot.
[[nodiscard]] std::uint64_t compute_body_digest(const char* page);
[[nodiscard]] std::uint32_t stated_body_crc(const char* page);
void state_body_crc(char* page, std::uint32_t crc);
// Overwrites part of the body and keeps the stated checksum current. `bytes` may overlap the page.
void patch_body(char* page, std::size_t offset, ByteView bytes);
void clear_page(char* page);

// Completes the header of a page that is about to be stored or sent.
void seal_page(PageId id, char* page);
// Whether a stored or received page is whole, and is the page `id`.
[[nodiscard]] bool page_is_intact(PageId id, const char* page);
// Makes page_is_intact() fail, and leaves the body for replay to mend.
void break_seal(char* page);

}  // namespace tideline
