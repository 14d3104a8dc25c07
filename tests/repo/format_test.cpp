// Seeded fuzzing of what the repository decodes.
#include "repo/archive/chunk.h"
#include "repo/backup/manifest.h"
#include "repo/fixture.h"
#include "repo/store/codec.h"
#include "support/fuzz.h"

namespace tideline::repo {
namespace {

const Bytes kKey(32, 'k');

Bytes sample(std::size_t text_bytes, std::size_t noise_bytes) {
  std::mt19937_64 random(1);
  Bytes bytes(noise_bytes, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  while (bytes.size() < noise_bytes + text_bytes) bytes += fmt::format("account {} ", random() % 1000);
  return bytes;
}

Bytes encoded(const Codec& codec, const std::string& key, ByteView contents, Pace pace = Pace::kFlatOut) {
  Blob stored;
  must(codec.encode(key, contents, stored, pace));
  return Bytes(stored.view());
}

Result<Bytes> decoded(const Codec& codec, const std::string& key, ByteView bytes) {
  Blob stored(bytes);
  Blob contents;
  TRY(codec.decode(key, stored, contents));
  return Bytes(contents.view());
}

// As someone would who can write to the repository and knows the format.
Bytes with_checksum_mended(Bytes stored) {
  if (stored.size() < 4) return stored;
  store(&stored[stored.size() - 4],
        crc32c(ByteView(stored).substr(0, stored.size() - 4), crc32c("shard/key")));
  return stored;
}

TEST(Codec, RoundTripsAndCompressesWhatItCan) {
  for (const Bytes& key : {Bytes(), kKey}) {
    const Codec codec("shard", key, 1);
    for (const Bytes& contents :
         {Bytes(), Bytes("x"), sample(0, kMiB), sample(kMiB, 0), sample(3 * kMiB, kMiB + 1)}) {
      for (const Pace pace : {Pace::kFlatOut, Pace::kGiveWay}) {
        const Bytes stored = encoded(codec, "key", contents, pace);
        EXPECT_LT(stored.size(), contents.size() + 200);
        EXPECT_TRUE(must(decoded(codec, "key", stored)) == contents);
      }
    }
    EXPECT_LT(encoded(codec, "key", sample(kMiB, 0)).size(), kMiB / 3);
    EXPECT_LT(encoded(codec, "key", sample(kMiB, 0), Pace::kGiveWay).size(), kMiB / 3);
  }
}

TEST(Codec, EncryptionHidesContentsAndNeverRepeats) {
  const Codec codec("shard", kKey, 0);
  const Bytes stored = encoded(codec, "key", sample(1000, 0));
  EXPECT_FALSE(stored.contains("account"));
  EXPECT_NE(stored.substr(100, 32), encoded(codec, "key", sample(1000, 0)).substr(100, 32));
}

TEST(Codec, RefusesAnObjectFromElsewhere) {
  const Codec codec("shard", kKey, 1);
  for (const Bytes& stored : {encoded(codec, "other", "x"), encoded(Codec("other", kKey, 1), "key", "x"),
                              encoded(Codec("shard", Bytes(32, 'o'), 1), "key", "x"),
                              encoded(Codec("shard", {}, 1), "key", sample(0, 100))}) {
    EXPECT_TRUE(fails_with(decoded(codec, "key", with_checksum_mended(stored)), ErrorCode::kCorrupt));
  }
}

TEST(Codec, RefusesAnUnknownVersion) {
  const Codec codec("shard", {}, 1);
  Bytes stored = encoded(codec, "key", "x");
  stored[8] = 3;
  EXPECT_TRUE(fails_with(decoded(codec, "key", with_checksum_mended(stored)), ErrorCode::kUnsupported));
}

TEST(Codec, NoticesEveryMutation) {
  std::mt19937_64 random(2);
  const Codec plain("shard", {}, 1);
  const Codec keyed("shard", kKey, 1);
  const Bytes plain_object = encoded(plain, "key", sample(500, 0));
  const Bytes keyed_object = encoded(keyed, "key", sample(500, 0));
  for (int round = 0; round < 2000; ++round) {
    const Bytes damaged = mutate(plain_object, random);
    EXPECT_EQ(decoded(plain, "key", damaged).has_value(), damaged == plain_object);
    (void)decoded(plain, "key", with_checksum_mended(damaged));  // Anything but a crash.
    const Bytes forged = with_checksum_mended(mutate(keyed_object, random));
    EXPECT_EQ(decoded(keyed, "key", forged).has_value(), forged == keyed_object);
  }
}

TEST(Manifest, WhateverDecodesIsUsable) {
  const BackupPlan plan{wall_now(), "parent", Lsn(5), {Lsn(9), {1, 2}}, 4000, 1024};
  const Outcome manifest{wall_now(), "", plan, {Lsn(20), {2, 3}}, 4, 5, 6};
  const std::vector<Piece> pieces = {{0, Lsn(10), 2, 100}, {3, Lsn(20), 3, 100}};
  ASSERT_EQ(must(Outcome::decode(manifest.encode())), manifest);
  ASSERT_EQ(must(decode_pieces(encode_pieces(pieces), plan)), pieces);

  std::mt19937_64 random(3);
  for (int round = 0; round < 50'000; ++round) {
    if (const auto outcome = Outcome::decode(mutate(manifest.encode(), random))) {
      ASSERT_EQ(must(Outcome::decode(outcome->encode())), *outcome);
      ASSERT_LE(outcome->plan.slice_count(), outcome->plan.page_count);
      ASSERT_FALSE(outcome->plan.parent.contains('/'));
    }
    for (const Piece& piece : decode_pieces(mutate(encode_pieces(pieces), random), plan).value_or(pieces)) {
      ASSERT_LT(piece.slice, plan.slice_count());
    }
  }
}

TEST(Names, OnlyExactOnesParse) {
  const std::string name = ChunkName{Lsn(10), Lsn(20), Lsn(5), wall_now(), true, false}.to_string();
  ASSERT_EQ(ChunkName::parse(name).value_or(ChunkName()).to_string(), name);
  std::mt19937_64 random(4);
  for (int round = 0; round < 50'000; ++round) {
    const std::string mutated = mutate(name, random);
    if (const auto chunk = ChunkName::parse(mutated)) {
      ASSERT_LT(chunk->start, chunk->end);
      ASSERT_EQ(chunk->to_string().substr(0, 68), mutated.substr(0, 68));
    }
  }
}

TEST(Chunk, OnlyTheLogThatItsNameSaysLoads) {
  Shard shard;
  const Lsn start = shard.archive_all();
  shard.commit_many(3);
  const Lsn end = shard.archive_all();
  Bytes sound(kMaxRecordBytes, '\0');
  sound.resize(must(shard.first.log->read(start, end, sound)));
  std::mt19937_64 random(5);
  for (int round = 0; round < 200; ++round) {
    const Bytes contents = round == 0 ? sound : mutate(sound, random);
    const Chunk chunk{ChunkName::describe(sound, start, start), fmt::format("chunk-{}", round), 0, end};
    must(shard.repository->put(chunk.key, contents, {}));
    Blob records;
    Blob scratch;
    const Result<> loaded =
        load_chunk(*shard.repository, chunk, shard.first.log->history(), records, scratch, {});
    ASSERT_TRUE(contents == sound ? loaded.has_value()
                                  : !loaded && loaded.error().code == ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace tideline::repo
