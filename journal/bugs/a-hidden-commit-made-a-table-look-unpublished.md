# A commit that PostgreSQL still hid made a table look unpublished

**Found by** the outside check of clients.

**How it showed.** PostgreSQL's synchronous standby paused while one transaction made a partition and wrote to it. The subscriber skipped that row, and applied the rest of the commit.

**Cause.** PostgreSQL streams a commit once it is flushed, but shows it only once the standby has answered. The subscriber asked in between whether the table was published, [as it once asked a stale host](a-stale-host-hid-a-published-table.md).

**Fix.** It first looks in `pg_locks` for the lock of that transaction's id, and for an exclusive one on a publication, since another transaction may have published the table. While either is there, it passes nothing over, and tries again.

**Not chosen.** Waiting before every such question. The subscriber may itself be the synchronous standby, and would then wait for itself over changes that it can apply.

**A gap in that fix.** Its check moved a partition's parent into a published schema, and the partition's row was still skipped. An exclusive lock on a parent now counts too. `test_nor_while_it_hides_a_move_of_its_parent_into_a_published_schema` failed without that.

**Open, and caused by the fix.** A subscriber that is the synchronous standby does wait for itself, over a table that was unpublished after the write. Its error shows, and a cancel of the writer ends it, so the old bug was worse. `test_a_synchronous_subscriber_passes_a_table_that_is_no_longer_published` is expected to fail.

**Cost.** An open `ALTER PUBLICATION`, or an open change of a parent, holds up the backlog of a table that is no longer published.

**Test.** `test_a_table_is_not_skipped_while_postgresql_hides_its_publication`.
