#include "pages/body_check.h"

#include "runtime/sanitizers.h"

namespace tideline {
namespace {

constexpr std::uint32_t kLayoutWithCheck = 0x4B434843;  // Only in memory.
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

constexpr std::uint64_t kPlaceFactor = 0x9E3779B97F4A7C15;

// The check is a sum of hashes, each of one word and its place. So a change costs only the words that it
// touches. `Words` is one word, or a vector of them.
template <class Words>
[[gnu::always_inline]] inline void add_hashes(Words& sums, const char* words, const Words& scaled_places) {
  Words hash;
  std::memcpy(&hash, words, sizeof hash);
  hash += scaled_places;
  hash = (hash ^ hash >> 30) * 0xBF58476D1CE4E5B9;
  sums += (hash ^ hash >> 27) * 0x94D049BB133111EB >> 32;
}

std::uint32_t sum_of_words(const char* page, std::size_t begin, std::size_t end) {
  std::uint64_t sum = 0;
  for (std::size_t at = begin / kWordBytes * kWordBytes; at < end; at += kWordBytes)
    add_hashes<std::uint64_t>(sum, page + sizeof(PageHeader) + at, at * kPlaceFactor);
  return static_cast<std::uint32_t>(sum);
}

#ifdef __x86_64__
// Narrower vectors cannot multiply whole words.
[[gnu::target("avx512dq")]] std::uint32_t sum_by_vectors(const char* page, std::size_t begin,
                                                         std::size_t end) {
  using Words = std::uint64_t __attribute__((vector_size(64)));
  std::size_t at = begin / kWordBytes * kWordBytes;
  Words places = (Words{0, 1, 2, 3, 4, 5, 6, 7} * kWordBytes + at) * kPlaceFactor;
  Words sums{};
  for (; at + sizeof(Words) <= end; at += sizeof(Words), places += sizeof(Words) * kPlaceFactor)
    add_hashes(sums, page + sizeof(PageHeader) + at, places);
  std::uint64_t sum = sum_of_words(page, at, end);
  for (std::size_t lane = 0; lane < sizeof(Words) / kWordBytes; ++lane) sum += sums[lane];
  return static_cast<std::uint32_t>(sum);
}
#endif

bool keeps_check(const char* page) {
  return load<std::uint32_t>(page + offsetof(PageHeader, layout)) == kLayoutWithCheck;
}

void keep_check(char* page, std::uint32_t check) {
  store(page + offsetof(PageHeader, layout), kLayoutWithCheck);
  store(page + offsetof(PageHeader, header_crc), check);
}

}  // namespace

std::uint32_t stated_check(const Edit& edit) {
  const auto part = [&](std::size_t index) -> std::uint32_t {
    return load<std::uint16_t>(edit.runs.data() + index * kBodyCheckBytes / 2);
  };
  return part(0) | part(1) << kCheckBitsInRun;
}

std::uint32_t body_check_share(const char* page, std::size_t begin, std::size_t end) {
#ifdef __x86_64__
  constexpr std::size_t kLeastForVectors = 256;
  if (end >= begin + kLeastForVectors && __builtin_cpu_supports("avx512dq"))
    return sum_by_vectors(page, begin, end);
#endif
  return sum_of_words(page, begin, end);
}

std::uint32_t compute_body_check(const char* page) { return body_check_share(page, 0, kPageBodyBytes); }

std::uint32_t body_check_of(const char* page) {
  if (!keeps_check(page)) return compute_body_check(page);
  const auto kept = load<std::uint32_t>(page + offsetof(PageHeader, header_crc));
  // A stale check shows only after a torn write, so the tests of this build look for one at every use.
  if constexpr (TIDELINE_ASAN) CHECK(same_body_check(kept, compute_body_check(page)));
  return kept;
}

std::uint32_t kept_body_check(char* page) {
  const std::uint32_t check = body_check_of(page);
  keep_check(page, check);
  return check;
}

void patch_checked_body(char* page, std::size_t offset, ByteView bytes) {
  if (!keeps_check(page)) return patch_body(page, offset, bytes);
  const std::size_t end = offset + bytes.size();
  const std::uint32_t others = body_check_of(page) - body_check_share(page, offset, end);
  patch_body(page, offset, bytes);
  keep_check(page, others + body_check_share(page, offset, end));
}

void forget_body_check(char* page) {
  if (keeps_check(page)) break_seal(page);
}

void adopt_body_check(char* page, const Edit& edit) {
  if (has_body_check(edit)) keep_check(page, stated_check(edit));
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
