// A client's prepared statement has the types of the moment that its session reads: see tideline.as_of.
#include "sql/session/commands.h"

namespace tideline::sql {

void Commands::describe_for_moment(Prepared& prepared) {
  Prepared::Origin origin{prepared.parameters, runtime_.settings.effects().as_of};
  try {
    describe(prepared);
  } catch (const SqlError& error) {
    // What FETCH or EXECUTE names need exist only at the Bind, which describes them again.
    const Node* node = prepared.node;
    if (node == nullptr || (!NODE_IS(*node, FETCH_STMT) && !NODE_IS(*node, EXECUTE_STMT))) throw;
    if (error.state != sqlstate::kInvalidCursorName && error.state != sqlstate::kInvalidStatementName) throw;
    if (std::ranges::count(prepared.parameters.types, TypeId::kUnknown) > 0) throw;
    prepared.parameters.may_grow = false;
  }
  if (runtime_.mode.in_past()) prepared.provisional.reset();  // Later transactions see no later definitions.
  if (prepared.plannable || !prepared.parameters.are_read_like(origin.given))
    prepared.origin = std::make_shared<const Prepared::Origin>(std::move(origin));
}

void Commands::follow_moment(std::string_view name) {
  const auto found = statements_.find(name);
  if (found == statements_.end() || !found->second.prepared || !is_of_other_moment(*found->second.prepared))
    return;
  const Prepared& old = *found->second.prepared;
  auto fresh = std::make_shared<Prepared>(old.script, old.node);
  fresh->text = old.text;
  fresh->parameters = old.origin->given;
  fresh->parameters.literals = old.parameters.literals;
  describe_for_moment(*fresh);
  if (found->second.types_were_told && !fresh->parameters.are_read_like(old.parameters))
    throw ResultChanged();
  fresh->needs_describe = old.needs_describe || !fresh->has_result_of(old);
  found->second.prepared = std::move(fresh);
  note_change(name);
}

void Commands::types_were_told(std::string_view name) {
  const auto found = statements_.find(name);
  if (found != statements_.end() && !std::exchange(found->second.types_were_told, true)) note_change(name);
}

}  // namespace tideline::sql
