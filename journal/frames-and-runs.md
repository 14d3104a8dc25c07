# Any page of any moment, by a few ranged reads

**Problem.** A page of a past moment cost its whole piece of 8 MiB, and all log since the backup: 1.2 TB for each hour at peak. One checksum and one tag covered each object.
A restore cannot serve while it fills on those terms, and [a rollback](rollback-as-a-rewind.md) read that log once for each `cache_size` of pages.

**Choice.** Large objects are sealed in frames, and a piece keeps its trees before its values. The archiving node stores each 64 MiB of log as a run of net changes, and merges 32 runs into one,
at lengths of 2 GiB, 64 GiB and 2 TiB. A reader makes its own runs of whatever log has none, so there is one way to a page. [Why it is correct](../src/repo/README.md).

## Measured

`bench/on_demand_pages.py`: one node, MinIO in memory, encryption without TLS, and a relay that adds 20 ms. All shared four cores of a crowded machine, so bytes and requests say more than times.
The ledger had 800,000 accounts, about 2 GB, and 300,000 payments after its backup. **20 GB was not run,** and no run longer than 2 GiB was made.

| Three readings | Seconds | Requests | MB |
|---|--:|--:|--:|
| Plan | 0.58 to 0.61 | 23 | 0.5 |
| Open, with nearly the longest tail of raw log | 0.32 to 0.47 | 25 | 67 |
| 20 random pages in turn | 1.41 to 1.47 | 120 | 2 |
| 1,000 random pages, 32 at once | 3.9 to 5.3 | 4,370 | 63 |
| All trees, without writing them | 2.4 to 2.7 | 640 | 187 |
| All values | 3.3 to 3.9 | 610 | 4,196 |
| *Once:* a read-only copy starts, and so opens twice | 1.8 | 115 | 136 |
| One statement reads 1,000 accounts from it | 31 | 5,305 | 27 |
| Another reads 1,000 receipts | 81 | 5,017 | 97 |

Both answers were right. A statement meets its pages one after another, so it pays 30 to 80 ms a row. Values cost a fill as many bytes as a plain restore: live ones lie so close that it reads across the dead.

## What it costs

Processor time of the archiving node, from `perf` at 6,000 payments a second. Its sessions took 85 to 90 µs a payment meanwhile.

| For a payment | µs | Stored |
|---|--:|--:|
| Archiving in 0.4.0 | 12.4 | 8.4 KB |
| Archiving now | 10.3 to 12.6 | The same |
| Sorting each chunk's edits | 3.5 | |
| The shortest runs; half of it is zstd | 5.1 | 220 B, or 2.6% |
| One merge | 3.7 | Up to as much |
| All runs, with three merges, by arithmetic | 20 | Up to 10.5% |

That is 0.8 of a core at 40,000 a second, on a standby. The top rate was not measured. **Log without large values fares worse.** Loading the ledger left runs of an eighth of its log at the first length,
though most of that log was receipts. Where there are none, each length may take as much as the log. A length only comes about once so much log is kept.

Sealing alone, for 8,441 bytes that do not compress, in three alternating runs:

| µs | Whole | Frames |
|---|--:|--:|
| With a key | 4.80 to 4.90 | 4.60 to 4.67 |
| Without | 0.99 to 1.06 | **1.36 to 1.46** |

With a key a raw frame is encrypted straight from its source, and OpenSSL's AES is most of what is left. Without one, a frame has its own CRC beside the object's.
That one stays, so that 0.4.0 calls the object too new and not damaged. An upload to S3 now takes one pass of CRC less, which saves about 0.2 µs.

## Options

| Question | Chosen | Other |
|---|---|---|
| Where a run ends | At multiples of its length, so any node carries on and makes the same run | By the minute: a tail of 20 GB at peak, and a list to agree on. Not built |
| Where the log comes from | The chunk that was just uploaded; the archive only for what did not fit in memory | Always reading it back: 340 MB/s more on the link. Not built |
| Which runs to ask for a page | Each part lists its pages, in about a byte each | A Bloom filter is as large, and cannot answer for a range. Not built |
| A run's frames | 8 KiB | 32 KiB: 3% smaller and about 0.5 µs cheaper, but 115 MB for 1,000 pages, not 71 |
| How a fill reads runs | All threads share zones of 16 MiB of changes | A small zone for each thread: 1,540 requests for the trees, and 2.8 to 4.3 s |
| A run that begins before the backup | Used, so no log is read at that end. Expiry removes it with its first log, and shorter ones stand in | Keeping it: deleted rows would outlive their backups by up to 2 TiB of log |

**No light backups.** This is arithmetic, at 2 TB and 1 GB/s. The trees are 115 GB in the repository, and 500 GB for the node to write, which takes eight minutes whatever their source.
Runs add at most 32 GB for each hour of peak, so for twelve hours the link is not the limit. After a whole day of peak it takes fifteen minutes. Hourly light backups would save seven of those,
for another 10% of upload, an hourly read of the trees, and a third kind of backup that expiry and verification must get right. An incremental backup bounds the same thing.

## Wrong guesses

- That a run would cost 6 µs in all. The first length costs 8.6, and each merge reads and compresses it all again.
- That sealing had much to give. The copy that it lost was a twentieth of it.
- That three runs at once would do. At peak five a second are due, and each waits for three puts. Now up to eight are made, within 256 MiB.

## What is left

- A fill holds 16 bytes for each value that is newer than the backup: 3 GB if all were replaced at 2 TB.
- A page that is read on demand also fetches the backup's copy, to save a round trip. For a replaced value that is 32 KiB wasted.
- A merge that is interrupted begins again. A run that was left out, or was lost, is not made later, and nor are the longer ones over it.
