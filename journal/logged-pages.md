# A page that one record filled stays in that record

**Problem.** Every node wrote a 7 KiB receipt twice: to its log, and later to a page, scattered, by way of the cache. [Of two prototypes](large-values.md), the one
that left values in the log won. But it needed a new record, a ledger of live values, and a change to every way of copying a node.

**Choice.** The same idea, one layer lower. A page's version is already the end of its last record. If that record cleared and filled the page, it *is* the page. So the
version gets a mark, *logged*, in place of a write, and [the log keeps the record](collecting-kept-log.md). The stream, the archive, backups, `compare` and rewinds
see the same records and pages as before, and 0.4.0 can be in the same shard. [Why it is correct](../src/pages/README.md).

**Finding.** Appended receipts cost a quarter fewer bytes. Replaced ones cost as many bytes as before, in a sixth fewer transfers. A rejoin is faster.
**A full backup from a busy disk took more than three times as long,** and that is not cured.

## Measured

A quiet 32-core EPYC ran the commits just before and after, in turn, three times each: `bench/values.py disk`, flat out, with 1,000,000 accounts, 512 MiB of cache and a
`redo_distance` of 1 GiB. Each receipt had been replaced three times on average, and phases took 7 s. Neither build had compressed pages. The collector's budget was raised afterwards.

| For a payment | Replaced: before | After | Appended: before | After |
|---|--:|--:|--:|--:|
| Rate | 25,343; 25,545; 22,444 | 30,214; **23,603**; 29,235 | 26,241; 29,489; 26,003 | 30,829; **27,870**; 37,971 |
| p99, ms | 41; 34; 33 | 28; 35; 29 | 32; 29; 32 | 29; 30; 22 |
| KB read + written | 16.2 + 19.4 | 21.7 + 14.7 | 16.2 + 19.4 | 16.0 + 11.2 |
| Transfers: reads + writes | 1.97 + 0.91 | 2.13 + 0.27 | 1.97 + 0.32 | 1.95 + 0.28 |
| The primary's µs | 180; 170; 195 | 172; 210; 170 | 212; 174; 195 | 180; 198; 150 |
| Pages and kept log, GB | 3.6 to 3.7 | 3.6 to 3.8 | | |

The bytes are medians, and varied by 0.4 KB at most. The rates overlap, so trust the bytes more. The floor for writes is the log itself, 8.3 KB. The books and 25,000 receipts were right
on every node in the three runs after. Two of the runs before met their time limit in those checks.

The whole disk rig ran once with each, at 20,000 a second. That machine was slow: the same rig had rejoined in 6 s on another.

| | Before | After |
|---|--:|--:|
| Top rate | 22,892 | 26,281 |
| Rejoin: s; GB through the disk | 14.5; 17.1 | 8.4; 11.2 |
| p99 when quiet, and in the rejoin, ms | 24; 25 | **58; 545** |
| The machine's µs, with four nodes' files in memory | 509 | **635** |
| Full backup: s; rate held; p99, ms | 14; 18,876; 843 | **48; 17,621; 5,991** |
| Its checks | Passed | Not finished: the backup used up the time limit |

None of the three losses was isolated. These are the likely causes.

- **The backup** goes by page numbers, and replaced values lie in the order of time. So each takes a transfer of 12 KB, where 32 pages shared one. `compare`, the background check and
  the source of a resync read in the same way. [A later trace](disk-at-peak.md) bore that out, and weighs reading them in the order of their positions.
- **The machine's time.** A kept segment is not recycled, and in memory a fresh one must be cleared.
- **The p99.** The new primary's cache holds no values, and the collector began in those phases.

## Options

None of the options that lost was built, so these reasons are arithmetic.

| Question | Chosen | Other |
|---|---|---|
| Finding a record, when the version gives only its end | Search backwards for a header that reaches that end and verifies. A value that ends with a forged record is written in place | An index for each segment: a second read, and a scan of the log after a crash. The length in the version: there are no bits left |
| The mark | One bit of the count of falls | A bit of the position would halve a shard's life, to under three years at 400 MB/s |
| Who is alive | A pass over the versions, which are in memory | Counts for each file, which must be stored, or else rebuilt by that pass |
| The ceiling | Raised once, when versions are synced | At each mark, as for a write: two syncs in each batch of replay |
| A logged page's place | Taken as the file grows, and given back in runs, in a twentieth of the time | Growing sparsely: every extent of leaves would then take its space by itself |
| Which page a value takes | The lowest free one, in extents for values alone | Runs, with a fifth of gaps. A free logged page is alive until it is reused, so gaps would be moved again and again |
| Restores, resyncs and rewinds | Write values in place. Those places come back as the values are replaced, so for a while both take space | Writing kept files: a second way to make them |
| `restore --reuse` | Writes the logged pages that it keeps in place, before the log goes | Keeping the files through a restore that may be resumed under another history |

## Wrong guesses

- That a layer so low would leave backups untouched. Their contents are, and their speed is not. Neither prototype had a backup that read values, so neither showed it.
- That fewer writes would mean fewer bytes when values are replaced. The collector's reads take all of that back.

## How it was tested

The simulator replaces large rows that every reader checks, with segments of 64 and 256 KiB. Its first 80 seeds kept 13,896 segments and made 2,108 collections.
Those, 2,058 more, and 150 with rollbacks all passed.
