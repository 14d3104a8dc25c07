# Missed log took the room that its own replay needed

**Found by** reading, while looking for the harm in the known issue that a returning node holds many times `redo_distance` of log.

**How it showed.** A node with a disk of 96 MiB missed 120 MiB of log, which added 40 MiB of pages. With a slow replay it never rejoined.

**Cause.** The log ran ahead of replay until the disk was nearly full. The new pages then found no room, so no checkpoint ended, and no log could go.

**Fix.** While a standby fetches log that is saved already, the part that it has not replayed may take an eighth of its room, and at least 2 MiB. Log that is not saved yet is never held back, since replay may be waiting for that flush. Nor is any log [during an election](an-election-waited-for-a-standbys-replay.md).

That log is now [held to `redo_distance`](a-catch-up-outran-redo-distance.md) too.

**Test.** `test_after_it_missed_more_log_than_its_disk_holds`.

**Cost.** If commits need a standby that is short of room and far behind, they wait for its replay. The eighth is a margin: the room that replay needs is not known beforehand.
