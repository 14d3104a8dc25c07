# A slow clock hid the times that a rollback gave up

**Found by** the outside check of the clients' record.

**How it showed.** A standby whose clock was 15 s behind led a rollback. `tideline.as_of` then answered for a given-up time, from the new history.

**Cause.** The refused times ended at the new primary's start, by its own clock.

**Fix.** A primary that records its stop adds its clock's time, and the refused times reach at least that far. The time of the last discarded commit was tried first, but clients saw that history for longer.

**Test.** `test_times_that_a_rollback_gave_up_are_refused_though_its_leaders_clock_is_behind`.

**Cost.** The shard record has one more field. Until the slow clock has passed that time, its own present is refused too.

No stop is recorded in a switchover, a failover or an accepted loss. Those have [a fix of their own](a-successors-clock-showed-later-commits.md).
