#include "sql/exec/index_backlog.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kAppliedAtOnce = 256;

using IndexNumber = std::uint16_t;

}  // namespace

void fail_index_mismatch(const Index& index) {
  throw SqlError(sqlstate::kDataCorrupted, "index \"{}\" does not match its table", index.name)
      .with_hint("Drop the index and create it again.");
}

void IndexBacklog::add(const Index& index, Action action, ByteView key, ByteView value) {
  // A key that is too long must fail now, while the error can still name its row.
  if (applied_ < kAppliedAtOnce || key.size() > kMaxKeyBytes) {
    ++applied_;
    apply(index, action, key, value);
    return;
  }
  if (!waiting_)
    waiting_ = std::make_unique<Sorter>(execution_.runtime.services.workspace, execution_.runtime);
  sort_key_.clear();
  Encoder(sort_key_).put(static_cast<IndexNumber>(&index - table_.indexes.data())).put_raw(key).put(action);
  waiting_->add(sort_key_, value);
}

void IndexBacklog::apply(const Index& index, Action action, ByteView key, ByteView value) {
  txn::Transaction& transaction = execution_.transaction();
  const bool done =
      must(action == Action::kErase ? transaction.erase_key(execution_.snapshot, index.tree, key)
                                    : transaction.insert(execution_.snapshot, index.tree, key, value));
  if (!done) fail_index_mismatch(index);
}

void IndexBacklog::finish() {
  if (!waiting_) return;
  for (waiting_->finish(); waiting_->next();) {
    execution_.runtime.tick();
    Decoder in(waiting_->record().key);
    const Index& index = table_.indexes[in.get<IndexNumber>()];
    const ByteView key = in.get_raw(in.rest().size() - sizeof(Action));
    apply(index, in.get<Action>(), key, waiting_->record().payload);
  }
  discard();
}

void IndexBacklog::discard() noexcept {
  applied_ = 0;
  waiting_.reset();
}

}  // namespace tideline::sql
