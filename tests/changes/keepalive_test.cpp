#include "changes/consumer.h"
#include "changes/stream_sender.h"

namespace tideline::changes_test {
namespace {

// Heeds only keepalives, and ends the stream once one has named `goal`.
class IdleConsumer final : public sql::Client {
 public:
  Result<> copy_out_data(ByteView data) override {
    if (Decoder in(data); in.get<char>() == 'k') named = Lsn(std::byteswap(in.get<std::uint64_t>()));
    return {};
  }
  Result<> copy_both_flush() override { return on_flush(), Result<>(); }
  bool copy_both_poll() override { return named >= goal; }
  Result<std::optional<ByteView>> copy_in_read() override { return std::nullopt; }

  Result<> copy_both_start(Duration /*patience*/) override { return {}; }
  Result<> row_description(std::span<const sql::ColumnDescription> /*columns*/) override { return {}; }
  Result<> data_row(ByteView /*body*/) override { return {}; }
  Result<> command_complete(std::string_view /*tag*/) override { return {}; }
  Result<> empty_query() override { return {}; }
  void notice(const sql::Diagnostic& /*notice*/) override {}
  void parameter_status(std::string_view /*name*/, std::string_view /*value*/) override {}
  Result<> copy_in_start(sql::WireFormat /*format*/, std::size_t /*columns*/) override { return {}; }
  Result<> copy_out_start(sql::WireFormat /*format*/, std::size_t /*columns*/) override { return {}; }
  Result<> copy_out_done() override { return {}; }
  [[nodiscard]] std::uint64_t arrivals() const override { return 1; }
  void disconnect() override {}

  Lsn goal;
  Lsn named;
  std::function<void()> on_flush;
};

// Until then the timeline may be abandoned, and a consumer that resumed from there would miss commits.
TEST(Keepalive, NamesANewTimelinesPositionOnlyOnceItsPrimaryHasRenewedTheLease) {
  TestNode node;
  node.lead();
  ASSERT_EQ(TestSession(node)("CREATE PUBLICATION p"), "CREATE PUBLICATION");
  changes::Slot slot;
  slot.restart = slot.confirmed = node.storage.log->end();
  node.restart();
  const Lsn fork = node.storage.log->history().entries().back().start;

  IdleConsumer consumer;
  consumer.goal = fork + 1;
  std::atomic<int> rounds_until_renewal = 6;
  consumer.on_flush = [&] {
    EXPECT_TRUE(rounds_until_renewal <= 0 || consumer.named <= fork);
    --rounds_until_renewal;
  };
  const auto renew = [&](const changes::SlotRequest& request, Instant,
                         const std::stop_token&) -> Result<changes::Slot> {
    if (rounds_until_renewal > 0) return fail(ErrorCode::kUnavailable, "no primary");
    return request.slot;
  };
  const auto session = node.engine->connect({.user = "admin", .database = "ledger"}, consumer);
  ASSERT_TRUE(session);
  changes::SlotLease lease(renew, [](const changes::Slot&) {}, slot, now());
  changes::SavedLog log(*node.storage.cache, nullptr, {});
  changes::send_stream(dynamic_cast<sql::Connection&>(**session).runtime(), lease, log,
                       {.publications = {"p"}});
  EXPECT_GT(consumer.named, fork);
}

}  // namespace
}  // namespace tideline::changes_test
