# The repository: archive, backup and restore

All figures are from one 32-core virtual machine that other work kept overloaded (load average 20 to 90), one
run each unless noted. Speeds varied by a factor of two between runs, and processor seconds by much less.
`bench/micro/repo_speed.cpp` and `bench/backup.py` repeat most of them. 2 TB was not run.

## Finding the archive's end

Uploads must run in parallel to reach 600 MB/s, so a crash leaves holes at the end. A restore has to tell such a
hole from a lost object, and a new primary must find the end without listing a day of chunks, which is three
million at peak. These options were reasoned about, not measured:

| Option | Why not |
|---|---|
| A head object, overwritten | A deposed primary can overwrite it, and MinIO's `If-Match` is unsound |
| One folder for each timeline | A deposed primary and its successor both write there, so no single listing shows the longest reach |
| Folders by log position | A quiet shard puts weeks of one-second chunks into one |

Each archiver has a folder of its own, in batches of 2,048 chunks, and each chunk's name says how far the archive
was whole when it was cut. The guess that this was enough was wrong: a test showed that losing one of the last
two chunks looked like an unfinished upload. A marker now confirms the end when the log goes quiet.

## Compression

1 GiB of log, in processor seconds for each GB archived:

| Data | Setting | Processor | Backup's size |
|---|---|---|---|
| Text | None | 0.81 | 100% |
| Text | zstd 1 | 2.80 | 14.6% |
| Text | zstd 1, encrypted | 3.28 | 14.6% |
| Text | zstd 3 | 4.35 | 16.4% |
| Random | zstd 1, every block tried | 0.92 | 100% |
| Random | zstd 1, skipping after a block that saved under an eighth | 0.70 | 100% |

Level 1 with skipping is the default. Level 3 was worse in both respects on this data. A backlog was archived at
770 to 1,640 MB/s, and read back at 1,660 to 5,350 MB/s.

## Restore

This was replaced by [sorting the log](sorted-restore.md).

A restore of 1 GB of accounts and 200 MB of ledger log sat at 99% for most of its time. The pages were written,
read back at random for replay, and written again by one thread. In seconds, with a 4 GiB cache:

| | Ledger | Receipts: 1.6 GiB of pages, 1.2 GiB of log |
|---|---|---|
| Pieces to the files, one thread checkpoints | 3.5 | 5.1 |
| 16 threads checkpoint | 2.2 | 3.8 |
| And pieces go into the cache, to be written once | 1.2 | 2.5 |

The last is what runs, unless there is next to no log. Sorting edits by piece and applying them outside the cache
might be faster still, but would be a second replay.

With a 256 MiB cache both restores took 17 s. Two attempts from this side failed:

- Having eviction write a page's dirty neighbours too made no clear difference: 17.0 and 18.1 s against 17.2 and
  19.1 s on the ledger.
- Keeping deferred edits without a frame, a separate change to the loader, brought the two to 1.9 and 5.3 s. Giving the
  restore twice the room for them and sweeping in parallel rounds was slower, 2.3 and 7.0 s, and was dropped.

Replaying log that only creates pages ran at 320 to 520 MB/s, far below the rate at which the archive is read.
That is the next bottleneck.

## Yielding to commits

[A later entry](backup-pace.md) has the measurement that this asks for.

A backup reads and writes 1 MiB at a time with direct I/O, on half the cores and at most eight. Lowering its
threads' priority showed no gain. At 6,000 commits a second, the median p99 of nine alternating backups was 16 ms
at normal priority and 30 ms at nice 10, against 20 ms between backups: the noise was larger than the effect. It
stays at normal priority, since a preempted reader holds a page's latch. Measure this again on a quiet machine.

## Beside PostgreSQL 18

The same 4 million rows, 1.15 GB, with no load. PostgreSQL ran `pg_basebackup` with zstd 1 on eight workers, and
its restore was `tar` and a sync. The S3 rows are from an earlier run, against MinIO on the same machine.

| | Backup, s | Restore, s | Stored, MB |
|---|---|---|---|
| PostgreSQL, folder | 2.65 | 7.03 | 255 |
| Folder | 0.93 | 0.96 | 274 |
| Folder, encrypted | 0.93 | 0.92 | 274 |
| S3 | 1.70 | 1.00 | 274 |
| S3, encrypted | 1.28 | 0.85 | 274 |

After 0.2% of the rows changed in one range, an incremental read 0.30% and stored 0.21% of what the full one had.

## A second reading

The code was read again beside the documentation of S3 and of the file calls. Each of these but the last has a test.

| Found | Now |
|---|---|
| An incremental checked only its parent's manifest, so it was complete on a chain that had lost a piece | The chain's pieces and their sizes are checked before and after; a broken chain gives a full backup |
| A restore to a time skipped all log before a backup that ended earlier, by the clock of that backup's node | That is only a hint, and the search goes back by the log's own times |
| Expiry wrote before it removed, so it failed in a full repository | Without room it removes the plan in place of writing a mark |
| Three seconds of S3 errors ended a restore of hours | It waits two minutes |
| Expiry aborted any old upload under its prefix | Only those under `log/` and `backups/` |
| A check for conditional writes that got no answer counted as passed | It fails |
| A listing with a token and no `IsTruncated` ended early | It goes on |
| `posix_fallocate` writes to every block where the file system cannot allocate, as on older NFS | The folder store only hints at the size. NFS was not run |

Each of 19 objects was then flipped, halved and emptied in turn, in a folder and in MinIO, plain and encrypted.
`backup verify` failed and named the object all 228 times.
