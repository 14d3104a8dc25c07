# Leads on storage that cost no data

| Lead | Why it does not happen | Test |
|---|---|---|
| Two patch files of 0.3.0 have a gap where the page was written in between, and a crash follows this version's first spill | 0.3.0 kept a file only while the redo pointer was at or before its goal, so replay fills the gap, and its edits are spilled with the patches | `OldPatches.*`: each place of replay, the page read or not, torn or not |
| A lost page write undoes the resync after `rollback` | A resync notes every page, and one that comes back at another position is refused. Two timelines' versions at the very same position would pass until an edit's checksum or a comparison met them | `Rewind.NoPageWhoseWriteAResyncLostIsServed` |
| The background check is silent while both standbys differ from the primary alike | Each standby compares with the other and is silent, but the primary compares with one of them, and reports it | `test_standbys_that_differ_from_the_primary_alike_are_noticed` |
| Any failed read makes a resync drop a sound log | It did, and [is fixed](late-mount-deleted-the-log.md) | `Rewind.ResyncDropsNoLogThatItMerelyFailedToRead` |
