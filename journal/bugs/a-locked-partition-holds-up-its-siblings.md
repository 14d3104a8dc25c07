# `LOCK` of one partition holds up statements through its parent

**Open.** After `LOCK may`, an insert through the parent waits, although its row goes to `june`. In PostgreSQL it does not.

**Cause.** A statement locks only the table that it names. So a lock of a partition must also lock its parents, or writers would pass it by (S22 in `src/sql/README.md`).

**Fix.** None was tried. Each statement would have to lock the partitions that it reaches, after it has taken its snapshot, and S2 rests on the other order.

**Test.** `tests/known_issues/test_open_partitions.py`, expected to fail.
