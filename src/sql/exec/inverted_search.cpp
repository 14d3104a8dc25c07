#include "sql/exec/inverted_search.h"

#include <algorithm>

#include "sql/types/array.h"
#include "txn/census.h"

namespace tideline::sql {
namespace {

using Search = AccessPath::Search;

// Any choice may be left out, since each row is tested anyway.
constexpr std::size_t kMostCounted = 32;
constexpr std::size_t kMostLists = 4;
constexpr int kStepsBeforeSeeking = 48;
constexpr std::size_t kListBytes = 16 * kKiB;

bool takes_any_term(Search::Kind kind) {
  return kind == Search::kOverlaps || kind == Search::kWithin || kind == Search::kHasAnyKey;
}

void add_terms(const Index& index, const Search& search, Value value, Overseer& session, Terms& terms) {
  const KeyPart& part = index.parts[search.part];
  if (search.kind == Search::kPathExists || search.kind == Search::kPathMatches)
    return terms.add_needs(search.part, JsonPath::parse(value.as_bytes()),
                           search.kind == Search::kPathMatches);
  if (search.kind == Search::kHasKey) return terms.add_top_key(search.part, value.as_bytes());
  if (search.kind == Search::kHasAnyKey || search.kind == Search::kHasAllKeys) {
    for (ArrayReader keys(value); !keys.done();) {
      if (const Value key = keys.next(); !key.is_null()) terms.add_top_key(search.part, key.as_bytes());
    }
    return;
  }
  terms.add_contents(index, search.part, value, session);
  if (terms.all().empty() && has_top_keys(part)) terms.add_top_keys(search.part, value.as_bytes());
  if (search.kind == Search::kWithin || (search.kind == Search::kEquals && terms.all().empty()))
    terms.add_emptiness(search.part);
}

}  // namespace

// The keys of the rows that have one of some terms, in rising order.
class InvertedSearch::RowKeys {
 public:
  RowKeys(Execution& execution, TreeId tree, Choice terms)
      : execution_(execution), tree_(tree), memory_(execution.memory(), kListBytes) {
    if (terms.size() > 1)
      merged_ = std::make_unique<Sorter>(execution.runtime().services.workspace, execution.overseer());
    for (const ByteView term : terms) {
      term_ = term;
      open_at({});
      while (merged_ && read_entry()) merged_->add(key_, {});
    }
    key_ = {};
    if (merged_) merged_->finish();
  }

  // Moves on to the first key that is not before `least`, which is not empty.
  std::optional<ByteView> seek(ByteView least) {
    for (int steps = 0; key_ < least; ++steps) {
      if (steps == kStepsBeforeSeeking && !merged_) open_at(least);
      if (!(merged_ ? read_merged() : read_entry())) return std::nullopt;
    }
    return key_;
  }

 private:
  void open_at(ByteView row_key) {
    cursor_.reset();
    from_.assign(term_) += row_key;
    until_.assign(term_) += kAfterKeyPrefix;
    cursor_ = execution_.transaction().scan(execution_.snapshot, tree_, {from_, until_}, Direction::kForward,
                                            txn::Fetch::kKeys);
  }

  bool read_entry() {
    execution_.tick();
    const txn::Row* entry = cursor_ ? must(cursor_->next()) : nullptr;
    if (entry != nullptr) key_ = ByteView(entry->key).substr(term_.size());
    return entry != nullptr;
  }

  bool read_merged() {
    execution_.tick();
    if (!merged_->next()) return false;
    key_ = merged_->record().key;
    return true;
  }

  Execution& execution_;
  TreeId tree_;
  MemoryCharge memory_;
  ByteView term_;
  Bytes from_;
  Bytes until_;
  std::optional<txn::Cursor> cursor_;
  std::unique_ptr<Sorter> merged_;  // For several terms.
  ByteView key_;
};

InvertedSearch::InvertedSearch(Slots& slots, const AccessPath& path) : slots_(slots), path_(path) {
  while (terms_.size() < path.searches.size()) terms_.emplace_back(slots.execution.memory());
}

InvertedSearch::~InvertedSearch() = default;

// False if no row can match.
bool InvertedSearch::find_choices() {
  close();
  for (std::size_t i = 0; i < terms_.size(); ++i) {
    const Search& search = path_.searches[i];
    const Value value = slots_.evaluate(*search.value);
    if (value.is_null()) return false;
    add_terms(*path_.index, search, value, slots_.execution.overseer(), terms_[i]);
    terms_[i].finish();
    const Choice all = terms_[i].all();
    if (takes_any_term(search.kind)) {
      if (all.empty()) return false;
      choices_.push_back(all);
    } else {
      for (std::size_t term = 0; term < std::min(all.size(), kMostCounted); ++term)
        choices_.push_back(all.subspan(term, 1));
    }
  }
  return true;
}

double InvertedSearch::count(Choice choice) const {
  const Choice counted = choice.first(std::min(choice.size(), kMostCounted));
  double entries = 0;
  for (const ByteView term : counted)
    entries += must(txn::count_entries(slots_.execution.runtime().services.database, path_.tree(),
                                       {term, Bytes(term) + kAfterKeyPrefix}));
  return entries * static_cast<double>(choice.size()) / static_cast<double>(counted.size());
}

// The rows of several terms are all read at the start, which is not worth it beside a far shorter list.
void InvertedSearch::keep_rarest() {
  constexpr double kFarLonger = 10;
  std::multimap<double, Choice> by_length;
  for (const Choice choice : choices_) by_length.emplace(count(choice), choice);
  choices_.clear();
  for (const auto& [length, choice] : by_length) {
    if (choice.size() == 1 || length <= kFarLonger * by_length.begin()->first) choices_.push_back(choice);
    if (choices_.size() == kMostLists) break;
  }
}

double InvertedSearch::estimate() {
  if (!find_choices()) return 0;
  if (choices_.empty())
    return must(txn::count_entries(slots_.execution.runtime().services.database, path_.table->tree, {}));
  double fewest = std::numeric_limits<double>::max();
  for (const Choice choice : choices_) fewest = std::min(fewest, count(choice));
  return fewest;
}

void InvertedSearch::open(TreeId index, TreeId table) {
  if (!find_choices()) return;
  const bool merges = std::ranges::any_of(choices_, [](Choice choice) { return choice.size() > 1; });
  if (choices_.size() > (merges ? 1 : kMostLists)) keep_rarest();
  for (const Choice choice : choices_)
    lists_.push_back(std::make_unique<RowKeys>(slots_.execution, index, choice));
  // As for @> '{}', where any row may match.
  static constexpr std::array<ByteView, 1> kNoTerm;
  if (choices_.empty()) lists_.push_back(std::make_unique<RowKeys>(slots_.execution, table, kNoTerm));
}

// The lists take turns to catch up with the one that is furthest on.
std::optional<ByteView> InvertedSearch::next() {
  if (lists_.empty()) return std::nullopt;
  candidate_ += '\0';
  for (std::size_t turn = 0, agreed = 0; agreed < lists_.size(); ++turn) {
    const std::optional<ByteView> key = lists_[turn % lists_.size()]->seek(candidate_);
    if (!key) {
      lists_.clear();
      return std::nullopt;
    }
    agreed = *key == candidate_ ? agreed + 1 : 1;
    candidate_ = *key;
  }
  return candidate_;
}

void InvertedSearch::close() noexcept {
  lists_.clear();
  choices_.clear();
  candidate_.clear();
  for (Terms& terms : terms_) terms.clear();
}

}  // namespace tideline::sql
