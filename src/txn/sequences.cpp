#include "txn/sequences.h"

#include <algorithm>
#include <iterator>
#include <shared_mutex>

#include "tree/tree.h"
#include "txn/parts.h"

namespace tideline::txn {
namespace {

// The byte after a sequence's number. Earlier releases take all but the first for kCalled.
enum class Mark : std::uint8_t { kNotCalled, kCalled, kCalledBeyondLeap };

struct StoredState {
  std::int64_t last = 0;
  Mark mark = Mark::kNotCalled;

  [[nodiscard]] SequenceState state() const { return {last, mark != Mark::kNotCalled}; }
  // One that is not called has no room for a mark, and may have been set to anything.
  [[nodiscard]] bool may_be_beyond_leap(const SequenceRules& rules) const {
    return mark == Mark::kCalledBeyondLeap || (mark == Mark::kNotCalled && last != rules.start);
  }
};

Result<std::optional<StoredState>> read_stored(PageCache& cache, TreeId sequence, Lsn& dependency) {
  const ReadNode root = TRY(Tree(cache, sequence).find<false>({}));
  if (root.node().count() == 0) return std::nullopt;
  dependency = std::max(dependency, root.latch.position());
  Decoder in(root.node().value(0));
  return StoredState{in.get<std::int64_t>(), in.get<Mark>()};
}

std::optional<std::int64_t> value_after(const SequenceState& state, const SequenceRules& rules) {
  if (!state.called) return state.last;
  std::int64_t next = 0;
  const bool overflows = __builtin_add_overflow(state.last, rules.increment, &next);
  if (!overflows && next >= rules.min && next <= rules.max) return next;
  if (!rules.cycle) return std::nullopt;
  return rules.increment > 0 ? rules.min : rules.max;
}

Result<Lsn> write_state(PageCache& cache, TreeId sequence, const SequenceState& state, ByteView payload,
                        bool is_beyond_leap) {
  const Mark called = is_beyond_leap ? Mark::kCalledBeyondLeap : Mark::kCalled;
  Bytes value;
  Encoder(value).put(state.last).put(state.called ? called : Mark::kNotCalled);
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
  if (!state) {
    const StoredState found =
        TRY(read_stored(cache, sequence, logged_at)).value_or(StoredState{its_rules.start});
    state = found.state();
    // The last primary may have logged this and then waited. No leap covers it until it is archived.
    if (is_guarded && found.may_be_beyond_leap(its_rules))
      archived.emplace(std::nullopt).note_logged(its_rules, found.last, logged_at, Lsn());
  }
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
    const Lsn archived = database.options.archived();
    if (is_guarded && entry->payload_version != payload.version) entry->archived->forget_leap();
    const bool is_beyond_leap = is_guarded && !entry->archived->may_be_inherited(*guard, end.last, archived);
    entry->logged_at = TRY(write_state(
        cache, sequence, end, payload.encode ? payload.encode(*value, end.last) : Bytes(), is_beyond_leap));
    if (is_guarded) entry->archived->note_logged(rules, end.last, entry->logged_at, archived);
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
                               const RangePayload& payload, bool is_beyond_leap) {
  logged_at = TRY(write_state(cache, sequence, to,
                              payload.encode && to.called ? payload.encode(to.last, to.last) : Bytes(),
                              is_beyond_leap));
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
  const Lsn archived = database.options.archived();
  TRY(entry->set(database.cache, sequence, state, payload,
                 is_guarded && !entry->archived->may_be_inherited(*guard, state.last, archived)));
  dependency = std::max(dependency, entry->logged_at);
  if (!is_guarded) return {};
  entry->archived->note_logged(*guard->rules, state.last, entry->logged_at, archived);
  if (state.called) guard->must_archive = entry->archived->must_archive(*guard, state.last, archived);
  return {};
}

Result<> Sequences::note_change(Database::Parts& database, const Transaction& changer,
                                const SequenceChange& change) {
  const SequenceRules& rules = change.rules;
  const SequenceRules* const earlier_rules = change.earlier_guard.rules;
  const auto earlier = entry_of(change.earlier_tree);
  std::optional<std::int64_t> bound;
  if (earlier_rules != nullptr && (earlier_rules->increment > 0) == (rules.increment > 0)) {
    const std::lock_guard lock(earlier->mutex);
    TRY(earlier->prepare(database.cache, change.earlier_tree, *earlier_rules, true));
    bound = earlier->archived->reach(change.earlier_guard, rules.increment > 0 ? INT64_MAX : INT64_MIN,
                                     database.options.archived());
  }
  const auto entry = entry_of(change.tree);
  {
    const std::lock_guard lock(entry->mutex);
    TRY(entry->prepare(database.cache, change.tree, rules, true));
  }
  const std::lock_guard lock(latch_);
  // A loss undoes all of a transaction's changes together.
  for (const OpenChange& open : open_changes_) {
    if (open.changer == &changer && open.entry == earlier) bound = nearer_bound(rules, bound, open.bound);
  }
  open_changes_.push_back({&changer, entry, rules, bound});
  return {};
}

void Sequences::end_changes(Database::Parts& database, const Transaction& changer, Lsn commit) {
  const auto is_its = [&](const OpenChange& open) { return open.changer == &changer; };
  std::vector<OpenChange> ended;
  {
    const std::lock_guard lock(latch_);
    std::ranges::copy_if(open_changes_, std::back_inserter(ended), is_its);
    std::erase_if(open_changes_, is_its);
  }
  if (commit == Lsn()) return;
  for (const OpenChange& change : ended) {
    const std::lock_guard lock(change.entry->mutex);
    if (auto& archived = change.entry->archived)
      archived->note_change(change.rules, change.bound, commit, database.options.archived());
  }
}

Result<> keep_within_earlier_leap(Database& database, const Transaction& changer,
                                  const SequenceChange& change) {
  Primary* const primary = database.parts().primary.load();
  CHECK(primary != nullptr);
  return primary->sequences.note_change(database.parts(), changer, change);
}

Result<> Sequences::move(PageCache& cache, TreeId sequence, const SequenceMove& choose,
                         const RangePayload& payload) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  Lsn logged_at;
  const std::optional<std::int64_t> given =
      choose(entry->state ? entry->state : TRY(read_logged(cache, sequence, logged_at)));
  return given ? entry->set(cache, sequence, {*given, true}, payload, false) : Result<>();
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
  return TRY(read_stored(cache, sequence, dependency)).transform(&StoredState::state);
}

}  // namespace tideline::txn
