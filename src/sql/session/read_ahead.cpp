#include "sql/session/read_ahead.h"

#include <algorithm>

#include "sql/session/parameter.h"

namespace tideline::sql {

void ReadAhead::anticipate(std::string_view statement, std::span<const BoundParameter> parameters,
                           bool alone) try {
  if (parameters.empty()) return;
  const Prepared* prepared =
      statement.empty() && unnamed_ ? unnamed_->get() : commands_.statement_if_any(statement);
  if (prepared == nullptr) return;
  const std::vector<TypeId>& types = prepared->parameters.types;
  const std::shared_ptr<const KnownKeys> known = prepared->known_keys();
  if (!known || parameters.size() != types.size() || (alone && known->keys.size() == 1)) return;
  runtime_.regain_catalog();
  arena_.reset();
  values_.resize(std::max(types.size(), values_.size()));
  for (const std::uint32_t at : known->parameters) {
    // Taking a snapshot would be an effect.
    if (is_read_by_catalog(types[at]) || parameters[at].bytes.value_or("").size() > kMaxKeyBytes) return;
    values_[at] = read_parameter(types[at], parameters[at], runtime_, arena_);
  }
  expect(*known, values_.data());
} catch (const SqlError&) {  // NOLINT(bugprone-empty-catch): bind() reports it, in its turn.
}

void ReadAhead::expect(const KnownKeys& known, const Value* parameters) try {
  EvalContext context{&runtime_, &arena_, nullptr, parameters};
  for (const KnownKey& key : known.keys) {
    key_.clear();
    for (const KnownKey::Part& part : key.parts) {
      const Value value = part.value->evaluate(context);
      if (value.is_large()) return;
      append_key(part.type, value, part.order, key_);
    }
    const std::size_t known_bytes = key_.size();
    // New rows mostly come last among those that share the start of a key.
    if (!key.whole) key_ += kAfterKeyPrefix;
    runtime_.transaction.expect(key.tree, key_, known_bytes);
  }
} catch (const SqlError&) {  // NOLINT(bugprone-empty-catch): the statement reports it, if it comes so far.
}

void ReadAhead::anticipate_unnamed(std::string_view text, std::span<const std::uint32_t> types) {
  SharedStatements::key_of_parse(runtime_, text, types, key_);
  unnamed_ = shared_.find(key_);
}

void ReadAhead::read() {
  unnamed_.reset();
  arena_.reset();
  runtime_.transaction.read_expected();
}

}  // namespace tideline::sql
