# The log as a large value's home

**Problem.** Every node writes each receipt twice: to its log, and later to a page, scattered, by way of the cache. On one ordinary disk that
limits the rate and the rejoin. If the value stayed in its log segment, the second write would go. An earlier trial of that gave 1.35 to 1.9 times the rate,
but it kept no segment and collected no garbage. This one does both: [the patch](prototypes/value-in-log.patch), on 0c96524, with `TIDELINE_VALUES=log`.

**Finding.** Where receipts are only appended, the second write goes and nothing takes its place. Where they are replaced at random, as in `payments`, and the
files may grow by a third, the collector moves 7.2 KB for the 8.2 that are saved. What remains is a fifth more rate in batches, none singly, 30% less processor time on a
standby, and a much faster rejoin. The price is a second kind of data, which every copy of a node must carry. It is not in the product, which has [the same idea one layer lower](logged-pages.md).

## The collector

A row names its value by the position of its record. A segment that holds live values gets a second name before it is retired, so keeping it copies nothing.
Clean-up logs the positions of dead values, and each node counts the live bytes of its files.

| Option | Cost | Tried |
|---|---|---|
| The primary logs survivors anew, and repoints their rows | Each move is also shipped and archived, and reads and changes a leaf | No: the next does the same for less |
| **Each node moves survivors by itself,** and keeps a table of their places | A read and a write, on that node alone | Yes; the best |
| The same, reading whole files | 10.4 KB read for each new value, not 4.1, but almost no transfers | Yes |
| Punch holes where values died, and move only the last 5% | 1 KB and 0.3 punches | Yes; see below |
| Write new log into the gaps between survivors | No moves, but each flush is scattered, and that is the other way: values in pages of their own | No |

### Arithmetic

Values are a share *f* = 0.885 of a new segment. If files are emptied when a share *v* is alive, each value is moved *m* = *v* / (*f* (1 − *v*)) times, and
the files take ln(*f* / *v*) / *f* + *m* ln(1 / *v*) times the live bytes. Pages take 1.42 times by the same measure, and 1.48 as measured: a page for 7 KiB, and a quarter more for gaps.

| Space, in live bytes | Against pages | Moves: computed | Measured | KB read | KB written | Reads |
|--:|---|--:|--:|--:|--:|--:|
| 1.45 | The same | 1.06 | 0.95 | 9.1 | 6.8 | 0.47 |
| **1.9** | **A third more** | 0.41 | 0.38 to 0.42 | 4.2 | 3.0 | 0.29 |
| 2.85 | Twice | 0.11 | 0.09 to 0.14 | 1.2 | 0.8 | 0.10 |

The second write that this replaces is 8.2 KB in 0.6 transfers. The budget counts the log that a node keeps anyway, so a small database gains nothing from that log.

## Measured

`bench/values.py`, in the patch, replaces each receipt three times on average before it measures, and at the end reads every receipt on every node.
The disk's figures are the device's. *Pages* is the same build without the switch. *Files* are pages, values and log in use, without 0.1 to 0.8 GB of spare segments.

**On a quiet 32-core EPYC:** the disk rig at half its size, with 250,000 receipts and 512 MiB of cache. One run each, with phases of five seconds, so trust the bytes more than the rates.
*Pages* ran first on that machine, which is often slow, and a time limit cut its final checks short.

| For a payment | Way | Top rate | Primary's KB: read + written | Transfers | µs: primary; standby | Files, GB |
|---|---|--:|--:|--:|--:|--:|
| Replaced, eight in a round trip | Pages | 21,900 | 16.8 + 19.5 | 2.92 | 214; 68 | 4.0 |
| | Log, a third more | 26,000 | 19.6 + 14.1 | 2.47 | 174; 47 | 4.4 |
| The same, at 20,000 a second | Pages | p99 13 ms | 16.5 + 19.7 | 2.93 | 184; 68 | 3.9 |
| | Log, a third more | p99 15 ms | 19.5 + 14.0 | 2.50 | 172; 48 | 4.4 |
| Replaced, singly | Pages | 16,900 | 16.5 + 19.8 | 2.95 | 323; 68 | 3.9 |
| | Log, a third more | 15,000 | 19.6 + 13.9 | 2.52 | 335; 51 | 4.4 |
| Appended, eight in a round trip | Pages | 23,900 | 16.6 + 19.7 | 2.36 | 193; 131 | |
| | Log | 28,700 | 15.7 + 11.1 | 2.18 | 167; 44 | |

After those phases the old primary rejoined, from 10 s away at 20,000 a second, in 14.5 s with pages and 4.1 s with the log. The log's rate was 32,500 until its collector began.
Why single payments were slower was not found. The files are only an eighth larger here, since the log in use counts in the budget; in a large database they would be a third.

**On four cores of a crowded machine,** with 100,000 receipts, two standbys, and a loop device with a journalled ext4 in memory. Rates there mean nothing. One run each.

| KB read + written; transfers | Replaced, in eights | Singly | Appended | Files, GB |
|---|--:|--:|--:|--:|
| Pages | 17.7 + 20.0; 3.25 | 18.2 + 21.3; 3.70 | 18.3 + 20.7; 2.71 | 1.56 |
| Log, the same space | 26.1 + 18.3; 2.99 | | | 1.47 |
| Log, a third more | 21.2 + 14.4; 2.81 | 21.4 + 15.2; 3.20 | 17.7 + 12.4; 2.56 | 1.81 |
| The same, reading whole files | 28.3 + 14.5; 2.56 | | | 1.81 |
| Log, twice | 18.3 + 12.4; 2.65 | 18.6 + 13.0; 3.00 | 17.5 + 12.6; 2.58 | 2.50 |
| Log with holes, a third more | 18.0 + 12.8; 2.60 | 18.6 + 17.8; 3.08 | 18.3 + 13.2; 2.66 | 1.83 |
| Log with holes, a sixth more | 17.8 + 12.6; 2.57 | | | 1.65 |

**No variant reaches 22 KB and 1.6 transfers.** With no collector at all a payment takes 27 KB and 2.2, of which 1.9 reads are leaves. Keeping receipts out of the
cache was expected to spare many of those, and spared 0.15.

### Holes looked best, and failed on a real disk

On the loop device a punch takes 10 µs, and holes gave the bytes of twice the space in a sixth more. On a virtual disk mounted with `discard`, it takes 450 to 650 µs.
On the quiet machine the collector managed 800 a second of the 6,000 that were needed. It fell behind, and since the same thread keeps segments, the log grew to 5 GB. The rate was 20,800,
and the p99 at 20,000 a second was 74 ms. More threads were not tried. Holes also hand the scattering to the file system: with its disk nearly full, the loop device's writes rose from 0.45 to 0.55 a payment.
And no segment can be recycled. A default must not depend on a mount option, so holes are at most a way out of a full disk.

## What the prototype does and omits

It keeps and collects on every node, makes its table durable before a file goes, checks each value that it reads or moves, and survives failovers and rejoins.
`bench/values_check.sh` replaced and rolled back values of known contents while it killed the primary six times, and every node's 30,000 values were right each time.

- **Backups, restores, resyncs and `compare` do not carry values.** A restored node answers with an error for them, and the patched `rig.py` fails there. So its figures for a backup flatter. Catching up by pages is off.
- A dropped table's values leak, as does one whose writer crashes between two records.
- Its table is wholly in memory, and a damaged end of its file passes for a torn one. No power was cut, and the simulator does not know its links.
- A full disk or a damaged survivor ends the process. Nothing keeps 0.4.0 away from the new records. A value that is read is not cached.
- The ledger below would add work for clean-up.

## The design for real

### Formats

| What | Holds | Same on every node |
|---|---|---|
| Record `kValue` | One value of 2 to 128 KiB. Larger ones stay in pages, where an update shares those that do not differ | Yes |
| Reference, in the row | The size with its top bit set, and the record's position: 12 bytes. The position is the value's *number* for life | Yes |
| The *ledger*, a tree | For each table and 16 MiB of positions, its live values: 2 bytes each, since no two begin in the same 2 KiB | Yes |
| `entered`, in the meta page | Every value before this position has been entered in the ledger, or never will be. Later ones all count as live | Yes |
| `values/N.values` | A retired segment as it is, or *runs* of survivors. A run is of one range of positions, and begins with its index | No |
| `values/places` | Each run's range, file and offset. The control file names its end and checksum, as for patches | No |

The prototype keeps who is alive in a table outside the pages. That is quick to build, but then backups, resyncs and `compare` must each
carry that table at a known position, and a dropped table must be read to find its values. In logged pages all of that comes for nothing.

Sessions never touch the ledger. They leave a note in their lane, as for a page. Clean-up enters the births and deaths of committed
transactions, in the record that strikes their notes out. Each flips an entry, so the order of lanes does not matter. A value whose
writer aborted or crashed is never entered, so nothing leaks. Dropping a table erases a range of the ledger.
The cost, which was not measured, is one small edit at random for each death, on clean-up's thread.

### Torn and lost writes

- A new value is log, and is saved, torn and checked as log is. The commit waits for one write, as today.
- A value keeps its record's checksum wherever it moves. That covers its position and timeline, and a position of a timeline is written once.
  So a lost, torn, misplaced or stale block fails at the read, and no versions are needed.
- The collector checks each survivor. It syncs the new file, then the folder, then `places`, then the control file. Only then does the old file go.
- A write that the disk acknowledged and lost shows only at the next read, when the old copy has gone. So it is for pages. The background check of
  pages must read values too, and a damaged one is fetched by its number from another node or the archive.
- A kept segment is never written again. A hole is punched only in blocks that no live value touches.

### Crash recovery and old snapshots

Replay passes over `kValue`. A segment leaves the log only once `places` names it, by one more hold in `Retention`. A file that `places` does not
name is deleted at opening, and one that it names and that is missing makes the node unusable. Opening reads no value.

A death is entered behind the horizon, as a page is freed (X4), so no snapshot needs the value. A standby's overtaken reader fails by X6, and a
checksum keeps it from seeing other bytes. The collector reads the ledger at a saved position, and destroys nothing until the redo pointer has passed
that. So no recovery brings back a row whose value has gone. The prototype waits only for replay, so there such a read would be an error.

### Copies

| | How it carries values |
|---|---|
| Archive | As today: they are log. Moves are never archived |
| Full backup | After the pages, pieces by range of positions below the replay start, with the values that the ledger shows alive at that moment. The end mark is past those reads of the ledger, as it is past the space maps today. A value that is alive at the end mark was then alive throughout, or is in the log. Pieces name no files, so any node can carry on |
| Incremental | The live values between its parent's start and its own. Nothing is tracked, since values never change |
| Restore | Writes the pieces as runs, and the archive's values as it sorts the log. It cannot know which are dead until the ledger is built, so it needs room for all of them, or a collection after each leg. Expiry is unchanged |
| Verify | Every entry of the restored ledger must have a value that verifies |
| Rewind | Nothing to do. Only saved segments are kept and only saved deaths count, so the cut takes the lost values with it. The rows of discarded commits are listed before the cut |
| Accepted loss; rollback | Saved log is given up. Runs past the fork are dropped, and values that live again are fetched as in a resync |
| Catch-up by pages; resync; clone | Pages first. Then the node asks any sources for the values that the ledger lists and it lacks, by range, and is not `sound` before it has them. A source that has dropped one gives the position of its death, which raises the consistency point |
| `compare` | The ledger is pages. For each range, a digest of the numbers and checksums of the values that both nodes hold alive |

### A rejoin's bytes

For each byte of log: 1 written, 1 read back unless replay takes it from memory, and about 0.4 of leaves and patches. The collector adds 0.9 at a third
more space, or 0.15 with holes, and can wait until the node is current. So 1.4 at best and 2.4 without replay from memory, against 3.7. These are arithmetic.

### Memory at 2 TB

That is 280 million receipts. The prototype's table takes 32 bytes or more for each, 9 GB, and is read whole at a start. It will not do.

| Part | Size | Where |
|---|--:|---|
| Ledger | 0.56 GB | Pages; it should stay cached on the primary |
| Runs: about 1.1 million, since the last survivor of 16 MiB outlives eight generations | 26 MB | Memory |
| Indexes of runs: 6 bytes for each moved value, which is three in ten | 0.5 GB | Disk; a moved value costs one more read unless its index is cached |
| Live bytes of each of 60,000 files | 1 MB | Memory. Only a hint, from the log; the ledger decides |

Values bypass the page cache, so one that is read often needs a small cache of its own.

### A full disk

Garbage is space, so below four reserves the collector ignores its budget and takes any file that gains a tenth. It needs room for one file, which
is set aside beforehand. Holes need no room, but for the file system's own blocks. Deletions are admitted as today, and give their space back only after clean-up, a
checkpoint and a collection. Two things change for the worse. Archived log no longer turns into free space, so `note_new_page` must count
values instead. And **values lie on the log's disk.** Whoever has given the log a small disk of its own must have segments copied to the pages' disk
at retirement: in order, but twice.

### 0.4.0 beside it, and its data

A reference without the top bit is a list of pages, as before. Old values stay where they are until they are replaced, and their pages are given
back as holes. For a while both take space. 0.4.0 cannot parse `kValue`, so a primary writes none until the shard's record says that every member
can, and 0.4.0 is then refused as a member. That takes a `Feature`, a new version of the control file and of manifests, and ends the way back to 0.4.0.
So the gain begins only after the last node's upgrade.

### Invariants

| | Becomes |
|---|---|
| I1 | All data is pages, **or values that pages name.** A value is the same on every node; its place is not |
| I4 | Also: no value is destroyed before the redo pointer has passed its death |
| I8 | Also: only saved values leave a node, and only saved segments are kept |
| I12 | Also: a segment leaves the log only when its live values have a durable place |
| I13 | A manifest also names the pieces of values |
| I14 | A node is sound only when it holds every value that its ledger lists |

### The work, for four

| | First | Then | Last |
|---|---|---|---|
| A | The record, the reference, the ledger and clean-up; dropped tables | The gate for 0.4.0; stored data in tests | A cache for values; rows of discarded commits |
| B | Files, runs and `places`; the hold; opening | The collector; a full disk; a log disk of its own | Links and holes in the simulator, with torn, lost and reordered writes |
| C | Pieces of values in full and incremental backups | Restore, with collection between legs | Verify; sharing a backup between nodes |
| D | Serving values by range; resync, clone and catch-up | `compare`, the background check and mending | Accepted loss and rollback; fault tests under load |

C and D need only an interface from B, to list and read a range. Nothing can be turned on before all four have finished.
