// Prepared statements move as their texts and types. Each is prepared again when it is first used, so that a
// move takes no locks, and a statement that no longer fits fails only then, as it would have anyway.
#include "sql/moving.h"
#include "sql/session/commands.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr char kStatementKey = 'p';  // The name follows.

std::vector<Oid> oids_of(const ParameterTypes& parameters) {
  std::vector<Oid> oids;
  for (const TypeId type : parameters.types) {
    const auto domain = parameters.domains.find(oids.size());
    const Oid plain = type == TypeId::kUnknown ? 0 : shown_oid(type);
    oids.push_back(domain != parameters.domains.end() ? domain->second.domain : plain);
  }
  return oids;
}

// Those of FETCH and EXECUTE are found anew at each Bind.
Bytes columns_of(const Prepared& prepared) {
  Bytes all;
  const Node* node = prepared.node;
  if (node == nullptr || !prepared.columns || NODE_IS(*node, FETCH_STMT) || NODE_IS(*node, EXECUTE_STMT))
    return all;
  for (const OutputColumn& column : *prepared.columns)
    Encoder(all).put_sized(column.name).put(column.type.id).put(column.type.modifier);
  return all;
}

struct SavedStatement {
  enum Flag : std::uint8_t { kByPrepareCommand = 1, kTypesWereTold = 2, kColumnsAreUnknown = 4 };

  std::uint8_t flags = 0;
  std::string_view text;
  std::vector<Oid> given;
  std::vector<Oid> inferred;
  ByteView columns;

  static Bytes encode(const Prepared& prepared, bool types_were_told) {
    const bool by_command =
        prepared.node != nullptr && std::ranges::count(prepared.script->statements(), prepared.node) == 0;
    Bytes saved;
    Encoder out(saved);
    out.put<std::uint8_t>((by_command ? kByPrepareCommand : 0) | (types_were_told ? kTypesWereTold : 0) |
                          (prepared.needs_describe ? kColumnsAreUnknown : 0));
    out.put_sized(by_command ? prepared.text : prepared.script->text());
    for (const auto* types :
         {prepared.origin ? &prepared.origin->given : &prepared.parameters, &prepared.parameters}) {
      out.put_varint(types->types.size());
      for (const Oid oid : oids_of(*types)) out.put_varint(oid);
    }
    out.put_sized(columns_of(prepared));
    return saved;
  }

  static SavedStatement decode(ByteView bytes) {
    Decoder in(bytes);
    SavedStatement saved{.flags = in.get<std::uint8_t>(), .text = in.get_sized()};
    for (std::vector<Oid>* oids : {&saved.given, &saved.inferred}) {
      for (auto left = std::min<std::uint64_t>(in.get_varint(), UINT16_MAX); left > 0 && in.ok(); --left)
        oids->push_back(static_cast<Oid>(in.get_varint()));
    }
    saved.columns = in.get_sized();
    if (!in.finished()) throw SqlError(sqlstate::kProtocolViolation, "a moved statement is malformed");
    return saved;
  }
};

}  // namespace

void Commands::note_change(std::string_view name) {
  if (name.empty()) {
    has_unnamed_changed_ = true;
  } else if (runtime_.client.relay() != nullptr) {
    changed_.emplace(name);
  }
}

void Commands::put_changes(Bytes& changes) const {
  const auto put = [&](const std::string& name, const Named* statement) {
    if (statement == nullptr) return put_change(changes, kStatementKey + name, {});
    put_change(changes, kStatementKey + name,
               statement->prepared ? SavedStatement::encode(*statement->prepared, statement->types_were_told)
                                   : statement->saved);
  };
  if (has_unnamed_changed_) put("", &unnamed_);
  for (const std::string& name : changed_) {
    const auto found = statements_.find(name);
    put(name, found != statements_.end() ? &found->second : nullptr);
  }
}

void Commands::forget_changes() {
  has_unnamed_changed_ = false;
  changed_.clear();
}

bool Commands::restore(ByteView key, ByteView value) {
  if (!key.starts_with(kStatementKey)) return false;
  Named& statement = key.size() == 1 ? unnamed_ : statements_[std::string(key.substr(1))];
  statement.memory = MemoryCharge(runtime_.memory, key.size() + value.size());
  statement.saved = value;
  return true;
}

void Commands::wake(std::string_view name, const Preparer& prepare) {
  Named* statement = find_named(name);
  if (statement == nullptr || statement->saved.empty()) return;
  // It is absent meanwhile, in case it executes itself.
  Bytes bytes = std::exchange(statement->saved, {});
  try {
    const SavedStatement saved = SavedStatement::decode(bytes);
    const bool by_command = (saved.flags & SavedStatement::kByPrepareCommand) != 0;
    const auto with_types = [&](std::span<const Oid> types) {
      if (prepare && !by_command) return prepare(saved.text, types);
      check_utf8(saved.text);
      const auto script = std::make_shared<Script>(saved.text, runtime_.memory);
      const Node* node = script->statements().empty() ? nullptr : script->statements().front();
      if (by_command && node != nullptr && NODE_IS(*node, PREPARE_STMT)) node = node->prepare_stmt->query;
      block_.admit(node);
      auto prepared = std::make_shared<Prepared>(script, node);
      declare_parameters(*prepared, types);
      describe_for_moment(*prepared);
      return prepared;
    };
    std::shared_ptr<Prepared> prepared = with_types(saved.given);
    // The client goes on sending the types that it was told.
    if (oids_of(prepared->parameters) != saved.inferred) prepared = with_types(saved.inferred);
    if (columns_of(*prepared) != saved.columns || (saved.flags & SavedStatement::kColumnsAreUnknown) != 0)
      throw ResultChanged();
    statement->prepared = std::move(prepared);
    statement->types_were_told = (saved.flags & SavedStatement::kTypesWereTold) != 0;
  } catch (...) {
    statement->saved = std::move(bytes);
    throw;
  }
}

}  // namespace tideline::sql
