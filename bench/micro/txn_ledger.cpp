// The drill's transactions straight on the store: no SQL, no network, and no wait for the flush.
//
//   txn_ledger ledger|uniform|receipts [threads] [accounts] [seconds] [cache MiB]
#include <cmath>
#include <cstdio>
#include <random>

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

constexpr std::uint64_t kReceipts = 100000;

struct Tables {
  TreeId accounts, transfers, receipts;
};

// Gives the rate, and the log that it took, of `work`, which gives a count.
template <class Work>
void measure(TestNode& node, std::string_view name, Work work) {
  const Instant start = now();
  const Lsn log_start = node.storage.log->end();
  const std::clock_t cpu_start = std::clock();
  const auto count = static_cast<double>(work());
  fmt::print("{:<12} {:>10.0f} /s {:>8.0f} log bytes {:>8.2f} us of CPU\n", name,
             count / to_seconds(now() - start),
             static_cast<double>(node.storage.log->end().bytes_since(log_start)) / count,
             static_cast<double>(std::clock() - cpu_start) / count);
}

std::uint64_t fill(Client& client, TreeId tree, std::uint64_t rows, std::size_t bytes) {
  const Snapshot snapshot = client.statement();
  Bytes value(16, '\0');
  for (std::mt19937_64 random(1); value.size() < bytes;) value.push_back(static_cast<char>(random()));
  for (std::uint64_t row = 0; row < rows; ++row)
    must(client.txn.insert(snapshot, tree, numbered_key(row), value));
  client.commit();
  return rows;
}

template <class Visit>
std::uint64_t visit_all(Client& client, TreeId tree, Visit visit) {
  const Snapshot snapshot = client.statement();
  Cursor cursor = client.txn.scan(snapshot, tree);
  std::uint64_t rows = 0;
  for (; Row* row = must(cursor.next()); ++rows) visit(snapshot, *row);
  client.commit();
  return rows;
}

class Payer {
 public:
  Payer(TestNode& node, const Tables& tables, std::string_view workload, std::uint64_t accounts,
        std::uint64_t seed)
      : client_(node), tables_(tables), workload_(workload), accounts_(accounts), random_(seed) {}

  void pay() {
    Transaction& txn = client_.open();
    const std::uint64_t payer = random_() % accounts_;
    const std::uint64_t payee = workload_ == "uniform" ? random_() % accounts_ : popular_account();
    if (workload_ == "receipts") {
      const Snapshot snapshot = statement(tables_.receipts);
      must(txn.get(snapshot, tables_.receipts, numbered_key(random_() % kReceipts), row_, Fetch::kKeys));
      while (must(txn.update(snapshot, tables_.receipts, row_, receipt_)) == Outcome::kChanged) {
      }
    }
    const std::array id = {random_(), random_()};
    const std::array transfer = {payer, payee, random_() % 50000, random_()};
    must(txn.insert(statement(tables_.transfers), tables_.transfers, bytes_of(id), bytes_of(transfer)));
    post(std::min(payer, payee), static_cast<std::int64_t>(transfer[2]));
    post(std::max(payer, payee), -static_cast<std::int64_t>(transfer[2]));
    client_.commit();
  }

 private:
  // Close to Zipf's law, with about 6% on the busiest of 4 million.
  std::uint64_t popular_account() {
    const double share = std::generate_canonical<double, 53>(random_);
    const auto rank =
        static_cast<std::uint64_t>(std::pow(2.0 * static_cast<double>(accounts_), share) * 0.6 + 0.4);
    return rank * 2654435761 % accounts_;
  }

  Snapshot statement(TreeId tree) {
    must(client_.txn.lock_table(serial_of(tree), LockMode::kWrite));
    return client_.statement();
  }

  void post(std::uint64_t account, std::int64_t amount) {
    const Snapshot snapshot = statement(tables_.accounts);
    CHECK(must(client_.txn.get(snapshot, tables_.accounts, numbered_key(account), row_)));
    do {
      value_ = row_.value;
      store(value_.data(), load<std::int64_t>(value_.data()) + amount);
      store(value_.data() + 8, load<std::int64_t>(value_.data() + 8) + 1);
    } while (must(client_.txn.update(snapshot, tables_.accounts, row_, value_)) == Outcome::kChanged);
  }

  Client client_;
  Tables tables_;
  std::string_view workload_;
  std::uint64_t accounts_;
  std::mt19937_64 random_;
  Row row_;
  Bytes value_;
  Bytes receipt_ = Bytes(7 * kKiB, 'r');
};

void run(std::string_view workload, std::uint64_t threads, std::uint64_t accounts, Duration duration,
         std::uint64_t cache_bytes) {
  TestNode node({}, cache_bytes);
  node.lead();
  Client client(node);
  const Tables tables{client.create(), client.create(), client.create()};
  measure(node, "load", [&] { return fill(client, tables.accounts, accounts, 180); });
  fill(client, tables.receipts, workload == "receipts" ? kReceipts : 0, 1024);

  std::atomic<std::uint64_t> payments = 0;
  measure(node, workload, [&] {
    std::vector<std::jthread> payers;
    for (std::uint64_t seed = 0; seed < threads; ++seed) {
      payers.emplace_back([&, seed](const std::stop_token& stop) {
        Payer payer(node, tables, workload, accounts, seed);
        std::uint64_t count = 0;
        for (; !stop.stop_requested(); ++count) payer.pay();
        payments += count;
      });
    }
    sleep_for(duration);
    payers.clear();
    return payments.load();
  });
  fmt::print("{} lock waits, {} pages in use\n", node.database->statistics().lock_waits, node.used_pages());

  std::int64_t total = 0;
  measure(node, "scan", [&] {
    return visit_all(client, tables.accounts,
                     [&](const Snapshot&, Row& row) { total += load<std::int64_t>(row.value.data()); });
  });
  CHECK(total == 0);
  measure(node, "scan random", [&] {
    CHECK(visit_all(client, tables.transfers, [](const Snapshot&, Row&) {}) == payments);
    return payments.load();
  });
  Bytes value;
  measure(node, "update", [&] {
    return visit_all(client, tables.accounts, [&](const Snapshot& snapshot, Row& row) {
      ++(value = row.value)[0];
      must(client.txn.update(snapshot, tables.accounts, row, value));
    });
  });
  measure(node, "resize", [&] {
    // Like a numeric balance, whose digits come and go.
    std::mt19937_64 random(1);
    for (std::uint64_t count = 0; count < 4 * accounts; ++count) {
      must(client.change(tables.accounts, numbered_key(random() % accounts), [&](ByteView old) -> ByteView {
        return (value = old).replace(8, old.size() - 180, random() % 3 * 2, 'd');
      }));
      if (count % 1000 == 0) client.commit();
    }
    client.commit();
    return 4 * accounts;
  });
  node.clean_up();
  fmt::print("{} pages in use\n", node.used_pages());
  measure(node, "grow", [&] {
    return visit_all(client, tables.accounts, [&](const Snapshot& snapshot, Row& row) {
      must(client.txn.update(snapshot, tables.accounts, row, (value = row.value).append(26, 'g')));
    });
  });
  measure(node, "delete", [&] {
    return visit_all(client, tables.accounts, [&](const Snapshot& snapshot, Row& row) {
      must(client.txn.erase(snapshot, tables.accounts, row));
    });
  });
  measure(node, "clean-up", [&] {
    node.clean_up();
    return accounts;
  });
}

}  // namespace
}  // namespace tideline::txn

int main(int count, char** arguments) {
  const auto number = [&](int index, std::uint64_t otherwise) {
    return index < count ? std::stoull(arguments[index]) : otherwise;
  };
  tideline::txn::run(count > 1 ? arguments[1] : "ledger", number(2, 8), number(3, 4'000'000),
                     std::chrono::seconds(number(4, 2)), number(5, 4096) * tideline::kMiB);
}
