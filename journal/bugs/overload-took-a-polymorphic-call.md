# A later overload took a polymorphic call in a dump

**Found by** the check of the fixes to SQL. A view called `f(anyelement)`, and another role added `f(int)`. Loaded from a dump, the view ran that role's code with its reader's rights.

**Cause.** A dump casts arguments to pick the function, but no cast picks a polymorphic one over an exact one. Variadic calls, checks and default arguments had the same gap.

**Fix.** A statement that gives a function such a name binds the dumped text of each caller, and is refused if a call changes. A lock on the name orders it with a concurrent `CREATE VIEW`.

**Test.** `StoredCallTest.NoOverload*` and `StoredCallTest.Nor*`.

**Cost.** PostgreSQL allows that overload, and its dump has the same flaw.

**One that 0.5.0 let in** now makes `pg_dump` fail until it is renamed. The same trial runs when it asks for a function's standard body, which it does for each. Refusing in `pg_get_viewdef` would have missed checks and defaults, and hidden the view from whoever must mend it. The test is `test_no_dump_gives_a_call_to_an_old_overload`.

**Rejected.** Judging by signatures alone. It would refuse `f(text)` beside a view that passes an integer.
