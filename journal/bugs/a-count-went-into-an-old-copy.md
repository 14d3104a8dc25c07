# A count that went into an old copy made it the repository

**Found by** the torture run, seed 27303, once. A copy that was several counts old was mounted under load. The nodes archived into it, and then refused the true repository as old.

**Cause.** `Tally::advance` checks the place, stores the next count, and checks again. A place is current if it has the known count or a rounding of it, and each even count is a rounding of the one before.
So if the swap falls between the first check and the put, the count itself makes the copy pass the second check, and every later one. The run's tallies fit that; the test makes it happen.

**Fix.** The primary first stores a herald, checks the place, and then stores the count. A count that a node does not yet know holds only beside its herald, so no single stray put makes a copy current.
A repository from before heralds gets them, and a mark that says so, with its next count.

**Test.** `test_an_old_copy_that_receives_a_count_stays_old`. The test of how many objects the tally leaves now expects the heralds and the mark.

**Cost.** About three more requests for each count, and one when a node learns a count from the repository.

**Limit.** A copy that holds a stray count passes for the moment in which that is the shard's own, if it is in place then.

**Rejected.** Demanding the last count itself in the second check: the stray count stays, and the next check takes it. Removing it too: standbys may have learned it meanwhile, and beside another `advance` that can make the true place stale.
