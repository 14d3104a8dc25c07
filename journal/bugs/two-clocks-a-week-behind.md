# Two clocks that were over a week behind gave a wrong restore

**Found by** the attack on the fix for stepped clocks.

**How it showed.** The primary's clock fell eight days back. On a machine that was as wrong, `--to-time` restored commits that were made after the time.

**Cause.** A step back of over a week is excused if it has put a clock right; else one leap into the future would end `--to-time` until then. Only the primary's and the restoring machine's clocks were asked.

**Fix.** Two more witnesses. The log: a clock that is put right does not go back behind the times from before its leap. And the store, which dated the step's landmark by its own clock.

**Tests.** `GrossStep.*`, `AnyStore.SaysWhenItStoredAnObject`, `test_a_time_is_refused_though_primary_and_restore_are_over_a_week_behind`.

**Cost.** A few requests for each such step. A clock that stayed ahead for over half as long as its error is no longer excused.

**What no fix can reach.** If the store's clock is as wrong too, and the log that is left has no time from the first half of the span, then every object and every clock is just as after a clock that
was put right. A program can only refuse both or neither.
