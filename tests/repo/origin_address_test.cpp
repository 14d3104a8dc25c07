#include "base/checksum.h"
#include "repo/restore/on_demand.h"
#include "support/fuzz.h"
#include "support/support.h"

namespace tideline::repo {
namespace {

TEST(OriginAddress, WhateverDecodesIsStoredAsItIs) {
  const OriginAddress address{
      .place = {.url = "s3://bucket/ledger", .encrypted = true, .key_file = "/key"},
      .moment = {.backups = {"full"}, .archive_history = History().branch({1, 7}, Lsn()), .target = Lsn(9)},
      .pin = 5};
  ASSERT_EQ(must(OriginAddress::decode(address.encode())), address);
  constexpr Format kEnvelope{"TLORIGIN", 1};
  const Bytes payload(must(kEnvelope.open(address.encode())));
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    Bytes sent;
    Encoder out(sent);
    Origin{Lsn(9), 100, false, kEnvelope.seal(mutate(payload, random))}.encode(out);
    if (round % 2 == 0) sent = mutate(sent, random);
    Decoder in(sent);
    if (const auto decoded = OriginAddress::decode(Origin::decode(in).address)) {
      ASSERT_EQ(must(OriginAddress::decode(decoded->encode())), *decoded);
    }
  }
}

}  // namespace
}  // namespace tideline::repo
