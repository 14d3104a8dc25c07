# What an index's function gave could change

**Found by** the outside check of functions and triggers. The index missed rows, and `DELETE` gave `XX001`. It took two migrations at once, one at `REPEATABLE READ`, or a change to a callee's default, an enum's label, a domain or a `%TYPE` column. So did `'now'` in the body.

**Cause.** Only changes of bodies and options were refused. A change locked the callers that it could see, while a build locked nothing that its function calls, and ran it as of its snapshot.

**Fix.** `index_needs.cpp` reads from the bodies which functions, types and columns an index needs, and refuses a body with `EXECUTE`. A build locks those and the names that it calls, and then has the newest or gives `40001`. Every DDL statement ends by comparing what the catalog said of those types before and after, so none has to remember to. Reading the clock through a literal is refused.

**Test.** `IndexFunctionTest.*`.

**Cost.** Those changes need the index dropped first. Each DDL statement reads the words of the functions in indexes; that was not timed.

**Rejected.** One lock between all such builds and all changes: any `ALTER TABLE` would wait for an unrelated build. Refusing every function that names a type: that would stop the writers of indexes that exist.
