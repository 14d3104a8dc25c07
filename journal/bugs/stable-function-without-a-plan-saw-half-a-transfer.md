# A stable function in CALL, EXECUTE or ALTER TABLE saw half a transfer

**Found by** the outside check of functions, procedures and triggers.

**How it showed.** `CALL record(total())` stored 230 for 200. Inside a function, the same call missed the transaction's own earlier write.

**Cause.** A stable function takes its snapshot from the plan that calls it. Without a plan it had none, so each query took its own. Or it inherited
that of the outermost statement.

**Fix.** The arguments of `CALL` and `EXECUTE`, a new column's default, and each pass of DDL over a table's rows have a snapshot. Two rules cover any
other caller: a volatile routine hands down no snapshot of its caller's, and a stable one that is given none takes one for all its queries. One
snapshot around a whole DDL statement was the first plan, but it would precede the locks.

**Test.** `CallersSnapshotTest`.

**Cost.** None.
