// The statements on triggers. A trigger is part of its table's record, so no writer can miss one (S2).
#pragma once

#include "sql/ddl/namespaces.h"

namespace tideline::sql {

// Nothing for a statement on another kind of object.
[[nodiscard]] std::optional<Definition> trigger_statement(const Node& statement);

// ENABLE TRIGGER and DISABLE TRIGGER, in all their forms.
[[nodiscard]] bool switches_triggers(const PgQuery__AlterTableCmd& command);
void switch_triggers(Table& table, const PgQuery__AlterTableCmd& command);
void switch_inherited_triggers(Table& partition, const PgQuery__AlterTableCmd& command);

void set_condition(Trigger& trigger, const Node& written, const Table& table, Runtime& runtime);

}  // namespace tideline::sql
