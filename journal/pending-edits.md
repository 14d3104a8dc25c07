# One store of pending edits

**Problem.** Deferred edits, shelving and patches each answered "what does this page lack on disk?". Their caps were fixed, lay beside
the cache, and happened to fit 10 GB. Each checkpoint stored all patches again, a start read them all before it replayed, and an edit could
bounce between a frame and a chain, so every search needed a listener. In the scale model (`bench/scale_model.py`: 115,000 cold leaves, 16 MiB of cache) a standby
moved 75 KB for a payment whose log is under 1 KB.

Figures are from one machine of 8 cores that also ran the primary and the clients. Its rates wander by a third from minute to minute, so trust the counts.

## The design

A load applies a page's edits and leaves them, so the frame is clean, and a change moves one way. A checkpoint appends only what is new.
The edits of 32 neighbouring pages share a buffer, and are merged together. Their memory comes out of the frames.

## What each step gave in the scale model

One run each. Transfers include the log's flushes, which are about half a transfer for each payment at these rates.

| For a payment | Standby: reads + writes | KB | Primary: reads + writes | KB |
|---|--:|--:|--:|--:|
| 0.3.0, with 8 MiB of deferred edits and 4 of patches beside the cache | 1.03 + 2.57 | 75 | 4.44 + 4.51 | 82 |
| One store, a fixed quarter of the cache (2d82b2e) | 0.90 + 2.47 | 67 | 4.81 + 3.53 | 75 |
| A fixed half | 0.59 + 2.41 | 68 | 5.24 + 3.14 | 77 |
| A standby takes up to three quarters | 0.74 + 2.07 | 58 | | |
| A page with four times the usual edits is merged alone | 0.40 + 1.17 | 32 | | |

The last step was the surprise. We had sized everything for 4.4 edits of 70 bytes. But the half of a leaf that stays behind in a split is one
edit of 3 KB, and those were three fifths of all bytes. Each waited for its whole zone, and made that zone look ripe. Merged alone they cost two
transfers for forty payments, and the store holds 73,000 leaves.

Alternated, with the new eviction too (c38b8f0):

| | 0.3.0, two runs | Now, three runs |
|---|---|---|
| A standby's transfers | 3.68, 3.79 | 1.48, 2.02, 1.85 |
| Its KB | 76, 77 | 31, 33, 33 |
| Its processor, µs | 174, 183 | 100, 159, 132 |
| Its memory, MiB | 220, 222 | 294, 295, 303 |
| The primary's writes | 4.55, 4.62 | 3.57, 3.65, 3.64 |
| Its KB | 84, 86 | 68, 74, 72 |
| Payments a second | 3,040, 3,110 | 5,282, 3,342, 4,276 |

The standby's memory does not seem to leak: with a quarter of the accounts it was 222 MiB after 15 s and 232 after 50, against the primary's 207. The
difference lay in the heaps of its threads, which keep what the zones' buffers freed. The 295 MiB were not looked at again.

## Options

| Option | Outcome |
|---|---|
| All edits in memory, and files only for a restart (chosen) | A miss is always one read. The gain ends where the memory holds less than about one edit for each cold leaf |
| Edits in files by zone, read at a miss or a merge | By arithmetic 17 KB and 0.4 transfers on a standby, whatever its cache. But each first miss takes a second read, so a new primary at 2 TB would make twice the reads for some five minutes, and reads are what limits it. Not built |
| A sweep on the primary | It must read what it writes. Writing a page while a miss has it in memory is free of that, so the primary does so, at a length of chain that falls as memory fills. Its merger stayed idle |
| More memory for a primary's edits | At a half, inner nodes left the cache, and reads rose by as much as writes fell. It keeps a quarter |
| Exact bytes instead of blocks of 16 | About a third more pages for a primary. Not built; the blocks were 64 bytes before |

**So the primary is far from one write for a payment.** With 4 MiB it holds edits for 30,000 of the leaves, and writes the page at three misses in four.
One write would take three edits for each leaf, or 25 MiB: more than the model's whole cache.

## Catching up

A standby was killed under load, and started again from a copy of its folder. The time runs from its start until it has replayed what was saved.

| MB/s of log, and seconds of processor | 0.3.0 | Now |
|---|---|---|
| 1.2 GB without receipts, 2 GiB of cache | 334 (16.1), 387 (16.1), 463 (13.7) | 592 (9.6), 647 (10.1), 602 (10.6) |
| The same with 256 MiB | 346 (13.3), 245 (17.2), 351 (14.2) | 170 (17.5), 342 (13.3) |
| With receipts, 2 GiB, one run each | 491 (24.4), for 5.8 GB in 11.7 s | 557 (17.0), for 4.3 GB in 7.8 s |
| Its own log, of that; the most that the redo pointer trailed | 2.7 GiB; 4.4 GiB | 1.2 GiB; 2.0 GiB |
| Bytes through the disk for each, until it was current | 1.9 | 2.2 |
| A payment's µs on that standby before it was killed | 39 | 40 |

With 256 MiB nothing was gained: every leaf gets a page's worth of edits, so both versions read and write them all. The process then took about 690 MiB, against 712.
The log's ring and its reader account for 192 of that.

With receipts this machine's disk is the limit. It gives `fio` 1.2 to 1.8 GB/s, and a catch-up moves about that with its source's reads.
So what is left is to move less. Steps now aim at a quarter of `redo_distance`, which is cheap since each stores only what is new. On this crowded disk
they give way until they are late, and the pointer trailed by 1.2 GiB all the same.

**What failed.**

- **Workers that write large values at once** (2d82b2e), to spare eviction and keep the page in the processor's cache. They spent 70% of their time
  waiting for the control file, since the ceiling followed what was replayed. With that mended they waited for the disk. On separate machines replay fell from
  600 to 1,000 MB/s to 300 to 450: a cold cache of 2 GiB is a fine write buffer, and we had thrown it away.
- **Workers that read busy pages themselves.** The first such read waited for the patch files, so replay started 1.5 to 2.5 s late though it needed none of them.
- **A hard bound with whole steps.** Replay stopped for 4.5 s at `redo_distance`, while one step wrote 1.5 GB. Late steps now begin at half the
  distance, and each takes a sixteenth of it. The worst of three rejoins on separate machines still lost 3 s at the bound, as the pointer had not
  moved in the first five. Early steps wait for the patch files and give way to the log; making them urgent is untried.
- **Dealing edits by page, not by zone.** 234 against 170 MB/s with 256 MiB of cache, and 493 against 592 with 2 GiB, one run each. Zones stay.
- **Less care for the log's flushes, or eight workers,** changed nothing beyond the noise with receipts: 332 to 370 MB/s.
- **Skipping an edit that the page's note says is on disk** was not built. After a power cut a stored note may be ahead of its page.

## What it costs

- **Start.** 255 MiB of edits were 321 MiB of files, and took 2 s of processor and 1 s of waiting on a crowded machine. Replay runs meanwhile, and reads wait. It grows with the
  edits' memory.
- **A rewind** that lists discarded rows reads the files once more. A catch-up by pages must copy every page that has edits, so it is chosen less often.
- **A new primary** starts with the frames that it had as a standby, which may be a quarter of the cache. They come back as its misses write the pages.
- **A requested checkpoint,** or one on a disk that is short of space, reads and writes every page that has edits.
- **An idle page** is written only once its edits have been repeated in the files for as many bytes as the page has. That may take hours.
- Backups and scans apply a page's edits as they read it, as before. Not timed.

## What a second reading found

The simulator had passed hundreds of seeds with all of these. Each needs two things to meet on one page. `tests/pages/overlap_test.cpp` has the cases.

| Fault | Cause | Now |
|---|---|---|
| A page beyond mending, after two crashes | Replay starts before the stored edits end, and repeats them. A page loaded halfway kept the repeated half, and replay passed over the rest. Applied to a torn page, that half put old bytes back | Loading forgets every edit that it passes over |
| The same, after one | The writer took an equal position for an unchanged page. A torn page takes every edit, so replay could mend it during the write and arrive at the same position | A torn copy is compared by its bytes |
| A changed page missing from an incremental backup or a catch-up | The search skipped a dirty frame that it could not pin. An eviction that is about to fail holds it so for a moment | It looks the page up, which waits for that |
| A sound page reported as damaged (by reading; no test) | Replay asked whether the page was torn before it took the latch under which a load ends | It asks under the latch |
| A wait for a frame that only the next miss would end (likewise) | The edits gave memory back between the check and the wait | The waiter always wakes the evictor |
| An incremental that read 41 of 47 MB | After a restart, pages that were never written have no exact note. They all counted as changed once any write had raised the ceiling past the parent. Raising it less often only hid that | A dirty frame speaks for its page |

Our first guess for the last was lost notes. The node had in fact stopped with too little log to be worth a checkpoint.

## What a third reading found

| Fault | Cause | Now |
|---|---|---|
| An old value served in silence, after two crashes | Replay rebuilt a page from the record that cleared it, and wrote it halfway, before a spill had dropped its stored edit. After the next crash a load put that edit on the older page. If all that lay between replaced values that end in their own CRC32C, the checksum matched, and replay passed over the lot | Replay applies every record that clears. The writer compares bytes for a page that recovery may take back |
| A disk that stayed full | A spill that ran out of space kept what it had taken | The file is cut back to what counts |
| A sound primary marked `unusable` (by reading; no test) | It took any failure to read the patch files for damage | Only damage counts, as on a standby |
| A replay worker deaf to a stop (likewise) | It took its stop token only if the edits were full at a first look | It takes it in the loop |

For the first, loading a page before replay clears it would also do, but replay would then wait for the patch files. That was not built.

## The primary's share of the cache, on five machines

Flat out without receipts on 8.7 GB, on `414d4ab`; two rounds of 15 s, in turn. The counts repeat, and the rates do not.

| | A second | Reads for a payment | Writes |
|---|---|--:|--:|
| 0.3.0: 2 GiB, and up to 384 MiB of edits beside it | 59,400; 59,600 | 0.90 | 0.10 |
| 2 GiB, with the edits inside | 54,300; 56,200 | 1.15 | 0.17 |
| The same with `edit_memory = 64MiB` | 52,500; 46,700 | 0.83 | 0.49 |
| 2 GiB and 384 MiB, with the edits inside | 71,900; 58,500 | 0.84 | 0.15 |

So the extra reads come from counting the edits inside `cache_size`, and at equal memory they are gone. A smaller share only turns them into writes, so the quarter stays.
