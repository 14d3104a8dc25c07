# A count that went into an old copy made it the repository

**Found by** the torture run, seed 27303, once. A copy that was several counts old was mounted under load. The nodes archived into it, and then refused the true repository as old.

**Cause.** `Tally::advance` checks the place, stores the next count, and checks again. A place is current if it has the known count or a rounding of it, and each even count is a rounding of the one before.
So if the swap falls between the first check and the put, the count itself makes the copy pass the second check, and every later one. The run's tallies fit that; the test makes it happen.

**Fix.** The primary first stores a herald, checks the place, and then stores the count. A count that a node does not yet know holds only beside its herald, so no single stray put makes a copy current.
A repository from before heralds gets them, and a mark that says so, with its next count.

**Test.** `test_an_old_copy_that_receives_a_count_stays_old`. The test of how many objects the tally leaves now expects the heralds and the mark.

**Cost.** About three more requests for each count, and one when a node learns a count from the repository.

**Rejected.** Demanding the last count itself in the second check: the stray count stays, and the next check takes it. Removing it too: standbys may have learned it meanwhile, and beside another `advance` that can make the true place stale.

## The stray count passed once it was the shard's own

**Found by** reading that fix. A node asked for the herald only of a count that it did not know yet. With the true place back, the primary stored the same count there.
If the copy was mounted again before the next count, it passed, and was counted on for good. A copy from before the tally lacked the mark, and so needed no herald at all.

**Fix.** Every count holds only beside its herald. The mark is gone: a count's own contents say whether it is from before heralds.

**Tests.** `StaleCopy.ACountThatStraysThere...` swap the copy in before each request of a count, and again afterwards. Both failed before. `Tally.ACountFromBeforeHeraldsPassesAndIsCarriedOn` guards older repositories.
`Tally.EveryEarlierCountPassesAndNoLaterOne` no longer expects the mark.

**Cost.** Each check of the place looks for two objects, not one: four small requests around a put. The effect at peak was not measured.

**Limit.** A count that failed is tried again. If one swap catches its herald, and a second one the count itself, the copy has both. Each must fall between two requests.

**Sibling.** The pulse and the second look counted side by side, often with the same number, so one swap could catch both puts. A node's counts now take turns, for at most a minute each. `Tally.CountsTakeTurns` failed before.

**Rejected.** Skipping a count that may have strayed: an even one is a prefix of the next, and skipping past all of those can double the count each time.

## One step instead of heralds

The limit above came from looking one address up twice. `Store::put_beside` now stores a count only in a place that has the last one, and heralds are no longer written.

- **In a folder** the upload is written first. The look for the last count and the rename then go through one descriptor. If the files behind the descriptor change, the upload is not there to rename.
- **On S3** the new count is a `CopyObject` of the last. The server looks for the source and stores the copy in one request.

| Rejected | Why |
|---|---|
| `If-Match` on one object that is overwritten | MinIO lets it succeed on a missing key, so a copy from before that object would take it. And 0.4.0 could not read it |
| A hard link in a folder | Not every mount has them, and all counts would share one sector |
| A random number in both herald and count | Two swaps within one attempt still catch both |

A new count has the contents of one from before heralds, which 0.4.0 accepts alone. A count of 0.4.0 still needs its herald. Each check of the place looks for one object again, not two.

A copy that is still current can take a count that the true place then lacks. The next attempt therefore skips that number. That was rejected above because the stray count made an *old* copy pass, which it no longer can.

**Tests.** `StaleCopy.GetsNoCount*`, `StaleCopy.ThatWasFreshWhenItTookACountIsOutdatedByTheNext`, `AnyStore.PutsBesideAWitnessOnlyIfThatIsThere`, `Tally.ACountWithAHeraldHoldsOnlyBesideItAndIsCarriedOn`.
