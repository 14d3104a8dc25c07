#include "txn/sequences.h"

#include <algorithm>
#include <iterator>
#include <shared_mutex>

#include "tree/tree.h"
#include "txn/parts.h"

namespace tideline::txn {
namespace {

constexpr ByteView kLimitsKey = "L";

struct StoredLimits {
  ArchivedNumbers::Limits numbers;
  bool has_open_change = false;  // Its commit may lie anywhere after the record.
  std::optional<std::int64_t> reserved;
};

struct Stored {
  SequenceState state;
  std::optional<StoredLimits> limits;
};

void put_optional(Bytes& out, std::optional<std::int64_t> number) {
  Encoder(out).put(std::uint8_t{number.has_value()}).put(number.value_or(0));
}

std::optional<std::int64_t> get_optional(Decoder& in) {
  const bool has_one = in.get<std::uint8_t>() != 0;
  const auto number = in.get<std::int64_t>();
  return has_one ? std::optional(number) : std::nullopt;
}

Result<std::optional<Stored>> read_stored(PageCache& cache, TreeId sequence, Lsn& dependency) {
  const ReadNode root = TRY(Tree(cache, sequence).find<false>({}));
  if (root.node().count() == 0) return std::nullopt;
  dependency = std::max(dependency, root.latch.position());
  Decoder first(root.node().value(0));
  Stored stored{.state = {first.get<std::int64_t>(), first.get<std::uint8_t>() != 0}};
  if (root.node().count() == 1) return stored;
  Decoder in(root.node().value(1));
  stored.limits = {{in.get<std::int64_t>(), in.get<std::uint8_t>() != 0, get_optional(in)},
                   in.get<std::uint8_t>() != 0,
                   get_optional(in)};
  return stored;
}

Result<Lsn> write_stored(PageCache& cache, TreeId sequence, const Stored& stored, ByteView payload) {
  const WriteNode root = TRY(Tree(cache, sequence).find<true>({}));
  Change change(cache);
  NodeEditor node(change, root.latch);
  Bytes value;
  Encoder(value).put(stored.state.last).put(std::uint8_t{stored.state.called});
  node.count() == 0 ? node.append({}, value) : node.replace(0, value);
  if (const auto& limits = stored.limits) {
    value.clear();
    Encoder(value).put(limits->numbers.least).put(std::uint8_t{limits->numbers.is_changed});
    put_optional(value, limits->numbers.bound);
    Encoder(value).put(std::uint8_t{limits->has_open_change});
    put_optional(value, limits->reserved);
    node.count() == 1 ? node.append(kLimitsKey, value) : node.replace(1, value);
  }
  return change.commit(RecordKind::kPages, payload);
}

// The first of the sequence's steps from `from` that is not before `number`.
std::int64_t step_at(const SequenceRules& rules, std::int64_t from, std::int64_t number) {
  const __int128_t beyond = (__int128_t{number} - from) % rules.increment;
  const __int128_t step = beyond == 0 ? number : number - beyond + rules.increment;
  return step >= rules.min && step <= rules.max ? static_cast<std::int64_t>(step) : number;
}

const SequenceRules* rules_of(const LeapGuard* guard) { return guard != nullptr ? guard->rules : nullptr; }

std::optional<std::int64_t> value_after(const SequenceState& state, const SequenceRules& rules) {
  if (!state.called) return state.last;
  std::int64_t next = 0;
  const bool overflows = __builtin_add_overflow(state.last, rules.increment, &next);
  if (!overflows && next >= rules.min && next <= rules.max) return next;
  if (!rules.cycle) return std::nullopt;
  return rules.increment > 0 ? rules.min : rules.max;
}

}  // namespace

struct Sequences::Entry {
  explicit Entry(TreeId its_tree) : tree(its_tree) {}

  // `guarded` is null for a sequence without a guard, here and below.
  Result<> load(Database::Parts& database, const SequenceRules* guarded) {
    if (!is_loaded) {
      const std::optional<Stored> found = TRY(read_stored(database.cache, tree, logged_at));
      is_loaded = true;
      if (found) state = logged = found->state;
      if (found && found->limits) {
        const Lsn until = found->limits->has_open_change ? database.cache.log().end() : logged_at;
        archived.emplace(found->limits->numbers, found->state.last, until);
        reserved = found->limits->reserved;
      } else if (found && guarded != nullptr && database.options.archived() != Lsn()) {
        // 0.6.0 wrote it, and did not say how much of the leap it had used.
        const std::int64_t first = guarded->increment > 0 ? guarded->min : guarded->max;
        archived.emplace(ArchivedNumbers::Limits{.least = first}, found->state.last, logged_at);
      }
    }
    if (guarded != nullptr && !archived) archived.emplace(state ? state->last : guarded->start);
    return {};
  }

  Result<Lsn> write(Database::Parts& database, const SequenceRules* guarded, SequenceState to,
                    ByteView payload) {
    const bool has_archive = database.options.archived() != Lsn::max();
    if (guarded == nullptr || !archived || !has_archive)
      return write_stored(database.cache, tree, {.state = to}, payload);
    StoredLimits limits{archived->limits(*guarded, to.last, database.options.archived()), open_changes > 0,
                        reserved};
    if (ArchivedNumbers::Limits& numbers = limits.numbers; open_changes > 0) {
      numbers.bound = numbers.is_changed ? nearer_bound(*guarded, numbers.bound, open_bound) : open_bound;
      numbers.is_changed = true;
    }
    return write_stored(database.cache, tree, {to, limits}, payload);
  }

  Result<> log_state(Database::Parts& database, const SequenceRules* guarded, SequenceState to,
                     ByteView payload) {
    logged_at = TRY(write(database, guarded, to, payload));
    logged = to;
    if (guarded != nullptr && archived)
      archived->note_logged(*guarded, to.last, logged_at, database.options.archived());
    return {};
  }

  Result<Lsn> log_limits(Database::Parts& database, const SequenceRules& guarded, ByteView payload) {
    return write(database, &guarded, logged.value_or(SequenceState{guarded.start}), payload);
  }

  Result<> set(Database::Parts& database, const SequenceRules* guarded, SequenceState to,
               const RangePayload& payload) {
    TRY(log_state(database, guarded, to,
                  payload.encode && to.called ? payload.encode(to.last, to.last) : Bytes()));
    logged_values = 0;
    state = to;
    return {};
  }

  void note_given(std::int64_t number) {
    if (open_changes == 0) return;
    const auto [lowest, highest] = given_while_open.value_or(std::pair(number, number));
    given_while_open = {std::min(lowest, number), std::max(highest, number)};
  }

  const TreeId tree;
  Mutex mutex;
  bool is_loaded = false;
  std::optional<SequenceState> state;  // Empty before its first use.
  std::optional<SequenceState> logged;
  SequenceRules rules;                // Those that the range was logged under.
  std::uint64_t payload_version = 0;  // Likewise.
  std::uint64_t logged_values = 0;    // Left in the range.
  Lsn logged_at;
  std::optional<ArchivedNumbers> archived;  // Empty without a guard.
  // A leap begins here, if that is further on. A draw from this tree shows that the change has failed.
  std::optional<std::int64_t> reserved;

  unsigned open_changes = 0;
  std::optional<std::int64_t> open_bound;                                 // The nearest of theirs.
  std::optional<std::pair<std::int64_t, std::int64_t>> given_while_open;  // The lowest and the highest.
};

std::shared_ptr<Sequences::Entry> Sequences::entry_of(TreeId sequence) {
  {
    const std::shared_lock lock(latch_);
    if (const auto found = entries_.find(sequence); found != entries_.end()) return found->second;
  }
  const std::lock_guard lock(latch_);
  return entries_.try_emplace(sequence, std::make_shared<Entry>(sequence)).first->second;
}

void Sequences::forget(TreeId sequence) {
  const std::lock_guard lock(latch_);
  entries_.erase(sequence);
}

Result<std::optional<std::int64_t>> Sequences::next(Database::Parts& database, TreeId sequence,
                                                    const SequenceRules& rules, const RangePayload& payload,
                                                    LeapGuard* guard, Lsn& dependency) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  const SequenceRules* const guarded = rules_of(guard);
  TRY(entry->load(database, guarded));
  const std::optional<std::int64_t> value =
      value_after(entry->state.value_or(SequenceState{rules.start}), rules);
  if (value &&
      (entry->logged_values == 0 || entry->rules != rules || entry->payload_version < payload.version)) {
    SequenceState end{*value, true};
    std::uint64_t count = 1;
    for (; count < kValuesPerRange; ++count) {
      const auto further = value_after(end, rules);
      if (!further) break;
      end.last = *further;
    }
    if (guarded != nullptr && entry->payload_version != payload.version) entry->archived->forget_leap();
    entry->reserved.reset();
    TRY(entry->log_state(database, guarded, end,
                         payload.encode ? payload.encode(*value, end.last) : Bytes()));
    entry->logged_values = count;
    entry->rules = rules;
    entry->payload_version = payload.version;
  }
  dependency = std::max(dependency, entry->logged_at);
  if (value) {
    --entry->logged_values;
    entry->state = {*value, true};
    entry->note_given(*value);
    if (guarded != nullptr && !entry->archived->is_known_safe(rules, *value))
      guard->must_archive = entry->archived->must_archive(*guard, *value, database.options.archived());
  }
  return value;
}

Result<> Sequences::set(Database::Parts& database, TreeId sequence, SequenceState state,
                        const RangePayload& payload, LeapGuard* guard, Lsn& dependency) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  const SequenceRules* const guarded = rules_of(guard);
  TRY(entry->load(database, guarded));
  entry->reserved.reset();
  TRY(entry->set(database, guarded, state, payload));
  dependency = std::max(dependency, entry->logged_at);
  if (guarded == nullptr || !state.called) return {};
  entry->note_given(state.last);
  guard->must_archive = entry->archived->must_archive(*guard, state.last, database.options.archived());
  return {};
}

std::vector<Sequences::OpenChange> Sequences::changes_of(const Transaction& changer) {
  std::vector<OpenChange> found;
  const std::shared_lock lock(latch_);
  std::ranges::copy_if(open_changes_, std::back_inserter(found),
                       [&](const OpenChange& open) { return open.changer == &changer; });
  return found;
}

Result<> Sequences::note_change(Database::Parts& database, const Transaction& changer,
                                const SequenceChange& change) {
  const SequenceRules& rules = change.rules;
  OpenChange added{
      .changer = &changer, .entry = entry_of(change.tree), .rules = rules, .payload = change.payload};
  const auto before = entry_of(change.earlier_tree);
  if (const SequenceRules* const earlier_rules = change.earlier_guard.rules) {
    const std::lock_guard lock(before->mutex);
    TRY(before->load(database, earlier_rules));
    added.earlier = {
        before, *earlier_rules,
        before->archived->reach(change.earlier_guard, earlier_rules->increment > 0 ? INT64_MAX : INT64_MIN,
                                database.options.archived())};
    if ((earlier_rules->increment > 0) == (rules.increment > 0)) added.bound = added.earlier.reach;
  }
  // A loss undoes all of a transaction's changes together.
  for (const OpenChange& open : changes_of(changer)) {
    if (open.entry != before) continue;
    added.bound = nearer_bound(rules, added.bound, open.bound);
    added.earlier = open.earlier;
  }
  Entry& entry = *added.entry;
  const std::lock_guard lock(entry.mutex);
  TRY(entry.load(database, &rules));
  entry.open_bound =
      entry.open_changes++ == 0 ? added.bound : nearer_bound(rules, entry.open_bound, added.bound);
  {
    const std::lock_guard list_lock(latch_);
    open_changes_.push_back(added);
  }
  // Whoever has the commit must have the bound.
  TRY(entry.log_limits(database, rules, change.payload));
  return {};
}

Result<Lsn> Sequences::reserve_drawn(Database::Parts& database, const Transaction& changer) {
  Lsn must_archive;
  for (const OpenChange& change : changes_of(changer)) {
    const auto& [earlier, rules, reach] = change.earlier;
    const auto given = [&] {
      const std::lock_guard lock(change.entry->mutex);
      return change.entry->given_while_open;
    }();
    if (!earlier || !given) continue;
    const std::int64_t furthest = rules.increment > 0 ? given->second : given->first;
    if (reach && !rules.is_past(furthest, *reach)) continue;
    const std::lock_guard lock(earlier->mutex);
    const std::int64_t last = earlier->logged ? earlier->logged->last : rules.start;
    if (rules.is_past(furthest, earlier->reserved.value_or(last)))
      earlier->reserved = step_at(rules, last, furthest);
    earlier->logged_values = 0;  // So the next draw, if the commit fails, strikes the reservation out.
    const Result<Lsn> logged = earlier->log_limits(database, rules, change.payload);
    // Another session may have dropped it.
    if (logged || logged.error().code != ErrorCode::kNotFound) must_archive = TRY(logged);
  }
  return must_archive;
}

void Sequences::end_changes(Database::Parts& database, const Transaction& changer, Lsn commit) {
  const std::vector<OpenChange> ended = changes_of(changer);
  if (ended.empty()) return;
  {
    const std::lock_guard lock(latch_);
    std::erase_if(open_changes_, [&](const OpenChange& open) { return open.changer == &changer; });
  }
  for (const OpenChange& change : ended) {
    Entry& entry = *change.entry;
    const std::lock_guard lock(entry.mutex);
    if (--entry.open_changes == 0) entry.given_while_open.reset();
    if (commit == Lsn() || !entry.archived) continue;
    entry.archived->note_change(change.rules, change.bound, commit, database.options.archived());
    // Without this record, the next primary keeps to the bound until its own start is archived.
    (void)entry.log_limits(database, change.rules, change.payload);
  }
}

Result<> keep_within_earlier_leap(Database& database, const Transaction& changer,
                                  const SequenceChange& change) {
  Primary* const primary = database.parts().primary.load();
  CHECK(primary != nullptr);
  return primary->sequences.note_change(database.parts(), changer, change);
}

Result<Lsn> reserve_drawn_numbers(Database& database, const Transaction& changer) {
  if (!changer.changed_catalog()) return Lsn();
  return database.parts().primary.load()->sequences.reserve_drawn(database.parts(), changer);
}

Result<> Sequences::move(Database::Parts& database, TreeId sequence, const SequenceMove& choose,
                         const RangePayload& payload, GuardedMove guarded) {
  const auto entry = entry_of(sequence);
  const std::lock_guard lock(entry->mutex);
  TRY(entry->load(database, guarded.rules));
  std::optional<std::int64_t> given = choose(entry->state);
  if (guarded.is_leap && guarded.rules != nullptr) {
    const auto end_from = [&](std::int64_t from) { return choose(SequenceState{from, true}); };
    entry->archived->note_leap(end_from, database.options.archived());
    const std::optional<std::int64_t> reserved = std::exchange(entry->reserved, std::nullopt);
    if (reserved && (!entry->state || guarded.rules->is_past(*reserved, entry->state->last)))
      given = end_from(*reserved).value_or(*reserved);
  }
  return given ? entry->set(database, guarded.rules, {*given, true}, payload) : Result<>();
}

Result<> move_sequence(Database& database, TreeId sequence, const SequenceMove& choose,
                       const RangePayload& payload, GuardedMove guarded) {
  Primary* const primary = database.parts().primary.load();
  CHECK(primary != nullptr);
  return primary->sequences.move(database.parts(), sequence, choose, payload, guarded);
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
  return TRY(read_stored(cache, sequence, dependency)).transform([](const Stored& stored) {
    return stored.state;
  });
}

}  // namespace tideline::txn
