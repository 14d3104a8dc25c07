# The resync of a lagging node filled its disk

**Found by** the outside check of the storage fixes. No release has it: it came with [the fix that keeps a sound node's log](commands-left-one-whole-copy.md).

**How it showed.** A disk went from 39% to 99% full, though the data took 41%. The resync never ended, and checkpoints failed even after a restart.

**Cause.** To stay sound, the node fetches all the log that it missed. During a resync it replays nothing, so it can delete none of that log.

**Fix.** If the missed log is over a quarter of its free space, and over 16 MiB, the node first catches up as it would without the request.
It lets no client in meanwhile, since its pages are in doubt. Then it resyncs. Dropping the log instead would have brought the earlier bug back.

**Test.** `test_a_resync_does_not_fill_the_disk_with_missed_log`.

**Cost.** The comparison of pages begins later.
