# A primary whose link dropped large packets kept its role

**Found by** the tester of the core. No commit was saved, and nobody took over.

**Cause.** Heartbeats and probes are small, so every node looked well.

**Fix.** When saving has stood still for a timeout, the primary sends each member a probe of 16 KiB. If none answers that while two answer thirty small ones in a row, its network counts as hung, and it gives way.

**Test.** `test_a_primary_whose_log_reaches_nobody_gives_way`. As a known issue, it dropped packets only on connections that the standbys had opened; it now does so on all of the primary's, as a link would.

**Not chosen.** A rule on flushes that do not move, or any time-out: both also fire on a busy machine.

**Cost.** Those probes, while commits wait. The handover takes about ten seconds, five of them in trying to fetch the old primary's log.
