#include "sql/exec/key_ranges.h"

#include <algorithm>

#include "sql/exec/subquery.h"
#include "sql/types/array.h"

namespace tideline::sql {

const KeyPart& AccessPath::key_part(std::size_t number) const {
  const std::size_t own = index->parts.size();
  return number < own ? index->parts[number] : table->primary_key()->parts[number - own];
}

std::size_t AccessPath::single_parts() const {
  return std::ranges::find_if_not(parts, &Part::is_single) - parts.begin();
}

bool AccessPath::all_values(const std::function<bool(const ExprPtr&)>& test) const {
  const auto passes = [&](const ExprPtr& value) { return !value || test(value); };
  const auto part_passes = [&](const Part& part) {
    return passes(part.kind == Part::kAnyOf && part.value->kind == ExprKind::kAny ? part.value->args[1]
                                                                                  : part.value);
  };
  return std::ranges::all_of(parts, part_passes) && passes(lower.value) && passes(upper.value) &&
         passes(pattern) && std::ranges::all_of(searches, passes, &Search::value);
}

KeyRanges::KeyRanges(Slots& slots, const AccessPath& path, Seek seek)
    : slots_(slots), path_(path), seek_(std::move(seek)), single_parts_(path.single_parts()) {
  Execution& execution = slots.execution;
  for (const AccessPath::Part& part : std::span(path.parts).subspan(single_parts_)) {
    Level& level = levels_.emplace_back();
    if (part.kind == AccessPath::Part::kAnyOf)
      level.list = std::make_unique<Sorter>(execution.runtime().services.workspace, execution.overseer());
  }
}

// False for NULL, which no comparison matches.
bool KeyRanges::append_value(std::size_t part, const Expr& expr, Bytes& key) {
  const Value value = slots_.evaluate(expr);
  const KeyPart& form = path_.key_part(part);
  slots_.execution.make_room(key, value);
  append_key(form.type, value, form.order, key);
  return !value.is_null();
}

bool KeyRanges::append_single(std::size_t part, Bytes& key) {
  if (path_.parts[part].kind == AccessPath::Part::kEqual)
    return append_value(part, *path_.parts[part].value, key);
  append_key(path_.key_part(part).type, {}, path_.key_part(part).order, key);
  return true;
}

void KeyRanges::open() {
  empty_ = true;
  started_ = false;
  // One whole key is the commonest path, and needs no copy.
  Bytes& prefix = path_.whole_keys && levels_.empty() ? from_ : prefix_;
  prefix.clear();
  for (std::size_t part = 0; part < single_parts_; ++part) {
    if (!append_single(part, prefix)) return;
  }
  for (std::size_t i = 0; i < levels_.size(); ++i) {
    const std::size_t part = single_parts_ + i;
    levels_[i].single.clear();
    if (path_.parts[part].is_single() && !append_single(part, levels_[i].single)) return;
    if (levels_[i].list) list_values(part, *levels_[i].list);
  }
  empty_ = !path_.whole_keys && !evaluate_bounds();
}

void KeyRanges::list_values(std::size_t part, Sorter& list) {
  const KeyPart& form = path_.key_part(part);
  const Expr& any_of = *path_.parts[part].value;
  Execution& execution = slots_.execution;
  const auto add = [&](Value value) {
    execution.tick();
    if (value.is_null()) return;
    until_.clear();
    append_key(form.type, value, form.order, until_);
    list.add(until_, {});
  };
  list.reset();
  if (any_of.kind == ExprKind::kSubquery) {
    Arena arena;
    execution.subqueries[any_of.index]->keys(any_of, slots_.context()).for_each_key([&](ByteView key) {
      arena.reset();
      add(take_key(form.type, {}, key, arena));
    });
  } else if (const Value array = slots_.evaluate(*any_of.args[1]); !array.is_null()) {
    for (ArrayReader elements(array); !elements.done();) add(elements.next());
  }
  list.finish();
}

bool KeyRanges::evaluate_bounds() {
  low_.clear();
  high_.clear();
  if (!path_.has_bounds()) {
    high_ += kAfterKeyPrefix;
    return true;
  }
  if (path_.pattern) {
    const Value pattern = slots_.evaluate(*path_.pattern);
    if (!pattern.is_null()) evaluate_pattern(pattern);
    return !pattern.is_null();
  }
  const std::size_t at = path_.parts.size();
  const KeyPart& part = path_.key_part(at);
  const AccessPath::Bound& first = part.order.descending ? path_.upper : path_.lower;
  const AccessPath::Bound& last = part.order.descending ? path_.lower : path_.upper;
  // An open end stops short of the NULLs.
  if (first.value) {
    if (!append_value(at, *first.value, low_)) return false;
    if (!first.inclusive) low_ += kAfterKeyPrefix;
  } else if (part.order.nulls_first) {
    append_key(part.type, {}, part.order, low_);
    low_ += kAfterKeyPrefix;
  }
  if (last.value) {
    if (!append_value(at, *last.value, high_)) return false;
    if (last.inclusive) high_ += kAfterKeyPrefix;
  } else if (part.order.nulls_first) {
    high_ += kAfterKeyPrefix;
  } else {
    append_key(part.type, {}, part.order, high_);
  }
  return low_ < high_;
}

void KeyRanges::evaluate_pattern(Value pattern) {
  Bytes start;
  for (ByteView rest = pattern.as_bytes(); !rest.empty() && rest[0] != '%' && rest[0] != '_';
       rest.remove_prefix(1)) {
    if (rest[0] == '\\') rest.remove_prefix(1);
    if (rest.empty() || start.size() == kMaxKeyBytes) break;
    start += rest[0];
  }
  const KeyPart& part = path_.key_part(path_.parts.size());
  append_key(part.type, Value::bytes(start), part.order, low_);
  start += '\xFF';  // No UTF-8 text has this byte.
  append_key(part.type, Value::bytes(start), part.order, high_);
  if (part.order.descending) low_.swap(high_);
  high_ += kAfterKeyPrefix;
}

// Puts the level's first or next value at the end of the prefix.
bool KeyRanges::advance(std::size_t number, bool first) {
  Level& level = levels_[number];
  if (first) level.start = prefix_.size();
  const std::size_t part = single_parts_ + number;
  if (level.list) {
    if (first) level.list->rewind();
    while (level.list->next()) {
      slots_.execution.tick();
      const ByteView value = level.list->record().key;
      if (ByteView(prefix_).substr(level.start).starts_with(value)) continue;
      prefix_.replace(level.start, Bytes::npos, value);
      return true;
    }
    return false;
  }
  if (path_.parts[part].is_single()) {
    if (first) prefix_ += level.single;
    return first;
  }
  from_.assign(prefix_, 0, level.start) += first ? Bytes() : level.single + kAfterKeyPrefix;
  until_.assign(prefix_, 0, level.start) += kAfterKeyPrefix;
  const std::optional<Bytes> key = seek_({from_, until_});
  if (!key) return false;
  ByteView rest = ByteView(*key).substr(level.start);
  skip_key(path_.key_part(part).type, path_.key_part(part).order, rest);
  level.single.assign(*key, level.start, key->size() - level.start - rest.size());
  prefix_.replace(level.start, Bytes::npos, level.single);
  return true;
}

// Counts through the levels' values as an odometer does.
bool KeyRanges::next_prefix() {
  bool first = !std::exchange(started_, true);
  if (levels_.empty()) return first;
  for (std::size_t level = first ? 0 : levels_.size() - 1;;) {
    slots_.execution.tick();
    first = advance(level, first);
    if (first && ++level == levels_.size()) return true;
    if (!first && level-- == 0) return false;
  }
}

bool KeyRanges::next() {
  if (empty_ || !next_prefix()) return false;
  if (!path_.whole_keys) {
    from_.assign(prefix_) += low_;
    until_.assign(prefix_) += high_;
  } else if (!levels_.empty()) {
    from_ = prefix_;
  }
  return true;
}

void KeyRanges::close() noexcept {
  for (const Level& level : levels_) {
    if (level.list) level.list->reset();
  }
}

}  // namespace tideline::sql
