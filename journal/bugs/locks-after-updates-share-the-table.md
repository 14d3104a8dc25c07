# FOR UPDATE of very many updated rows held up children of other rows

**Found by** a lead of the outside check of limits. A transaction updated 280,000 rows and then locked them `FOR UPDATE`. A child of any other row of that table
waited for its end.

**Cause.** A version that only locks would hide the open update from inserters, so the stronger lock was kept in `SharedRows`. That list is bounded, and past 262,144 rows takes the whole table.

**Fix.** The lock is a version with the flag `kLocksOwnChange`. Inserters wait for it as for the update beneath, and a row's history passes over it as over a lock.
`SharedRows` now has only the two shared modes. A plain copy of the row was weighed first, but the statement would take that for its own write, and skip the row.

**A sibling that it mends.** After an update, a lock and another update, a child's check at `REPEATABLE READ` that had waited went on, where PostgreSQL gives `40001`.

**Test.** `ForeignKeyTest.ManyRowsThatAreLockedAfterTheirUpdate...`, and `tests/differential/test_lock_order.py`.

**Cost.** Such a lock logs a version, as any other `FOR UPDATE` does. The flag is new in the format. 0.3.0 ignores it, and so sees a second update to the same values by the same transaction, which is harmless.
