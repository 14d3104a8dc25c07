# An unfilled node waited for a lost repository beside a whole member

**Found by** reading, when restores on demand were checked.

**Cause.** Absent pages had one source, and only an operator's `resync` chose another.

**Fix.** Once that repository has been away, or has stopped the filling with a damaged or missing object, for ten failover timeouts, an unfilled primary hands over to a whole standby, and an unfilled standby resyncs from a whole primary.

**Test.** `test_they_get_their_pages_from_it` and `test_they_get_their_pages_from_it_if_the_repository_is_damaged`.

**Cost.** A switchover, and a standby that serves nothing during its resync, even if the repository comes back soon after.
