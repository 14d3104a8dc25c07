// Nanoseconds on one core to evaluate expressions, and to read and write values as text.
#include <openssl/rand.h>

#include <array>

#include "sql/expression_fixture.h"

namespace {

using namespace tideline;       // NOLINT(google-build-using-namespace)
using namespace tideline::sql;  // NOLINT(google-build-using-namespace)

// The best of several rounds, since the machine may be busy.
template <class Work>
void measure(std::string_view what, Work work) {
  constexpr int kCalls = 20'000;
  Duration best = Duration::max();
  for (int round = 0; round < 15; ++round) {
    const Instant start = now();
    for (int i = 0; i < kCalls; ++i) work();
    best = std::min<Duration>(best, now() - start);
  }
  fmt::print("{:8.1f} ns  {}\n", static_cast<double>(best.count()) / kCalls, what);
}

void measure_expressions() {
  TestExpressions sql;
  sql.add_column("n", TypeId::kInt8, Value::integer(1'234'567));
  sql.add_column("amount", TypeId::kNumeric, Value::decimal(123'456, 2));
  sql.add_column("huge", TypeId::kNumeric, Value::decimal(std::numeric_limits<std::int64_t>::max(), 2));
  std::string receipt = "gen_random_bytes(1024)";
  for (int i = 1; i < 7; ++i) receipt += " || gen_random_bytes(1024)";
  for (const std::string_view text : std::initializer_list<std::string_view>{
           "n + 1", "n > 0 AND n < 5", "amount + 0.25", "huge + 0.25", "(amount * 1.025)::numeric(18,2)",
           "amount / 3", "repeat(md5(n::text), 5)", "gen_random_uuid()", "gen_random_bytes(1024)", receipt}) {
    const ExprPtr expr = fold_constants(sql.bind(text), sql.environment);
    measure(text.substr(0, 60), [&] { sql.evaluate(*expr); });
  }
  std::array<unsigned char, 1024> bytes{};
  measure("for comparison, RAND_bytes(16)", [&] { RAND_bytes(bytes.data(), 16); });
  measure("for comparison, RAND_bytes(1024)", [&] { RAND_bytes(bytes.data(), 1024); });
  const ParsedExpression parsed("n + -123 > 5");
  measure("bind and fold n + -123 > 5", [&] {
    std::ignore =
        fold_constants(ExprBinder(sql, sql.parameters, sql.environment).bind(parsed.node()), sql.environment);
  });
}

void measure_text() {
  const FormatContext context;
  Arena arena;
  Bytes out;
  for (const auto& sample : {std::pair(TypeId::kInt8, "1234567890"),
                             {TypeId::kNumeric, "-12345.67"},
                             {TypeId::kFloat8, "1234.5678"},
                             {TypeId::kBool, "t"},
                             {TypeId::kUuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
                             {TypeId::kDate, "2024-03-31"},
                             {TypeId::kTimestampTz, "2024-03-31 01:30:00.123456+00"},
                             {TypeId::kJsonb, R"({"b": 1, "a": ["x", 2.5]})"}}) {
    const TypeId type = sample.first;
    Value value;
    measure("read " + type_name(type), [&] {
      arena.reset();
      value = parse_text(type, sample.second, context, arena);
    });
    measure("write " + type_name(type), [&] {
      out.clear();
      write_text(type, value, context, out);
    });
  }
}

}  // namespace

int main() {
  measure_expressions();
  measure_text();
}
