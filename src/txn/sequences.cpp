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

Result<> Sequences::Entry::prepare(PageCache& cache, TreeId sequence, const SequenceRules& its_rules,
                                   bool is_guarded) {
  if (!state) state = TRY(read_logged(cache, sequence, logged_at)).value_or(SequenceState{its_rules.start});
  if (is_guarded && !archived) archived.emplace(state->last);
  return {};
}

Result<std::optional<std::int64_t>> Sequences::next(Database::Parts& database, TreeId sequence,
                                                    const SequenceRules& rules, const RangePayload& payload,
                                                    LeapGuard* guard, Lsn& dependency) {
  PageCache& cache = database.cache;
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  const bool is_guarded = guard != nullptr && guard->rules != nullptr;
  TRY(entry->prepare(cache, sequence, rules, is_guarded));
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
    if (is_guarded) {
      entry->archived->note_logged(rules, end.last, entry->logged_at, database.options.archived());
      if (entry->payload_version != payload.version) entry->archived->forget_leap();
    }
    entry->logged_values = count;
    entry->rules = rules;
    entry->payload_version = payload.version;
  }
  dependency = std::max(dependency, entry->logged_at);
  if (value) {
    --entry->logged_values;
    entry->state = {*value, true};
    if (is_guarded && !entry->archived->is_known_safe(rules, *value))
      guard->must_archive = entry->archived->must_archive(*guard, *value, database.options.archived());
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

Result<> Sequences::set(Database::Parts& database, TreeId sequence, SequenceState state,
                        const RangePayload& payload, LeapGuard* guard, Lsn& dependency) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  const bool is_guarded = guard != nullptr && guard->rules != nullptr;
  if (is_guarded) TRY(entry->prepare(database.cache, sequence, *guard->rules, true));
  TRY(entry->set(database.cache, sequence, state, payload));
  dependency = std::max(dependency, entry->logged_at);
  if (!is_guarded) return {};
  const Lsn archived = database.options.archived();
  entry->archived->note_logged(*guard->rules, state.last, entry->logged_at, archived);
  if (state.called) guard->must_archive = entry->archived->must_archive(*guard, state.last, archived);
  return {};
}

void Sequences::withhold(TreeId sequence) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  entry->archived.emplace(std::nullopt);
}

void withhold_until_archived(Database& database, TreeId sequence) {
  Primary* const primary = database.parts().primary.load();
  CHECK(primary != nullptr);
  primary->sequences.withhold(sequence);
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
