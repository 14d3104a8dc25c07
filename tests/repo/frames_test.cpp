#include "repo/backup/piece_order.h"
#include "repo/fixture.h"
#include "repo/restore/past_moment.h"
#include "repo/runs/run_building.h"
#include "repo/store/codec.h"
#include "support/fuzz.h"

namespace tideline::repo {
namespace {

// Text and noise in turn.
Bytes mixture(std::size_t size) {
  std::mt19937_64 random(size);
  Bytes bytes(size, '\0');
  for (std::size_t i = 0; i < size; ++i)
    bytes[i] = static_cast<char>(i / 100'000 % 2 == 0 ? 'a' + random() % 4 : random());
  return bytes;
}

class Frames : public testing::TestWithParam<Bytes> {
 protected:
  [[nodiscard]] Bytes encoded(ByteView contents, const Framing& framing = {},
                              const std::string& key = "key") const {
    Blob stored;
    must(codec.encode_in_frames(key, contents, framing, stored));
    return Bytes(stored.view());
  }

  // As a ranged read does, without the checksum at the end.
  [[nodiscard]] Result<Bytes> frame(ByteView stored, std::size_t place) const {
    const FrameDirectory directory = TRY(codec.decode_directory("key", stored));
    if (place >= directory.all().end) return Bytes();
    Blob part(stored);
    part.cut_to(directory.stored({place, place + 1}));
    Blob contents;
    TRY(codec.decode_frames("key", directory, {place, place + 1}, part.span(), contents));
    return Bytes(contents.view());
  }

  const Codec codec{"shard", GetParam(), 1};
};

TEST_P(Frames, ReadWholeAndOneByOne) {
  for (const std::size_t size : {0UL, 1UL, kFrameBytes, kFrameBytes + 1, kMiB + 5}) {
    const Bytes contents = mixture(size);
    const Bytes stored = encoded(contents, {.note = "a secret note"});
    EXPECT_EQ(stored.contains("secret"), GetParam().empty());
    EXPECT_EQ(must(codec.decode_directory("key", stored)).note, "a secret note");
    Blob copy(stored);
    Blob whole;
    must(codec.decode("key", copy, whole));
    EXPECT_TRUE(whole.view() == contents);
    for (std::size_t at = 0; at < size; at += kFrameBytes)
      EXPECT_TRUE(must(frame(stored, at / kFrameBytes)) == contents.substr(at, kFrameBytes));
  }
  EXPECT_LT(encoded(mixture(100'000)).size(), 50'000U);
}

TEST_P(Frames, AreBoundToTheirObjectAndPlace) {
  const Framing framing{.ends = {4, 8}};
  const Bytes stored = encoded("samesame", framing);
  const FrameDirectory directory = must(codec.decode_directory("key", stored));
  const ByteRange first = directory.stored({0, 1});
  const ByteRange second = directory.stored({1, 2});
  EXPECT_EQ(stored.substr(first.offset, 4) == stored.substr(second.offset, 4), GetParam().empty());
  for (const Bytes& other : {stored.substr(second.offset, second.bytes),
                             encoded("samesame", framing).substr(first.offset, first.bytes)})
    EXPECT_TRUE(
        fails_with(frame(Bytes(stored).replace(first.offset, first.bytes, other), 0), ErrorCode::kCorrupt));
  EXPECT_TRUE(fails_with(frame(encoded("samesame", framing, "other"), 0), ErrorCode::kCorrupt));
}

TEST_P(Frames, NoMutationGivesOtherBytes) {
  const Bytes contents = mixture(600);
  const Bytes stored = encoded(contents, {.ends = {10, 300, 600}, .note = "note"});
  const std::size_t end = must(codec.decode_directory("key", stored)).stored_starts.front();
  const Bytes header = must(codec.decode_directory("key", stored)).header;
  FrameSeal seal(GetParam(), header + "shard/key");
  Bytes directory = stored.substr(Codec::kLeadBytes, end - Codec::kLeadBytes);
  ASSERT_TRUE(seal.open(~0U, directory, directory.data()));
  directory.resize(directory.size() - seal.extra_bytes());

  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    EXPECT_EQ(frame(mutate(stored, random), 1).value_or(contents.substr(10, 290)), contents.substr(10, 290));
    // Behind a sound seal: anything but a crash.
    const Bytes wrong = mutate(directory, random);
    Bytes sealed(wrong.size() + seal.extra_bytes(), '\0');
    seal.close(~0U, wrong, sealed.data());
    Bytes object = header;
    Encoder(object)
        .put(static_cast<std::uint32_t>(sealed.size()))
        .put_raw(sealed)
        .put_raw(stored.substr(end));
    (void)frame(object, 1);
  }
}

INSTANTIATE_TEST_SUITE_P(PlainAndKeyed, Frames, testing::Values(Bytes(), Bytes(32, 'k')));

TEST(PieceOrder, ValuesComeLastAndEveryPageKeepsItsPlace) {
  std::vector<Piece::PagePlace> places;
  Bytes pages(20 * kPageBytes, '\0');
  for (Piece::PagePlace place = 0; place < 20; ++place) {
    places.push_back(place);
    store(&pages[place * kPageBytes], place);
    *page_body(&pages[place * kPageBytes]) = place % 3 == 2 ? 1 : kLargeValueMark;
  }
  EXPECT_EQ(load<OpenPiece::Slot>(put_values_last(pages.data(), places, Pace::kFlatOut).data()), 6);
  Bytes list;
  for (std::size_t slot = 0; slot < places.size(); ++slot) {
    EXPECT_EQ(load<Piece::PagePlace>(&pages[slot * kPageBytes]), places[slot]);
    EXPECT_EQ(places[slot] % 3 == 2, slot < 6);
    Encoder(list).put(places[slot]);
  }
  std::mt19937_64 random(2);
  for (int round = 0; round < 500; ++round) {
    const auto piece = OpenPiece::of(StoredObject::in_memory(pages + mutate(list, random), {}), 32);
    EXPECT_TRUE(!piece || std::ranges::count(piece->slots, OpenPiece::kLacking) == 12);
  }
}

TEST(RunFormat, WhateverDecodesIsASortedList) {
  Bytes runs;
  append_run(runs, 7, "bytes");
  Bytes list;
  for (std::uint64_t page = 5; page < 50; page += 5) {
    const auto value = page % 10 == 0 ? std::optional(RecordPlace{Lsn(900), 600}) : std::nullopt;
    PageChange{{PageId{page}, 1, value.has_value(), runs}, Lsn(1000 + page), value}.encode(list);
  }
  repo::Run sound{.name = {{Lsn(), Lsn(2000)}}};
  must(sound.append(list, {}));
  const Bytes note(sound.parts.front().held->object.note());
  FetchCache cache(0);
  const PageRange all{PageId{0}, kMaxPageCount};
  ASSERT_EQ(must(read_changes({std::make_shared<repo::Run>(sound)}, {&all, 1}, cache, {})), list);

  std::mt19937_64 random(3);
  for (int round = 0; round < 2000; ++round) {
    auto part = OpenPart::of(round % 2 == 0 ? StoredObject::in_memory(mutate(list, random), note)
                                            : StoredObject::in_memory(list, mutate(note, random)));
    if (!part) continue;
    const auto run = std::make_shared<repo::Run>(sound);
    run->parts.front().held = std::make_shared<OpenPart>(*std::move(part));
    std::uint64_t next = 0;
    for_each_change(merge_changes({list, read_changes({run}, {&all, 1}, cache, {}).value_or("")}),
                    [&](const PageChange& change) {
                      EXPECT_LE(std::exchange(next, number_of(change.edit.page) + 1),
                                number_of(change.edit.page));
                    });
  }
}

TEST(RunFormat, WhateverHeadLoadsHasItsPartsInOrder) {
  const ScratchDir dir;
  const auto repository = must(Repository::open({.url = dir.path(), .shard_id = "shard"}));
  must(repository->create({}));
  repo::Run run{repository.get(), {{Lsn(), Lsn(64)}}, {{1, 5, 100}, {9, 12, 100}}, {3, 10}};
  must(run.store_head({}));
  const Bytes head = must(repository->get(run.name.key(), {}));
  std::mt19937_64 random(4);
  for (run.name.timeline_id = 1; run.name.timeline_id < 100; ++run.name.timeline_id) {
    must(repository->put(run.name.key(), mutate(head, random), {}));
    const auto loaded = std::make_shared<repo::Run>(repo::Run::load(*repository, run.name, {}).value_or(run));
    EXPECT_TRUE(std::ranges::is_sorted(loaded->parts, {}, &repo::Run::Part::last_page));
    EXPECT_FALSE(zones_of({loaded}, 20, 0).empty());
  }
}

TEST(RunFormat, LargeRunsAreMergedInZonesAndReadAcrossTheirParts) {
  constexpr std::uint64_t kChanges = 1500;
  Runs runs;
  std::vector<Bytes> lists;
  for (std::uint64_t age = 0; age < 3; ++age) {
    Bytes edit;
    append_run(edit, 2000 * age, Bytes(4000, static_cast<char>('a' + age)));
    lists.emplace_back();
    for (std::uint64_t i = 0; i < kChanges; ++i)
      PageChange{{PageId{i * (age + 2)}, 1, false, edit}, Lsn(age + 1)}.encode(lists.back());
    repo::Run run{.name = {{Lsn(age), Lsn(age + 1)}}};
    must(run.append(lists.back(), {}));
    runs.push_back(std::make_shared<repo::Run>(run));
  }
  const auto merged = std::make_shared<repo::Run>(repo::Run{.name = {{Lsn(), Lsn(3)}}});
  must(merge_runs(runs, *merged, {}));
  EXPECT_GT(merged->parts.size(), 3U);

  std::vector<PageRange> wanted;
  for (std::uint64_t first = 3; first < 5 * kChanges; first += 7) wanted.push_back({PageId{first}, 4});
  Bytes expected;
  for_each_change(merge_changes(lists), [&](const PageChange& change) {
    if (number_of(change.edit.page) % 7 >= 3) change.encode(expected);
  });
  FetchCache cache(0);
  EXPECT_TRUE(must(read_changes(runs, wanted, cache, {})) == expected);
  EXPECT_TRUE(must(read_changes({merged}, wanted, cache, {})) == expected);
}

TEST(PastMoment, WhateverDecodesNamesOnlyBackups) {
  const PastMoment moment{{"full", "later"}, History().branch({1, 2}, Lsn()), Lsn(3), Lsn(4), Lsn(5)};
  ASSERT_EQ(must(PastMoment::decode(moment.encode())), moment);
  std::mt19937_64 random(5);
  for (int round = 0; round < 20'000; ++round) {
    const PastMoment read = PastMoment::decode(mutate(moment.encode(), random)).value_or(moment);
    ASSERT_LE(read.replay_start, read.target);
    for (const std::string& id : read.backups) ASSERT_FALSE(id.contains('/'));
  }
}

}  // namespace
}  // namespace tideline::repo
