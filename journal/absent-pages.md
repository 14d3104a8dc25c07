# A node that serves before it has its pages

## The problem

A restore fetched every page and replayed all log before its first answer: by arithmetic, 9 to 12 hours at 2 TB and peak. Reading one table as it was cost the same.
The floor for a first answer is the round trips to plan the restore, and one for each level of the trees that a login and a query descend.

## Result

`bench/recovery.py`: 2.2 GB of data and 1.5 GB of later log, in an encrypted MinIO behind 20 ms and 1 GB/s. One node, MinIO, the relay and 32 clients flat out shared four cores
of a crowded machine, with all files in memory. So processors set these times, and the same build varied by a third. The three runs took turns.

| Seconds from the command | Plain | On demand | Target |
|---|---|---|---|
| First right answer | 8.6, 8.8, 8.8 | 3.4, 3.5, 3.0 | 10 at 20 GB |
| First saved write | 8.7, 8.8, 8.8 | 3.5, 3.5, 3.1 | The same |
| Trees are local, under load | | 9.5, 10.0, 7.8 | |
| 80% of the usual rate | 9.9, 12.0, 10.0 | **16.9, 16.9,** 11.4 | 1.5 times the trees: met once in three |
| Whole, without load | As the first answer | 10.6, 9.7, 8.4 | 1.3 times plain: met |
| Whole, under load | | **17.1, 16.7, 14.3** | Missed |
| GB fetched | 3.1 | 3.3 | |

At this size, a plain restore reaches full speed sooner. Payments and the filler compete for the same cores, and each page that a payment fetches costs a request to every run.

Five nodes ran once, with 0.5 GB and 2,000 payments a second. They saved a write after 2.4 s, had 80% of that rate after 4.7 s, and were whole after 8.0 s, having fetched 2.9 GB. A plain restore and four clones took 4.4 s.

A read-only copy answered after 2.0 to 2.4 s and 118 MB, by estimate mostly the log past the last run, which the command and the node each read. With another end of the log that was 39 MB.
1,000 random rows took 48 MB more, and 29 to 34 s, since one statement looks its keys up one after another.

[A later entry](reads-beside-a-fill.md) has newer figures. A repository of 2 TiB was not run. The node's own part at 2 TiB, on ext4, is 0.8 s: laying out the files, leading, and reading a page from a stand-in.

## Options

Only the chosen ones were built, so the reasons are arguments.

| Question | Chosen | Other |
|---|---|---|
| What says that a page is absent | It has no version. Versions are already durable in step with the redo pointer, kept twice, and their loss is noticed | A bitmap: all of that again. A mark in each version: writing 4 GB before the first answer at 2 TB |
| Where it is fetched | In the page files' one read, which then finds it on disk. Backups, copies and comparisons needed no change | Into the frame alone: it saves a sync, but a clean frame could then leave, and patches would lack their base |
| A standby's pages | The same origin, and the log since | A clone through the primary: it saves writes at once too, but cannot lead until it is whole, so those writes would depend on one disk |
| The pin | One for the shard, released by any member that sees all whole | One for each folder: no asking, but every lost disk leaves a pin for ever |
| A failed fetch | Always `kIo` | Its own code. `kCorrupt` would mark the node unusable, and `kUnavailable` from the meta page means "format a new database" |
| A read-only copy | A lone primary that refuses writes and does no clean-up | A standby without a primary: a new role, and it could not store a password of its own |

A whole node tests one flag when it reads, writes or allocates a page in its files, and nothing when it finds a page in its cache.

## Wrong guesses

- **Space could be taken as pages came.** Trees come before the values between them, so 2 GB ended in 136,117 extents of ext4, and took 75 s to delete. Taking each 8 MiB when its first page arrives gave 251.
- **The nodes that fetched would release the pin.** In one simulated run of 178, all three lost their disks before they were whole together. A clone now learns of the pin too.
- **A frame's load was the place to wait.** A second session waits for that frame without hearing a cancel, so with a hung repository each would have waited out those before it. Pages are now fetched before a frame is claimed.
- **A standby could treat a failed merge as before.** It closed its cache and reconnected many times a second while the origin was away. Its replay now waits.

## How it was tested

The simulator runs its usual acts on a shard whose fillers are held back, with faults of the origin besides. 308 seeds passed. With the sync before a fetched page's version taken out,
20 seeds still passed: that takes a power cut soon after a fetch that fell within a checkpoint's syncs. So that rule rests on its argument.

## What is left

- On a shared disk, the node was whole after 13 to 15 s, where one plain restore took 6.8. Each batch is synced, and values are written as background work. Neither cause was isolated.
- Each standby fetches everything itself. Where they share a link, five nodes take five times as long.
- A node whose origin is lost for good does not turn to a whole peer by itself. `resync` does that.
- The command reads the log past the last run only to learn the count of pages.
