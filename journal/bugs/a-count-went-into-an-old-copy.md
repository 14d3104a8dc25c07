# A count that went into an old copy made it the repository (open)

**Found by** the torture run, seed 27303, once. A copy that was several counts old was mounted under load. The nodes archived into it, and then refused the true repository as old.

**Cause.** `Tally::advance` checks the place, stores the next count, and checks again. A place is current if it has the known count or a rounding of it, and each even count is a rounding of the one before.
So if the swap falls between the first check and the put, the count itself makes the copy pass the second check, and every later one. The run's tallies fit that; the test makes it happen.

**Test.** `test_an_old_copy_that_receives_a_count_stays_old`, expected to fail.

**No fix was tried:** it was found too late to test one. These were thought through.

| Way | Verdict |
|---|---|
| Demand the last count itself in the second check | Not enough: the stray count stays, and the next check takes it |
| Also remove the stray count | Standbys may have learned it meanwhile, and beside another `advance` the removal can make the true place stale |
| Store a herald first, check the place, and then the count. A count holds only beside its herald | Should work, since no single stray put then counts. Each check takes one more request, and counts without heralds need a mark of their age |
| In a folder, check the place between writing the file and giving it its name | Should work, but not on S3 |
