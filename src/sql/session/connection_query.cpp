// A Connection's simple protocol: from a text to the statements that run() takes.
#include "sql/replication_slots.h"
#include "sql/session/connection.h"
#include "sql/session/parameter.h"
#include "sql/types/text.h"

namespace tideline::sql {

bool Connection::run_replication_command(std::string_view text) {
  using enum TransactionBlock::State;
  ReplicationSlots& slots = slots_of(runtime_);
  slots.begin_request(runtime_);
  if (!slots.is_command(text)) return false;
  check_utf8(text);
  if (block_.state() == kFailed) throw in_failed_transaction();
  // It begins no transaction, and has no timeout: a stream has no end.
  runtime_.statement_started = now();
  runtime_.transaction.set_limits({});
  heed_interrupts();
  shown_.run(parse_text(""), text, block_.state() == kNone ? kNever : block_.started_at(),
             runtime_.statement_started);
  slots.run_command(runtime_, text, block_.state() != kNone);
  statement_ended_ = now();
  return true;
}

Outcome<> Connection::query(std::string_view text) {
  return guarded([&] {
    commands_.close_statement("");
    if (replicates_ && run_replication_command(text)) return become_idle();
    const auto run_one = [&](std::shared_ptr<Prepared> prepared, Protocol protocol) {
      run(portals_.create("", std::move(prepared)), 0, protocol);
      portals_.close("");
    };
    SharedStatements::key_of_query(runtime_, text, key_);
    if (std::shared_ptr<Prepared> known = shared_.find(key_)) {
      run_one(std::move(known), Protocol::kOnlyStatement);
      return become_idle();
    }
    const bool has_shape = key_.empty();
    if (has_shape) SharedStatements::key_of_shape(runtime_, text, key_, literals_);
    const std::shared_ptr<const Shape> shape = has_shape ? shared_.find_shape(key_) : nullptr;
    if (shape && run_by_shape(shape, text)) return become_idle();

    const std::shared_ptr<Script> script = parse_text(text);
    const std::vector<const Node*>& statements = script->statements();
    if (statements.size() <= 1) {
      auto prepared = std::make_shared<Prepared>(script, statements.empty() ? nullptr : statements[0]);
      const bool is_new_shape = has_shape && !shape && !key_.empty() && prepared->plannable;
      if (!has_shape) shared_.offer(key_, prepared, *script, false);
      run_one(std::move(prepared), Protocol::kOnlyStatement);
      if (is_new_shape && !ran_long_) shared_.offer_shape(std::make_shared<Shape>(key_, literals_));
      return become_idle();
    }
    for (std::size_t i = 0; i < statements.size(); ++i) {
      share_processor();
      auto prepared = std::make_shared<Prepared>(script, statements[i]);
      prepared->text = script->text_of(i);
      run_one(std::move(prepared),
              i + 1 == statements.size() ? Protocol::kLastOfSeveral : Protocol::kOneOfSeveral);
    }
    become_idle();
  });
}

std::shared_ptr<const Shape> Connection::widen(const Shape& shape, std::string_view text) {
  const auto wider = std::make_shared<Shape>(shape, literals_);
  const std::shared_ptr<Script> script = parse_text(text);
  shape.rest();  // In case of an error.
  wider->prepare(script, text, literals_, runtime_, [&](Prepared& prepared) {
    begin_statement(prepared.node);
    commands_.describe(prepared, Commands::Locks::kLeftToPortal);
  });
  shared_.offer_shape(wider, script.get());
  if (!wider->prepared) wider->rest();
  return wider;
}

Portal* Connection::bind_shape(std::shared_ptr<const Shape>& shape, std::string_view text) try {
  bool fits = shape->prepared && shape->covers(literals_);
  if (fits) {
    begin_statement(shape->prepared->node);
    (void)runtime_.take_snapshot();
    fits = shape->prepared->was_described_as_for(runtime_);
  }
  if (!fits) shape = widen(*shape, text);
  if (!shape->prepared) return nullptr;
  Portal& portal = portals_.create("", shape->prepared);
  for (const TypeId type : shape->prepared->parameters.types) {
    const std::string_view value = shape->parameter(portal.parameters.size(), literals_, portal.arena);
    portal.parameters.push_back(read_parameter(type, {value}, runtime_, portal.arena));
  }
  return shape->folds_alike({&runtime_, &portal.arena, nullptr, portal.parameters.data()}) ? &portal
                                                                                           : nullptr;
} catch (const SqlError& error) {
  if (error.state.starts_with("57")) throw;  // A cancel would not come again, as any other error does.
  (void)runtime_.take_plan_memory();
  return nullptr;
}

bool Connection::run_by_shape(std::shared_ptr<const Shape> shape, std::string_view text) {
  Portal* portal = shape->rests() ? nullptr : bind_shape(shape, text);
  if (portal == nullptr) return false;
  if (const auto known = shape->prepared->known_keys(); known && known->keys.size() > 1) {
    read_ahead_.expect(*known, portal->parameters.data());
    read_anticipated();
  }
  try {
    run(*portal, 0, Protocol::kOnlyStatement, text);
  } catch (const Prepared::Outdated&) {
    portals_.leave(true);
    return false;
  }
  portals_.close("");
  // Then planning is the lesser cost, and constants are evaluated only once.
  if (ran_long_) shape->rest();
  return true;
}

}  // namespace tideline::sql
