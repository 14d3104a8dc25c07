// A Connection's Parse, Describe and Bind: from a text to the portal that run() takes.
#include "sql/session/connection.h"
#include "sql/session/parameter.h"

namespace tideline::sql {

std::shared_ptr<Prepared> Connection::prepare(std::string_view text,
                                              std::span<const std::uint32_t> parameter_types, bool named) {
  SharedStatements::key_of_parse(runtime_, text, parameter_types, key_);
  if (std::shared_ptr<Prepared> known = shared_.find(key_)) {
    begin_preparing(*known);
    if (known->plannable) (void)runtime_.take_snapshot();
    const bool is_current = !known->plannable || known->lock_as_described(runtime_);
    end_preparing();
    if (is_current) return known;
  }
  const std::shared_ptr<Script> script = parse_text(text);
  if (script->statements().size() > 1) {
    throw SqlError(sqlstate::kSyntaxError, "cannot insert multiple commands into a prepared statement");
  }
  auto prepared =
      std::make_shared<Prepared>(script, script->statements().empty() ? nullptr : script->statements()[0]);
  begin_preparing(*prepared);
  commands_.declare_parameters(*prepared, parameter_types);
  commands_.describe_for_moment(*prepared);
  end_preparing();
  const bool reusable =
      prepared->plannable ||
      (prepared->node != nullptr && NODE_IS(*prepared->node, TRANSACTION_STMT) && parameter_types.empty());
  if (reusable) shared_.offer(key_, prepared, *script, named);
  return prepared;
}

Outcome<> Connection::parse(std::string_view statement, std::string_view text,
                            std::span<const std::uint32_t> parameter_types) {
  return guarded([&] {
    if (statement.empty()) commands_.close_statement("");
    commands_.add_statement(statement, prepare(text, parameter_types, !statement.empty()));
    forget_new_statement();
    if (runtime_.in_recovery())
      untold_ = {std::string(statement), {parameter_types.begin(), parameter_types.end()}};
  });
}

std::shared_ptr<Prepared>& Connection::wake_statement(std::string_view name) {
  set_limits(now());
  commands_.wake(name, [&](std::string_view text, std::span<const Oid> types) {
    return prepare(text, types, !name.empty());
  });
  error_text_ = {};
  return commands_.find_statement(name);
}

std::shared_ptr<Prepared>& Connection::use_statement(std::string_view name, bool to_describe) {
  std::shared_ptr<Prepared>* awake = commands_.find_awake(name);
  std::shared_ptr<Prepared>& prepared = awake != nullptr ? *awake : wake_statement(name);
  if (prepared->provisional || commands_.is_of_other_moment(*prepared)) [[unlikely]] {
    begin_preparing(*prepared);
    commands_.follow_moment(name);
    if (prepared->provisional) commands_.renew(prepared, to_describe);
    end_preparing();
  }
  return prepared;
}

// A move takes a block's portals with it, and the client must hear that it may run the block again.
Portal& Connection::find_portal(std::string_view name) try {
  return portals_.find(name, "portal");
} catch (const SqlError&) {
  if (block_.is_lost()) throw rolled_back_by_move();
  throw;
}

std::optional<Connection::Untold> Connection::take_untold(std::string_view statement) {
  return untold_ && untold_->statement == statement ? std::exchange(untold_, std::nullopt) : std::nullopt;
}

void Connection::parse_again(std::shared_ptr<Prepared>& prepared, const Untold& untold) {
  prepared = prepare(prepared->script->text(), untold.parameter_types, !untold.statement.empty());
  error_text_ = {};
}

void Connection::keep_for_bind(std::shared_ptr<Prepared>& prepared, const Untold& untold) {
  begin_preparing(*prepared);
  txn::Snapshot snapshot = runtime_.take_snapshot();
  while (!prepared->was_described_as_for(runtime_)) {
    parse_again(prepared, untold);
    snapshot = runtime_.take_snapshot();
  }
  told_ = {untold.statement, runtime_.client.arrivals(), std::move(snapshot)};
  end_preparing();
}

void Connection::forget_new_statement() {
  untold_.reset();
  told_.reset();
}

Outcome<StatementDescription> Connection::describe_statement(std::string_view statement) {
  return guarded([&] {
    std::shared_ptr<Prepared>& named = use_statement(statement, true);
    const std::optional<Untold> untold = take_untold(statement);
    if (untold && named->plannable && !runtime_.mode.repeatable()) keep_for_bind(named, *untold);
    Prepared& prepared = *named;
    commands_.types_were_told(statement);
    if (prepared.provisional) prepared.provisional->were_told = true;
    if (prepared.plannable && prepared.columns && !untold) {
      begin_preparing(prepared);
      commands_.check_description(prepared);
      end_preparing();
    }
    if (prepared.needs_describe) prepared.needs_describe = false;
    StatementDescription description;
    for (const TypeId type : prepared.parameters.types)
      description.parameter_types.push_back(shown_oid(type));
    if (prepared.columns) description.columns = results_.describe(*prepared.columns);
    return description;
  });
}

Outcome<const std::vector<ColumnDescription>*> Connection::describe_portal(std::string_view name) {
  return guarded([&] {
    const Portal& portal = find_portal(name);
    if (portal.prepared->needs_describe) portal.prepared->needs_describe = false;
    return portal.prepared->columns ? &results_.describe(*portal.prepared->columns, portal.formats) : nullptr;
  });
}

void Connection::bind_portal(std::string_view name, std::string_view statement,
                             const std::shared_ptr<Prepared>& prepared,
                             std::span<const BoundParameter> parameters,
                             std::span<const WireFormat> result_formats, Portal::Start start) {
  const std::vector<TypeId>& types = prepared->parameters.types;
  if (parameters.size() != types.size()) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                   parameters.size(), statement, types.size());
  }
  if (result_formats.size() > 1 && prepared->needs_describe) throw ResultChanged();
  if (result_formats.size() > 1 && prepared->columns && result_formats.size() != prepared->columns->size()) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "bind message has {} result formats but query has {} columns", result_formats.size(),
                   prepared->columns->size());
  }
  begin_preparing(*prepared);
  Portal& portal = portals_.create(name, prepared);
  if (prepared->provisional) prepared->provisional->columns_are_known = true;
  if (!prepared->plannable) commands_.describe_again(portal);
  if (!name.empty()) portal.memory.add(types.size() * sizeof(Value) + result_formats.size_bytes());
  portal.formats.assign(result_formats.begin(), result_formats.end());
  for (std::size_t i = 0; i < types.size(); ++i) {
    const Override compared(runtime_.reads_row_to_compare, prepared->parameters.compared_rows.contains(i));
    portal.parameters.push_back(
        read_parameter(prepared->parameters.declared(i), parameters[i], runtime_, portal.arena));
  }
  if (prepared->plannable) {
    error_text_ = prepared->script->text();
    portal.bind(start);
  }
  end_preparing();
}

Outcome<> Connection::bind_for(Portal::Start start, std::string_view name, std::string_view statement,
                               std::span<const BoundParameter> parameters,
                               std::span<const WireFormat> result_formats) {
  return guarded([&] {
    std::shared_ptr<Prepared>& prepared = use_statement(statement);
    const std::optional<Untold> untold = take_untold(statement);
    std::optional<Runtime::AsOf> as_described;
    if (std::optional<Told> told = std::exchange(told_, std::nullopt);
        told && told->statement == statement && told->arrival == runtime_.client.arrivals()) [[unlikely]] {
      as_described.emplace(runtime_, std::move(told->snapshot));
      start = Portal::Start::kLater;  // That is a standby's snapshot, and the node may lead by now.
    }
    if (!untold || !prepared->plannable) {
      shared_.bring_home(prepared);
      return bind_portal(name, statement, prepared, parameters, result_formats, start);
    }
    while (true) {
      try {
        bind_portal(name, statement, prepared, parameters, result_formats, start);
        if (prepared->was_described_as_for(runtime_)) return;
      } catch (const ResultChanged&) {  // NOLINT(bugprone-empty-catch): nobody saw the old one.
      }
      portals_.close(name);
      parse_again(prepared, *untold);
    }
  });
}

}  // namespace tideline::sql
