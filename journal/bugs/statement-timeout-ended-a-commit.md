# `statement_timeout` ended a commit's deferred triggers

**Found by** the outside check of clients. A batch of short statements got `57014` at each `COMMIT`, since its deferred triggers together took longer than the timeout. PostgreSQL commits.

**Cause.** The commit ran under its statement's deadline.

**Fix.** The statement's clock stands still while a commit runs deferred events and fills held cursors. What is left of its time still limits the wait for a standby.
As in PostgreSQL, a procedure's `COMMIT` and `SET CONSTRAINTS` count in full.

**Test.** `test_deferred_triggers_outlast_the_statement_timeout`, and `test_other_limits_still_end_deferred_triggers` for what must stay.

**Cost.** Only `lock_timeout`, `transaction_timeout` or a cancel ends that work, also for a trigger that defers itself for ever. `EndlessTriggersMeetALimit` now uses `transaction_timeout`.
