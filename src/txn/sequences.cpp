#include "txn/sequences.h"

#include <shared_mutex>

#include "tree/tree.h"
#include "txn/parts.h"

namespace tideline::txn {
namespace {

std::optional<std::int64_t> value_after(const SequenceState& state, const SequenceRules& rules) {
  if (!state.called) return state.last;
  std::int64_t next = 0;
  const bool overflows = __builtin_add_overflow(state.last, rules.increment, &next);
  if (!overflows && next >= rules.min && next <= rules.max) return next;
  if (!rules.cycle) return std::nullopt;
  return rules.increment > 0 ? rules.min : rules.max;
}

Result<Lsn> write_state(PageCache& cache, TreeId sequence, const SequenceState& state, ByteView payload) {
  Bytes value;
  Encoder(value).put(state.last).put(static_cast<std::uint8_t>(state.called));
  const WriteNode root = TRY(Tree(cache, sequence).find<true>({}));
  Change change(cache);
  NodeEditor node(change, root.latch);
  node.count() == 0 ? node.append({}, value) : node.replace(0, value);
  return change.commit(RecordKind::kPages, payload);
}

}  // namespace

std::shared_ptr<Sequences::Entry> Sequences::entry_of(TreeId sequence) {
  {
    const std::shared_lock lock(latch_);
    if (const auto found = entries_.find(sequence); found != entries_.end()) return found->second;
  }
  const std::lock_guard lock(latch_);
  return entries_.try_emplace(sequence, std::make_shared<Entry>()).first->second;
}

void Sequences::forget(TreeId sequence) {
  const std::lock_guard lock(latch_);
  entries_.erase(sequence);
}

Result<std::optional<std::int64_t>> Sequences::next(PageCache& cache, TreeId sequence,
                                                    const SequenceRules& rules, const RangePayload& payload,
                                                    Lsn& dependency) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  if (!entry->state) {
    entry->state = TRY(read_logged(cache, sequence, entry->logged_at)).value_or(SequenceState{rules.start});
  }
  const std::optional<std::int64_t> value = value_after(*entry->state, rules);
  if (value &&
      (entry->logged_values == 0 || entry->rules != rules || entry->payload_version < payload.version)) {
    SequenceState end{*value, true};
    std::uint64_t count = 1;
    for (; count < kValuesPerRange; ++count) {
      const auto further = value_after(end, rules);
      if (!further) break;
      end.last = *further;
    }
    entry->logged_at =
        TRY(write_state(cache, sequence, end, payload.encode ? payload.encode(*value, end.last) : Bytes()));
    entry->logged_values = count;
    entry->rules = rules;
    entry->payload_version = payload.version;
  }
  dependency = std::max(dependency, entry->logged_at);
  if (value) {
    --entry->logged_values;
    entry->state = {*value, true};
  }
  return value;
}

Result<> Sequences::Entry::set(PageCache& cache, TreeId sequence, SequenceState to,
                               const RangePayload& payload) {
  logged_at = TRY(write_state(cache, sequence, to,
                              payload.encode && to.called ? payload.encode(to.last, to.last) : Bytes()));
  logged_values = 0;
  state = to;
  return {};
}

Result<> Sequences::set(PageCache& cache, TreeId sequence, SequenceState state, const RangePayload& payload,
                        Lsn& dependency) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  TRY(entry->set(cache, sequence, state, payload));
  dependency = std::max(dependency, entry->logged_at);
  return {};
}

Result<> Sequences::move(PageCache& cache, TreeId sequence, const SequenceMove& choose,
                         const RangePayload& payload) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  Lsn logged_at;
  const std::optional<std::int64_t> given =
      choose(entry->state ? entry->state : TRY(read_logged(cache, sequence, logged_at)));
  return given ? entry->set(cache, sequence, {*given, true}, payload) : Result<>();
}

Result<> move_sequence(Database& database, TreeId sequence, const SequenceMove& choose,
                       const RangePayload& payload) {
  Primary* const primary = database.parts().primary.load();
  CHECK(primary != nullptr);
  return primary->sequences.move(database.cache(), sequence, choose, payload);
}

Result<std::optional<SequenceState>> Sequences::read(PageCache& cache, TreeId sequence, Lsn& dependency) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  if (!entry->state) return read_logged(cache, sequence, dependency);
  dependency = std::max(dependency, entry->logged_at);
  return entry->state;
}

Result<std::optional<SequenceState>> Sequences::read_logged(PageCache& cache, TreeId sequence,
                                                            Lsn& dependency) {
  const ReadNode root = TRY(Tree(cache, sequence).find<false>({}));
  if (root.node().count() == 0) return std::nullopt;
  dependency = std::max(dependency, root.latch.position());
  Decoder in(root.node().value(0));
  return SequenceState{in.get<std::int64_t>(), in.get<std::uint8_t>() != 0};
}

}  // namespace tideline::txn
