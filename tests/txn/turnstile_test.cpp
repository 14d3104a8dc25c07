#include "txn/turnstile.h"

#include <gtest/gtest.h>

namespace tideline::txn {
namespace {

TEST(Turnstile, SpacesWritesByWhatTheyHaveLatelyLogged) {
  Turnstile turnstile;
  turnstile.limit(0, Lsn(1));
  turnstile.wait_for_turn(100);

  turnstile.limit(1e6, Lsn(100'001));
  const Instant began = now();
  for (int turn = 0; turn < 21; ++turn) turnstile.wait_for_turn(5);
  EXPECT_GE(now() - began, 89ms);
}

}  // namespace
}  // namespace tideline::txn
