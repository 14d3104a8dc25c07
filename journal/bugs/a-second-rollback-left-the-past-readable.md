# After a second rollback, the given-up time was answered

**Found by** the outside check of the core.

**How it showed.** A statement was rolled back, tried again and rolled back again. `tideline.as_of`, for a time at which the second try was visible, answered without it.

**Cause.** A new primary notes the given-up times unless that is done already. It took the first rollback's note for its own, since both begin at the same commit.

**Fix.** A note stores its log position, and only one after the latest cut counts. Noting at every promotion would have refused sound times after a plain failover.

**Test.** `test_times_that_a_second_rollback_gave_up_are_refused_too`.

**Cost.** Eight bytes in each note, which 0.5.0 ignores.
