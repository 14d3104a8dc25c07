// Edits without a body check, on a page whose values end in their own CRC32C.
#include "pages/stale_sector.h"

#include <random>

#include "base/checksum.h"
#include "pages/pending.h"
#include "support/support.h"

namespace tideline {
namespace {

constexpr PageId kPage{3};
constexpr std::size_t kSectorBytes = 512;
constexpr std::size_t kValues = 40;
constexpr std::size_t kValueBytes = 200;

// The versions of a page, from its last synced write on, and the edits between them as 0.5.0 logs them.
class OldEdits {
 public:
  explicit OldEdits(std::uint64_t seed) : random(seed) {
    for (std::size_t index = 0; index < kValues; ++index) replace(index);
    forget_edits();
  }

  void replace(std::size_t index) {
    Bytes value(kValueBytes - sizeof(std::uint32_t), 'v');
    store(value.data() + random() % (value.size() - 8), random() % 3);  // Values come back.
    value += bytes_of(crc32c(value));
    Bytes runs;
    append_run(runs, static_cast<std::uint16_t>(index * kValueBytes), value);
    patch_body(page_.data(), index * kValueBytes, value);
    store(page_.data(), page_position(page_.data()) + 1);
    seal_page(kPage, page_.data());
    append_copied(edits, {kPage, stated_body_crc(page_.data()), false, runs}, page_position(page_.data()));
    versions.push_back(page_);
  }

  void forget_edits() {
    edits.clear();
    versions = {page_};
  }

  [[nodiscard]] bool explain(const Bytes& stored) const {
    return could_be_torn(kPage, stored.data(), edits, page_position(page_.data()));
  }

  std::mt19937_64 random;
  std::vector<Bytes> versions;
  Bytes edits;

 private:
  Bytes page_ = Bytes(kPageBytes, '\0');
};

TEST(StaleSector, IsNotSuspectedOfAnyMixtureOfVersions) {
  std::size_t hidden = 0;
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    OldEdits old(seed);
    for (std::uint64_t n = old.random() % 6 + 1; n > 0; --n) old.replace(old.random() % (seed % kValues + 1));
    Bytes torn;
    for (std::size_t at = 0; at < kPageBytes; at += kSectorBytes)
      torn += old.versions[old.random() % old.versions.size()].substr(at, kSectorBytes);
    if (page_is_intact(kPage, torn.data())) continue;
    hidden += fails_only_its_digest(kPage, torn.data()) ? 1 : 0;
    ASSERT_TRUE(old.explain(torn)) << seed;
  }
  EXPECT_GT(hidden, 1000);
}

TEST(StaleSector, IsFoundBehindEditsThatDoNotCoverIt) {
  OldEdits old(1);
  const Bytes older = old.versions.back();
  old.replace(30);
  old.forget_edits();
  const Bytes stored = old.versions.back().substr(0, kPageBytes / 2) + older.substr(kPageBytes / 2);
  ASSERT_FALSE(page_is_intact(kPage, stored.data()));
  ASSERT_TRUE(fails_only_its_digest(kPage, stored.data()));
  for (const std::size_t index : {0, 11, 36}) old.replace(index);  // Each lies in one sector.
  EXPECT_FALSE(old.explain(stored));
}

}  // namespace
}  // namespace tideline
