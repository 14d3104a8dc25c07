# A starved standby still grew every node's pages

**Found by** the outside check of load, after [the first fix](lag-cost-pages-or-queries.md). A standby that nobody read ran for 1 ms in every 100, and the primary's pages grew by 143 MiB.

**Cause.** The standby limits its own hold on clean-up, by what it has heard to be saved. A trace showed two ways in which that word was old:

- A starved standby hears late, while its flushes keep repeating its last word. It held 60 to 90 MiB of log in place of 32.
- After a reconnection it began by noting that nothing was saved. For a second it then held all that it lagged, 230 MiB, and new queries did not wait for what it had let go of before.

**Fix.** A stream begins with the saved position of the greeting. A standby also says that nobody reads it, and the primary then stops at 48 MiB or 1.5 s by its own clock. That is half as much again
as the standby's limit, so that a first query on one that hears in time is still safe.

**Tests.** `test_a_starved_standby_that_nobody_reads_does_not_keep_the_primarys_pages`, `StandbysHold.TheStaleWordOfOneThatNobodyReadsKeepsLittle`. For the reconnection, `test_a_query_on_a_standby_that_is_far_behind_keeps_its_snapshot[changes]`.

**Cost.** The first query in ten seconds, on a standby that hears over half a second late, can get `40001`. The new word is a further value of an old field, which 0.3.0 reads as before.

**What remains** is that hold, without which a first query there could fail. In one run of 0.6.0 the standby fell 383 MiB behind, and the primary's pages grew by 26 MiB.

No test is expected to fail for that. The hold is there on purpose and has a bound, so the first test above checks the bound.
