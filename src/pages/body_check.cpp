#include "pages/body_check.h"

namespace tideline {
namespace {

constexpr std::uint32_t kLayoutWithCheck = 0x4B434843;  // Only in memory.
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

// The check is a sum of hashes, each of one word and its place. So a change costs only the words that it
// touches.
std::uint32_t sum_of_words(const char* page, std::size_t begin, std::size_t end) {
  std::uint32_t sum = 0;
  for (std::size_t at = begin / kWordBytes * kWordBytes; at < end; at += kWordBytes) {
    std::uint64_t hash = load<std::uint64_t>(page + sizeof(PageHeader) + at) + at * 0x9E3779B97F4A7C15;
    hash = (hash ^ hash >> 30) * 0xBF58476D1CE4E5B9;
    sum += static_cast<std::uint32_t>((hash ^ hash >> 27) * 0x94D049BB133111EB >> 32);
  }
  return sum;
}

bool keeps_check(const char* page) {
  return load<std::uint32_t>(page + offsetof(PageHeader, layout)) == kLayoutWithCheck;
}
char* place_of_check(char* page) { return page + offsetof(PageHeader, header_crc); }

}  // namespace

std::uint32_t compute_body_check(const char* page) { return sum_of_words(page, 0, kPageBodyBytes); }

std::uint32_t kept_body_check(char* page) {
  if (!keeps_check(page)) {
    store(page + offsetof(PageHeader, layout), kLayoutWithCheck);
    store(place_of_check(page), compute_body_check(page));
  }
  return load<std::uint32_t>(place_of_check(page));
}

void patch_checked_body(char* page, std::size_t offset, ByteView bytes) {
  if (!keeps_check(page)) return patch_body(page, offset, bytes);
  const std::size_t end = offset + bytes.size();
  const std::uint32_t others = kept_body_check(page) - sum_of_words(page, offset, end);
  patch_body(page, offset, bytes);
  store(place_of_check(page), others + sum_of_words(page, offset, end));
}

bool has_body_check(const Edit& edit) {
  return edit.runs.size() >= kBodyCheckBytes && edit.runs[sizeof(std::uint16_t)] == 0;
}

bool passes_body_check(const char* page, const Edit& edit) {
  if (!has_body_check(edit)) return true;
  Bytes expected;
  Encoder out(expected);
  put_body_check(out, compute_body_check(page));
  return edit.runs.starts_with(expected);
}

}  // namespace tideline
