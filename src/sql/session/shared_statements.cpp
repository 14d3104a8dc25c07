#include "sql/session/shared_statements.h"

#include <algorithm>
#include <mutex>
#include <ranges>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxTextBytes = 16 * kKiB;
constexpr std::size_t kMaxUnnamed = 256;
constexpr std::size_t kShapePlaces = 4096;

// These two keep more of their session than a plan may.
bool is_fit(const Prepared& prepared) {
  const Node* node = prepared.node;
  return node == nullptr || (!NODE_IS(*node, COPY_STMT) && !NODE_IS(*node, EXPLAIN_STMT));
}

// They may have been described under different catalogs.
bool have_same_description(const Prepared& left, const Prepared& right) {
  const auto same_column = [](const OutputColumn& a, const OutputColumn& b) {
    return a.name == b.name && a.type == b.type && a.table == b.table && a.column_number == b.column_number &&
           a.domain == b.domain;
  };
  return left.parameters.are_read_like(right.parameters) &&
         (left.columns && right.columns ? std::ranges::equal(*left.columns, *right.columns, same_column)
                                        : !left.columns && !right.columns);
}

void append_meaning(const Runtime& session, std::string_view text, Bytes& key) {
  Encoder out(key);
  out.put(session.role_oid());
  out.put_sized(session.database_name);
  out.put_sized(session.settings.effects().binding);
  key += text;
}

std::size_t hash_of(ByteView key) { return std::hash<std::string_view>()(key); }

}  // namespace

// More than there are workers, since a few other threads run statements too.
SharedStatements::SharedStatements(MemoryBudget& budget) : memory_(budget), shelves_(2 * cpu_count()) {}

SharedStatements::Shelf& SharedStatements::shelf() { return shelves_[thread_number() % shelves_.size()]; }

void SharedStatements::key_of_query(const Runtime& session, std::string_view text, Bytes& key) {
  const auto starts_literal = [](char c) { return is_digit(c) || c == '\'' || c == '$'; };
  key.clear();
  if (text.size() > kMaxTextBytes || std::ranges::any_of(text, starts_literal)) return;
  key += 'Q';
  append_meaning(session, text, key);
}

void SharedStatements::key_of_shape(const Runtime& session, std::string_view text, Bytes& key,
                                    Literals& literals) {
  key.clear();
  if (text.size() > kMaxTextBytes) return;
  check_utf8(text);
  append_meaning(session, {}, key);
  if (!take_literals(text, key, literals)) key.clear();
}

std::shared_ptr<const Shape> SharedStatements::find_shape(ByteView key) {
  Shelf& own = shelf();
  const std::scoped_lock lock(own.mutex);
  if (key.empty() || own.shapes.empty()) return nullptr;
  const std::shared_ptr<const Shape>& known = own.shapes[hash_of(key) % kShapePlaces];
  return known && known->key() == key ? known : nullptr;
}

void SharedStatements::offer_shape(const std::shared_ptr<Shape>& shape, Script* its_script) {
  if (shape->prepared && !share({}, *shape->prepared, *its_script)) shape->prepared.reset();
  shape->charge_to(memory_.account);
  Shelf& own = shelf();
  const std::scoped_lock lock(own.mutex);
  // Most shapes of a session that seldom repeats one are of no use, and all come back quickly.
  if (is_crowded()) own.shapes.clear();
  own.shapes.resize(kShapePlaces);
  own.shapes[hash_of(shape->key()) % kShapePlaces] = shape;
}

bool SharedStatements::share(ByteView key, Prepared& prepared, Script& its_script) {
  if (!is_fit(prepared) || prepared.parameters.names_the_present() || !prepared.share(key, memory_))
    return false;
  its_script.charge_to(memory_.account);
  return true;
}

void SharedStatements::key_of_parse(const Runtime& session, std::string_view text,
                                    std::span<const std::uint32_t> types, Bytes& key) {
  key.clear();
  if (text.size() + types.size_bytes() > kMaxTextBytes) return;
  key += 'P';
  Encoder(key).put_sized({reinterpret_cast<const char*>(types.data()), types.size_bytes()});
  append_meaning(session, text, key);
}

std::shared_ptr<Prepared> SharedStatements::find(ByteView key) {
  if (key.empty()) return nullptr;
  Shelf& own = shelf();
  const std::scoped_lock lock(own.mutex);
  const auto found = own.by_hash.find(hash_of(key));
  std::shared_ptr<Prepared> known = found != own.by_hash.end() ? found->second.lock() : nullptr;
  return known && known->key() == key ? known : nullptr;
}

void SharedStatements::bring_home(std::shared_ptr<Prepared>& prepared) {
  if (prepared->shelf == nullptr || prepared->shelf == &shelf()) return;
  if (std::shared_ptr<Prepared> local = find(prepared->key())) {
    if (have_same_description(*local, *prepared)) prepared = std::move(local);
  } else if (has_room_for_named()) {
    prepared = prepared->twin();
    put_on_shelf(prepared, true);
  }
}

void SharedStatements::offer(ByteView key, const std::shared_ptr<Prepared>& prepared, Script& its_script,
                             bool named) {
  if (named && !has_room_for_named()) return;
  if (!key.empty() && share(key, *prepared, its_script)) put_on_shelf(prepared, named);
}

void SharedStatements::put_on_shelf(const std::shared_ptr<Prepared>& prepared, bool named) {
  Shelf& own = shelf();
  prepared->shelf = &own;
  const std::scoped_lock lock(own.mutex);
  own.by_hash[hash_of(prepared->key())] = prepared;
  if (!named) own.unnamed.push_back(prepared);
  while (own.unnamed.size() > kMaxUnnamed || (own.unnamed.size() > 1 && is_crowded()))
    own.unnamed.pop_front();
  if (own.by_hash.size() > 2 * own.size_after_sweep + kMaxUnnamed) {
    erase_if(own.by_hash, [](const auto& entry) { return entry.second.expired(); });
    own.size_after_sweep = own.by_hash.size();
  }
}

}  // namespace tideline::sql
