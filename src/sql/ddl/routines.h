// The statements on functions and procedures.
//
// Whatever calls one from a stored expression or a view locks it weakly when it is saved, as it does a type.
#pragma once

#include "sql/catalog/routine.h"
#include "sql/ddl/namespaces.h"

namespace tideline::sql {

// Nothing for a statement on another kind of object.
[[nodiscard]] std::optional<Definition> routine_statement(const Node& statement);
void create_routine(SchemaChange& change, const Node& node);
void create_aggregate(SchemaChange& change, const Node& node);
// The first and the last step of both.
[[nodiscard]] Routine begin_routine(SchemaChange& change, NodeList written_name, NodeList parameters,
                                    bool is_procedure);
void save_new_routine(SchemaChange& change, Routine& routine, bool may_replace);
void set_parallel_safety(Routine& routine, const PgQuery__DefElem& option);
// Those that CREATE and ALTER have in common.
void apply_routine_options(SchemaChange& change, Routine& routine, NodeList options);
// Throws 0A000 if that may change what an index holds for its rows.
void require_same_entries(SchemaChange& change, const Routine& before, const Routine& after);
// Throws 0A000 if an index's function may find another through this schema's present name.
void require_no_index_calls_into(SchemaChange& change, Oid schema);
// Waits for a transaction that is making one like it. Throws 42723, or 0A000 if an index might come to call
// it.
void claim_signature(SchemaChange& change, const Routine& routine);
// As a parameter's: with %TYPE, and without a modifier.
[[nodiscard]] NamedType parameter_type(Runtime& runtime, const PgQuery__TypeName& written);

// FUNCTION, PROCEDURE, AGGREGATE or ROUTINE.
[[nodiscard]] bool names_routines(PgQuery__ObjectType kind);
[[nodiscard]] bool is_of_kind(const Routine& routine, PgQuery__ObjectType kind);
// A copy to edit, which the user must own.
[[nodiscard]] Routine lock_routine(SchemaChange& change, const PgQuery__ObjectWithArgs& name,
                                   PgQuery__ObjectType kind, txn::LockMode mode = txn::LockMode::kRead);

// Before `object` is dropped: drops the routines that depend on it, or without `cascade` throws 2BP01.
void release_routines_if(SchemaChange& change, const std::function<bool(const Routine&)>& depends,
                         const std::string& object, bool cascade);
void release_routines(SchemaChange& change, Oid type_or_relation, const std::string& object, bool cascade);

}  // namespace tideline::sql
