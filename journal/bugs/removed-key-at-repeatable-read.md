# At REPEATABLE READ, a key that was removed since the snapshot gives 40001

**Open.** Found by the review of the manual's caveats. A transaction's snapshot has a row, another transaction deletes it, and the first inserts the same unique key.
PostgreSQL lets it, and from then on shows it two rows under that key. We answer `40001`, and a retry succeeds.

**Cause.** A table is clustered by its key, and a unique index by its own. Versions are chained by key, and a snapshot sees one version of each. The transaction's own row would have to stand beside the old one.

**Why it stays.** These were weighed against the code, and none was built:

| Way | Outcome |
|---|---|
| Let the new row hide the old one | This was the behaviour before the check. The old row's entries in other indexes still lead to the key, so an index gave the new row twice (`sql-differential.md`) |
| Also hide the old row's entries | Plans agree again, but a row that the transaction has read vanishes from its snapshot, and its sums change. That is a wrong answer in place of a retry |
| Allow the insert, and give `40001` at the next use of the table | Only a transaction that ends there gains. The same statement's upserts and key checks, and every open cursor, would meet the hidden row first, so each would need a guard against a wrong answer |
| Show both | Every read by key, every cursor and every plan that relies on a unique key giving one row would have to cope with two, and an index entry would have to name a version as well as a key: a new format |

`40001` is what clients of this level must retry anyway, and nothing is lost.

**Test.** `tests/known_issues/test_open_rows.py`, expected to fail.
