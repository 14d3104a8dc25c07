#include "txn/database.h"

#include "txn/meta.h"
#include "txn/parts.h"

namespace tideline::txn {

Database::Database(PageCache& cache, DatabaseOptions options)
    : parts_(std::make_unique<Parts>(cache, std::move(options))) {}

Database::~Database() { interrupt(); }

Result<> Database::start_writing() {
  PageCache& cache = parts_->cache;
  CHECK(cache.writable() && !writable());
  if (!TRY(formatted())) TRY(format_store(cache));
  TRY(leap_past_lost_ids(cache, parts_->succession.last_loss, parts_->succession.shard_mark));
  const Meta meta = TRY(read_meta(cache)).meta;

  auto primary = std::make_unique<Primary>();
  primary->space = TRY(Space::open(cache));
  primary->lanes = TRY(Lanes::open(*primary->space, meta.transaction_count));
  primary->receipts = TRY(Receipts::open(*primary->space));
  primary->fates = std::make_unique<Fates>(*primary->space);
  primary->decided = meta.first_undecided();
  primary->catalog_state = 2 * meta.catalog_version;
  primary->catalog_commit = cache.applied();
  primary->cleaning_to = meta.horizon;
  parts_->owned_primary = std::move(primary);
  parts_->history = std::make_unique<HistoryWindow>(*parts_, *parts_->owned_primary);
  parts_->cleaner = std::make_unique<Cleaner>(*parts_, *parts_->owned_primary, meta);
  parts_->primary = parts_->owned_primary.get();
  return {};
}

bool Database::writable() const { return parts_->primary.load() != nullptr; }

Result<bool> Database::formatted() const {
  const auto meta = read_meta(parts_->cache);
  if (meta || meta.error().code == ErrorCode::kUnavailable) return meta.has_value();
  return fail(meta.error());
}

void Database::interrupt() { parts_->waits.stop(); }

Lsn Database::oldest_snapshot() const { return parts_->waits.oldest_snapshot(parts_->cache.applied()); }

Lsn Database::let_go_until(Lsn if_read, Lsn if_unread) {
  return parts_->snapshot_gate.let_go_until(if_read, if_unread);
}

bool Database::unread() const { return parts_->snapshot_gate.unread(); }

void Database::set_standby_horizon(Lsn oldest) { parts_->standby_horizon.store(oldest); }

void Database::limit_log_rate(double bytes_per_second) {
  if (Primary* primary = parts_->primary.load())
    primary->turnstile.limit(bytes_per_second, parts_->cache.applied());
}

Result<> Database::clean_up() {
  if (!writable()) return {};
  if (parts_->options.history_window != Duration()) TRY(parts_->history->run_round());
  while (TRY(parts_->cleaner->run_round())) {
  }
  return {};
}

std::optional<HistoryStart> Database::history_start() const {
  return writable() ? parts_->history->start() : std::nullopt;
}

std::vector<Activity> Database::activity() const { return parts_->waits.activity(); }

DatabaseStatistics Database::statistics() const {
  DatabaseStatistics total{.commits = 0,
                           .rollbacks = 0,
                           .lock_waits = parts_->waits.wait_count(),
                           .deadlocks = parts_->waits.deadlock_count(),
                           .horizon = writable() ? parts_->cleaner->horizon() : Lsn(),
                           .read_delay = writable() ? Duration() : parts_->snapshot_gate.delay()};
  for (const Parts::Counters& counters : parts_->counters) {
    total.commits += counters.commits.load();
    total.rollbacks += counters.rollbacks.load();
  }
  return total;
}

const DatabaseOptions& Database::options() const { return parts_->options; }

PageCache& Database::cache() const { return parts_->cache; }

}  // namespace tideline::txn
