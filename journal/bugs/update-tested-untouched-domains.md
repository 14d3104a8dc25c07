# An update tested the domains of columns that it did not set

**Found by** the tester of clients.

**How it showed.** With a domain such as `CHECK (VALUE > now())`, no other column of a row could be updated once its time had passed. A `REPEATABLE READ` payment beside a migration that filled a column
and then tightened its domain got `23502`, where PostgreSQL gives `40001`. Upserts and cascades did the same, and so does 0.3.0.

**Cause.** The writer tested every column of a domain, on the snapshot's version of the row.

**Fix.** An update tests only those that it assigns. A new constraint has already read the others. An upsert's one writer keeps both lists, as its insertions must still test all.

**Test.** `test_an_update_tests_only_the_domains_that_it_assigns` and the next, in `tests/differential/test_changed_names.py`.

**Cost.** None.
