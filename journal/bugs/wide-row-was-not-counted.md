# A row was built outside `query_memory`

**Found by** the outside check of limits, on 0.3.0: one value of 16 MB put into 100 columns took 2 GiB under a limit of 64 MiB.

**Cause.** The table writer's buffers had no account: the stored row, its copy in a batch, what checks and index expressions compute, and postponed index entries.

**Fix.** Each is charged to the session, and a row before it is built. A rewrite of a table pays likewise.

**Test.** `ShortageTest.ARowIsPaidForBeforeItIsBuilt` and `ChecksAndPostponedEntriesArePaidFor`.

**Cost.** A very large row needs two or three times its size in `query_memory`.
