# A forced failover passed over log that only the second repository had

**Found by** reading the code.

**How it showed.** The first repository knew of a newer timeline, but had not yet got the log before it. The second had that log, and was ignored.

**Cause.** The second counted only if its newest timeline was no older than the first's.

**Fix.** Its log counts up to where it parts from the first's history.

**Test.** `CarriedOn.ALongerSecondCountsUpToWhereTheFirstsNewerTimelineBegins`.

**Cost.** None.
