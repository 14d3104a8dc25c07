#include "node/peers/record_cache.h"

#include "base/logging.h"
#include "node/config/settings.h"
#include "runtime/task.h"

namespace tideline {
namespace {

// A node takes kCorrupt for damage on its own disk.
Result<ShardRecord> blaming_etcd(Result<ShardRecord> record) {
  if (!record && record.error().code == ErrorCode::kCorrupt) record.error().code = ErrorCode::kUnavailable;
  return record;
}

}  // namespace

RecordCache::RecordCache(const Config& config, std::string shard_id,
                         std::function<void(const ShardRecord&)> on_read)
    : store_(etcd_options(config)),
      shard_(config.shard),
      copy_path_(copy_in(config.data_dir)),
      configured_hosts_(tideline::etcd_hosts(config)),
      on_read_(std::move(on_read)),
      shard_id_(std::move(shard_id)) {
  const auto text = read_file(copy_path_);
  if (!text) return;
  if (auto copy = ShardRecord::decode(*text); copy && copy->id == shard_id_) {
    copied_generation_ = copy->generation;
    known_ = *std::move(copy);
  }
}

std::uint64_t RecordCache::generation() const {
  const std::scoped_lock lock(mutex_);
  return known_ ? known_->generation : 0;
}

Result<> RecordCache::check(const ShardRecord& record, std::uint64_t seen_before) const {
  const std::scoped_lock lock(mutex_);
  if (!shard_id_.empty() && record.id != shard_id_) {
    return fail(
        ErrorCode::kDenied,
        "the data folder belongs to another shard (id {}) than etcd's {} (id {}); check `data_dir`, `shard` "
        "and `etcd_endpoints`",
        shard_id_, shard_, record.id);
  }
  if (record.generation < seen_before) {
    return fail(ErrorCode::kUnavailable,
                "etcd's record of shard {} went back from generation {} to {}; run `tideline recover-etcd`",
                shard_, seen_before, record.generation);
  }
  return {};
}

Result<ShardRecord> RecordCache::note(Result<ShardRecord> record) {
  if (!record) return record;
  {
    const std::scoped_lock lock(mutex_);
    shard_id_ = record->id;
    if (!known_ || record->generation >= known_->generation) known_ = *record;
    if (record->generation != copied_generation_) read_.ring();
  }
  last_read_ = now();
  answers_ = true;
  on_read_(*record);
  return record;
}

Result<ShardRecord> RecordCache::refresh(const std::stop_token& stop) {
  const std::uint64_t seen_before = generation();
  auto record = blaming_etcd(store_.read(shard_, stop));
  if (record) {
    if (auto checked = check(*record, seen_before); !checked) record = fail(checked.error());
  }
  if (!record && record.error().code == ErrorCode::kStopped) return record;

  answers_ = record.has_value();
  std::unique_lock lock(mutex_);
  const bool was_well = std::exchange(error_, record ? "" : record.error().message).empty();
  lock.unlock();
  if (was_well && !record) report_warning("etcd.lost", "{}", record.error().message);
  if (!was_well && record) report_info("etcd.back", "etcd answers again");
  return note(std::move(record));
}

Result<ShardRecord> RecordCache::swap(const ShardRecord& next, const std::stop_token& stop) {
  return note(store_.swap(next, stop));
}

Result<ShardRecord> RecordCache::update(const std::function<Result<>(ShardRecord&)>& change,
                                        const std::stop_token& stop) {
  const std::uint64_t seen_before = generation();
  const auto checked_change = [&](ShardRecord& record) -> Result<> {
    TRY(check(record, seen_before));
    return change(record);
  };
  return note(blaming_etcd(store_.update(shard_, checked_change, stop)));
}

std::vector<std::string> RecordCache::etcd_troubles(const std::stop_token& stop) {
  std::vector<std::string> troubles = store_.etcd().troubles(store_.key_of(shard_), stop);
  if (configured_hosts_.empty()) return troubles;
  for (const EtcdMember& member : store_.etcd().members(stop).value_or(std::vector<EtcdMember>())) {
    // One that has yet to start has no name.
    if (!member.name.empty() && std::ranges::count(configured_hosts_, member.name) == 0)
      troubles.push_back(fmt::format("its member {} is missing from this node's settings", member.name));
  }
  return troubles;
}

std::optional<ShardRecord> RecordCache::known() const {
  const std::scoped_lock lock(mutex_);
  return known_;
}

bool RecordCache::follows() const {
  const std::scoped_lock lock(mutex_);
  return known_ && !known_->follows.empty();
}

std::uint64_t RecordCache::term() const {
  const std::scoped_lock lock(mutex_);
  return known_ ? term_of(known_->claimed) : 0;
}

std::string RecordCache::error() const {
  const std::scoped_lock lock(mutex_);
  return error_;
}

void RecordCache::start_copying() {
  copier_ = start_task("record-copy", [this](const std::stop_token& stop) {
    for (write_copy(); !stop.stop_requested(); write_copy()) read_.sleep(1h, stop);
  });
}

void RecordCache::write_copy() {
  const MutexLock lock(copy_mutex_);
  const std::optional<ShardRecord> record = known();
  if (!record || record->generation == copied_generation_) return;
  // On a full disk the old copy stays, and the next read tries again.
  if (replace_file(copy_path_, record->encode())) copied_generation_ = record->generation;
}

}  // namespace tideline
