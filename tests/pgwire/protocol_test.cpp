// The protocol byte by byte, over a stream in memory.
#include <gmock/gmock.h>

#include <random>

#include "pgwire/conversation.h"
#include "pgwire/fake_engine.h"
#include "pgwire/login.h"

namespace tideline::pgwire {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;

struct Script final : Stream {
  Bytes input;
  std::size_t position = 0;
  std::size_t bytes_per_read = SIZE_MAX;
  std::string host = "127.0.0.1";
  Bytes output;
  int reads = 0;
  int writes = 0;
  std::size_t largest_write = 0;

  Result<> start_tls_client(const TlsContext&, const std::string&, Instant) override { return {}; }
  Result<> start_tls_server(const TlsContext&, Instant) override { return {}; }
  Result<std::size_t> read_some(ByteSpan into, Instant) override {
    const std::size_t got = input.copy(into.data(), std::min(into.size(), bytes_per_read), position);
    if (got == 0) return fail(ErrorCode::kUnavailable, "closed");
    position += got;
    ++reads;
    return got;
  }
  Result<> write_parts(std::span<const ByteView> parts, Instant) override {
    ++writes;
    for (const ByteView part : parts) {
      output += part;
      largest_write = std::max(largest_write, part.size());
    }
    return {};
  }
  void shutdown() override {}
  [[nodiscard]] Address peer() const override { return {host, 1}; }
};

Bytes message(char type, ByteView body = {}) {
  Bytes out;
  MessageWriter(out, type).bytes(body);
  return out;
}
Bytes query(const std::string& text) { return message('Q', text + '\0'); }
Bytes statement(const std::string& text) {
  return message('P', '\0' + text + "\0\0\0"s) + message('B', "\0\0\0\0\0\1\0\0\0\2hi\0\0"s) +
         message('D', "P\0"s) + message('E', "\0\0\0\0\0"s);
}
Bytes opening(std::uint32_t code, const Bytes& rest = {}) {
  return message(' ', Bytes(bytes_of(std::byteswap(code))) + rest).substr(1);
}
Bytes startup(const Bytes& parameters = {}, std::uint32_t version = kProtocolVersion) {
  return opening(version, "user\0ann\0"s + parameters + '\0');
}

struct Harness {
  static constexpr std::int64_t kBudget = kMiB;

  explicit Harness(Bytes input) { script.input = std::move(input); }

  // The types of the replies, which must be whole messages, after the greeting.
  std::string converse() {
    Conversation(link, [] { return "closing"; }).run(engine, {});
    std::string types;
    for (Fields in(script.output); !in.finish();) {
      types += in.bytes(1);
      in.bytes(in.number<std::uint32_t>() - 4);
      CHECK(in.ok());
    }
    return types.substr(2);
  }

  FakeEngine engine;
  MemoryBudget budget = kBudget;
  Link link{std::make_unique<Script>(), budget};
  Script& script = dynamic_cast<Script&>(link.stream());
};

TEST(Protocol, APipelinedTransactionCostsOneReadOneReleaseAndOneWrite) {
  Harness test(statement("begin") + statement("a") + statement("echo") + statement("b") +
               statement("commit") + message('S'));
  EXPECT_EQ(test.converse(), "12nC12nC12TDC12nC12nCZ");
  EXPECT_EQ(test.script.reads, 1);
  // The greeting is the other.
  EXPECT_EQ(test.engine.releases, 2);
  EXPECT_EQ(test.script.writes, 2);
}

TEST(Protocol, LooksAheadOnceAtEachWholeMessage) {
  const Bytes three = statement("a") + statement("b") + statement("c") + message('S');
  Harness test(three + three + statement("a") + statement("b").substr(0, 20));
  EXPECT_EQ(test.converse(), "12nC12nC12nCZ12nC12nC12nCZ12nC1");
  EXPECT_EQ(test.engine.anticipated, 7);
}

TEST(Protocol, ABindServesForItsExecutionOnlyIfNothingElseCanComeBetween) {
  const auto bind = [](const std::string& portal) { return message('B', portal + Bytes(8, '\0')); };
  const auto execute = [](const std::string& portal) { return message('E', portal + Bytes(5, '\0')); };
  const std::vector<std::pair<Bytes, int>> cases = {{bind("") + execute(""), 1},
                                                    {bind("") + message('D', "P\0"s) + execute(""), 1},
                                                    {bind(""), 0},
                                                    {bind("") + message('H') + execute(""), 0},
                                                    {bind("") + message('D', "S\0"s) + execute(""), 0},
                                                    {bind("") + execute("other") + execute(""), 0},
                                                    {bind("other") + execute(""), 0}};
  for (const auto& [requests, expected] : cases) {
    Harness test(requests);
    (void)test.converse();
    EXPECT_EQ(test.engine.bound_to_execute, expected);
  }
}

TEST(Protocol, TransactionsThatArriveTogetherShareOneWait) {
  const Bytes one = statement("a") + message('S');
  Harness test(one + one + one);
  const int before = test.engine.releases;
  EXPECT_EQ(test.converse(), "12nCZ12nCZ12nCZ");
  EXPECT_EQ(test.engine.releases - before, 2);  // With that of the login.
}

TEST(Protocol, SkipsToSyncAfterAnError) {
  EXPECT_EQ(Harness(statement("fail") + statement("a") + query("a") + message('S') + query("")).converse(),
            "12nEZIZ");
}

TEST(Protocol, SendsAnErrorWithoutSyncAndOtherRepliesOnFlush) {
  EXPECT_EQ(Harness(statement("fail")).converse(), "12nE");
  EXPECT_EQ(Harness(statement("a")).converse(), "");
  EXPECT_EQ(Harness(message('E', "\0\0\0\0\1"s) + message('C', "S\0"s) + message('D', "S\0"s) + message('H'))
                .converse(),
            "s3tT");
}

TEST(Protocol, AMalformedMessageFailsTheTransactionAndAnUnknownOneTheSession) {
  Harness test(query("begin") + message('B', "x") + message('S') + message('?') + query("a"));
  EXPECT_EQ(test.converse(), "CZEZE");
  EXPECT_THAT(test.script.output, HasSubstr(message('Z', "E")));
}

TEST(Protocol, StreamsLargeResultsAndReleasesEachPart) {
  Harness test(query("rows"));
  EXPECT_EQ(test.converse(), "T" + std::string(1000, 'D') + "CZ");
  EXPECT_LT(test.script.largest_write, 70 * kKiB);
  EXPECT_EQ(test.engine.releases, test.script.writes);
}

TEST(Protocol, RefusesLargeMessagesAndCarriesOn) {
  Harness test(query(Bytes(kMaxMessageBytes, 'x')) + query(Bytes(2 * kMiB, 'x')) +
               query(Bytes(kMiB / 2, 'x')) + query("a"));
  EXPECT_EQ(test.converse(), "EZEZCZCZ");
  EXPECT_THAT(test.script.output.substr(0, 1000), AllOf(HasSubstr("C54000"), HasSubstr("C53200")));
  EXPECT_EQ(test.budget, Harness::kBudget);
}

TEST(Protocol, CopyKeepsItsStatementAndDropsWhatFollowsAFailure) {
  Harness test(query("copy") + message('d', Bytes(kMiB / 2, 'x')) + message('S') + message('c') +
               query("copy") + message('f', "no\0"s) + message('d', "late") + message('c') + query("a"));
  test.script.bytes_per_read = 1000;
  EXPECT_EQ(test.converse(), "GCHdcCZGEZCZ");
  EXPECT_NE(test.script.output.find(message('C', "copy\0"s)), Bytes::npos);
}

Outcome<Opening> opening_of(Link& link, const TlsContext* tls) {
  HandshakeQueue handshakes;
  Instant deadline = kNever;
  return read_opening(link, tls, handshakes, deadline);
}

TEST(Opening, NegotiatesEncryptionAndVersion) {
  Harness test(opening(kGssRequest) + opening(kTlsRequest) +
               startup("_pq_.x\0y\0a\0late\0options\0-c a=b\\ c --d-e=f\0"s, kProtocolVersion + 2));
  const auto packet = std::get<StartupPacket>(opening_of(test.link, nullptr).value());
  const sql::Login login = accept_startup(test.link, packet.bytes, "").value();
  EXPECT_EQ(test.script.output, "NN");
  EXPECT_EQ(test.link.replies().bytes(), message('v', "\0\3\0\0\0\0\0\1_pq_.x\0"s));
  EXPECT_EQ(login.database, "ann");
  EXPECT_EQ(login.settings, (decltype(login.settings){{"a", "b c"}, {"d_e", "f"}, {"a", "late"}}));
}

TEST(Opening, RefusesPlaintextOffLoopbackOrBehindATlsRequest) {
  const auto tls = TlsContext::load({}).value();
  Harness remote(startup());
  remote.script.host = "192.0.2.1";
  EXPECT_THAT(opening_of(remote.link, tls.get()).error().message, HasSubstr("must use TLS"));
  Harness early(opening(kTlsRequest) + startup());
  EXPECT_THAT(opening_of(early.link, tls.get()).error().message, HasSubstr("unencrypted data"));
}

Bytes damaged(Bytes bytes, std::mt19937& random) {
  for (auto edits = 1 + (random() % 4); edits > 0; --edits) {
    const std::size_t at = random() % bytes.size();
    switch (random() % 4) {
      case 0:
        bytes[at] = static_cast<char>(random());
        break;
      case 1:
        bytes[at] = random() % 2 == 0 ? '\0' : '\xFF';
        break;
      case 2:
        bytes.erase(at, 1);
        break;
      default:
        bytes.insert(at, bytes.substr(random() % bytes.size(), random() % 16));
    }
  }
  return bytes;
}

TEST(Fuzz, DamagedRequestsGetWholeRepliesHoweverTheyArrive) {
  const Bytes valid = query("begin") + statement("echo") + message('C', "Sa\0"s) + message('H') +
                      message('S') + query("copy") + message('d', "1\n") + message('c') + statement("fail") +
                      message('S') + message('F') + message('X');
  for (unsigned seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    Harness whole(damaged(valid, random));
    Harness pieces(whole.script.input);
    pieces.script.bytes_per_read = 1 + (random() % 9);
    const std::string replies = whole.converse();
    const std::string piecewise = pieces.converse();
    // Replies that nobody asked to flush may be left over when the input ends.
    ASSERT_TRUE(piecewise.starts_with(replies) || replies.starts_with(piecewise)) << "seed " << seed;
  }
}

TEST(Fuzz, DamagedLoginsFailWithAFatalError) {
  const Bytes valid = opening(kGssRequest) + startup("options\0-c a=b\\ c\0_pq_.x\0y\0"s) +
                      message('p', "SCRAM-SHA-256\0\0\0\0\x09n,,n=,r=a"s) + message('p', "c=biws,r=a,p=AAAA");
  for (unsigned seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    Harness test(damaged(valid, random));
    const auto outcome = [&]() -> Outcome<> {
      const Opening opened = TRY(opening_of(test.link, nullptr));
      if (const auto* packet = std::get_if<StartupPacket>(&opened))
        TRY(accept_startup(test.link, packet->bytes, ""));
      TRY(authenticate(test.link, test.engine, "ann", "", "secret", kNever));
      return {};
    }();
    ASSERT_TRUE(!outcome && outcome.error().fatal()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tideline::pgwire
