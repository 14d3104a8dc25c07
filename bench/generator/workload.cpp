#include "workload.h"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace tideline::generator {
namespace {

constexpr int kReceiptBytes = 7 * 1024;
// So much that no compressor's window holds a receipt twice.
constexpr std::size_t kNoiseWords = 8 << 20;
constexpr std::size_t kMostParameters = 4;

std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

struct Random {
  std::uint64_t state;

  std::uint64_t next() { return mix(state += 0x9e3779b97f4a7c15); }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  std::int64_t up_to(std::uint64_t most) { return static_cast<std::int64_t>(1 + next() % most); }

  // Zipf's law with exponent 1.001: drawn from the density 1/x, then thinned.
  std::uint64_t rank(std::uint64_t most) {
    while (true) {
      const double k = std::floor(0.5 * std::pow(2.0 * static_cast<double>(most) + 1, fraction()) + 0.5);
      if (fraction() * std::log((k + 0.5) / (k - 0.5)) <= std::pow(k, -1.001))
        return std::min(most, static_cast<std::uint64_t>(k));
    }
  }
};

std::vector<Statement> payment_statements(Receipts receipts, bool appends) {
  using enum Value;
  std::vector<Statement> all{
      {"begin", "BEGIN", {}, "BEGIN"},
      {"transfer",
       "INSERT INTO transfers (id, payer, payee, amount) VALUES ($1, $2, $3, $4)",
       {kKey, kPayer, kPayee, kAmount},
       "INSERT 0 1"},
      {"low",
       "UPDATE accounts SET balance = balance + $1, postings = postings + 1 WHERE id = $2",
       {kDelta, kLow},
       "UPDATE 1"},
      {"low_entry",
       "INSERT INTO entries SELECT id, postings, $1 FROM accounts WHERE id = $2",
       {kDelta, kLow},
       "INSERT 0 1"},
      {"high",
       "UPDATE accounts SET balance = balance - $1, postings = postings + 1 WHERE id = $2",
       {kDelta, kHigh},
       "UPDATE 1"},
      {"high_entry",
       "INSERT INTO entries SELECT id, postings, 0::bigint - $1 FROM accounts WHERE id = $2",
       {kDelta, kHigh},
       "INSERT 0 1"},
      {"commit", "COMMIT", {}, "COMMIT"}};
  if (appends && receipts == Receipts::kClient) {
    all.insert(all.begin() + 1,
               {"receipt", "INSERT INTO receipts VALUES ($1, $2)", {kSlot, kReceipt}, "INSERT 0 1"});
  } else if (appends && receipts == Receipts::kServer) {
    all.insert(all.begin() + 1,
               {"receipt",
                "INSERT INTO receipts VALUES ($1, gen_random_bytes(1024) || gen_random_bytes(1024) || "
                "gen_random_bytes(1024) || gen_random_bytes(1024) || gen_random_bytes(1024) || "
                "gen_random_bytes(1024) || gen_random_bytes(1024))",
                {kSlot},
                "INSERT 0 1"});
  } else if (receipts == Receipts::kClient) {
    all.insert(all.begin() + 1,
               {"receipt", "UPDATE receipts SET body = $1 WHERE slot = $2", {kReceipt, kSlot}, "UPDATE 1"});
  } else if (receipts == Receipts::kServer) {
    all.insert(all.begin() + 1,
               {"receipt",
                "UPDATE receipts SET body = gen_random_bytes(1024) || gen_random_bytes(1024) || "
                "gen_random_bytes(1024) || gen_random_bytes(1024) || gen_random_bytes(1024) || "
                "gen_random_bytes(1024) || gen_random_bytes(1024) WHERE slot = $1",
                {kSlot},
                "UPDATE 1"});
  }
  return all;
}

// It finds no row on a node that shows half a payment.
std::vector<Statement> read_statements() {
  return {{"read",
           "SELECT a.balance, e.amount FROM accounts a JOIN entries e "
           "ON e.account = a.id AND e.number = a.postings WHERE a.id = $1",
           {Value::kPayee},
           "SELECT 1"}};
}

std::int64_t integer(Value value, const Payment& payment) {
  switch (value) {
    case Value::kPayer:
      return payment.payer;
    case Value::kPayee:
      return payment.payee;
    case Value::kLow:
      return std::min(payment.payer, payment.payee);
    case Value::kHigh:
      return std::max(payment.payer, payment.payee);
    case Value::kDelta:
      return payment.payer < payment.payee ? -payment.amount : payment.amount;
    case Value::kSlot:
      return payment.slot;
    default:
      return payment.amount;
  }
}

}  // namespace

Workload::Workload(const Options& options)
    : options_(options),
      statements_(options.reads ? read_statements()
                                : payment_statements(options.receipts, options.first_new_slot != 0)) {
  if (options.receipts != Receipts::kClient) return;
  noise_.resize(kNoiseWords + kReceiptBytes);
  std::ranges::generate(noise_, [random = Random{options.seed}]() mutable { return random.next(); });
}

Payment Workload::payment(std::uint64_t number) const {
  constexpr std::uint64_t kPrime = 2'654'435'761;  // Spreads the busy payees over the table.
  const std::uint64_t first = mix(number + options_.seed);
  Random random{first};
  return {.key = {first, number ^ mix(first ^ options_.seed)},
          .payer = random.up_to(options_.accounts),
          .payee = static_cast<std::int64_t>(1 + random.rank(options_.accounts) * kPrime % options_.accounts),
          .amount = random.up_to(50'000),
          .slot = options_.first_new_slot != 0 ? options_.first_new_slot + static_cast<std::int64_t>(number)
                                               : random.up_to(options_.accounts / 4)};
}

std::optional<std::uint64_t> Workload::number_of(Key key) const {
  const std::uint64_t number = key[1] ^ mix(key[0] ^ options_.seed);
  if (mix(number + options_.seed) != key[0]) return std::nullopt;
  return number;
}

bool Workload::send(PGconn* connection, const Statement& statement, const Payment& payment) const {
  std::array<std::array<char, 24>, kMostParameters> digits{};
  std::array<const char*, kMostParameters> values{};
  std::array<int, kMostParameters> lengths{}, binary{};
  int count = 0;
  for (const Value value : statement.parameters) {
    if (value == Value::kKey) {
      values[count] = reinterpret_cast<const char*>(payment.key.data());
      lengths[count] = sizeof(Key);
    } else if (value == Value::kReceipt) {
      values[count] = reinterpret_cast<const char*>(&noise_[payment.key[1] % kNoiseWords]);
      lengths[count] = kReceiptBytes;
    } else {
      std::to_chars(digits[count].begin(), digits[count].end(), integer(value, payment));
      values[count] = digits[count].data();
    }
    binary[count] = lengths[count] > 0;
    ++count;
  }
  if (options_.unprepared) {
    return PQsendQueryParams(connection, statement.text, count, nullptr, values.data(), lengths.data(),
                             binary.data(), 0);
  }
  return PQsendQueryPrepared(connection, statement.name, count, values.data(), lengths.data(), binary.data(),
                             0);
}

}  // namespace tideline::generator
