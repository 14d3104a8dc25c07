# A large value written once, to its page

A prototype and a design. Neither is in the product. The code is [prototypes/value-in-page.patch](prototypes/value-in-page.patch),
which names its base commit, and `TIDELINE_VALUES=page` turns it on.

## The problem

Every node writes a 7 KiB receipt twice: to the log, and later from the cache to its page. That is 16 of the 20 KB that a
primary writes for a payment, and a node that rejoins also reads it back in between. One cure makes the log the value's home, and needs a
collector. This is the other: the value goes to its page with the log's flush, and the node's own log holds a reference. The stream
and the archive still carry whole records.

## What was built

- The primary builds a value's record in the log's ring, with no frame.
- Each node's flusher packs the log into frames without the values. It sends them and the value pages in one submission, and syncs both.
  Only then is the log flushed. Beyond 128 values, four threads help.
- A reader behind the ring gets whole records, put together from frames and pages. Replay reads no value, from the ring or the disk.
- A freed page rests for 64 MiB of log, so that standbys have replayed its release, and until no member or archive needs its value's record.
- A standby that has not replayed that far, or has the page in its cache, keeps the record whole.
- A value takes the longest run of free pages in the next 16 extents.

The whole drill passes at a small size, with its backup, `compare` and restore. `bench/values_crash.py` replaces values that carry their own
hash while it kills the primary or all nodes, six times. Two of those were rewinds of unsaved values. No read and no restored value was wrong, in one run.

## What it gains

**It saves 7 KB of the 20 that a payment writes. Flat out, it saves a fifth of the write transfers and a tenth or more of the processor time; singly, little of either.
A rejoin moves 1.7 bytes for a byte of log, not 4.1.**
It does not touch the two leaves that a payment reads, which are then over half of the bytes and nearly three quarters of the transfers.

**It was not run on a quiet machine, or on a disk of its own.** So its top rate is not known, nor what the second sync adds to a commit.

### On a crowded machine

Three nodes and 64 clients shared four cores with other work, so rates say nothing, and times little. The primary had a loop device of its own, so bytes
and transfers are exact. The size was a tenth of the rig's: 200,000 accounts and 104 MiB of cache, with a rest of 16 MiB. Every receipt had been
replaced four times on average. Three runs each, in turn, of `bench/values.py disk`.

| For a payment | | KB read | KB written | Writes | Primary, µs | Standby, µs |
|---|---|--:|--:|--:|--:|--:|
| Eight in a round trip | Cache | 17.4 to 17.6 | 19.4 to 19.6 | 0.98 to 1.00 | 112 to 116 | 36 to 39 |
| | Page | 16.9 | 12.4 to 12.5 | 0.78 to 0.82 | 96 to 101 | 27 to 31 |
| The same at 8,000 a second | Cache | 17.5 to 17.7 | 19.9 to 20.4 | 1.07 to 1.18 | 137 to 165 | 39 to 49 |
| | Page | 17.2 to 17.3 | 13.0 to 13.6 | 0.93 to 1.21 | 129 to 158 | 35 to 44 |
| Singly | Cache | 17.6 to 18.1 | 20.0 to 20.3 | 1.10 to 1.12 | 164 to 190 | 42 to 48 |
| | Page | 17.3 to 17.8 | 13.2 to 13.3 | 0.96 to 0.98 | 160 to 189 | 38 to 46 |
| Appended, eight | Cache | 18.2 to 18.8 | 20.3 to 20.5 | 0.44 to 0.47 | 100 to 124 | 38 to 47 |
| | Page | 17.9 to 18.5 | 13.3 to 13.4 | 0.42 to 0.44 | 106 to 123 | 35 to 41 |

Reads were 2.05 to 2.3 transfers either way. The page files took 0.78 to 0.82 GB against 0.74, and the log's files 0.22 against 0.75.

| A rejoin by log, 10 s away at 8,000 a second; one run each | Bytes read, for one of log | Written | Transfers | Core-seconds a GB | Seconds |
|---|--:|--:|--:|--:|--:|
| Cache | 1.43 | 2.67 | 170,000 | 5.9 | 7.8 |
| Page, where receiving outran replay and half the values stayed in the log | 0.88 | 1.75 | 49,000 | 3.8 | 3.0 |
| Page, where the flush waits for replay | 0.27 | 1.39 | 35,000 | 3.6 | 2.7 |

The last two flatter the transfers. The absent node held the log, so the primary had to put most new values into fresh extents, in long runs.
A database this small would also catch up by pages, which was turned off.

### Transfers against space

A simulation of replacement at random gives the transfers for a value, if no flush cuts a run short.

| Gaps | The values' space | Every gap in turn, as today | The longest run of 4 extents | Of 16 | Of 256 |
|--:|--:|--:|--:|--:|--:|
| 10% | 1.11 | 0.81 | 0.79 | 0.79 | 0.79 |
| 20%, as today | 1.25 | 0.63 | 0.54 | 0.53 | 0.52 |
| 30% | 1.43 | 0.47 | 0.36 | 0.36 | 0.36 |
| 35% | 1.54 | 0.39 | 0.30 | 0.29 | 0.29 |
| 50% | 2.00 | 0.20 | 0.16 | 0.15 | 0.15 |

The prototype, after five replacements, in one run each. Its gaps exceed the setting, since a burst of resting pages grows the files for good.

| | Gaps found | Runs for a value | All writes for a payment | Page files, GB |
|---|--:|--:|--:|--:|
| Cache | | | 1.02 | 0.74 to 0.78 |
| Page, every gap in turn, 20% | | 0.49 | 0.86 | 0.82 |
| Page, longest run, 10% | 16% | 0.65 | 1.02 | 0.74 |
| 20% | 26% | 0.39 | 0.77 | 0.82 to 0.86 |
| 35% | 39% | 0.26 | 0.65 | 0.94 to 0.98 |
| 50% | 53% | 0.15 | 0.53 | 1.14 to 1.18 |

So 35% is the most that keeps the page files within a third more. With the log's files counted, even 50% is smaller than today at this size, but not at 2 TB.
Resting pages were 2,400 to 4,400 here, which is the rest and the archive's delay. That grows with the rate, and not with the data.

## What failed, and wrong guesses

- **Writing from the ring with no copy cannot be done.** Direct I/O takes whole aligned sectors of memory, and a value lies anywhere in the ring. It is copied once,
  and sealed there. Copy and checksum were about 1% of two nodes' time.
- **A thread for the values, beside the flusher, ate the gain.** Its wake-ups and writes cost about what the evictor had. Sent by the flusher with the log, the values
  wake nobody, but the two syncs follow each other. The two were not timed on a quiet machine. `TIDELINE_OWN_BATCH=0` gives the thread back.
- **Leaving short gaps to grow gains only a sixth,** and looking further than four extents nearly nothing. Only space buys long runs.
- **A flush cuts a run.** The cache could wait for neighbours, and a commit cannot. With two values in a flush, runs were 0.70 for a value, and each flush
  syncs a second file. So at a low rate there are as many transfers as today, or more.
- **The delay in reuse was feared, and is small.** What counts is when the old value was written, not when it was freed.
- **Skipping values is not enough for a rejoin.** Receiving then outruns replay, and a page that replay has not yet freed cannot be overwritten.

## What the prototype omits or trusts

- A power cut was never tried, and no test of the project was run with it on. A value that was written without its frame leaves a free page torn or different, and nothing mends it.
- A standby whose log is cut while it runs keeps unsaved values in free pages, with their versions. A node that restarts raises its ceiling to its last value, so that a rewind copies those pages.
- A release's position is guessed, a megabyte past the log's end. Pages of a dropped table do not rest.
- Nothing marks log whose values are gone. A reader finds a bad checksum, and takes it for damage.
- A session that reads a value before its flush waits for that flush.
- A full disk ends the process, and room is counted as if the log were whole. Opening scans every frame. It has two tables with a position for each page, up to 128 GiB of pages.
- It cannot open data of 0.4.0, or run beside it.
- On tmpfs it writes runs one by one, where the cache's writer hands them to the kernel's threads. That favours it in the memory rig.

## The design for real

None of this section is built, except where it says "as in the prototype". One idea is added to the prototype:
**a page is made void, in saved log, before a value may be written to it.** A void page has no contents: every
node reads it as the vacant page, whatever its disk holds. So a value that is unsaved, torn, or lacks its log
lies on a page that nobody reads, and the hard cases below become one.

### Formats

| What | Format |
|---|---|
| Offer: a new kind of record | Runs of free pages that become void, and the *horizon*: no value before it is asked of a node any more. The primary logs it about 100 ms of values ahead: 32 pages when idle, 4,096 at peak |
| Value: a new kind of record | The position of its offer, and today's one edit that clears and fills the page. The stream and the archive carry it whole |
| Segment, version 2 | Frames, at offsets of their own. A frame has a checksum seeded with its offset, its first and last position, and where its flush began. Then come stretches of log, each followed by a reference: page and length. A file begins with a frame and is named by its first position, so only the last is scanned for the end |
| Page, backup, manifest | Unchanged |
| Page version | Unchanged in size. An exact version with the hole bit now means void, and the disk is not read |

Positions count whole records on every node. **Each node decides for itself** whether it leaves a value out of its
log, as in the prototype. It does so only if it has replayed the offer, or as primary has seen it saved.
Otherwise the record stays whole and goes through the cache as today. That one fallback serves a node whose cache is closed,
one whose replay lags, and one without room. Both ways give the same page.

Replaying an offer drops the pages' frames and pending edits, takes their disk space, and sets their versions. Before a node's first
write to such a page, its ceiling passes the offer. That is saved, so it costs a rewind nothing.

A value's version is recorded only once its record is saved and applied. Until then a small map in memory has it.
Only a primary's own sessions read such a value, and they take it from the ring, so they wait for no flush.

### Torn and lost writes

| What happens | How it shows | Then |
|---|---|---|
| Power fails in a flush; the frame is there, and a value is torn or absent | Opening puts the last flush's records together, and one fails its checksum | The log ends before that flush, which was never reported |
| The value is there, whole or torn, and the frame is not | Nothing names the page, and it is void | Nothing |
| The same as the first, but a later flush follows, or the control file vouches for it | The same | Damage, not a tail |
| The disk loses a synced value, or takes it back | The page is not at its version. Until a checkpoint, the log's references are the journal of versions | It is mended from another node, as today |
| A version is lost in one copy | An inexact void version reads the disk, and takes a sound later page | As today |

One defence goes. Today a page write that is lost within the redo distance is mended from the node's own log. Then the node has
one copy, and a bad value page also spoils that record for the archive. The reader must say `kCorrupt`, and the
archive's duty must pass to another node. A shard of one node has the archive or nothing, as it has now for an older page.

### Crash recovery

Opening scans the frames from the redo pointer, an eighth of today's bytes, and learns the last value of each page. Replay reads frames
and no value. It passes over every edit of a page up to that page's last placed value, as in the prototype. That includes
an edit that clears it, which today is never passed over, and would wipe the value. A page whose older contents were overwritten looks torn
until replay meets its offer, and the ceiling keeps anybody from judging it before that.

### Reuse of pages

A freed page may be offered once its **version**, the position at which its value was written, is behind the horizon. It
does not matter when it was freed, so an old receipt's page is free at once. The horizon is the least of what the
primary has seen in the archive, and what connected members have flushed. A node's own redo pointer does not count, since replay needs
no value. Nor does a backup, which needs only the archive. A new primary takes each page's age from its version, so nothing is stored.

A member that is away holds the horizon as it holds the log, up to `standby_log_limit`. The pages that wait are never more than the
values in the held log, which takes that space today. But it is then space in the page files, and comes back only as holes.

Log before the last replayed horizon is *thin*. It serves the node's own replay and the list of a rewind's pages. Any other reader gets
`kNotFound`, and turns to the archive as for deleted log. A reader looks at the horizon again after it has read, as it does at the log's start.
Dropping a table and vacating gaps go through the same gate: one function gives out free pages.

A standby's reader of an old value is as safe as today. The page is overwritten only after replay has published the offer, and so the
clean-up that freed it, and the reader checks that after its read.

### Unsaved values and the rewind

They lie on pages that are void at the fork, and no version names them. So the cut drops the map in memory, and **no value page is copied back.**
A standby that was ahead of the new primary does the same, and still needs no rewind. A rewind or resync that copies a page in
must also forget that page's entry in the map. The list of discarded rows reads its values before the cut, as now.

### Backups, incrementals and `compare`

All read through `PageSource`, which gives the vacant page for a void one. A value that is not yet saved and applied is past the
backup's replay start, so the archive brings it. A read that overlaps a value's write saw a void version first, and does not go to the
disk. One that overlaps the offer looks at the version again afterwards. Incrementals go by versions, as now; a void page counts as changed
and compresses to nothing. `compare` sees equal pages at equal positions on all nodes, whichever way each stored them. A restore applies
an offer as edits that vacate, and a value as the edit that it is. The prototype runs all of these with no change to their code, but for two lists of record kinds.

### A rejoin's bytes

The node writes each value once, and an eighth as much log, and reads neither back: 1.14 bytes for a byte of log, and then the leaves and patches.
Replay has only the small edits. Two things must be kept. Receiving must wait for replay rather than outrun the offers, or values fall back to
the log. And the values go out in the runs that the primary chose, so **the floor is set by transfers, not bytes:** 11.5 s at 20,000 a second
is 230,000 values in 70,000 to 125,000 transfers, or 1.2 to 2.2 s on a disk of 56,000 random writes. The source reads them back the same way
once they have left its ring, so that should be a standby, and several at once.

### A full disk

The primary takes the pages' space when it offers them, and refuses the write if it cannot. A standby takes it when it replays the offer.
If that fails it keeps the records whole, and today's limits on receiving apply. So a flush needs room only for frames. Where an overwrite can fail
too, as on btrfs, the flush waits and is repeated from the ring. Room is counted in positions today. It stays so, which errs on the safe side, and a
value's page must not be counted twice. While space is short, gaps are filled densely and offers are small. If every free page waits for the
archive, the refusal says so.

### Beside 0.4.0

0.4.0 takes a record of an unknown kind for damage. So a primary logs offers only once the shard's record says that every member runs the new
release. Until then all is as today. After that a node of 0.4.0 cannot join or restore the newer archive, and must be told so by the versions
of the handshake and of archive objects. Pages of 0.4.0 are used in place, with no migration. Its segments are read until they are retired, and the next one
has version 2, which 0.4.0 refuses by name.

### Invariants

| | Becomes |
|---|---|
| I1 | The same, as pages are read. The bytes under a void page may differ between nodes |
| I2 | Redo also passes over a page up to its last placed value. It no longer mends a value page |
| I3 | Adds: a value may reach a void page before its log, once the offer is saved and under the ceiling |
| I4 | The same. The redo pointer passes a value only with its version |
| I5 | The same: the flusher takes no frame and no page latch, since the offer has emptied them |
| I9 | *Flushed* means the frames and the values that they name |
| I12 | Adds: one rule reuses a value's page, and log before the horizon serves only its own node |

### The work, for four people

| | Log | Pages | Space and records | Proof |
|---|---|---|---|---|
| 1 | Segments of frames, with no references; old segments still read; limits by real bytes | Void versions; one read path that heeds them | The longest run of the next extents, which gains by itself | The simulator's disk tears, loses and reorders writes across two files, with one sync done and not the other |
| 2 | References; the two readers, thin and whole; the tail's check | The value writer; the map of unsaved values; replay that passes over | Offers, the horizon, and one gate for free pages; both kinds in restore, `log` commands and the rewind's scan | A model: every flushed record reads back whole or is behind the horizon, after any crash |
| 3 | One submission for writes and both syncs; a second flush under way | Files grown and written ahead for appends; a full disk | The switch in the shard's record; the upgrade under load; the archive's duty passes on at damage | Rewinds, backups and `compare` under faults; 200 broken rejoins |
| 4 | Reading back from several standbys | Receiving paced by replay | The manual | The rigs, and a review by somebody who wrote none of it |

Step 1 can land with no change in behaviour. Nothing reaches users until the switch of step 3.
