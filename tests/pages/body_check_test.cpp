#include "pages/body_check.h"

#include <random>

#include "support/support.h"

namespace tideline {
namespace {

constexpr std::uint32_t kCheckedBits = (1U << 2 * kCheckBitsInRun) - 1;

// Stored edits carry this sum, so it may never change.
std::uint32_t defined_check(const Bytes& page) {
  std::uint32_t sum = 0;
  for (std::uint64_t at = 0; at < kPageBodyBytes; at += 8) {
    std::uint64_t hash = load<std::uint64_t>(page.data() + sizeof(PageHeader) + at) + at * 0x9E3779B97F4A7C15;
    hash = (hash ^ hash >> 30) * 0xBF58476D1CE4E5B9;
    sum += static_cast<std::uint32_t>((hash ^ hash >> 27) * 0x94D049BB133111EB >> 32);
  }
  return sum & kCheckedBits;
}

TEST(BodyCheck, StaysRightThroughAnyMixtureOfWritesEditsAndSeals) {
  std::mt19937_64 random(1);
  Bytes page(kPageBytes, '\0');
  for (std::uint64_t position = 1; position < 5000; ++position) {
    const auto offset = static_cast<std::uint16_t>(random() % kPageBodyBytes);
    const Bytes bytes(1 + random() % std::min<std::size_t>(300, kPageBodyBytes - offset),
                      static_cast<char>(random()));
    const auto replay = [&](bool checked, bool clears) {
      Bytes result = clears ? Bytes(kPageBytes, '\0') : page;
      patch_body(result.data(), offset, bytes);
      Bytes runs;
      Encoder out(runs);
      if (checked) put_body_check(out, defined_check(result));
      put_run(out, offset, bytes);
      const bool torn = random() % 8 == 0;
      EXPECT_TRUE(apply_edit(page.data(), torn, {PageId{1}, stated_body_crc(result.data()), clears, runs},
                             Lsn(position)));
    };
    switch (random() % 8) {
      case 0:
        replay(false, random() % 20 == 0);
        break;
      case 1:
        seal_page(PageId{1}, page.data());
        break;
      case 2:
        (void)kept_body_check(page.data());
        break;
      case 3:
      case 4:
        patch_checked_body(page.data(), offset, bytes);
        break;
      default:
        replay(true, false);
    }
    ASSERT_EQ(compute_body_check(page.data()) & kCheckedBits, defined_check(page));
    ASSERT_EQ(body_check_of(page.data()) & kCheckedBits, defined_check(page)) << position;
  }
}

}  // namespace
}  // namespace tideline
