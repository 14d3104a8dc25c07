# A waiting node refused the failover that it advised

**Found by** `test_a_crashed_single_node_does_not_lead_on_a_machine_that_never_saw_it`, which failed once on a loaded machine.

**How it showed.** `status` advised `failover --accept-data-loss`, and the command said "n1 is already campaigning". With a repository whose listings took 300 ms, it said so in 9 of 13 tries.

**Cause.** A node that waits makes its checks again about once a second, and that counts as a campaign. An order ended a campaign only if it named a lost member or [repository](failed-forced-failover-dropped-the-archive.md).

**Fix.** Any order that accepts a loss ends it. The same commands then met no refusal.

**Test.** `Standing.AnAcceptedLossEndsACampaignButNotAReign`.

**Cost.** If the missing node returns just then, the order ends an election that might have needed no loss. It keeps the same writes, but sequences leap.
