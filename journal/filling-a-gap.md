# Filling a gap

## Problem

A node that [serves first](serve-first.md) was whole little sooner than one that replays, and its readers and the payers waited five to ten times as long as usual.
The primary sent the whole fill, and nothing paced it. In [one drill of three](drill-0.7.0.md#the-failed-run) the node never caught up.

## The failed drill

Its logs are lost, so the cause is inferred from what it printed, and from a simulation.

- The node took logins, so it had been current. [The deadline](rejoin-deadline.md) let go of a standby for good at that moment, and a node that leaps is current before its fill begins.
- The fill then shared the disk with the live log, and the node limped. Flow control excuses a standby that limps, and one that is far behind. So nothing held writes back.
- The other four nodes had 13.5 GiB of kept log each. Their budget is 14.5 KiB a record, so that is about 950,000 records: the 500,000 receipts, and 11 s of replaced ones.
  A standby that is read may hold clean-up back by 10 s. So that is a result of the lag. The returning node's own collector was not the cause, since its files were not in memory.

Simulated disks can now have a bandwidth. In `RejoinDeadline.OnASlowDiskAFillGivesWayToTheLogAndEndsInTime`, a node with 7 MiB/s fills 39 MiB beside 5 MiB/s of log.

| Change | Why |
|---|---|
| Pages that are lacking count as backlog, and those that are copied as intake. A rejoin lasts until the node is current and whole | One formula then serves with and without a gap |
| A standby that flow control has excused begins a new rejoin | Otherwise one long stall leaves it to no rule at all |
| After each batch the fill waits for replay, and sizes the next so that both take 200 ms | The log can fall behind without bound, and the gap only shrinks. The fill no longer makes its own node limp |

The two rules stay apart. Flow control keeps a lag within seconds, and the deadline works a backlog off in minutes. They share only the excuse.

## Options

| Option | Verdict |
|---|---|
| Standbys send pages, and the primary confirms them by digests | [Slower than the primary alone](serve-first.md#measured) |
| **Standbys outside the sync set send them, unconfirmed** | Chosen. A standby that serves could be elected at any moment, so its pages are trusted already. Readers' misses still go to the primary, which has the most in memory |
| No sync for each batch (c0416b98) | It would be safe for the fill's own writes of pages that changed after the gap's start, since a crash has those listed again. Not needed now: those syncs were for large values |
| **A large value comes as its record, and goes into a pack** | Chosen. It is read and written in order, stays logged, and leaves no place to give back later. A record that the node has kept is not fetched, even after a crash |
| Skip values that are free | Not built. A free page is still the same on every node. Those that replay has replaced are skipped, and so are those that it is about to |

## The argument

The [earlier one](serve-first.md#the-argument) needs two things of a source: it has applied *C*, and under this node's history. A primary closes its cache when its role ends, but a standby keeps its cache under the next primary.
After an accepted loss it could thus send pages of another history. So it is asked for its history again after each answer.

A page becomes logged here only if its source has no frame with a change, no pending edit, and an exact logged version. It looks in that order, which is the way that a change moves.

- The record is verified here by its own checksum, and is in a synced pack before any version names it.
- The pack is installed, and the versions are set, while no collection runs. If one has taken those positions meanwhile, the pages are copied.
- A page with a later pending edit is copied too. One that replay has cleared has left the gap, under the same latches.
- The version is past the gap's start, so a crash has the page listed again. It is before the redo pointer, so a rollback to before it looks at versions, and takes the page back.

## Measured

`bench/rejoin.py` in turn with 0.6.0, on 32 cores that ran nothing else: five nodes, 2 million accounts, 40,000 payments a second, 10 s away. The gap was 4.4 to 5.1 GB of log.
The payers kept their rate, every read was right, and all nodes' books and pages agreed afterwards. The changes were measured only together.

| The node | Program | Serves, s | Whole, s | Its readers' p99; usual, ms | Payers' p99; before, ms |
|---|---|--:|--:|--:|--:|
| On the disk | 0.6.0 | 16.0 | 16.4 | | 47; 1,654 |
| | This | 1.14 | 7.9 | 10.9; 5.3 | 59; 639 |
| | This | 1.25 | 7.7 | 10.0; 4.6 | 13; 6.5 |
| In memory | 0.6.0 | 4.8 | 5.1 | | 47; 5.9 |
| | This | 0.43 | 4.3 | 67; 4.3 | 66; 8.0 |
| | This | 1.61 | 5.5 | 281; 3.8 | 289; 5.6 |
| | This, by edits | 1.15 | 7.9 | 148; 3.5 | 219; 6.0 |
| | This, by edits | 3.46 | 12.9 | 957; 4.6 | 456; 163 |

Where the payers were slow before, they had a backlog, as from when the node with the disk led. The last three rows are one run, during which the host withheld 43 core-seconds.

**On the disk it is whole in just under half of 0.6.0's time, and its readers wait about twice as long as usual. In memory it misses every target.**
There nothing slows the fill but replay, and all five nodes share the processors and the kernel's allocator of memory. That is a guess, since no profile was taken.

In the two rounds by edits, the changed pages were just more bytes than the log, but two thirds of them were large values, which come either way. Those no longer count in that choice.

With that change, one shard went through 17 rounds in memory, all by pages. The payers kept their rate and every read was right, but **the machine then ran out of memory,** so books and pages were not compared.
Each round adds a million payments, and what was copied grew from 3.8 to 6.9 GB. The benchmark now takes a new shard after five rounds; twenty have not been run that way.

| Rounds | Serves, s | Whole, s | Readers' p99, ms; usually 3 to 5 | Payers' p99, ms; usually 6 |
|---|--:|--:|--:|--:|
| 1 to 5 | 0.28 to 0.60 | 3.4 to 4.3 | 16 to 52 | 14 to 28 |
| 6 to 17 | 0.67 to 2.26 | 4.1 to 7.4 | 29 to 496 | 17 to 405 |

Why the later rounds hurt the payers so much more is not known.

**Roofline.** 3.5 GB are copied: about 2.2 of records, and the trees. A link of 25 Gbit/s takes 1.3 s for that beside the live log. A disk that writes 1 GB/s has 0.66 left, and takes 5.3 s.
The fill itself ran for about 6 s on the disk, and 3.2 s at best in memory. So 2 s takes fewer bytes, or a disk of 2.5 GB/s.

## Wrong guesses

Each of these made the simulated node miss its deadline, or fall seconds behind.

- **A rejoin is over when no page is left.** The last syncs took 3 s on a disk that the released writes had filled again. The node now reports one page until it is whole, unless it waits for the archive.
- **A batch may grow by a quarter after each prompt one.** Eight threads end at once, so that was sixfold in a round, before any delay showed.
- **A longer turn would use the slow disk better.** With 300 ms, six seeds of twelve still missed the deadline, with writes at the floor throughout. A slow log has its new segments filled with zeros, so
  it was written twice until old ones came free. A node that catches up now leaves that out, and sixteen seeds of sixteen pass.
- **Each thread may take 512 pages, and pace them.** At the end one thread was left, with the smallest batches.

## Not done

- If a fill is slow for a reason that the log has no part in, such as its source, writes are still held for it, within the floor and twice the deadline.
- A node that limps with its fill at rest holds nothing back, and may never catch up. `status` calls it late.
