#include "changes/subscriber/incoming.h"

#include <gtest/gtest.h>

#include "changes/message.h"
#include "sql/error.h"
#include "support/fuzz.h"

namespace tideline::changes::incoming {
namespace {

Bytes framed(const auto&... fields) {
  Bytes message;
  put_fields(message, 'w', 5L, 5L, 9L, fields...);
  return message;
}

Bytes an_update() { return framed('U', 7, 'K', short{2}, 't', 1, '1', 'n', 'N', short{2}, 'b', 1, '2', 'u'); }

TEST(Incoming, ReadsAnUpdateOfAKey) {
  const Bytes bytes = an_update();
  const auto change = std::get<RowChange>(parse(bytes).content);
  EXPECT_EQ(change.relation, 7U);
  EXPECT_EQ(change.identity().at(0).bytes, "1");
  EXPECT_EQ(change.after.at(0).bytes, "2");
  EXPECT_EQ(change.after.at(1).kind, Field::kUnchanged);
}

TEST(Incoming, RefusesCountsBeyondTheMessage) {
  EXPECT_THROW((void)parse(framed('T', -1, '\0', 7)), sql::SqlError);
  EXPECT_THROW((void)parse(framed('I', 7, 'N', short{1}, 't', -1)), sql::SqlError);
  EXPECT_THROW((void)parse(framed('I', 7, 'N', short{-1})), sql::SqlError);
}

TEST(Incoming, FuzzedMessagesAreReadOrRefused) {
  std::mt19937_64 random(1);
  for (const Bytes& sample : {an_update(), framed('B', 1L, 2L, 3), framed('C', '\0', 1L, 2L, 3L),
                              framed('T', 2, '\2', 7, 8), framed('D', 7, 'O', short{1}, 'n'),
                              framed('R', 7, "public", "t", 'd', short{1}, '\1', "id", 23, -1)}) {
    EXPECT_EQ(parse(sample).position, Lsn(5));
    for (std::size_t size = 0; size < sample.size(); ++size)
      EXPECT_THROW((void)parse(sample.substr(0, size)), sql::SqlError);
    for (int round = 0; round < 2000; ++round) {
      try {
        (void)parse(mutate(sample, random));
      } catch (const sql::SqlError& error) {
        EXPECT_EQ(error.state, sql::sqlstate::kProtocolViolation);
      }
    }
  }
}

}  // namespace
}  // namespace tideline::changes::incoming
