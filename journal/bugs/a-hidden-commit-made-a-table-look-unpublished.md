# A commit that PostgreSQL still hid made a table look unpublished

**Found by** the outside check of clients.

**How it showed.** PostgreSQL's synchronous standby paused while one transaction made a partition and wrote to it. The subscriber skipped that row, and applied the rest of the commit.

**Cause.** PostgreSQL streams a commit once it is flushed, but shows it only once the standby has answered. The subscriber asked in between whether the table was published, [as it once asked a stale host](a-stale-host-hid-a-published-table.md).

**Fix.** It first looks in `pg_locks` for the lock of that transaction's id, and for an exclusive one on a publication, since another transaction may have published the table. While either is there, it passes nothing over, and tries again.

**Not chosen.** Waiting before every such question. The subscriber may itself be the synchronous standby, and would then wait for itself over changes that it can apply.

**Cost.** An open `ALTER PUBLICATION` holds up the backlog of a table that is no longer published.

**Test.** `test_a_table_is_not_skipped_while_postgresql_hides_its_publication`.
