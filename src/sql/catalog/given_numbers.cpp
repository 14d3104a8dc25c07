#include "sql/catalog/given_numbers.h"

#include <algorithm>

#include "sql/catalog/leaps.h"
#include "sql/catalog/namespaces.h"
#include "sql/catalog/store.h"
#include "sql/error.h"
#include "txn/notes.h"
#include "txn/sequences.h"

namespace tideline::sql {
namespace {

// A range is named once by its sequence, and once by the column that owns that, if there is one.
enum class NamedBy : std::uint8_t { kSequence = 1, kColumn = 2 };

using Span = GivenNumbers::Span;

constexpr TreeId kLastLeapSequence = txn::catalog_tree(6);  // Holds the loss that sequences last leapt for.
constexpr std::int64_t kLeapStepsOfIds = 100'000;

constexpr Span kNoNumbers{.lowest = INT64_MAX, .highest = INT64_MIN};

bool is_empty(const Span& span) { return span.lowest > span.highest; }

void put_span(Bytes& out, NamedBy kind, std::string_view name, Oid oid, const Span& span) {
  Encoder(out).put(kind).put_sized(name).put(oid).put(span);
}

// Empty if no column owns it.
std::string owner_of(const Catalog& catalog, const Sequence& sequence) {
  const Table* table = catalog.find_table(sequence.owning_table);
  if (table == nullptr || sequence.owning_column >= table->columns.size()) return {};
  return qualified_name(catalog, table->schema, table->name) + '\0' +
         table->columns[sequence.owning_column].name;
}

Bytes named(const Catalog& catalog, const Sequence& sequence, const Span& span) {
  Bytes payload;
  put_span(payload, NamedBy::kSequence, qualified_name(catalog, sequence.schema, sequence.name), sequence.oid,
           span);
  if (const std::string owner = owner_of(catalog, sequence); !owner.empty())
    put_span(payload, NamedBy::kColumn, owner, sequence.oid, span);
  return payload;
}

void widen(Span& known, const Span& span) {
  if (is_empty(span)) return;
  known = {std::min(known.lowest, span.lowest), std::max(known.highest, span.highest), span.latest};
}

// Otherwise a latest number that lies behind the others comes from a restart.
bool may_have_wrapped(const Span& span, txn::SequenceState state, const txn::SequenceRules& rules) {
  const __int128_t range = __int128_t{rules.increment} * txn::Sequences::kValuesPerRange;
  return rules.cycle && (rules.increment > 0 ? std::max(span.highest, state.last) + range > rules.max
                                             : std::min(span.lowest, state.last) + range < rules.min);
}

// The first of the sequence's own steps that covers the span, if that is ahead of `state`. Its bounds and its
// increment may be changed again, so neither may cut the span short.
std::optional<std::int64_t> step_to_pass(const Span& span, txn::SequenceState state,
                                         const txn::SequenceRules& rules) {
  if (may_have_wrapped(span, state, rules)) return std::clamp(span.latest, rules.min, rules.max);
  const bool rising = rules.increment > 0;
  const std::int64_t goal = rising ? span.highest : span.lowest;
  if (rising ? goal < state.last : goal > state.last) return std::nullopt;
  const __int128_t beyond = (__int128_t{goal} - state.last) % rules.increment;
  const __int128_t step = beyond == 0 ? goal : goal - beyond + rules.increment;
  return step >= rules.min && step <= rules.max ? static_cast<std::int64_t>(step) : goal;
}

template <class Choose>
void move_on(txn::Database& database, const Catalog& catalog, const Sequence& sequence, Choose choose,
             bool is_leap = false) {
  const auto from_state = [&](std::optional<txn::SequenceState> state) {
    return choose(state.value_or(txn::SequenceState{sequence.rules.start}));
  };
  Result<> moved = txn::move_sequence(database, sequence.tree, from_state, range_payload(catalog, sequence),
                                      {guard_of(catalog, sequence).rules, is_leap});
  if (moved || moved.error().code != ErrorCode::kNotFound)
    must(std::move(moved));  // Or a session has dropped it.
}

CatalogPtr newest_catalog(txn::Database& database) {
  txn::Transaction transaction(database);
  transaction.begin();
  return CatalogCache().get(transaction, must(transaction.snapshot()));
}

std::unexpected<Error> not_moved(const SqlError& error) {
  return fail(ErrorCode::kUnavailable, "moving sequences past the numbers that were given out: {}",
              error.message);
}

}  // namespace

txn::RangePayload range_payload(const Catalog& catalog, const Sequence& sequence) {
  const auto encode = [&catalog, &sequence](std::int64_t first, std::int64_t last) {
    return named(catalog, sequence, {std::min(first, last), std::max(first, last), last});
  };
  return {encode, catalog.version};
}

txn::RangePayload names_payload(const Catalog& catalog, const Sequence& sequence) {
  return {[&catalog, &sequence](std::int64_t, std::int64_t) { return named(catalog, sequence, kNoNumbers); }};
}

void log_new_sequence_names(txn::Database& database, const Catalog& before, const Catalog& after) {
  for (const auto& [oid, sequence] : after.sequences) {
    const Sequence* earlier = before.find_sequence(oid);
    if (earlier == nullptr || named(before, *earlier, kNoNumbers) == named(after, *sequence, kNoNumbers))
      continue;
    // Its present range may have been logged before a rollback's target.
    Lsn logged_at;
    auto read = txn::Sequences::read_logged(database.cache(), sequence->tree, logged_at);
    if (!read && read.error().code == ErrorCode::kNotFound) continue;  // Another session has dropped it.
    const std::optional<txn::SequenceState> state = must(std::move(read));
    const bool gave = state && state->called && !sequence->rules.cycle;
    const Span span = gave ? Span{state->last, state->last, state->last} : kNoNumbers;
    Change(database.cache()).commit(RecordKind::kPages, named(after, *sequence, span));
  }
}

void DrawnNumbers::note(CatalogPtr catalog, Oid sequence, std::int64_t number) {
  Drawn& drawn = drawn_.try_emplace(sequence, kNoNumbers, catalog).first->second;
  widen(drawn.span, {number, number, number});
  drawn.at_last = std::move(catalog);
}

void DrawnNumbers::prepare_commit(txn::Database& database, const CatalogPtr& catalog) {
  for (auto& [oid, drawn] : drawn_) {
    const Sequence* sequence = catalog->find_sequence(oid);
    if (sequence == nullptr) continue;
    // Others may draw the rest of its present range.
    Lsn logged_at;
    const auto state =
        txn::Sequences::read_logged(database.cache(), sequence->tree, logged_at).value_or(std::nullopt);
    note(catalog, oid, state && state->called ? state->last : drawn.span.latest);
    drawn.is_up_to_date = true;
  }
}

void DrawnNumbers::log(txn::Database& database, txn::Transaction& transaction) {
  for (const auto& [oid, drawn] : std::exchange(drawn_, {})) {
    // Only its latest number tells how far a cycle has come.
    if (!drawn.is_up_to_date && drawn.at_last->find_sequence(oid)->rules.cycle) continue;
    Bytes payload;
    for (const CatalogPtr& catalog : {drawn.at_first, drawn.at_last})
      payload += named(*catalog, *catalog->find_sequence(oid), drawn.span);
    transaction.depend_on(Change(database.cache()).commit(RecordKind::kPages, payload));
  }
}

template <class Visit>
Result<> GivenNumbers::read_spans(ByteView payload, Visit adjust) {
  for (Decoder in(payload); !in.finished();) {
    const auto kind = in.get<NamedBy>();
    const std::string name(in.get_sized());
    const auto oid = in.get<Oid>();
    auto span = in.get<Span>();
    if ((kind != NamedBy::kSequence && kind != NamedBy::kColumn) || !in.ok())
      return fail(ErrorCode::kCorrupt, "the payload of a sequence is malformed");
    adjust(oid, span);
    if (is_empty(span)) continue;
    Spans& spans = kind == NamedBy::kSequence ? spans_ : by_owner_;
    widen(spans.try_emplace({name, oid}, span).first->second, span);
    latest_[oid] = span.latest;
  }
  return {};
}

Result<> GivenNumbers::add(const Record& record) {
  if (record.start < std::exchange(read_until_, record.end)) {
    in_history_.clear();
    unnamed_.begin_history();
  }
  TRY(unnamed_.add(record));
  if (record.kind != RecordKind::kPages || txn::NotePiece::is_one(record.payload)) return {};
  // A new name takes over what was given under the earlier ones.
  return read_spans(record.payload, [this](Oid oid, Span& span) {
    Span& all = in_history_.try_emplace(oid, kNoNumbers).first->second;
    widen(all, span);
    span = all;
  });
}

Result<> GivenNumbers::add_names(const Record& record) {
  if (record.kind != RecordKind::kPages || !record.edits.empty() || txn::NotePiece::is_one(record.payload))
    return {};
  return read_spans(record.payload, [this](Oid oid, Span& span) {
    span = in_history_.contains(oid) ? in_history_.at(oid) : kNoNumbers;
  });
}

void GivenNumbers::add_earlier(const GivenNumbers& earlier) {
  for (const auto kind : {&GivenNumbers::spans_, &GivenNumbers::by_owner_}) {
    for (const auto& [key, span] : earlier.*kind)
      widen((this->*kind).try_emplace(key, span).first->second, span);
  }
  latest_.insert(earlier.latest_.begin(), earlier.latest_.end());
  if (earlier.misses_some()) note_missing();
}

GivenNumbers::Spans GivenNumbers::with_latest(Spans spans) const {
  for (auto& [key, span] : spans) span.latest = latest_.at(key.second);
  return spans;
}

Result<> GivenNumbers::pass(txn::Database& database, Drawn drawn) const try {
  const CatalogPtr newest = newest_catalog(database);
  const Catalog& catalog = *newest;
  const auto pass_span = [&](const Sequence& sequence, const Span& span) {
    if (sequence.rules.cycle && drawn == Drawn::kMaybeSince) return;
    move_on(database, catalog, sequence,
            [&](txn::SequenceState state) { return step_to_pass(span, state, sequence.rules); });
  };
  // Spans go by ids, so no two histories may give one id to different sequences.
  for (const std::int64_t reached : must(unnamed_.reached_by(database.cache(), kOidSequence))) {
    must(txn::move_sequence(database, kOidSequence, [reached](std::optional<txn::SequenceState> state) {
      return reached > state.value_or(txn::SequenceState()).last ? std::optional(reached) : std::nullopt;
    }));
  }
  std::map<std::string, const Sequence*> by_name;
  for (const auto& [oid, sequence] : catalog.sequences) {
    by_name[qualified_name(catalog, sequence->schema, sequence->name)] = sequence.get();
    by_name[owner_of(catalog, *sequence)] = sequence.get();
    Span unnamed = kNoNumbers;
    for (const std::int64_t number : must(unnamed_.reached_by(database.cache(), sequence->tree)))
      widen(unnamed, {number, number, number});
    if (!is_empty(unnamed)) pass_span(*sequence, unnamed);
  }
  Spans all = spans();
  all.merge(with_latest(by_owner_));
  for (const auto& [key, span] : all) {
    const auto& [name, oid] = key;
    if (const Sequence* same = catalog.find_sequence(oid)) pass_span(*same, span);
    if (const auto namesake = by_name.find(name); namesake != by_name.end() && namesake->second->oid != oid)
      pass_span(*namesake->second, span);
  }
  return {};
} catch (const SqlError& error) {
  return not_moved(error);
}

Result<> leap_past_lost_numbers(txn::Database& database, std::uint64_t loss, bool is_new,
                                std::uint64_t lost_leaps) try {
  const auto number = static_cast<std::int64_t>(loss);
  Lsn logged_at;
  const auto noted = TRY(txn::Sequences::read_logged(database.cache(), kLastLeapSequence, logged_at));
  if (noted && noted->last >= number) return {};
  const std::uint64_t leaps = number > 0 && (noted || is_new) ? lost_leaps + 1 : 0;
  for (std::uint64_t leap = 0; leap < leaps; ++leap) {
    const CatalogPtr catalog = newest_catalog(database);
    const Leaps lengths(*catalog);
    for (const auto& [oid, sequence] : catalog->sequences) {
      move_on(
          database, *catalog, *sequence,
          [&](txn::SequenceState state) { return lengths.end_of(*sequence, state.last); }, true);
    }
    // The lost log may return, and names sequences by their ids.
    TRY(txn::move_sequence(database, kOidSequence, [](std::optional<txn::SequenceState> state) {
      return leap_by(kLeapStepsOfIds, state ? state->last : kFirstUserOid, {.max = INT32_MAX});
    }));
  }
  return txn::move_sequence(database, kLastLeapSequence,
                            [number](std::optional<txn::SequenceState>) { return number; });
} catch (const SqlError& error) {
  return not_moved(error);
}

Bytes GivenNumbers::encode() const {
  Bytes bytes;
  unnamed_.encode(bytes);
  for (const auto& [key, span] : spans()) put_span(bytes, NamedBy::kSequence, key.first, key.second, span);
  for (const auto& [key, span] : with_latest(by_owner_))
    put_span(bytes, NamedBy::kColumn, key.first, key.second, span);
  return bytes;
}

Result<GivenNumbers> GivenNumbers::decode(ByteView bytes) {
  GivenNumbers given;
  Decoder in(bytes);
  given.unnamed_ = UnnamedRanges::decode(in);
  if (!in.ok()) return fail(ErrorCode::kCorrupt, "the numbers that were given out are malformed");
  TRY(given.read_spans(in.rest(), [](Oid, Span&) {}));
  return given;
}

}  // namespace tideline::sql
