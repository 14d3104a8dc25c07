# A function's lock_timeout was ignored, and COMMIT did not restart transaction_timeout

**Found by** the outside check of functions, procedures and triggers.

**How it showed.** `PERFORM pg_advisory_xact_lock(5)` waited for ever under `SET lock_timeout`. A procedure of twenty short transactions was stopped
halfway.

**Cause.** A transaction keeps a copy of its limits. That was renewed for each nested statement, but not for a formula, and its deadline only for each
statement of the client.

**Fix.** Formulas and the end of each call renew the lock timeout. A procedure's new transaction gets a new deadline, within the one that its
statement began with.

**Test.** `RoutineInterruptTest`.

**Cost.** None.
