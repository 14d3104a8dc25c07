#include "sql/exec/statement_totals.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "runtime/task.h"
#include "sql/exec/runtime.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMostShownBytes = 4 * kKiB;
constexpr std::size_t kMostHashedBytes = 64 * kKiB;

// Like Tokens, but a number is one token with its sign and decimals, and so is a parameter.
class Words {
 public:
  explicit Words(std::string_view text) : tokens_(text), ahead_(tokens_.next()) {}

  std::string_view next() {
    const bool after_operand = !word_.empty() && !std::string_view("=<>(,[+-*/").contains(word_.back());
    word_ = std::exchange(ahead_, tokens_.next());
    const bool is_prefix = word_ == "$" || word_ == "." || (word_ == "-" && !after_operand);
    const bool is_number =
        !word_.empty() && (is_digit(word_[0]) || (is_prefix && adjoins() && is_digit(ahead_[0])));
    while (is_number && adjoins() && continues_number()) {
      word_ = {word_.data(), word_.size() + ahead_.size()};
      ahead_ = tokens_.next();
    }
    is_value_ = is_number || is_string_token(word_);
    is_parameter_ = is_number && word_[0] == '$';
    return word_;
  }
  // Of the last word.
  [[nodiscard]] bool is_value() const { return is_value_; }
  [[nodiscard]] bool is_parameter() const { return is_parameter_; }

 private:
  [[nodiscard]] bool adjoins() const {
    return !ahead_.empty() && ahead_.data() == word_.data() + word_.size();
  }
  [[nodiscard]] bool continues_number() const {
    return is_digit(ahead_[0]) || ahead_ == "." ||
           (to_lower(word_.back()) == 'e' && (ahead_ == "-" || ahead_ == "+"));
  }

  Tokens tokens_;
  std::string_view ahead_;
  std::string_view word_;
  bool is_value_ = false;
  bool is_parameter_ = false;
};

// With a further parameter for each literal, which may be a secret.
std::string shown_text(std::string_view text) {
  unsigned parameters = 0;
  Words words(text);
  for (std::string_view word = words.next(); !word.empty(); word = words.next()) {
    unsigned number = 0;
    if (words.is_parameter()) std::from_chars(word.data() + 1, word.data() + word.size(), number);
    parameters = std::max(parameters, number);
  }
  std::string shown;
  words = Words(text);
  for (std::string_view word = words.next(), last; !word.empty() && shown.size() < kMostShownBytes;
       last = std::exchange(word, words.next())) {
    if (!last.empty() && last.data() + last.size() != word.data()) shown += ' ';
    words.is_value() && !words.is_parameter() ? shown += fmt::format("${}", ++parameters) : shown += word;
  }
  return std::string(clip_to_bytes(shown, kMostShownBytes));
}

}  // namespace

std::uint64_t statement_id(std::string_view text) {
  std::uint64_t hash = 0xCBF29CE484222325;  // FNV-1a
  const auto mix = [&](char byte) { hash = (hash ^ static_cast<unsigned char>(byte)) * 0x100000001B3; };
  Words words(clip_to_bytes(text, kMostHashedBytes));
  bool in_list = false;
  for (std::string_view word = words.next(), last; !word.empty(); last = std::exchange(word, words.next())) {
    if (in_list && (words.is_value() || word == ",")) continue;
    in_list = word == "(" && last.size() == 2 && lowercase(last) == "in";
    for (const char byte : words.is_value() ? "?" : word) mix(word[0] == '"' ? byte : to_lower(byte));
    mix(' ');
  }
  return std::max<std::uint64_t>(hash, 1);
}

std::shared_ptr<StatementTotals> make_statement_totals() { return std::make_shared<StatementTotals>(); }

void StatementTotals::Counts::add(const Counts& other) {
  calls += other.calls;
  rows += other.rows;
  time += other.time;
  squared_time += other.squared_time;
  least_time = std::min(least_time, other.least_time);
  most_time = std::max(most_time, other.most_time);
}

StatementTotals::StatementTotals() : shelves_(2 * cpu_count()) {}

StatementTotals::Shelf& StatementTotals::own_shelf() { return shelves_[thread_number() % shelves_.size()]; }

void StatementTotals::add(Key key, std::string_view text, Duration took, std::uint64_t rows) {
  const double time = std::chrono::duration<double, std::milli>(took).count();
  const Counts call{1, rows, time, time * time, time, time};
  Shelf& shelf = own_shelf();
  MutexLock lock(shelf.mutex);
  if (const auto known = shelf.counts.find(key); known != shelf.counts.end()) return known->second.add(call);
  lock.unlock();
  add_first(key, text, call);
}

void StatementTotals::add_first(Key key, std::string_view text, const Counts& call) {
  std::string shown = shown_text(clip_to_bytes(text, kMostHashedBytes));
  const MutexLock lock(mutex_);
  if (texts_.size() == kMostStatements && !texts_.contains(key)) forget_rarest();
  texts_.try_emplace(key, std::move(shown));
  Shelf& shelf = own_shelf();
  const MutexLock of_shelf(shelf.mutex);
  shelf.counts[key].add(call);
}

boost::unordered_flat_map<StatementTotals::Key, StatementTotals::Counts> StatementTotals::sum() {
  boost::unordered_flat_map<Key, Counts> all;
  for (Shelf& shelf : shelves_) {
    const MutexLock lock(shelf.mutex);
    for (const auto& [key, counts] : shelf.counts) all[key].add(counts);
  }
  return all;
}

void StatementTotals::forget(const std::vector<Key>& keys) {
  for (Shelf& shelf : shelves_) {
    const MutexLock lock(shelf.mutex);
    for (const Key& key : keys) shelf.counts.erase(key);
  }
  for (const Key& key : keys) texts_.erase(key);
}

void StatementTotals::forget_rarest() {
  constexpr std::size_t kForgotten = kMostStatements / 10;
  boost::unordered_flat_map<Key, Counts> all = sum();
  std::vector<Key> keys;
  keys.reserve(texts_.size());
  for (const auto& [key, text] : texts_) keys.push_back(key);
  std::ranges::nth_element(keys, keys.begin() + kForgotten, {},
                           [&](const Key& key) { return all[key].calls; });
  keys.resize(kForgotten);
  forget(keys);
}

std::vector<StatementTotals::Entry> StatementTotals::list() {
  const MutexLock lock(mutex_);
  std::vector<Entry> entries;
  for (const auto& [key, counts] : sum()) entries.push_back({key, texts_.at(key), counts});
  return entries;
}

void StatementTotals::reset(Key which) {
  const MutexLock lock(mutex_);
  std::vector<Key> keys;
  for (const auto& [key, text] : texts_) {
    if ((which.first == 0 || which.first == key.first) && (which.second == 0 || which.second == key.second))
      keys.push_back(key);
  }
  forget(keys);
}

}  // namespace tideline::sql
