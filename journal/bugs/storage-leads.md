# Leads on storage that cost no data

| Lead | Why it does not happen | Test |
|---|---|---|
| Two patch files of 0.3.0 have a gap where the page was written in between, and a crash follows this version's first spill | 0.3.0 kept a file only while the redo pointer was at or before its goal, so replay fills the gap, and its edits are spilled with the patches | `OldPatches.*`: each place of replay, the page read or not, torn or not |
| A lost page write undoes the resync after `rollback` | A resync notes every page, and one that comes back at another position is refused. Two timelines' versions at the very same position would pass until an edit's checksum or a comparison met them | `Rewind.NoPageWhoseWriteAResyncLostIsServed` |
| The background check is silent while both standbys differ from the primary alike | Each standby compares with the other and is silent, but the primary compares with one of them, and reports it | `test_standbys_that_differ_from_the_primary_alike_are_noticed` |
| Any failed read makes a resync drop a sound log | It did, and [is fixed](late-mount-deleted-the-log.md) | `Rewind.ResyncDropsNoLogThatItMerelyFailedToRead` |

**A move of a fence under faults.** It is one record of physical edits to at most 16 pages, which is also 0.3.0's limit, and clean-up asks for room before it. The simulation makes few such moves.
So three nodes ran random inserts, deletes and rollbacks of keys of up to 332 bytes, while readers on each checked forward, backward and index scans and lookups against a tally.
Three runs had 14,000 transactions, 860 checks, 51 power losses that dropped or tore unsynced writes, and 16 spells of full disks. In two, one node was 0.3.0, and led at times.
No answer was wrong, and `compare` passed. Those runs were by hand, and are no test.

**Variants of the outside scripts on disks.** Twelve runs of the variants that their heads name were right as they stood. `page_and_note_lost` with a missing file, and `failed_sync_spoils_incremental` on XFS,
were right once a forced checkpoint wrote what they aim at. On ext4 the latter [needed more writes](../scripts-0.4.0.md), and was right too.
