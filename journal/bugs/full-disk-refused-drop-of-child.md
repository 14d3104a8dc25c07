# A nearly full disk refused to drop a table with a foreign key

**Found by** the outside check of the fixes: `53100` for `DROP TABLE`, well within the margin for deletions.

**Cause.** Writes to the catalog count as part of a deletion once the transaction has dropped a tree. The table at the key's other end was saved before that.

**Fix.** `DROP TABLE` drops the table's tree first, as `TRUNCATE` does.

**Test.** `tests/cluster/test_drop_on_full_disk.py`.

**Cost.** A `DROP TABLE` that a foreign key forbids has written a log record by then, which its rollback cancels.

**A sibling.** A `DELETE` whose subquery has `FOR UPDATE` was refused, since a row lock is a write that frees nothing. Row locks are now admitted as long as
deletions: they add no data, and one statement's may serve the next one's `DELETE`. Locks of refused payments can thus take log from that margin.
`test_deletions_are_admitted_a_little_longer`.
