# One's own writes could not be awaited

- **Found by** the outside check of drivers.
- **How it showed.** `tideline_await_lsn` gave 25001 under a default of `REPEATABLE READ`, and `pg_last_wal_replay_lsn()` turned NULL at a promotion.
- **Cause.** The first judged by the isolation level alone, and the second by the present role.
- **Fix.** The wait is refused only after `BEGIN`; a later statement of its transaction is refused if the snapshot is too old. A promoted node gives the start of its timeline.
- **Test.** `tests/cluster/test_own_writes.py`.
- **Cost.** None.
